#include <gtest/gtest.h>

#include "protocol/records.h"

namespace braidcast {
namespace {

TEST(GroupPositionTest, ContinuesAcrossEpochsAndCountsMissingMediaAsABreak) {
  Commit first{.descriptor = {.segment = 500, .ingest_time = StreamTime{7s}}, .media_size = 1, .duration = 1s};
  first.group = compute_group_position(std::nullopt, first);
  EXPECT_EQ(first.group, (GroupPosition{500, 7, true}));

  Commit next{.descriptor = {.segment = 900, .epoch = 900, .position = 1s}, .media_size = 1};
  EXPECT_EQ(compute_group_position(first, next), (GroupPosition{500, 7, false}));
  next.flags.starts_with_keyframe = true;
  EXPECT_EQ(compute_group_position(first, next), (GroupPosition{501, 7, true}));
  next.descriptor.position = 3s;
  EXPECT_EQ(compute_group_position(first, next), (GroupPosition{501, 8, true, true}));
}

}  // namespace
}  // namespace braidcast
