// Pools in which seeders advertise more than their links carry.
#include <fmt/core.h>

#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

Report simulate_pool(std::string_view seeder_groups, int viewer_count, std::string_view viewer_keys = "") {
  return run_simulation(World(parse_scenario(fmt::format(R"(duration_s = 40
      seeders = [{}]
      viewers = [{{name = "home", count = {}, join_s = [0, 5], loss_percent = [0, 3], rtt_ms = [20, 150]{}}}]
      faults = [{{action = "kill", target = "edge", at_s = 13.4, duration_s = 4, repeat_every_s = 9.3}}])",
                                                         seeder_groups, viewer_count, viewer_keys))));
}

TEST(OverstatedCapTest, SeedersWithFewViewersFindTheirLinksRates) {
  EXPECT_TRUE(check_report(simulate_pool(R"({name = "edge", count = 20, upload_cap_mbps = 3},
      {name = "overstated", count = 7, upload_cap_mbps = 11, uplink_mbps = 3})",
                                         12)));
}

TEST(OverstatedCapTest, AllSendersMayHaveTheSameLinkRate) {
  EXPECT_TRUE(
      check_report(simulate_pool(R"({name = "edge", count = 30, upload_cap_mbps = 10, uplink_mbps = 3.1})", 14)));
}

// Neither jitter nor a home link that is slower than the seeder's leaves its rate in the spacing of packets.
TEST(OverstatedCapTest, SeedersFindTheirLinksRatesWhateverTheViewersLinks) {
  for (const char* viewer_keys : {", jitter_ms = 25", ", downlink_mbps = 6"}) {
    const Report report =
        simulate_pool(R"({name = "edge", count = 12, upload_cap_mbps = 60, uplink_mbps = [6, 9]})", 16, viewer_keys);
    EXPECT_TRUE(check_report(report)) << viewer_keys;
    EXPECT_LT(report.diagnostics.at("seeder_queue_drop_ratio/edge"), 0.001) << viewer_keys;
  }
}

void expect_adaptation(int seed, int slow_seeder_count, int uplink_mbps, int viewer_count) {
  const std::string toml_text = fmt::format(R"(seed = {}
      duration_s = 26
      seeders = [{{name = "edge", count = 30, upload_cap_mbps = 18, queue_ms = 80, rtt_ms = [0, 60]}}]
      faults = [{{action = "kill", target = "edge", at_s = 9.4, duration_s = 2, repeat_every_s = 8}},
                {{action = "set_link", target = "edge", count = {}, uplink_mbps = {}, at_s = 12, duration_s = 8}}]
      [[viewers]]
      name = "home"
      count = {}
      join_s = [0, 4]
      loss_percent = [0, 10]
      rtt_ms = [20, 300]
      jitter_ms = 20)",
                                            seed, slow_seeder_count, uplink_mbps, viewer_count);
  SCOPED_TRACE(toml_text);
  const Report report = run_simulation(World(parse_scenario(toml_text)));
  EXPECT_TRUE(check_report(report));
  EXPECT_LT(report.diagnostics.at("timeline/00015/seeder_queue_drop_ratio/edge"), 0.001);
}

TEST(OverstatedCapTest, SeedersFollowAFallOfTheirLinksRates) {
  for (int seed = 1; seed <= 3; ++seed) expect_adaptation(seed, 10, 3, 60);
  expect_adaptation(1, 15, 2, 50);
}

TEST(OverstatedCapTest, SlowHostIsNotTakenForASlowLink) {
  for (int seed = 1; seed <= 3; ++seed) {
    const Report report = run_simulation(World(parse_scenario(fmt::format("seed = {}\n", seed) + R"(duration_s = 14
        cpu_costs = {send_us = 200}
        seeders = [{name = "edge", count = 4, upload_cap_mbps = 1000, cpu_cores = 1}]
        viewers = [{name = "home", count = 60, join_s = [2, 5], rtt_ms = 20}])")));
    EXPECT_LT(report.diagnostics.at("cpu/utilization"), 0.5) << "seed=" << seed;
    EXPECT_EQ(report.total.unstarted_viewers, 0) << "seed=" << seed;
  }
}

// The host takes about as long for a message as the link does for a packet.
TEST(OverstatedCapTest, SlowHostDoesNotHideASlowLink) {
  EXPECT_TRUE(check_report(run_simulation(World(parse_scenario(R"(duration_s = 22
      cpu_costs = {send_us = 150}
      seeders = [{name = "edge", count = 4, upload_cap_mbps = 1000, uplink_mbps = 60, cpu_cores = 1}]
      viewers = [{name = "home", count = 30, join_s = [1, 3], rtt_ms = 20, max_skip_ratio = 0},
                 {name = "crowd", count = 80, join_s = [8, 10], rtt_ms = 20, expects_refusals = true}])")))));
}

}  // namespace
}  // namespace braidcast
