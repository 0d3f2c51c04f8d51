#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "protocol/records.h"

namespace braidcast {

// Finds two concurrent timelines with the same bytes at the same positions. The sides of a split network begin them if
// both start on one feed.
class FeedMatcher {
 public:
  void add_commit(const Commit& commit);
  // Shows that its timeline was still running, if the viewer gets no further commit of it.
  void add_descriptor(const SegmentDescriptor& descriptor);
  [[nodiscard]] bool has_same_feed(SegmentNumber first_timeline, SegmentNumber second_timeline) const {
    return matched_timelines_ == std::pair<SegmentNumber, SegmentNumber>(std::minmax(first_timeline, second_timeline));
  }
  // The position of any byte on `target_timeline` minus that on `source_timeline`, if they are equal or matched.
  [[nodiscard]] std::optional<Duration> find_position_offset(SegmentNumber source_timeline,
                                                             SegmentNumber target_timeline) const;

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
