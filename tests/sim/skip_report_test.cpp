// Viewers report every segment in time while overloaded seeders or an overloaded publisher delay the signed records.
#include <fmt/core.h>

#include "sim/simulation_fixture.h"

namespace braidcast {
namespace {

constexpr int kSeedCount = 4;

void expect_timely_reports(std::string_view faults) {
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const Report report = simulate_scenario(fmt::format(R"(seed = {}
                     duration_s = 30
                     stream = {{bitrate_kbps = 300}}
                     seeders = [{{name = "edge", count = 8, upload_cap_mbps = 20, rtt_ms = [0, 60]}}]
                     viewers = [{{name = "home", count = 20, loss_percent = [0, 10], rtt_ms = [20, 300]}}]
                     faults = [{}])",
                                                        seed, faults))
                              .report;
    EXPECT_GT(report.total.skipped_segments, 20);
    EXPECT_EQ(report.violations.counts[static_cast<std::size_t>(Promise::kDeadline)], 0)
        << format_report_summary(report);
    EXPECT_EQ(report.violations.counts[static_cast<std::size_t>(Promise::kLiveEdge)], 0)
        << format_report_summary(report);
  }
}

TEST(DelayedRecordTest, SkipsAreReportedInTimeWhileTheSeedersRunOnlyBriefly) {
  expect_timely_reports(
      R"({at_s = 8.3, action = "pause", target = "edge", count = 8, duration_s = 4.7, repeat_every_s = 4.9})");
}

TEST(DelayedRecordTest, SkipsAreReportedInTimeWhileThePublisherIsReachableOnlyBriefly) {
  expect_timely_reports(
      R"({at_s = 8.3, action = "partition", target = "publisher", duration_s = 4.5, repeat_every_s = 4.7})");
}

TEST(DelayedRecordTest, SkipsAreReportedInTimeWhenRemovedSendersAnswerLate) {
  expect_timely_reports(
      R"({at_s = 8.3, action = "pause", target = "edge", count = 4, duration_s = 2.7, repeat_every_s = 2.9},
         {at_s = 9.5, action = "partition", target = "edge", count = 4, duration_s = 3.5, repeat_every_s = 3.7})");
}

}  // namespace
}  // namespace braidcast
