// Open bugs that `bench/search_scenarios.py --ranges continuity` has found. Each test fails once its bug is fixed.
#include <gtest/gtest.h>

#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

double count_defects(std::string_view scenario_text, const std::string& kind) {
  return simulate_scenario(scenario_text).report.diagnostics.at("continuity/defects/" + kind);
}

TEST(ContinuitySeedTest, KnownIssueLateCopyOfALoopRepeatsAnIterationAtATakeover) {
  constexpr std::string_view kText = R"(
    seed = 30579
    duration_s = 18
    publisher = {standby = true, standby_offset_ms = -5508}
    encoder = [{action = "loop", at_s = 0, duration_s = 9, period_s = 4}]
    seeders = [
      {name = "east_edge", count = 3, upload_cap_mbps = 50},
      {name = "west_edge", count = 3, upload_cap_mbps = 50},
    ]
    viewers = [{name = "home", count = 1}]
    faults = [{at_s = 4.87, action = "lose_feed", target = "active_publisher"}]
  )";
  EXPECT_GT(count_defects(kText, "repetitions"), 0);
}

TEST(ContinuitySeedTest, KnownIssueLateCopyOfALoopRepeatsMediaAtTheEndOfTheStream) {
  constexpr std::string_view kText = R"(
    seed = 32085
    duration_s = 12
    stream = {bitrate_kbps = 300, keyframe_interval_s = 2}
    publisher = {standby = true, standby_offset_ms = 10316}
    encoder = [{action = "loop", at_s = 0, duration_s = 11, period_s = 0.5}]
    seeders = [
      {name = "east_edge", count = 3, upload_cap_mbps = 50},
      {name = "west_edge", count = 3, upload_cap_mbps = 50},
    ]
    viewers = [{name = "home", count = 1}]
  )";
  EXPECT_GT(count_defects(kText, "repetitions"), 0);
}

TEST(ContinuitySeedTest, KnownIssueLateCopyOfALoopRepeatsMediaAfterARestartOfAllServers) {
  constexpr std::string_view kText = R"(
    seed = 31578
    duration_s = 28
    publisher = {site = "east", standby = true, standby_site = "west", standby_offset_ms = -8612}
    encoder = [{action = "loop", at_s = 0, duration_s = 33, period_s = 14}]
    seeders = [
      {name = "east_edge", site = "east", count = 3, upload_cap_mbps = 50},
      {name = "west_edge", site = "west", count = 3, upload_cap_mbps = 50},
    ]
    viewers = [{name = "home", count = 1}]
    faults = [
      {at_s = 26.6, duration_s = 0.28, action = "kill", target = "east", count = "all"},
      {at_s = 26.6, action = "kill", target = "west", count = "all"},
    ]
  )";
  EXPECT_GT(count_defects(kText, "repetitions"), 0);
}

TEST(ContinuitySeedTest, KnownIssueLateCopyOfAStillPictureRepeatsMediaAfterBothPublishersRestart) {
  constexpr std::string_view kText = R"(
    seed = 31305
    duration_s = 13
    publisher = {site = "east", standby = true, standby_site = "west", standby_offset_ms = 5614}
    encoder = [{action = "still", at_s = 0, duration_s = 13}]
    seeders = [
      {name = "east_edge", count = 3, upload_cap_mbps = 50, rtt_ms = [0, 20]},
      {name = "west_edge", count = 3, upload_cap_mbps = 50, rtt_ms = [0, 20]},
    ]
    viewers = [{name = "home", count = 1}]
    faults = [
      {at_s = 5.51, duration_s = 6.49, action = "kill", target = "east", count = "all"},
      {at_s = 5.51, duration_s = 6.49, action = "kill", target = "west", count = "all"},
    ]
  )";
  EXPECT_GT(count_defects(kText, "repetitions"), 0);
}

TEST(ContinuitySeedTest, KnownIssueLateCopyOfALoopHasAFalseBoundAfterASplit) {
  constexpr std::string_view kText = R"(
    seed = 31364
    duration_s = 49
    publisher = {standby = true, standby_site = "west", standby_offset_ms = 1191}
    encoder = [{action = "loop", at_s = 0, duration_s = 49, period_s = 12}]
    seeders = [
      {name = "east_edge", count = 3, upload_cap_mbps = 50},
      {name = "west_edge", site = "west", count = 3, upload_cap_mbps = 50},
    ]
    viewers = [{name = "home", count = 1}]
    faults = [
      {at_s = 29.15, duration_s = 1.8, action = "kill", target = "active_publisher"},
      {at_s = 32.99, duration_s = 7.23, action = "split", target = "west"},
    ]
  )";
  EXPECT_GT(count_defects(kText, "false_bounds"), 0);
}

TEST(ContinuitySeedTest, KnownIssueStallOfALoopCountsAsMissingMediaAfterASplit) {
  constexpr std::string_view kText = R"(
    seed = 30101
    duration_s = 12
    publisher = {standby = true, standby_site = "west"}
    encoder = [
      {action = "loop", at_s = 0, duration_s = 9, period_s = 0.38},
      {action = "stall", at_s = 5.03, duration_s = 1.1},
    ]
    seeders = [
      {name = "east_edge", count = 3, upload_cap_mbps = 50},
      {name = "west_edge", site = "west", count = 3, upload_cap_mbps = 50},
    ]
    viewers = [{name = "home", count = 1}]
    faults = [
      {at_s = 6.74, duration_s = 1.8, action = "split", target = "west"},
      {at_s = 7.32, duration_s = 0.68, action = "kill", target = "active_publisher"},
    ]
  )";
  EXPECT_GT(count_defects(kText, "false_bounds"), 0);
}

}  // namespace
}  // namespace braidcast
