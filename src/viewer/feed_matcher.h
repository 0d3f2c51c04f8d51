#pragma once

#include <algorithm>
#include <vector>

#include "protocol/records.h"

namespace braidcast {

// Finds two concurrent timelines with the same bytes at the same positions. The sides of a split network begin them if
// both start on one feed.
class FeedMatcher {
 public:
  void add_commit(const Commit& commit);
  [[nodiscard]] bool has_same_feed(SegmentNumber first_timeline, SegmentNumber second_timeline) const {
    return matched_timelines_ == std::pair<SegmentNumber, SegmentNumber>(std::minmax(first_timeline, second_timeline));
  }

 private:
  struct Sample {
    SegmentNumber timeline = 0;
    Duration end_position{};
    StreamTime start_time{};
    StreamTime end_time{};
    MediaDigest digest = 0;
    MediaTimestamp end_timestamp = 0;
  };

  [[nodiscard]] bool are_concurrent(SegmentNumber earlier_timeline, SegmentNumber later_timeline) const;

  std::vector<Sample> samples_;                                // By arrival.
  std::pair<SegmentNumber, SegmentNumber> matched_timelines_;  // The latest, in ascending order.
};

}  // namespace braidcast
