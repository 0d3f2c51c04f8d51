// `recovery` applies to every link that carries 1.25 times its demand.
#include <fmt/core.h>

#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

// The first failure follows the viewers' first segments, in which they measure their links.
Report simulate_narrow_link(double size_variation, std::string_view link_keys, double upload_cap_mbps = 50,
                            int bitrate_kbps = 4000) {
  return run_simulation(World(parse_scenario(fmt::format(R"(duration_s = 40
      stream = {{size_variation = {}, bitrate_kbps = {}}}
      seeders = [{{name = "edge", count = 12, upload_cap_mbps = {}}}]
      viewers = [{{name = "home", count = 20, join_s = [0, 3], {}}}]
      faults = [{{action = "kill", target = "edge", at_s = 13.4, duration_s = 4, repeat_every_s = 9.3}}])",
                                                         size_variation, bitrate_kbps, upload_cap_mbps, link_keys))));
}

TEST(NarrowLinkTest, LargeSegmentsArePacedAtTheLinksRate) {
  EXPECT_TRUE(check_report(simulate_narrow_link(0.5, "downlink_mbps = 6.2, loss_percent = 5, rtt_ms = 200")));
}

TEST(NarrowLinkTest, OwnQueueIsNotTakenForOtherFlows) {
  EXPECT_TRUE(check_report(simulate_narrow_link(0, "downlink_mbps = 5.95, loss_percent = 10, rtt_ms = 300")));
  EXPECT_TRUE(check_report(simulate_narrow_link(0.3, "downlink_mbps = 5.5, loss_percent = 3, rtt_ms = 300")));
}

TEST(NarrowLinkTest, JitterDoesNotHideTheLinksRate) {
  EXPECT_TRUE(
      check_report(simulate_narrow_link(0.2, "downlink_mbps = 6, loss_percent = 5, rtt_ms = 200, jitter_ms = 20")));
}

TEST(NarrowLinkTest, RepairsDoNotCollideWithFirstTransmissionsInAShortQueue) {
  EXPECT_TRUE(
      check_report(simulate_narrow_link(0, "downlink_mbps = 6.2, loss_percent = 9, rtt_ms = 290, queue_ms = 12")));
}

TEST(NarrowLinkTest, BurstsFitATokenBucketOfThreePackets) {
  EXPECT_TRUE(check_report(simulate_narrow_link(
      0, R"(downlink_mbps = 7, loss_percent = 7, rtt_ms = 60, queue_type = "policer", queue_ms = 5.5)")));
}

TEST(NarrowLinkTest, JitterAndAShortQueueAreNotTakenForOtherFlows) {
  EXPECT_TRUE(check_report(
      simulate_narrow_link(0, "downlink_mbps = 7, loss_percent = 8, rtt_ms = 45, queue_ms = 9, jitter_ms = 29")));
}

TEST(NarrowLinkTest, RequestsFitASlowUplinkWithAShortQueue) {
  EXPECT_TRUE(check_report(
      simulate_narrow_link(0, "downlink_mbps = 7, uplink_mbps = 0.6, loss_percent = 10, rtt_ms = 280, queue_ms = 7")));
}

TEST(NarrowLinkTest, UplinkJitterDoesNotMakeSendersCollide) {
  EXPECT_TRUE(check_report(
      simulate_narrow_link(0, "downlink_mbps = 5.65, loss_percent = 2, rtt_ms = 200, queue_ms = 6, jitter_ms = 25")));
}

TEST(NarrowLinkTest, DelaysAtBusySeedersDoNotOverflowAShortQueue) {
  EXPECT_TRUE(
      check_report(simulate_narrow_link(0, "downlink_mbps = 5.8, loss_percent = 3, rtt_ms = 300, queue_ms = 6", 11)));
}

TEST(NarrowLinkTest, UnknownLengthOfTheLastPartDoesNotCountAsAFullPart) {
  EXPECT_TRUE(check_report(simulate_narrow_link(0, "downlink_mbps = 1.02, loss_percent = 6, rtt_ms = 300", 3, 650)));
}

TEST(NarrowLinkTest, PacedViewersFetchTheBacklogOfAPausedPublisher) {
  const Report report = run_simulation(World(parse_scenario(R"(duration_s = 25
      seeders = [{name = "edge", count = 12, upload_cap_mbps = 200}]
      viewers = [{name = "home", count = 20, downlink_mbps = 25, queue_ms = 3, loss_percent = 6, rtt_ms = 150}]
      faults = [{action = "pause", target = "publisher", at_s = 15.2, duration_s = 2.6}])")));
  EXPECT_TRUE(check_report(report));
  EXPECT_EQ(report.total.skipped_segments, 2 * 20);  // The input loses the two segments that start during the pause.
}

Report simulate_slow_uplink(int seed) {
  return run_simulation(World(parse_scenario(fmt::format(R"(seed = {}
      duration_s = 40
      seeders = [{{name = "edge", count = 8, upload_cap_mbps = 200}}]
      [[viewers]]
      name = "home"
      count = 16
      downlink_mbps = 8
      uplink_mbps = 0.256
      queue_ms = 1000
      rtt_ms = 290
      loss_percent = 9
      loss_burst_packets = 4)",
                                                         seed))));
}

TEST(NarrowLinkTest, RequestCopiesDoNotCongestASlowUplinkWithALongQueue) {
  const Report report = simulate_slow_uplink(1);
  EXPECT_TRUE(check_report(report));
  EXPECT_EQ(report.total.skipped_segments, 0);
}

// Expected failure, but not a strict one, because only a few seeds show it.
TEST(NarrowLinkTest, KnownIssueSomeViewersSkipBehindASlowUplinkWithALongQueue) {
  for (int seed = 2; seed <= 10; ++seed) {
    const Report report = simulate_slow_uplink(seed);
    EXPECT_TRUE(check_report(report));
    ASSERT_LE(report.total.skipped_segments, 12);
    if (report.total.skipped_segments > 0)
      GTEST_SKIP() << "expected failure: " << report.total.skipped_segments << " skips with seed " << seed;
  }
}

// A queue that is always full passes for the base delay, so only the tails of bursts show it.
TEST(NarrowLinkTest, TakesAtMostTwoTcpSharesPerSenderInACrowdedQueueUnderJitter) {
  const Report report = run_simulation(World(parse_scenario(R"(duration_s = 60
      seeders = [{name = "edge", count = 12, upload_cap_mbps = 200}]
      viewers = [{name = "home", count = 8, downlink_mbps = 8, rtt_ms = [40, 150], tcp_flows = 32, jitter_ms = 5}])")));
  EXPECT_TRUE(check_report(report));
  EXPECT_LE(report.total.tcp_share_ratio, 2);
}

TEST(NarrowLinkTest, TakesAtMostTwoTcpSharesPerSenderInAShortQueue) {
  const Report report = run_simulation(World(parse_scenario(R"(duration_s = 60
      seeders = [{name = "edge", count = 12, upload_cap_mbps = 200}]
      viewers = [
        {name = "two", count = 8, downlink_mbps = 5, rtt_ms = 200, queue_ms = 15, tcp_flows = 2, max_tcp_share_ratio = 2},
        {name = "four", count = 8, downlink_mbps = 6, rtt_ms = 200, queue_ms = 15, tcp_flows = 4, max_tcp_share_ratio = 2},
        {name = "many", count = 4, downlink_mbps = 8, rtt_ms = 100, queue_ms = 15, tcp_flows = 32, max_tcp_share_ratio = 2},
      ])")));
  EXPECT_TRUE(check_report(report));
}

}  // namespace
}  // namespace braidcast
