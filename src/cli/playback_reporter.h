#pragma once

#include <deque>
#include <functional>
#include <map>

#include "media/player_segment.h"
#include "runtime/logging/event_log.h"
#include "viewer/playback_cursor.h"

namespace braidcast {

// Reports each segment of `watch` as played or skipped, and each gap between two played ones, once and in order, in
// the log and the events file. Segment numbers may decrease at a switch of streams, so the file output gets write
// numbers instead, which always increase.
class PlaybackReporter {
 public:
  using CursorHandler = std::function<void(const PlaybackCursor&)>;
  using DropHandler = std::function<void(Duration, std::string_view reason)>;

  // `event_log` may be null. `handle_cursor` gets the output's cursor after each reported skip, and for add_cursor.
  // `handle_drop` gets each segment of the present stream that the viewer has released and the output has dropped.
  PlaybackReporter(EventLog* event_log, CursorHandler handle_cursor, DropHandler handle_drop)
      : event_log_(event_log), handle_cursor_(std::move(handle_cursor)), handle_drop_(std::move(handle_drop)) {}

  // Its event waits for the next played segment, and includes those that are dropped until then.
  void add_gap(const GapEvent& gap) { gaps_after_queue_.add_gap(gap); }
  // All later calls are for the stream `name`.
  void switch_stream(const std::string& name);
  // For the segment that is about to be queued. Until the first switch, the result is `segment`.
  SegmentNumber assign_write_number(SegmentNumber segment);
  [[nodiscard]] SegmentNumber get_segment_number(SegmentNumber write_number) const;
  // Records that an output has queued `segment`. Its report, which has the present time, waits for confirm_writes.
  void add_queued_segment(const PlayerSegment& segment, TimePoint deadline);
  // The process was suspended during the write of `write_number`, so its report gets the present time.
  void record_suspended_write(SegmentNumber write_number);
  // Reports the queued segments up to `last_write_number` as played.
  void confirm_writes(SegmentNumber last_write_number);
  // Reports the queued segments up to `last_write_number` as played, and the others as skipped.
  void cancel_writes(SegmentNumber last_write_number, const std::string& reason);
  // These log and count the skip at once. Its event waits for the reports of the queued segments.
  void report_skip(const SkippedEvent& event, const PlaybackCursor& cursor);
  void report_dropped_segment(const PlayerSegment& segment, const std::string& reason);
  // For a move of the viewer's cursor that has no event.
  void add_cursor(const PlaybackCursor& cursor);
  void report_undelivered(SegmentNumber segment, std::string_view reason, std::size_t missing_size);

  [[nodiscard]] bool has_pending_skip() const;
  [[nodiscard]] std::uint64_t get_played_count() const { return played_count_; }
  [[nodiscard]] std::uint64_t get_skipped_count() const { return skipped_count_; }
  [[nodiscard]] std::uint64_t get_gap_count() const { return gap_count_; }

 private:
  // A queued segment has media, a skip has a reason, and any other report has only a cursor or a stream name.
  struct Report {
    PlayerSegment segment;
    Duration unix_time = read_unix_time();
    std::string skip_reason;
    bool is_estimate = false;
    std::optional<GapEvent> gap;  // Since the previous segment that the viewer released. Includes a dropped `segment`.
    std::optional<PlaybackCursor> cursor;
    TimePoint deadline = kNever;
    Duration lateness{};
    SegmentNumber write_number = 0;
    std::optional<std::string> next_stream_name;
    bool precedes_switch = false;
  };

  void drop_segment(Report& report, const std::string& reason);
  void write_played(const Report& report);
  void write_gap(const GapEvent& gap, Duration unix_time);
  void count_skip(const Report& report, int segment_count = 1);

  EventLog* event_log_;
  CursorHandler handle_cursor_;
  DropHandler handle_drop_;
  std::deque<Report> pending_reports_;
  GapAccumulator gaps_;  // Before `pending_reports_`.
  GapAccumulator gaps_after_queue_;
  std::uint64_t gap_count_ = 0;
  std::uint64_t played_count_ = 0;
  std::uint64_t skipped_count_ = 0;
  SegmentNumber last_played_segment_ = 0;
  SegmentNumber last_skipped_segment_ = 0;
  SegmentNumber last_write_number_ = 0;
  bool has_unnumbered_stream_ = false;
  std::map<SegmentNumber, SegmentNumber> write_offsets_{{0, 0}};  // By each stream's first write number; modulo 2^64.
};

}  // namespace braidcast
