// The scenario keys for inputs reach the publishers, and the checker follows each kind of input through a failure.
#include <fmt/core.h>

#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

Report simulate_input(std::string_view input, std::string_view publisher_keys, std::string_view encoder_keys,
                      std::string_view target) {
  return simulate_scenario(fmt::format(R"(
    duration_s = 30
    stream = {{bitrate_kbps = 300, input = "{}"}}
    publisher = {{site = "east", {}}}
    encoder = [{{{}}}]
    seeders = [{{name = "edge", site = "east", count = 4, upload_cap_mbps = 50}}]
    viewers = [{{name = "home", count = 1, rtt_ms = 30}}]
    faults = [{{action = "kill", target = "{}", at_s = 12.5, duration_s = 2}}]
  )",
                                       input, publisher_keys, encoder_keys, target))
      .report;
}

constexpr std::string_view kLoop = R"(action = "loop", at_s = 0, duration_s = 30, period_s = 3)";
constexpr const char* kGapCountKey = "continuity/checked_gap_count";

TEST(ScenarioInputTest, RestartOnALoopHasATrueGap) {
  const Report report = simulate_input("live", "standby = false", kLoop, "publisher");
  EXPECT_TRUE(check_report(report));
  EXPECT_EQ(report.diagnostics.at(kGapCountKey), 1);
  EXPECT_GE(report.total.skipped_segments, 3);
}

TEST(ScenarioInputTest, DelayOfOneIterationCostsAGapUnlessItIsDeclared) {
  const std::string keys = "standby = true, standby_offset_ms = 3000, declares_feed_delay = ";
  for (const bool is_declared : {false, true}) {
    const Report report = simulate_input("live", keys + (is_declared ? "true" : "false"), kLoop, "publisher");
    EXPECT_TRUE(check_report(report));
    EXPECT_EQ(report.total.skipped_segments == 0, is_declared);
  }
}

// Release 0.3.0 accepted up to 39,352 kbit/s.
TEST(ScenarioInputTest, CutsASecondThatExceedsTheLargestSegment) {
  for (const char* input : {"live", "file"}) {
    const Report report = simulate_scenario(fmt::format(R"(
      duration_s = 8
      stream = {{bitrate_kbps = 38000, size_variation = 0.035, input = "{}"}}
      publisher = {{standby = true}}
      seeders = [{{name = "edge", count = 6, upload_cap_mbps = 300}}]
      viewers = [{{name = "home", count = 1, rtt_ms = 30, downlink_mbps = 200}}]
      faults = [{{action = "kill", target = "publisher", at_s = 4.7}}]
    )",
                                                        input))
                              .report;
    EXPECT_TRUE(check_report(report)) << input;
    EXPECT_GE(report.total.viewer_segments, 8) << input;
    EXPECT_EQ(report.total.skipped_segments, 0) << input;
  }
}

TEST(ScenarioInputTest, StallIsAGapWithoutALoss) {
  const Report report =
      simulate_input("live", "standby = true", R"(action = "stall", at_s = 4.3, duration_s = 3)", "standby");
  EXPECT_TRUE(check_report(report));
  EXPECT_EQ(report.diagnostics.at(kGapCountKey), 1);
  EXPECT_EQ(report.total.skipped_segments, 0);
}

TEST(ScenarioInputTest, LoopedFileIsExactThroughARestartOfAllServers) {
  const Report report = simulate_input("file", "keeps_state = true", kLoop, "east");
  EXPECT_TRUE(check_report(report));
  EXPECT_EQ(report.diagnostics.at(kGapCountKey), 0);
  EXPECT_EQ(report.total.viewer_segments - report.total.skipped_segments, 30);
}

}  // namespace
}  // namespace braidcast
