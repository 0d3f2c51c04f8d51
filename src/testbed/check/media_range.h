// Positions in the encoder's media, which are the same under every segment number.
#pragma once

#include <vector>

#include "common/time.h"

namespace braidcast {

// Fine enough that each byte of the largest segment has its own time.
using MediaTime = std::chrono::nanoseconds;

// How much the reported duration of a gap may differ from the missing media.
inline constexpr MediaTime kGapTolerance = 100ms;

struct MediaRange {
  MediaTime start_time{};
  MediaTime end_time{};       // Exclusive.
  std::uint64_t encoder = 0;  // In a scenario, its index. For `load`, the signed timeline.
  bool is_keyframe = false;   // Whether a player can start at `start_time`.

  [[nodiscard]] MediaTime get_duration() const { return end_time - start_time; }
  [[nodiscard]] bool is_empty() const { return end_time <= start_time; }
};

// The media that a list of ranges covers.
class MediaCoverage {
 public:
  explicit MediaCoverage(std::vector<MediaRange> ranges);

  // The first part of `range` that is not covered. It may be empty.
  [[nodiscard]] MediaRange find_first_gap(const MediaRange& range) const;

 private:
  std::vector<MediaRange> ranges_;  // Ascending, with a gap between any two.
};

}  // namespace braidcast
