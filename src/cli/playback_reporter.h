#pragma once

#include <deque>
#include <functional>

#include "media/player_segment.h"
#include "runtime/logging/event_log.h"

namespace braidcast {

// Reports each segment of `watch` as played or skipped, once and in order, in the log and the events file.
class PlaybackReporter {
 public:
  using SkipHandler = std::function<void(SegmentNumber, Duration)>;

  // `event_log` may be null. `handle_skip` is called with each skip, once all earlier segments are reported.
  PlaybackReporter(EventLog* event_log, SkipHandler handle_skip)
      : event_log_(event_log), handle_skip_(std::move(handle_skip)) {}

  // Records that an output has queued `segment`. Its report, which has the present time, waits for confirm_writes.
  void add_queued_segment(const PlayerSegment& segment);
  // Reports the queued segments up to `last_segment` as played.
  void confirm_writes(SegmentNumber last_segment);
  // Reports the queued segments up to `last_segment` as played, and the others as skipped.
  void cancel_writes(SegmentNumber last_segment, const std::string& reason);
  // Logs and counts the skip at once. Its event waits for the reports of the queued segments.
  void report_skip(SegmentNumber segment, const std::string& reason, Duration duration, int segment_count);

  [[nodiscard]] bool has_pending_skip() const;
  [[nodiscard]] std::uint64_t get_played_count() const { return played_count_; }
  [[nodiscard]] std::uint64_t get_skipped_count() const { return skipped_count_; }

 private:
  struct Report {
    PlayerSegment segment;
    Duration unix_time{};
    std::string skip_reason;  // Empty for a queued segment.
  };

  void count_skip(const Report& report, int segment_count = 1);

  EventLog* event_log_;
  SkipHandler handle_skip_;
  std::deque<Report> pending_reports_;
  std::uint64_t played_count_ = 0;
  std::uint64_t skipped_count_ = 0;
  SegmentNumber last_played_segment_ = 0;
  SegmentNumber last_skipped_segment_ = 0;
};

}  // namespace braidcast
