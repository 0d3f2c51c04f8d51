// Viewers report every segment in time although a successor's positions understate the missing media.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

// Simulates `scenario_text` with three seeders in each of the sites "east" and "west".
Report simulate_two_sites(std::string_view scenario_text) {
  return simulate_scenario(fmt::format(R"({}
      seeders = [{{name = "east_edge", site = "east", count = 3, upload_cap_mbps = 50, rtt_ms = [0, 20]}},
                 {{name = "west_edge", site = "west", count = 3, upload_cap_mbps = 50, rtt_ms = [0, 20]}}]
      viewers = [{{name = "home", count = 3, loss_percent = [0, 3], rtt_ms = [20, 150]}}])",
                                       scenario_text))
      .report;
}

// The publisher's saved state precedes the last segment that the viewers have played or reported.
TEST(SuccessorReportTest, SegmentAtAPassedPositionIsReportedAfterAGapOfUnknownLength) {
  for (const auto& [seed, period_s, kill_time_s] : {std::tuple(6567, 1, 5.12), std::tuple(6375, 3, 13.22)}) {
    const Report report = simulate_two_sites(fmt::format(R"(seed = {0}
        duration_s = 23
        stream = {{bitrate_kbps = 300, size_variation = 0.3}}
        publisher = {{site = "east", input_queue_s = 8, keeps_state = true}}
        encoder = [{{action = "loop", at_s = 0, duration_s = 23, period_s = {1}}}]
        faults = [{{at_s = {2}, duration_s = 0.5, action = "kill", target = "east", count = "all"}},
                  {{at_s = {2}, duration_s = 0.5, action = "kill", target = "west", count = "all"}}])",
                                                         seed, period_s, kill_time_s));
    EXPECT_EQ(report.violations.counts[static_cast<std::size_t>(Promise::kDeadline)], 0)
        << format_report_summary(report);
  }
}

// All servers restart during filler. Also expects that `deadline` holds.
std::int64_t count_skips_of_restart_on_filler(std::string_view feed_transport) {
  const Report report = simulate_scenario(fmt::format(R"(seed = 30009
      duration_s = 24
      stream = {{bitrate_kbps = 300}}
      publisher = {{site = "east", keeps_state = true, feed_transport = "{}"}}
      encoder = [{{action = "filler", at_s = 2, duration_s = 17}}]
      seeders = [{{name = "east_edge", site = "east", count = 3, upload_cap_mbps = 50}},
                 {{name = "west_edge", site = "west", count = 3, upload_cap_mbps = 50}}]
      viewers = [{{name = "home", count = 3}}]
      faults = [{{at_s = 7.25, duration_s = 1.24, action = "kill", target = "east", count = "all"}},
                {{at_s = 7.25, action = "kill", target = "west", count = "all"}}])",
                                                      feed_transport))
                            .report;
  EXPECT_EQ(report.violations.counts[static_cast<std::size_t>(Promise::kDeadline)], 0) << format_report_summary(report);
  return report.total.skipped_segments;
}

TEST(SuccessorReportTest, OmissionOnFillerIsReportedByItsDeadline) {
  EXPECT_LE(count_skips_of_restart_on_filler("udp"), 3 * 4);  // The report costs no further segment.
}

// Expected failure: without a common flow, the filler may be a copy that is 12 s late.
TEST(SuccessorReportTest, KnownIssueRestartOnFillerOverSrtOmitsTwelveSeconds) {
  const std::int64_t skip_count = count_skips_of_restart_on_filler("srt");
  EXPECT_LE(skip_count, 3 * 13);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(skip_count, 3 * 4), "skip_count");
}

TEST(SuccessorReportTest, LastSegmentBeforeARestartOnALoopIsReported) {
  const Report report = simulate_two_sites(R"(seed = 6374
      duration_s = 20
      stream = {bitrate_kbps = 300, size_variation = 0.3}
      publisher = {site = "east", input_queue_s = 8, standby = true, standby_site = "west", standby_offset_ms = 122}
      encoder = [{action = "loop", at_s = 0, duration_s = 14, period_s = 0.5}]
      faults = [{at_s = 6.79, duration_s = 0.85, action = "kill", target = "active_publisher"},
                {at_s = 9.16, duration_s = 0.75, action = "kill", target = "east", count = "all"},
                {at_s = 9.16, duration_s = 0.75, action = "kill", target = "west", count = "all"}])");
  EXPECT_EQ(report.violations.counts[static_cast<std::size_t>(Promise::kDeadline)], 0) << format_report_summary(report);
}

TEST(SuccessorReportTest, SegmentAfterTwoRestartsOnALoopIsReportedInTime) {
  const Report report = simulate_two_sites(R"(seed = 5511
      duration_s = 28
      stream = {bitrate_kbps = 300, keyframe_interval_s = 2}
      publisher = {site = "east", input_queue_s = 0, keeps_state = true}
      encoder = [{action = "loop", at_s = 0, duration_s = 28, period_s = 6.27}]
      faults = [{at_s = 7.19, duration_s = 0.84, action = "kill", target = "active_publisher"},
                {at_s = 11.38, duration_s = 7.13, action = "kill", target = "east", count = "all"},
                {at_s = 11.38, duration_s = 7.13, action = "kill", target = "west", count = "all"}])");
  EXPECT_EQ(report.violations.counts[static_cast<std::size_t>(Promise::kDeadline)], 0) << format_report_summary(report);
}

}  // namespace
}  // namespace braidcast
