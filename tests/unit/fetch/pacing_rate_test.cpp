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

class PacingRestartTest : public testing::Test {
 protected:
  static constexpr int kPacketCount = 50;

  void add_bursts(int burst_count, Duration interval, int received_count = kPacketCount) {
    for (int index = 0; index < burst_count; ++index) {
      now += interval;
      rate.add_burst(now,
                     {.send_time = now,
                      .requested = make_prefix_mask(kPacketCount),
                      .received = make_prefix_mask(received_count),
                      .is_train = true},
                     kDemand, 0.05);
    }
  }

  PacingRate rate;
  TimePoint now{};
};

TEST_F(PacingRestartTest, OneFastWindowDoesNotProveARate) {
  rate.restart_search(now);
  add_bursts(1 + 3 * 5, 80ms);
  const DataRate previous_rate = rate.get_rate(now, kDemand, {});
  add_bursts(4, 110ms);
  add_bursts(7, 63ms);
  EXPECT_LE(rate.get_rate(now, kDemand, {}), previous_rate);
}

TEST_F(PacingRestartTest, LossInTheFirstWindowIsNoOverload) {
  add_bursts(20, 25ms);
  rate.restart_search(now);
  const DataRate previous_rate = rate.get_rate(now, kDemand, {});
  add_bursts(9, 50ms, /*received_count=*/20);
  EXPECT_EQ(rate.get_rate(now, kDemand, {}), previous_rate);
}

}  // namespace
}  // namespace braidcast
