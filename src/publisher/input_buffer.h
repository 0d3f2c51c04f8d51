#pragma once

#include <deque>
#include <vector>

#include "protocol/media_timestamp.h"
#include "protocol/records.h"

namespace braidcast {

// Counts the bytes of one publisher's input.
using InputOffset = std::uint64_t;

// A shorter range of media has no frame.
inline constexpr Duration kMinFrameDuration = 5ms;

struct InputSegment {
  struct Arrival {
    InputOffset end_offset = 0;
    TimePoint time{};
  };

  InputOffset offset = 0;
  Bytes media;
  std::vector<Arrival> arrivals;  // One for each chunk, and never empty.
  Duration gap{};                 // The media that is missing before it.
  Duration position{};            // The media time of this input before it, gaps included.
  TimePoint finish_time = kNever;
  Duration duration{};  // This and the next two are final once it is finished.
  SegmentFlags flags;
  MediaTimestamp end_timestamp = 0;

  [[nodiscard]] bool is_finished() const { return finish_time != kNever; }
  [[nodiscard]] TimePoint get_ingest_time() const { return arrivals.front().time; }
  [[nodiscard]] InputOffset get_end_offset() const { return offset + media.size(); }
  [[nodiscard]] Duration get_end_position() const { return position + duration; }
  // The signed position minus that of the input, if this segment and `commit` have timestamps of one clock.
  [[nodiscard]] std::optional<Duration> compute_timestamp_offset(const Commit& commit) const;
};

// The latest input of a publisher, whether it is active or not.
class InputBuffer {
 public:
  // It keeps at least `retention_duration` of media.
  explicit InputBuffer(Duration retention_duration) : retention_duration_(retention_duration) {}

  void append_media(TimePoint ingest_time, ByteView media);
  void finish_segment(TimePoint now, SegmentFlags flags, Duration duration, MediaTimestamp end_timestamp);
  void add_gap(Duration duration) { gap_ += duration; }
  // Adds a cut at `offset`, which has media time `position`, unless there is one.
  void split_segment(InputOffset offset, Duration position);
  // Moves the end of the stream to an empty segment, unless it is in one. Requires has_ended.
  void detach_end_marker();
  void remove_old_segments();
  void clear_segments() { *this = InputBuffer(retention_duration_); }

  [[nodiscard]] const std::deque<InputSegment>& get_segments() const { return segments_; }
  // The first segment that begins at or after `offset`, or null.
  [[nodiscard]] const InputSegment* find_segment(InputOffset offset) const;
  [[nodiscard]] InputOffset get_begin_offset() const { return segments_.empty() ? 0 : segments_.front().offset; }
  [[nodiscard]] InputOffset get_end_offset() const { return segments_.empty() ? 0 : segments_.back().get_end_offset(); }
  // The end of the last finished segment.
  [[nodiscard]] Duration get_finished_position() const;
  [[nodiscard]] bool has_ended() const { return !segments_.empty() && segments_.back().flags.is_end_of_stream; }
  // The first segment with an end timestamp, or null.
  [[nodiscard]] const InputSegment* find_timestamped_segment() const;
  // Requires a range within the buffer.
  [[nodiscard]] Bytes copy_media(InputOffset begin_offset, InputOffset end_offset) const;

 private:
  Duration retention_duration_;
  std::deque<InputSegment> segments_;
  Duration gap_{};             // Before the next segment.
  Duration split_duration_{};  // Of what was split off the segment that the input has yet to finish.
};

}  // namespace braidcast
