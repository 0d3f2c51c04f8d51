#include "fetch/estimate/pacing_controller.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

constexpr DataRate kDemand = DataRate::from_mbps(4.5);
constexpr DataRate kExpectedRate = DataRate::from_mbps(30);
const LinkState kLink{.stream_rate = kDemand * 0.95, .random_loss = 0.05};

// The rate after 3 s of bursts at 20 Mbit/s that each lose the packets `lost`, on a link with 5% random loss.
DataRate measure_rate(PacketMask lost) {
  PacingController controller;
  const PacketMask requested = make_prefix_mask(50);
  TimePoint now{};
  for (; now < TimePoint{3s}; now += 25ms)
    controller.add_burst(now, {.send_time = now, .requested = requested, .received = requested & ~lost}, kLink);
  LinkState link = kLink;
  link.burst_rate = kExpectedRate;
  return controller.compute_rates(now, link).pacing_rate;
}

TEST(PacingControllerTest, LostTailsLowerTheRateToTheDeliveryRate) {
  EXPECT_NEAR(measure_rate(make_prefix_mask(12) << 38) / DataRate::from_mbps(15.5), 1, 0.1);
}

TEST(PacingControllerTest, TheSameLossInRunsInsideBurstsIsNoOverload) {
  EXPECT_EQ(measure_rate(make_prefix_mask(12) << 10), kExpectedRate);
}

TEST(PacingControllerTest, DelayOfOneWindowIsNoOverloadOfLaterWindowsWithoutDelaySamples) {
  PacingController controller;
  LinkState link = kLink;
  link.burst_rate = kExpectedRate;
  TimePoint now{};
  for (int index = 0; index < 100; ++index) {
    BurstSample sample{now += 50ms, make_prefix_mask(50), make_prefix_mask(50)};
    if (index < 25) sample.queue_delay = 0ms;
    if (index >= 30 && index < 32) sample.queue_delay = 60ms;
    controller.add_burst(now, sample, link);
  }
  EXPECT_EQ(controller.compute_rates(now, link).pacing_rate, kExpectedRate);
}

class PacingRestartTest : public testing::Test {
 protected:
  static constexpr int kPacketCount = 50;

  void add_bursts(int burst_count, Duration interval, int received_count = kPacketCount) {
    for (int index = 0; index < burst_count; ++index) {
      now += interval;
      controller.add_burst(now,
                           {.send_time = now,
                            .requested = make_prefix_mask(kPacketCount),
                            .received = make_prefix_mask(received_count),
                            .is_train = true},
                           kLink);
    }
  }

  PacingController controller;
  TimePoint now{};
};

TEST_F(PacingRestartTest, OneFastWindowDoesNotProveARate) {
  controller.restart_search(now, kDemand);
  add_bursts(1 + 3 * 5, 80ms);
  const DataRate previous_rate = controller.compute_rates(now, kLink).pacing_rate;
  add_bursts(4, 110ms);
  add_bursts(7, 63ms);
  EXPECT_LE(controller.compute_rates(now, kLink).pacing_rate, previous_rate);
}

TEST_F(PacingRestartTest, LossInTheFirstWindowIsNoOverload) {
  add_bursts(20, 25ms);
  controller.restart_search(now, kDemand);
  const DataRate previous_rate = controller.compute_rates(now, kLink).pacing_rate;
  add_bursts(9, 50ms, /*received_count=*/20);
  EXPECT_EQ(controller.compute_rates(now, kLink).pacing_rate, previous_rate);
}

TEST(PacingControllerTest, PacesJustBelowAnExactCapacity) {
  for (const DataRate rate : {DataRate::from_mbps(2), DataRate::from_mbps(20)}) {
    const LinkRates rates = PacingController{}.compute_rates({}, {.stream_rate = kDemand, .capacity = {{rate}}});
    EXPECT_NEAR(rates.pacing_rate / rate, 0.97, 0.02);
  }
}

class OverflowTest : public testing::Test {
 protected:
  using Overflow = PacingController::Overflow;

  // Paces trains through a policer for `duration`, or until the first overflow. Others' packets cause `extra_loss`.
  Overflow send_trains(Duration duration, double policer_mbps, double extra_loss = 0) {
    constexpr int kPacketCount = 20;
    for (const TimePoint end_time = now + duration; now < end_time;) {
      const DataRate rate = compute_rates().pacing_rate;
      const int received_count =
          static_cast<int>(kPacketCount * std::min(DataRate::from_mbps(policer_mbps) / rate, 1 - extra_loss));
      for (int index = 0; index < received_count; ++index) {
        now += kMaxIpPacketSize * kPacketCount / rate / received_count;
        controller.add_packet(now);
      }
      const BurstSample sample{.send_time = now,
                               .requested = make_prefix_mask(kPacketCount),
                               .received = make_prefix_mask(received_count),
                               .is_train = true};
      if (const Overflow overflow = controller.add_burst(now, sample, link); overflow != Overflow::kNone)
        return overflow;
    }
    return Overflow::kNone;
  }

  [[nodiscard]] LinkRates compute_rates() const { return controller.compute_rates(now, link); }

  LinkState link{.stream_rate = DataRate::from_mbps(4), .has_own_overflow = true};
  PacingController controller;
  TimePoint now{};
};

TEST_F(OverflowTest, LimitStartsBelowTheDeliveryRateAndExpires) {
  EXPECT_EQ(send_trains(1s, 3), Overflow::kOwn);
  EXPECT_NEAR(compute_rates().pacing_rate / DataRate::from_mbps(3), 0.92, 0.05);
  now += 4s;
  EXPECT_GT(compute_rates().pacing_rate, link.stream_rate);
  now += 4s;
  EXPECT_GT(compute_rates().link_rate, DataRate::from_mbps(1000));
}

TEST_F(OverflowTest, LimitEndsOnceTheLinkDeliversTheStream) {
  EXPECT_EQ(send_trains(1s, 3), Overflow::kOwn);
  EXPECT_EQ(send_trains(5s, 3), Overflow::kOwn);
  EXPECT_LT(compute_rates().link_rate, DataRate::from_mbps(3));
  EXPECT_EQ(send_trains(4s, 20), Overflow::kNone);
  EXPECT_GT(compute_rates().link_rate, link.stream_rate);
}

TEST_F(OverflowTest, LossBelowTheLimitIsOtherFlows) {
  EXPECT_EQ(send_trains(1s, 20, 0.25), Overflow::kOwn);
  EXPECT_EQ(send_trains(1s, 20, 0.25), Overflow::kShared);
}

TEST_F(OverflowTest, OnlySevereLossCountsWithoutLostTails) {
  link.has_own_overflow = false;
  EXPECT_EQ(send_trains(5s, 20, 0.25), Overflow::kNone);
  EXPECT_EQ(send_trains(1500ms, 20, 0.5), Overflow::kOwn);
}

}  // namespace
}  // namespace braidcast
