#pragma once

#include <algorithm>
#include <vector>

#include "protocol/records.h"

namespace braidcast {

// Finds two timelines with the same bytes. The sides of a split network begin them if they start on one feed.
class FeedMatcher {
 public:
  void add_commit(const Commit& commit);
  [[nodiscard]] bool has_same_feed(SegmentNumber first_timeline, SegmentNumber second_timeline) const {
    return matched_timelines_ == std::pair<SegmentNumber, SegmentNumber>(std::minmax(first_timeline, second_timeline));
  }

 private:
  struct Sample {
    SegmentNumber timeline = 0;
    SegmentNumber ended_timeline = 0;
    Duration position{};
    MediaDigest digest = 0;
    MediaTimestamp end_timestamp = 0;
  };

  std::vector<Sample> samples_;                                // By arrival.
  std::pair<SegmentNumber, SegmentNumber> matched_timelines_;  // The latest, in ascending order.
};

}  // namespace braidcast
