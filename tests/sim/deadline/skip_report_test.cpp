// Viewers report every segment in time while overloaded seeders or an overloaded publisher delay the signed records.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include "sim/support/simulation_fixture.h"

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

// Nothing is published, so only a connection to the live seeder announces segments. It accepts viewers from 13.9 s.
TEST(DelayedRecordTest, ViewersReturnToTheOnlyLiveSeederAfterItsRestart) {
  constexpr int kViewerCount = 40;
  constexpr int kRestartSeedCount = 8;
  int timely_count = 0;
  for (int seed = 1; seed <= kRestartSeedCount; ++seed) {
    const SimulationResult result = simulate_scenario(fmt::format(R"(seed = {}
        duration_s = 21
        stream = {{bitrate_kbps = 300}}
        seeders = [{{name = "cut", count = 6, upload_cap_mbps = 60}},
                   {{name = "live", count = 1, upload_cap_mbps = 60}}]
        viewers = [{{name = "home", count = {}, join_s = [0, 2], loss_percent = 10, rtt_ms = 240}}]
        faults = [{{action = "partition", target = "cut", count = 6, at_s = 10.5, duration_s = 9}},
                  {{action = "kill", target = "live", at_s = 11.2, duration_s = 1.1}}])",
                                                                  seed, kViewerCount));
    // The segment that began at 11 s is due at 15 s.
    const auto is_timely = [](const auto& event) {
      return event.second.is_added && event.first > 13'900ms && event.first < 15s;
    };
    for (NodeIndex viewer = result.world.get_viewers().begin; viewer < result.world.get_viewers().end; ++viewer)
      timely_count += std::ranges::any_of(result.find_events<SenderEvent>(viewer), is_timely) ? 1 : 0;
  }
  EXPECT_GE(timely_count, kRestartSeedCount * kViewerCount * 96 / 100);
}

// The live seeder carries 6 viewers. Its Welcomes have no news for the others, since nothing is published.
TEST(DelayedRecordTest, ViewersThatTheOnlyLiveSeederRefusesKeepReporting) {
  for (const int loss_percent : {0, 8}) {
    const SimulationResult result = simulate_scenario(fmt::format(R"(duration_s = 26
        seeders = [{{name = "failed", count = 6, upload_cap_mbps = 30}},
                   {{name = "live", count = 1, upload_cap_mbps = 30}}]
        viewers = [{{name = "home", count = 20, join_s = [0, 2], loss_percent = {}, rtt_ms = 150}}]
        faults = [{{action = "kill", target = "failed", count = 6, at_s = 8.3, duration_s = 12}}])",
                                                                  loss_percent));
    for (NodeIndex viewer = result.world.get_viewers().begin; viewer < result.world.get_viewers().end; ++viewer) {
      const auto reports = result.find_events<SkippedEvent>(viewer);
      // Those of the segments that are due from 12 to 18 s.
      EXPECT_GE(std::ranges::count_if(reports, [](const auto& report) { return report.first < 19s; }), 7)
          << "loss_percent=" << loss_percent << " viewer=" << viewer;
    }
  }
}

TEST(DelayedRecordTest, ViewersKeepTheOnlyLiveSeederOfALargerPool) {
  int late_count = 0;
  for (int seed = 1; seed <= 4 * kSeedCount; ++seed) {
    const SimulationResult result = simulate_scenario(fmt::format(R"(seed = {}
        duration_s = 28
        stream = {{bitrate_kbps = 1000}}
        seeders = [{{name = "failed", count = 23, upload_cap_mbps = 8}},
                   {{name = "live", count = 1, upload_cap_mbps = 8}}]
        viewers = [{{name = "home", count = 20, join_s = [0, 2], loss_percent = 10, rtt_ms = [20, 300]}}]
        faults = [{{action = "stop", target = "failed", count = "all", at_s = 8.9, duration_s = 14}}])",
                                                                  seed));
    for (NodeIndex viewer = result.world.get_viewers().begin; viewer < result.world.get_viewers().end; ++viewer) {
      const auto reports = result.find_events<SkippedEvent>(viewer);
      const auto follows_silence = [](const auto& previous, const auto& next) {
        return next.first - previous.first > 3s;
      };
      late_count += std::ranges::adjacent_find(reports, follows_silence) != reports.end() ? 1 : 0;
    }
  }
  EXPECT_EQ(late_count, 0);
}

}  // namespace
}  // namespace braidcast
