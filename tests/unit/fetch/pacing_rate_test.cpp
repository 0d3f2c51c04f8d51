#include "fetch/estimate/pacing_rate.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

constexpr DataRate kDemand = DataRate::from_mbps(4.5);
constexpr DataRate kExpectedRate = DataRate::from_mbps(30);

// The rate after 3 s of bursts at 20 Mbit/s that each lose the packets `lost`, on a link with 5% random loss.
DataRate measure_rate(PacketMask lost) {
  PacingRate rate;
  const PacketMask requested = make_prefix_mask(50);
  TimePoint now{};
  for (; now < TimePoint{3s}; now += 25ms)
    rate.add_burst(now, {.send_time = now, .requested = requested, .received = requested & ~lost}, kDemand, 0.05);
  return rate.get_rate(now, kDemand, kExpectedRate);
}

TEST(PacingRateTest, LostTailsLowerTheRateToTheDeliveryRate) {
  EXPECT_NEAR(measure_rate(make_prefix_mask(12) << 38) / DataRate::from_mbps(15.5), 1, 0.1);
}

TEST(PacingRateTest, TheSameLossInRunsInsideBurstsIsNoOverload) {
  EXPECT_EQ(measure_rate(make_prefix_mask(12) << 10), kExpectedRate);
}

}  // namespace
}  // namespace braidcast
