#pragma once

#include <algorithm>

#include "protocol/part.h"

namespace braidcast {

// RFC 8216, Section 4.3.3.1: the duration of each media segment rounds to at most the playlist's target of 2 s.
inline constexpr Duration kMaxGroupDuration = 2499ms;

// A group is consecutive segments, and becomes one HLS media segment. It ends before a keyframe, or when another
// segment might make it too long. With a keyframe interval of up to 2 s, it is whole groups of pictures.
struct GroupPosition {
  std::uint64_t number = 0;
  std::uint32_t discontinuity_count = 0;  // With the one before this group.
  bool starts_group = false;
  bool follows_break = false;
  bool fills_group = false;        // The next segment starts a group, with or without a keyframe.
  std::uint8_t segment_count = 0;  // Of the group, up to and with this segment.
  // Of the group before. It shows a viewer that missed the previous segment whether it has that whole group.
  std::uint8_t previous_segment_count = 0;

  // Whether the segment is in no group, because no viewer can play it. `number` is that of the group before the break.
  [[nodiscard]] constexpr bool is_in_break() const { return follows_break && !starts_group; }
  bool operator==(const GroupPosition&) const = default;
};

// The durations of one segment.
struct SegmentLength {
  Duration duration = kDefaultSegmentDuration;
  Duration target_duration = kDefaultSegmentDuration;
};

constexpr GroupPosition add_group_segment(GroupPosition group, const SegmentLength& length) {
  // Whole frames make all segments of a stream somewhat shorter or longer than the target. A remainder is no example.
  const Duration duration =
      length.duration >= length.target_duration * 3 / 4 ? length.duration : length.target_duration;
  // The cuts allow a segment a tenth more than the target.
  const Duration max_next_duration = std::max(length.target_duration * 11 / 10, duration);
  ++group.segment_count;
  group.fills_group =
      group.segment_count == UINT8_MAX || duration * group.segment_count + max_next_duration > kMaxGroupDuration;
  return group;
}

// Returns the position of a segment whose predecessor is unknown. RFC 8216, Section 6.2.2 forbids a decrease of either
// count, so they start from values that grow faster.
constexpr GroupPosition make_first_group(std::uint64_t segment, StreamTime ingest_time, const SegmentLength& length) {
  return add_group_segment({segment, static_cast<std::uint32_t>(ingest_time.time_since_epoch() / 1s), true}, length);
}

// Bounds the count of a private playlist at `position`. Its viewer adds its skips to the signed breaks, and a skip
// takes a skipped and a played segment.
constexpr std::uint32_t compute_max_discontinuity_count(const GroupPosition& group, Duration position) {
  return group.discontinuity_count + static_cast<std::uint32_t>(position / 2s);
}

// Returns the position of a segment after the one at `previous` that lies between a gap and the next keyframe.
constexpr GroupPosition make_break_position(const GroupPosition& previous) {
  if (previous.is_in_break()) return previous;
  return {previous.number, previous.discontinuity_count, false, true, false, 0, previous.segment_count};
}

// Returns the position of a playable segment after the one at `previous`.
constexpr GroupPosition advance_group(const GroupPosition& previous, bool starts_with_keyframe, bool is_break,
                                      const SegmentLength& length = {}) {
  is_break = is_break || previous.is_in_break();
  GroupPosition next = previous;
  next.starts_group = next.follows_break = false;
  if (starts_with_keyframe || is_break || previous.fills_group) {
    next = {.number = previous.number + 1,
            .discontinuity_count = previous.discontinuity_count + (is_break ? 1 : 0),
            .starts_group = true,
            .follows_break = is_break,
            .previous_segment_count = make_break_position(previous).previous_segment_count};
  }
  return add_group_segment(next, length);
}

}  // namespace braidcast
