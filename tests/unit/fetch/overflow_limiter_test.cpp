#include "fetch/estimate/overflow_limiter.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

constexpr DataRate kStreamRate = DataRate::from_mbps(4);
constexpr DataRate kDeliveryRate = DataRate::from_mbps(3);
constexpr OverflowLimiter::Interval kOverflow{
    .excess_loss = 0.2, .delivery_rate = kDeliveryRate, .is_overflowing = true};

// Returns how many repetitions of `interval` set a limit, or 0 if ten do not.
int count_intervals_until_limit(OverflowLimiter& limiter, Duration time, const OverflowLimiter::Interval& interval) {
  for (int count = 1; count <= 10; ++count) {
    if (limiter.add_interval(TimePoint{time}, interval)) return count;
  }
  return 0;
}

TEST(OverflowLimiterTest, LimitStartsBelowTheDeliveryRateAndExpires) {
  OverflowLimiter limiter;
  EXPECT_EQ(count_intervals_until_limit(limiter, 0s, kOverflow), 2);
  EXPECT_NEAR(limiter.get_rate(TimePoint{}, kStreamRate) / kDeliveryRate, 0.95, 0.04);
  EXPECT_GT(limiter.get_rate(TimePoint{4s}, kStreamRate), kStreamRate);
  EXPECT_EQ(limiter.get_rate(TimePoint{12s}, kStreamRate), kUnlimitedRate);
}

TEST(OverflowLimiterTest, RepeatedOverflowSlowsTheRise) {
  OverflowLimiter limiter;
  count_intervals_until_limit(limiter, 0s, kOverflow);
  count_intervals_until_limit(limiter, 4s, kOverflow);
  EXPECT_LT(limiter.get_rate(TimePoint{8s}, kStreamRate), kDeliveryRate);
}

TEST(OverflowLimiterTest, OnlySevereLossCountsWithoutAnOverflow) {
  OverflowLimiter limiter;
  EXPECT_EQ(count_intervals_until_limit(limiter, 0s, {.excess_loss = 0.2, .delivery_rate = kDeliveryRate}), 0);
  EXPECT_EQ(count_intervals_until_limit(limiter, 0s, {.excess_loss = 0.5, .delivery_rate = kDeliveryRate}), 3);
}

}  // namespace
}  // namespace braidcast
