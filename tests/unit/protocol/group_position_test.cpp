#include <gtest/gtest.h>

#include "protocol/records.h"

namespace braidcast {
namespace {

TEST(GroupPositionTest, ContinuesAcrossEpochsAndCountsMissingMediaAsABreak) {
  Commit first{.descriptor = {.segment = 500, .ingest_time = StreamTime{7s}}, .media_size = 1, .duration = 1s};
  first.group = compute_group_position(std::nullopt, first);
  EXPECT_EQ(first.group, (GroupPosition{500, 7, true, false, false, 1}));

  Commit next{.descriptor = {.segment = 900, .epoch = 900, .position = 1s}, .media_size = 1};
  EXPECT_EQ(compute_group_position(first, next), (GroupPosition{500, 7, false, false, true, 2}));
  next.flags.starts_with_keyframe = true;
  EXPECT_EQ(compute_group_position(first, next), (GroupPosition{501, 7, true, false, false, 1, 1}));
  next.descriptor.position = 3s;
  EXPECT_EQ(compute_group_position(first, next), (GroupPosition{501, 8, true, true, false, 1, 1}));
}

Commit make_first_commit(SegmentNumber timeline, Duration clock_time, const std::optional<Commit>& previous = {}) {
  Commit commit{.descriptor = {.segment = timeline, .ingest_time = StreamTime{clock_time}, .timeline = timeline},
                .media_size = 1};
  commit.group = compute_group_position(previous, commit);
  return commit;
}

TEST(GroupPositionTest, NextStreamKeepsTheDiscontinuityCountDespiteAnEarlierClock) {
  Commit previous = make_first_commit(1, 10'000s);
  previous.descriptor.position = 100s;
  EXPECT_GT(make_first_commit(1000, 9500s, previous).group.discontinuity_count, 10'050);
  EXPECT_EQ(make_first_commit(1000, 10'200s, previous).group.discontinuity_count, 10'200);
}

}  // namespace
}  // namespace braidcast
