#pragma once

#include <deque>

#include "media/player_segment.h"
#include "runtime/event_log.h"

namespace braidcast {

// Reports each segment of `watch` as played or skipped, in order, in the log and the events file.
class PlaybackReporter {
 public:
  // `event_log` may be null.
  explicit PlaybackReporter(EventLog* event_log) : event_log_(event_log) {}

  // Records that an output has queued `segment`. Its report, which has the present time, waits for confirm_writes.
  void add_queued_segment(const PlayerSegment& segment);
  // Reports the queued segments up to `last_segment` as played.
  void confirm_writes(SegmentNumber last_segment);
  // Reports all queued segments as skipped.
  void fail_writes();
  void report_skip(SegmentNumber segment, const std::string& reason, Duration duration);

  [[nodiscard]] std::uint64_t get_played_count() const { return played_count_; }
  [[nodiscard]] std::uint64_t get_skipped_count() const { return skipped_count_; }

 private:
  struct QueuedSegment {
    PlayerSegment segment;
    Duration unix_time{};
    bool is_reported = false;
  };

  void report_play(QueuedSegment& queued);

  EventLog* event_log_;
  std::deque<QueuedSegment> queued_segments_;
  std::uint64_t played_count_ = 0;
  std::uint64_t skipped_count_ = 0;
  bool is_skipping_ = false;
};

}  // namespace braidcast
