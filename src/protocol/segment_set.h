#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <vector>

#include "protocol/part.h"

namespace braidcast {

// Segment numbers as a few runs, newest first.
struct SegmentSet {
  struct Range {
    SegmentNumber first = 0;
    std::uint16_t count = 0;

    bool operator==(const Range&) const = default;
  };
  // Every other segment of a window, as while several seeders fetch a share each.
  static constexpr int kMaxRangeCount = 16;
  // More than a window of the shortest segments. It bounds the work that a false announcement causes.
  static constexpr std::size_t kMaxListedCount = 256;

  absl::InlinedVector<Range, 2> ranges;

  // Requires that `segment` is below all others. Ignores it if it needs one range too many.
  void append_segment(SegmentNumber segment) {
    if (!ranges.empty() && ranges.back().first == segment + 1 && ranges.back().count < UINT16_MAX) {
      --ranges.back().first;
      ++ranges.back().count;
    } else if (ranges.size() < kMaxRangeCount) {
      ranges.push_back({segment, 1});
    }
  }
  [[nodiscard]] bool is_empty() const { return ranges.empty(); }
  [[nodiscard]] bool has_segment(SegmentNumber segment) const {
    return std::ranges::any_of(ranges, [&](const Range& range) { return segment - range.first < range.count; });
  }
  // The newest kMaxListedCount.
  [[nodiscard]] std::vector<SegmentNumber> list_segments() const {
    std::vector<SegmentNumber> segments;
    for (const Range& range : ranges) {
      for (int offset = range.count; offset > 0 && segments.size() < kMaxListedCount;) {
        segments.push_back(range.first + --offset);
      }
    }
    return segments;
  }
  [[nodiscard]] int count_segments() const {
    int count = 0;
    for (const Range& range : ranges) count += range.count;
    return count;
  }
  bool operator==(const SegmentSet&) const = default;
};

}  // namespace braidcast
