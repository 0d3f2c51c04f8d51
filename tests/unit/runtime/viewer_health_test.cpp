#include "runtime/viewer_health.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

TEST(ViewerHealthTest, ToleratesOneSkipAndRecoversAfterMany) {
  ViewerHealth health;
  EXPECT_EQ(health.describe_problem(TimePoint{}), "not playing");
  for (int second = 0; second < 60; ++second) {
    const TimePoint now{second * 1s};
    second >= 10 && second <= 30 && second % 2 == 0 ? health.record_skip(now) : health.record_play(now);
    EXPECT_EQ(health.describe_problem(now), second >= 12 && second < 48 ? "skipping segments" : "") << second;
  }
  EXPECT_EQ(health.describe_problem(TimePoint{65s}), "not playing");
}

}  // namespace
}  // namespace braidcast
