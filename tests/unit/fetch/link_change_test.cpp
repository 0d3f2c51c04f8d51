#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "common/random.h"
#include "fetch/estimate/burst_sizer.h"
#include "fetch/path.h"

namespace braidcast {
namespace {

class RouteChangeTest : public testing::Test {
 protected:
  RouteChangeTest() {
    path.open_connection({}, {.rtt = 40ms}, {});
    add_delays(20ms, 20ms, 0ms);
  }

  // Measures the path for 5 s, and returns its queueing delay. Each delay is up to `variation` longer.
  Duration add_delays(Duration downlink_delay, Duration uplink_delay, Duration variation,
                      Duration growth_per_sample = 0ms) {
    PathEstimates& estimates = path.get_estimates();
    for (const TimePoint end_time = now + 5s; now < end_time; now += 250ms, downlink_delay += growth_per_sample) {
      const Duration downlink_sample = downlink_delay + random.draw_between(0us, variation);
      const Duration uplink_sample = uplink_delay + random.draw_between(0us, variation);
      estimates.add_rtt(downlink_sample + uplink_sample);
      estimates.add_request_delay(now, uplink_sample.count());
      estimates.add_one_way_delay(now, downlink_sample.count());
    }
    return estimates.get_queue_delay();
  }

  Path path{{}, 1, {}, false, {}};
  TimePoint now{};
  Random random{1};
};

TEST_F(RouteChangeTest, ConstantDelayIsTheRoutes) {
  EXPECT_LT(add_delays(220ms, 20ms, 0ms), 1ms);
  EXPECT_NEAR(to_milliseconds(path.get_estimates().get_base_rtt()), 240, 2);
}

TEST_F(RouteChangeTest, VaryingDelayOfBothDirectionsIsTheRoutes) { EXPECT_LT(add_delays(140ms, 140ms, 30ms), 30ms); }

TEST_F(RouteChangeTest, ConstantDelayUnderJitterIsTheRoutes) { EXPECT_LT(add_delays(140ms, 20ms, 30ms), 30ms); }

TEST_F(RouteChangeTest, VaryingDelayOfAnOverflowingDownlinkIsAQueue) {
  path.get_estimates().set_tail_loss(true);
  EXPECT_GT(add_delays(140ms, 20ms, 30ms), 120ms);
}

TEST_F(RouteChangeTest, GrowingDelayOfTheDownlinkIsAQueue) { EXPECT_GT(add_delays(140ms, 20ms, 1ms, 2ms), 120ms); }

// Expected failure: these are the samples of ConstantDelayUnderJitterIsTheRoutes, so the queue passes for a route.
TEST_F(RouteChangeTest, KnownIssueStandingQueueWithoutTailLossPassesForARoute) {
  const Duration queue_delay = add_delays(140ms, 20ms, 30ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(queue_delay, 120ms), "queue_delay");
}

// Expected failure: within one window, a growth of 8 ms per second is less than the jitter.
TEST_F(RouteChangeTest, KnownIssueGrowingQueueUnderJitterPassesForARoute) {
  const Duration queue_delay = add_delays(140ms, 20ms, 30ms, 2ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(queue_delay, 120ms), "queue_delay");
}

TEST_F(RouteChangeTest, ChangeDatesFromTheFirstDelayedSample) {
  const TimePoint change_time = now;
  add_delays(220ms, 20ms, 0ms, 2ms);
  add_delays(220ms, 20ms, 0ms);
  EXPECT_EQ(path.get_estimates().take_route_change().value_or(RouteChange{}).time, change_time);
}

TEST_F(RouteChangeTest, PathFollowsAnEqualChangeOfAnother) {
  PathEstimates& estimates = path.get_estimates();
  estimates.add_one_way_delay(now, 220'000);
  estimates.follow_route_change({.downlink_increase = 100ms});
  EXPECT_GT(estimates.add_one_way_delay(now, 220'000), 199ms);
  estimates.follow_route_change({.downlink_increase = 200ms});
  EXPECT_LT(estimates.add_one_way_delay(now, 220'000), 1ms);
}

TEST_F(RouteChangeTest, DelayBeyondTheRoundTripIsAClockStep) {
  EXPECT_LT(add_delays(20ms + 5s, 20ms - 5s, 30ms), 30ms);
}

TEST_F(RouteChangeTest, OnlyANewProcessHasANewClockOffset) {
  constexpr std::uint32_t kDelayUs = 600'000'000;
  path.open_connection(now, {}, {});
  EXPECT_GT(path.get_estimates().add_one_way_delay(now, kDelayUs), 599s);
  path.open_connection(now, {.process_id = 1}, {});
  EXPECT_EQ(path.get_estimates().add_one_way_delay(now, kDelayUs), 0s);
  EXPECT_EQ(path.get_estimates().get_queue_delay(), 0s);
}

TEST(SplitOverflowTest, LostTailsOfTheSendersFirstBurstsLowerTheLimit) {
  BurstSizer sizer;
  const BurstSample sample{.requested = 0xffff, .received = 0xfc3f, .is_split = true, .sender_burst_size = 10};
  for (int index = 0; index < 7; ++index) sizer.add_burst({}, sample);
  EXPECT_EQ(sizer.get_max_burst_size(), 6);
}

class PathBottleneckDetectorTest : public testing::Test {
 protected:
  void add_bursts(PathBottleneckDetector& detector, int burst_count, double rate_mbps) {
    for (int index = 0; index < burst_count; ++index) {
      detector.add_burst(now += 100ms, kMaxIpPacketSize * 20, DataRate::from_mbps(rate_mbps), DataRate::from_mbps(5));
      path.compare_path(other_path);
    }
  }

  PathBottleneckDetector path;
  PathBottleneckDetector other_path;
  TimePoint now{};
};

TEST_F(PathBottleneckDetectorTest, NeedsThreeFastBurstsBetweenSlowOnes) {
  add_bursts(path, 2, 1);
  add_bursts(other_path, 2, 50);
  add_bursts(path, 1, 1);
  EXPECT_FALSE(path.has_bottleneck());
  add_bursts(other_path, 1, 50);
  add_bursts(path, 1, 1);
  EXPECT_TRUE(path.has_bottleneck());
  add_bursts(path, 1, 50);
  EXPECT_FALSE(path.has_bottleneck());
}

TEST_F(PathBottleneckDetectorTest, IgnoresChangesOfTheHomeLink) {
  add_bursts(other_path, 3, 50);
  add_bursts(path, 3, 1);
  add_bursts(other_path, 3, 50);
  EXPECT_FALSE(path.has_bottleneck());
}

}  // namespace
}  // namespace braidcast
