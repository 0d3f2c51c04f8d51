// Expected failures: open bugs of short segments and of faulty streams in a busy pool.
#include <gtest/gtest-spi.h>

#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

std::int64_t count_skips(const SimulationResult& result, const std::string& group_name) {
  std::int64_t skipped_count = 0;
  for (const NodeIndex viewer : result.world.list_target_nodes(group_name))
    skipped_count += std::ssize(result.find_events<SkippedEvent>(viewer));
  return skipped_count;
}

// The bound keeps the failure from growing unnoticed.
void expect_known_skips(std::int64_t skipped_count, std::int64_t max_skipped_count) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(skipped_count, 0), "skipped_count");
  EXPECT_LE(skipped_count, max_skipped_count);
}

// The first stream multiplies its bitrate by `rate_factor` after 16 s.
SimulationResult simulate_rise(const std::string& toml_text, double rate_factor) {
  Scenario scenario = parse_scenario(toml_text);
  scenario.streams[0].stream.size_factors.assign(16, 1);
  scenario.streams[0].stream.size_factors.resize(45, rate_factor);
  return simulate_scenario(scenario);
}

TEST(KnownIssueLimitsTest, CrowdOvercommitsAPoolWithShortSegments) {
  const SimulationResult result = simulate_scenario(R"(duration_s = 30
      stream = {bitrate_kbps = 500, segment_duration_ms = 100}
      seeders = [{name = "edge", count = 6, upload_cap_mbps = 10}]
      viewers = [{name = "early", count = 43, join_s = [0, 5], loss_percent = [0, 10], rtt_ms = [20, 300]},
                 {name = "crowd", count = 100, join_s = [10, 17], loss_percent = [0, 10], rtt_ms = [20, 300], expects_refusals = true}])");
  expect_known_skips(count_skips(result, "early"), 700);
}

TEST(KnownIssueLimitsTest, CopiesOfAFaultyStreamCostViewersOfAnother) {
  const SimulationResult result = simulate_rise(R"(duration_s = 40
      streams = [{name = "faulty", bitrate_kbps = 1150}, {name = "sound", bitrate_kbps = 1150}]
      faults = [{action = "set_link", target = "publisher", stream = "faulty", uplink_mbps = 50, at_s = 0}]
      seeders = [{name = "edge", count = 12, upload_cap_mbps = 20}]
      viewers = [{name = "home", count = 130, streams = ["sound"], join_s = [0, 3], loss_percent = 2, rtt_ms = 60}])",
                                                7.5);
  expect_known_skips(count_skips(result, "home"), 400);
}

TEST(KnownIssueLimitsTest, FaultyStreamTakesTheCapacityForAFailover) {
  const SimulationResult result = simulate_rise(R"(duration_s = 45
      streams = [{name = "faulty"}, {name = "sound"}]
      seeders = [{name = "edge", count = 8, upload_cap_mbps = 100}]
      viewers = [{name = "early", count = 40, streams = ["faulty"], join_s = [0, 1], loss_percent = [0, 10], rtt_ms = [20, 300]},
                 {name = "home", count = 70, streams = ["sound"], join_s = [4, 6], loss_percent = [0, 10], rtt_ms = [20, 300]}]
      faults = [{action = "kill", target = "edge", count = 2, at_s = 30}])",
                                                3);
  expect_known_skips(count_skips(result, "home"), 200);
}

}  // namespace
}  // namespace braidcast
