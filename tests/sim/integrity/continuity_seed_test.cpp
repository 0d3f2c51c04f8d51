// Scenarios of `bench/search_scenarios.py --ranges continuity` and `copies`, which need the rules for an unknown lag.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

void expect_true_reports(std::string_view scenario_text) {
  const Report report = simulate_scenario(scenario_text).report;
  for (const std::string key :
       {"defects/repetitions", "defects/false_bounds", "defects/unreported_losses", "ambiguous_defect_count"})
    EXPECT_EQ(report.diagnostics.at("continuity/" + key), 0) << key << scenario_text;
  EXPECT_GT(report.total.viewer_segments, report.total.skipped_segments);
}

TEST(ContinuitySeedTest, NoUndeclaredDelayRepeatsALoop) {
  for (const double period_s : {0.5, 2.0, 12.0}) {
    for (const int offset_ms : {-12'000, -2200, 2200, 6000, 12'000}) {
      expect_true_reports(fmt::format(R"(
        duration_s = 44
        stream = {{bitrate_kbps = 100}}
        publisher = {{standby = true, standby_offset_ms = {}}}
        encoder = [{{action = "loop", at_s = 0, duration_s = 44, period_s = {}}}]
        seeders = [{{name = "edge", count = 3, upload_cap_mbps = 50}}]
        viewers = [{{name = "home", count = 1}}]
        faults = [{{at_s = 27.5, action = "kill", target = "active_publisher"}}])",
                                      offset_ms, period_s));
    }
  }
}

TEST(ContinuitySeedTest, LateCopyOfALoopThatOnlyTimestampsHaveShownRepeatsNothing) {
  constexpr std::string_view kText = R"(
    seed = 2134
    duration_s = 12
    stream = {bitrate_kbps = 300, keyframe_interval_s = 2}
    publisher = {site = "east", keeps_state = true, standby = true, standby_site = "east", standby_offset_ms = 4218}
    encoder = [{action = "loop", at_s = 3, duration_s = 13, period_s = 4}]
    seeders = [{name = "edge", site = "east", count = 6, upload_cap_mbps = 50}]
    viewers = [{name = "home", count = 1}]
    faults = [{at_s = 7.06, duration_s = 1.76, action = "kill", target = "east", count = "all"}]
  )";
  expect_true_reports(kText);
}

TEST(ContinuitySeedTest, LateCopyFromBeforeAnEncoderRestartRepeatsNothing) {
  constexpr std::string_view kText = R"(
    seed = 900977
    duration_s = 34
    stream = {bitrate_kbps = 300}
    publisher = {site = "east", keeps_state = true, standby = true, standby_site = "east", standby_offset_ms = 2989}
    encoder = [{action = "stall", at_s = 29.29, duration_s = 0.62}, {action = "restart", at_s = 32.48, duration_s = 0.23}]
    seeders = [{name = "edge", site = "east", count = 6, upload_cap_mbps = 50}]
    viewers = [{name = "home", count = 1}]
    faults = [{at_s = 27.89, duration_s = 5.56, action = "kill", target = "east", count = "all"}]
  )";
  expect_true_reports(kText);
}

TEST(ContinuitySeedTest, LateCopyOfALoopRepeatsNothingAtATakeover) {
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
  expect_true_reports(kText);
}

TEST(ContinuitySeedTest, LateCopyOfALoopRepeatsNothingAtTheEndOfTheStream) {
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
  expect_true_reports(kText);
}

TEST(ContinuitySeedTest, LateCopyOfALoopRepeatsNothingAfterARestartOfAllServers) {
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
  expect_true_reports(kText);
}

TEST(ContinuitySeedTest, LateCopyOfAStillPictureRepeatsNothingAfterBothPublishersRestart) {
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
  expect_true_reports(kText);
}

TEST(ContinuitySeedTest, LateCopyOfALoopHasTrueBoundsAfterASplit) {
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
  expect_true_reports(kText);
}

TEST(ContinuitySeedTest, StallOfALoopHasTrueBoundsAfterASplit) {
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
  expect_true_reports(kText);
}

}  // namespace
}  // namespace braidcast
