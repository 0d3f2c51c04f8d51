#include "fetch/estimate/link_capacity_estimator.h"

#include <gtest/gtest.h>

#include "common/random.h"
#include "protocol/part.h"

namespace braidcast {
namespace {

class LinkCapacityEstimatorTest : public testing::Test {
 protected:
  static constexpr int kPacketCount = 30;

  // Each period is up to `jitter` longer or shorter. Returns the number of steps.
  int add_periods(int period_count, double rate_mbps, Duration jitter = 0ms) {
    int step_count = 0;
    for (int index = 0; index < period_count; ++index) {
      const Duration duration =
          kMaxIpPacketSize * kPacketCount / DataRate::from_mbps(rate_mbps) + random.draw_between(-jitter, jitter);
      now += duration;
      step_count += estimator.add_period(now, {kPacketCount, duration}, DataRate::from_mbps(200)) ? 1 : 0;
    }
    return step_count;
  }

  [[nodiscard]] LinkCapacity get_capacity() const { return estimator.get_capacity(now).value_or(LinkCapacity{}); }
  [[nodiscard]] double get_rate_mbps() const { return get_capacity().rate / DataRate::from_mbps(1); }

  LinkCapacityEstimator estimator;
  TimePoint now{};
  Random random{1};
};

TEST_F(LinkCapacityEstimatorTest, IgnoresTimingNoiseAndExpires) {
  EXPECT_EQ(add_periods(100, 3, 3ms), 0);
  EXPECT_NEAR(get_rate_mbps(), 3, 0.06);
  EXPECT_FALSE(estimator.get_capacity(now + 6s));
}

TEST_F(LinkCapacityEstimatorTest, JitterRaisesTheErrorAndIsNoStep) {
  EXPECT_EQ(add_periods(1000, 6, 20ms), 0);
  EXPECT_NEAR(get_capacity().relative_error, 0.25, 0.1);
  EXPECT_NEAR(get_rate_mbps() / 6, 1, get_capacity().relative_error);
}

TEST_F(LinkCapacityEstimatorTest, FollowsAStepWithinTwoPeriods) {
  for (const double rate_mbps : {30.0, 1.5, 30.0}) {
    const bool is_first = now == TimePoint{};
    EXPECT_EQ(add_periods(2, rate_mbps), is_first ? 0 : 1);
    EXPECT_NEAR(get_rate_mbps() / rate_mbps, 1, 0.01);
    add_periods(50, rate_mbps);
  }
}

TEST_F(LinkCapacityEstimatorTest, OneLateWakeupIsNoStep) {
  add_periods(50, 10);
  EXPECT_EQ(add_periods(1, 5) + add_periods(10, 10), 0);
  EXPECT_NEAR(get_rate_mbps(), 10, 0.2);
}

TEST_F(LinkCapacityEstimatorTest, PeriodsAtTheSendersRateGiveNoCapacity) {
  add_periods(50, 10);
  add_periods(5, 190);
  EXPECT_TRUE(estimator.is_faster_than_senders());
  EXPECT_FALSE(estimator.get_capacity(now));
}

}  // namespace
}  // namespace braidcast
