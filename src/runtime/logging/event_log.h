#pragma once

#include "protocol/events.h"
#include "runtime/logging/background_writer.h"
#include "runtime/loop/clock.h"

namespace braidcast {

// The --events file: one JSON object per line. Writing never blocks the caller.
class EventLog {
 public:
  // Appends to `path`. Throws UserError if it cannot be opened.
  explicit EventLog(const std::string& path);

  void write_published(const PublishedEvent& event);
  // `stream_name` is empty for the default stream.
  void write_stored(SegmentNumber segment, std::string_view stream_name = {});
  void write_evicted(SegmentNumber segment, std::string_view stream_name = {});
  // `unix_time` is when the segment was released or skipped. A positive `lateness` is the time since its deadline.
  void write_played(SegmentNumber segment, ByteView media, Duration unix_time = read_unix_time(),
                    Duration lateness = {}, bool is_unverified = false);
  void write_skipped(SegmentNumber segment, std::string_view reason, Duration duration,
                     Duration unix_time = read_unix_time(), bool is_estimate = false);
  void write_live_delay(Duration live_delay);
  void write_gap(const GapEvent& event, Duration unix_time = read_unix_time());
  // The later events are of `stream_name`. It has the number 0 in place of a segment's.
  void write_switched(std::string_view stream_name, Duration unix_time);
  // A player lacks the last `missing_size` bytes of `segment`, whatever that segment's other event says.
  void write_undelivered(SegmentNumber segment, std::string_view reason, std::size_t missing_size);

  // Returns whether every event so far is in the file. A failure has been logged.
  bool wait_until_written();

 private:
  // `fields` is empty, or JSON members that each start with a comma.
  void write_line(std::string_view name, std::string_view fields, Duration unix_time);
  void write_event(std::string_view name, SegmentNumber segment, std::string_view fields,
                   Duration unix_time = read_unix_time());

  std::string path_;
  bool needs_line_end_;
  BackgroundWriter writer_;
  bool has_discarded_events_ = false;
};

}  // namespace braidcast
