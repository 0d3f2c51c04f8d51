#include "runtime/monitoring/viewer_health.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

TEST(ViewerHealthTest, ToleratesOneSkipAndRecoversAfterMany) {
  ViewerHealth health;
  EXPECT_EQ(health.describe_problem(TimePoint{}, "cause"), "not playing: cause");
  for (int second = 0; second < 60; ++second) {
    const TimePoint now{second * 1s};
    second >= 10 && second <= 30 && second % 2 == 0 ? health.record_skip(now) : health.record_play(now);
    EXPECT_EQ(health.describe_problem(now, "cause"), second >= 12 && second < 48 ? "skipping segments" : "") << second;
  }
  EXPECT_EQ(health.describe_problem(TimePoint{65s}, "cause"), "not playing: cause");
}

TEST(ViewerHealthTest, OneReportOfALongGapIsUnhealthy) {
  ViewerHealth health;
  health.record_skip(TimePoint{}, 10);
  health.record_play(TimePoint{3s});
  EXPECT_EQ(health.describe_problem(TimePoint{3s}, ""), "skipping segments");
}

}  // namespace
}  // namespace braidcast
