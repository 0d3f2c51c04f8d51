// One stream takes more than the pool can give, and the others must not notice.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

// The stream `bad` multiplies its bitrate by `rate_factor` after 16 s. Its viewers are the earlier ones.
Scenario make_scenario(double upload_cap_mbps, int bad_viewer_count, double rate_factor) {
  Scenario scenario = parse_scenario(fmt::format(R"(
    duration_s = 40
    stream = {{bitrate_kbps = 1000}}
    sites = {{rtt_ms = 20}}
    streams = [{{name = "bad", site = "east"}}, {{name = "good", count = 3, site = "east"}}]
    seeders = [{{name = "edge0", site = "east", count = 3, upload_cap_mbps = {0}}},
               {{name = "edge1", site = "west", count = 3, upload_cap_mbps = {0}}}]
    viewers = [{{name = "early", count = {1}, streams = ["bad"], join_s = [0, 2], rtt_ms = [20, 100]}},
               {{name = "late", count = 60, streams = ["good"], join_s = [3, 6], rtt_ms = [20, 100], loss_percent = [0, 2]}}]
  )",
                                                 upload_cap_mbps, bad_viewer_count));
  scenario.streams[0].stream.size_factors.assign(16, 1);
  scenario.streams[0].stream.size_factors.resize(40, rate_factor);
  return scenario;
}

void expect_no_skip_of_late_viewers(const SimulationResult& result) {
  std::size_t skipped_count = 0;
  for (const NodeIndex viewer : result.world.list_target_nodes("late")) {
    EXPECT_GE(result.find_events<PlayedEvent>(viewer).size(), 33);
    skipped_count += result.find_events<SkippedEvent>(viewer).size();
  }
  EXPECT_EQ(skipped_count, 0);
}

TEST(StreamIsolationTest, ViewersOfAStreamWhoseBitrateRisesDisplaceNoOthers) {
  for (const double rate_factor : {3, 10}) {
    SCOPED_TRACE(rate_factor);
    expect_no_skip_of_late_viewers(simulate_scenario(make_scenario(30, 50, rate_factor)));
  }
}

TEST(StreamIsolationTest, StreamWhoseBitrateRisesUsesSpareCapacity) {
  const Report report = simulate_scenario(make_scenario(60, 30, 4)).report;
  EXPECT_TRUE(check_report(report));
  EXPECT_EQ(report.total.skipped_segments, 0);
}

// The first stream multiplies its bitrate by `rate_factor` after 16 s.
SimulationResult simulate_rise(const std::string& toml_text, double rate_factor) {
  Scenario scenario = parse_scenario(toml_text);
  scenario.streams[0].stream.size_factors.assign(16, 1);
  scenario.streams[0].stream.size_factors.resize(45, rate_factor);
  return simulate_scenario(scenario);
}

TEST(StreamIsolationTest, CopiesOfAFaultyStreamCostViewersOfAnotherNothing) {
  const SimulationResult result = simulate_rise(R"(duration_s = 40
      streams = [{name = "faulty", bitrate_kbps = 1150}, {name = "sound", bitrate_kbps = 1150}]
      faults = [{action = "set_link", target = "publisher", stream = "faulty", uplink_mbps = 50, at_s = 0}]
      seeders = [{name = "edge", count = 12, upload_cap_mbps = 20}]
      viewers = [{name = "late", count = 130, streams = ["sound"], join_s = [0, 3], loss_percent = 2, rtt_ms = 60}])",
                                                7.5);
  expect_no_skip_of_late_viewers(result);
  EXPECT_TRUE(check_report(result.report));
}

TEST(StreamIsolationTest, FaultyStreamYieldsTheCapacityForAFailover) {
  const SimulationResult result = simulate_rise(R"(duration_s = 45
      streams = [{name = "faulty"}, {name = "sound"}]
      seeders = [{name = "edge", count = 8, upload_cap_mbps = 100}]
      viewers = [{name = "early", count = 40, streams = ["faulty"], join_s = [0, 1], loss_percent = [0, 10], rtt_ms = [20, 300]},
                 {name = "late", count = 70, streams = ["sound"], join_s = [4, 6], loss_percent = [0, 10], rtt_ms = [20, 300]}]
      faults = [{action = "kill", target = "edge", count = 2, at_s = 30}])",
                                                3);
  expect_no_skip_of_late_viewers(result);
}

// The stream `variable` opens at 40% of its later bitrate, so it exceeds its admitted rate after 16 s.
void expect_no_skip_after_low_initial_bitrate(const std::string& toml_text) {
  const SimulationResult result = simulate_rise(R"(duration_s = 45
      streams = [{name = "variable", bitrate_kbps = 460}, {name = "constant", bitrate_kbps = 1150}]
      )" + toml_text,
                                                2.5);
  for (const NodeIndex viewer : result.world.list_target_nodes("early")) {
    EXPECT_GE(result.find_events<PlayedEvent>(viewer).size(), 38);
    EXPECT_EQ(result.find_events<SkippedEvent>(viewer).size(), 0);
  }
}

TEST(StreamIsolationTest, NewViewersCostAStreamAboveItsAdmittedRateNoSkip) {
  expect_no_skip_after_low_initial_bitrate(R"(seeders = [{name = "edge", count = 6, upload_cap_mbps = 12}]
      viewers = [{name = "early", count = 4, streams = ["variable"], join_s = [0, 1], loss_percent = 2, rtt_ms = 100},
                 {name = "late", count = 70, streams = ["constant"], join_s = [28, 29], loss_percent = 2, rtt_ms = 100}])");
}

// The copies of each stream take 15% of the caps.
TEST(StreamIsolationTest, PoolRefusesTheStreamWhoseCopiesExceedHalfOfTheCaps) {
  const SimulationResult result = simulate_scenario(R"(
    duration_s = 14
    sites = {rtt_ms = 20}
    streams = [{name = "early", count = 3, site = "east"}, {name = "late", start_s = 4, site = "east"}]
    seeders = [{name = "edge0", site = "east", count = 12, upload_cap_mbps = 20},
               {name = "edge1", site = "west", count = 12, upload_cap_mbps = 20}]
    viewers = [{name = "home", count = 6, streams = ["early"], rtt_ms = 40}]
  )");
  for (const NodeIndex seeder : result.world.list_target_nodes("edge1")) {
    std::string log;
    for (const auto& [time, event] : result.find_events<LogEvent>(seeder)) log += event.message + '\n';
    EXPECT_THAT(log, testing::HasSubstr("stream late: refused: the seeders' upload caps cannot carry its copies"));
    EXPECT_THAT(log, testing::Not(testing::ContainsRegex("early.: refused")));
  }
  EXPECT_GE(result.report.total.viewer_segments, 6 * 12);
  EXPECT_EQ(result.report.total.skipped_segments, 0);
}

}  // namespace
}  // namespace braidcast
