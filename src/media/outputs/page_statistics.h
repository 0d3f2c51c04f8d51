#pragma once

#include <atomic>
#include <mutex>

#include "media/http_output.h"
#include "media/ts/program_tracker.h"

namespace braidcast {

// Collects what the player page shows. Thread-safe.
class PageStatistics {
 public:
  void update_statistics(ViewerStatistics statistics, const StreamStatus& status);
  // `skip_reason` is empty for a played segment.
  void record_outcome(SegmentNumber segment, const std::string& skip_reason,
                      std::chrono::steady_clock::time_point paced_time = {});
  void set_error(const std::string& error);

  [[nodiscard]] bool has_error() const;
  // The time since a segment was last played.
  [[nodiscard]] Duration get_segment_age() const;
  [[nodiscard]] std::string format_json(const Program& program, const std::vector<DemoSeeder>& demo_seeders) const;

 private:
  struct SegmentRecord {
    SegmentProgress progress;
    bool is_finished = false;
    std::string skip_reason;
  };

  SegmentRecord& find_or_add_record(SegmentNumber segment);

  mutable std::mutex mutex_;
  ViewerStatistics statistics_;
  StreamStatus status_;
  std::string error_;  // With which the viewer has finished.
  std::atomic<std::chrono::steady_clock::time_point> play_time_;
  std::map<SegmentNumber, SegmentRecord> records_;  // The newest few.
};

}  // namespace braidcast
