#pragma once

#include "common/time.h"

namespace braidcast {

// A group is one or two consecutive segments, and becomes one HLS media segment. With a keyframe interval of up to
// 2 s, it is whole groups of pictures.
struct GroupPosition {
  std::uint64_t number = 0;
  std::uint32_t discontinuity_count = 0;  // With the one before this group.
  bool starts_group = false;
  bool follows_break = false;
  bool follows_full_group = false;  // Shows a viewer that missed the previous segment whether it has that whole group.

  // Whether the segment is in no group, because no viewer can play it. `number` is that of the group before the break.
  [[nodiscard]] constexpr bool is_in_break() const { return follows_break && !starts_group; }
  bool operator==(const GroupPosition&) const = default;
};

// Returns the position of a segment whose predecessor is unknown. RFC 8216, Section 6.2.2 forbids a decrease of either
// count, so they start from values that grow faster.
constexpr GroupPosition make_first_group(std::uint64_t segment, StreamTime ingest_time) {
  return {segment, static_cast<std::uint32_t>(ingest_time.time_since_epoch() / 1s), true};
}

// Bounds the count of a private playlist at `position`. Its viewer adds its skips to the signed breaks, and a skip
// takes a skipped and a played segment.
constexpr std::uint32_t compute_max_discontinuity_count(const GroupPosition& group, Duration position) {
  return group.discontinuity_count + static_cast<std::uint32_t>(position / 2s);
}

// Returns the position of a segment after the one at `previous` that lies between a gap and the next keyframe.
constexpr GroupPosition make_break_position(const GroupPosition& previous) {
  if (previous.is_in_break()) return previous;
  return {previous.number, previous.discontinuity_count, false, true, !previous.starts_group};
}

// Returns the position of a playable segment after the one at `previous`.
constexpr GroupPosition advance_group(const GroupPosition& previous, bool starts_with_keyframe, bool is_break) {
  is_break = is_break || previous.is_in_break();
  const bool starts_group = starts_with_keyframe || is_break || !previous.starts_group;
  return {previous.number + (starts_group ? 1 : 0), previous.discontinuity_count + (is_break ? 1 : 0), starts_group,
          is_break, make_break_position(previous).follows_full_group};
}

}  // namespace braidcast
