#pragma once

#include <deque>
#include <map>
#include <vector>

#include "protocol/feed_lock.h"

namespace braidcast {

// How a segment follows the previous one, in descending order of certainty.
enum class Junction : std::uint8_t {
  kSameRun,   // No byte is lost.
  kNextByte,  // Its bytes continue, without proof that they are of the same iteration of a loop.
  kBreak,     // Viewers resume at a keyframe.
};

inline constexpr Gap kNoGap{0s, 0s, 0s};

struct InputSegment {
  struct Arrival {
    InputOffset end_offset = 0;
    TimePoint time{};
  };

  InputOffset offset = 0;
  Bytes media;
  std::vector<Arrival> arrivals;  // One for each chunk, and never empty.
  std::optional<Gap> gap;         // Present if media may be missing before it.
  Junction junction = Junction::kSameRun;
  InputOffset input_run = 0;  // The offset of the last gap.
  TimePoint input_run_start_time{};
  Duration position{};  // The media time of this input before it, gaps included.
  TimePoint finish_time = kNever;
  Duration duration{};  // This and the next two are final once it is finished.
  SegmentFlags flags;
  MediaTimestamp end_timestamp = 0;
  bool has_timestamp_jump = false;  // Within the input's run, so every intact copy of the feed has it too.
  bool is_jump_forward = false;     // No loop begins again with it, and it may be a loss that passed for a splice.

  [[nodiscard]] bool is_finished() const { return finish_time != kNever; }
  [[nodiscard]] TimePoint get_ingest_time() const { return arrivals.front().time; }
  [[nodiscard]] InputOffset get_end_offset() const { return offset + media.size(); }
  [[nodiscard]] Duration get_end_position() const { return position + duration; }
  // Of the byte at `byte_offset`, or else of the nearest.
  [[nodiscard]] TimePoint find_arrival_time(InputOffset byte_offset) const;
};

// The latest input of a publisher, whether it is active or not.
class InputBuffer {
 public:
  // It keeps at least `retention_duration` of media.
  explicit InputBuffer(Duration retention_duration) : retention_duration_(retention_duration) {}

  void append_media(TimePoint ingest_time, ByteView media);
  void finish_segment(TimePoint now, SegmentFlags flags, Duration duration, MediaTimestamp end_timestamp);
  void add_gap(const Gap& gap, Junction junction);
  void add_datagram(TimePoint arrival_time, std::uint32_t id) { datagram_times_.emplace(id, arrival_time); }
  void record_timestamp_jump() { regular_position_ = get_finished_position() + kUnknownLag.max; }
  // Forgets the last jump if it is within [`min_position`, `end_position`).
  void discard_timestamp_jump(Duration min_position, Duration end_position);
  // Adds a cut at `offset`, which has media time `position`, unless there is one.
  void split_segment(InputOffset offset, Duration position);
  // Moves the end of the stream to an empty segment, unless it is in one. Requires has_ended.
  void detach_end_marker();
  void remove_old_segments();
  // Discards all input. The next byte has `offset`.
  void restart_at(InputOffset offset);

  [[nodiscard]] const std::deque<InputSegment>& get_segments() const { return segments_; }
  // The first segment that begins at or after `offset`, or null.
  [[nodiscard]] const InputSegment* find_segment(InputOffset offset) const;
  [[nodiscard]] InputOffset get_begin_offset() const {
    return segments_.empty() ? start_offset_ : segments_.front().offset;
  }
  [[nodiscard]] InputOffset get_end_offset() const {
    return segments_.empty() ? start_offset_ : segments_.back().get_end_offset();
  }
  // The last segment that begins at or before `offset`, which must exist.
  [[nodiscard]] const InputSegment& get_segment_at(InputOffset offset) const;
  // The end of the last finished segment.
  [[nodiscard]] InputOffset get_finished_offset() const;
  [[nodiscard]] Duration get_finished_position() const;
  [[nodiscard]] bool has_ended() const { return !segments_.empty() && segments_.back().flags.is_end_of_stream; }
  // The first segment with an end timestamp, or null.
  [[nodiscard]] const InputSegment* find_timestamped_segment() const;
  // Whether the timestamps have stopped or jumped within the longest lag of a copy.
  [[nodiscard]] bool follows_timestamp_jump(const InputSegment& segment) const {
    return segment.position < regular_position_;
  }
  // The FeedIdentity::datagram with which `segment` begins, or 0.
  [[nodiscard]] std::uint32_t find_first_datagram(const InputSegment& segment) const;
  // Returns std::nullopt unless it has arrived exactly once.
  [[nodiscard]] std::optional<TimePoint> find_datagram_time(std::uint32_t id) const {
    return datagram_times_.count(id) == 1 ? std::optional(datagram_times_.find(id)->second) : std::nullopt;
  }
  [[nodiscard]] bool contains_range(InputOffset offset, std::size_t size) const;
  // Whether the first bytes of `commit` are at `offset`.
  [[nodiscard]] bool has_head(const MacKey& key, const Commit& commit, InputOffset offset) const;
  // Whether the run that begins at `input_run` is known to end before `end_offset`.
  [[nodiscard]] bool has_gap_within(InputOffset input_run, InputOffset end_offset) const;
  // Requires a range within the buffer.
  [[nodiscard]] Bytes copy_media(InputOffset begin_offset, InputOffset end_offset) const;

 private:
  Duration retention_duration_;
  std::deque<InputSegment> segments_;
  std::multimap<std::uint32_t, TimePoint> datagram_times_;
  InputOffset start_offset_ = 0;
  std::optional<Gap> gap_;  // This and the next are of the next segment.
  Junction junction_ = Junction::kSameRun;
  MediaTimestamp last_timestamp_ = 0;
  Duration regular_position_{};
  Duration split_duration_{};  // Of what was split off the segment that the input has yet to finish.
};

}  // namespace braidcast
