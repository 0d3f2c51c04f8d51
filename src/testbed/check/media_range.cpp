#include "testbed/check/media_range.h"

#include <algorithm>

namespace braidcast {

MediaCoverage::MediaCoverage(std::vector<MediaRange> ranges) {
  std::ranges::sort(ranges, {}, &MediaRange::start_time);
  for (const MediaRange& range : ranges) {
    if (ranges_.empty() || ranges_.back().end_time < range.start_time) ranges_.push_back(range);
    ranges_.back().end_time = std::max(ranges_.back().end_time, range.end_time);
  }
}

MediaRange MediaCoverage::find_first_gap(const MediaRange& range) const {
  MediaRange gap = range;
  const auto next = std::ranges::upper_bound(ranges_, range.start_time, {}, &MediaRange::start_time);
  if (next != ranges_.begin()) gap.start_time = std::max(gap.start_time, std::prev(next)->end_time);
  if (next != ranges_.end()) gap.end_time = std::min(gap.end_time, next->start_time);
  return gap;
}

}  // namespace braidcast
