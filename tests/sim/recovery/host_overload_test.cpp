// Viewers whose own host lacks CPU time play what it allows, fetch little else, and are back soon after the shortage.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "sim/support/shared_host.h"

namespace braidcast {
namespace {

constexpr int kViewerCount = 40;
constexpr TrueTime kStartTime = 10300ms;
constexpr TrueTime kEndTime = 40300ms;
constexpr double kPacketsPerSegment = 436;
constexpr double kViewerCost = 700;  // Of SharedHostViewer, per second of play.

struct OverloadCase {
  double overload = 1;  // The demand over the CPU's capacity.
  int keyframe_interval_s = 1;
  double min_played_fraction = 0;
};

void PrintTo(const OverloadCase& value, std::ostream* stream) {
  *stream << fmt::format("overload_{}_keyframe_interval_{}", value.overload, value.keyframe_interval_s);
}

class HostOverloadTest : public testing::TestWithParam<OverloadCase> {};

TEST_P(HostOverloadTest, ViewersPlayWhatTheCpuAllowsAndRecover) {
  const auto [overload, keyframe_interval_s, min_played_fraction] = GetParam();
  for (int seed = 1; seed <= get_seed_count(1); ++seed) {
    SharedHost host(kStartTime, kEndTime, kViewerCount * kViewerCost / overload);
    const SimulationResult result = simulate_scenario(fmt::format(R"(duration_s = 50
        seed = {}
        stream = {{keyframe_interval_s = {}}}
        seeders = [{{name = "edge", count = 8, upload_cap_mbps = 100, rtt_ms = [20, 200]}}]
        [[viewers]]
        name = "home"
        count = {}
        join_s = [0, 4]
        downlink_mbps = [12, 100]
        loss_percent = [0, 10]
        rtt_ms = 20)",
                                                                  seed, keyframe_interval_s, kViewerCount),
                                                      {.wrap_node = wrap_group<SharedHostViewer>("home", &host)});
    int played_count = 0;     // Of the segments that are ingested during the shortage.
    int late_skip_count = 0;  // Over 2 s after it.
    TrueTime last_skip_time{};
    for (const NodeEvent& event : result.events) {
      if (std::holds_alternative<SkippedEvent>(event.event)) {
        last_skip_time = event.time;
        late_skip_count += event.time > kEndTime + 2s;
      }
      if (const auto* played = std::get_if<PlayedEvent>(&event.event)) {
        const Duration position = played->segment.commit.descriptor.position;
        played_count += position >= kStartTime - 1s && position < kEndTime - 1s;
      }
    }
    const double played_fraction = played_count / (kViewerCount * to_seconds(kEndTime - kStartTime));
    const double fetched_ratio = host.get_media_packet_count() / kPacketsPerSegment / std::max(played_count, 1);
    SCOPED_TRACE(fmt::format("seed {}", seed));
    EXPECT_GE(played_fraction, min_played_fraction);
    EXPECT_LE(fetched_ratio, 1.2);
    // A narrow, lossy link cannot fetch the whole backlog, and the others may have to wait for a keyframe.
    EXPECT_LE(last_skip_time, kEndTime + 2s + keyframe_interval_s * 1s);
    EXPECT_LE(late_skip_count, kViewerCount * (keyframe_interval_s == 1 ? 0.1 : 1));
    EXPECT_TRUE(result.report.violations.examples.empty()) << format_report_summary(result.report);
  }
}

INSTANTIATE_TEST_SUITE_P(Overloads, HostOverloadTest,
                         testing::Values(OverloadCase{1.2, 1, 0.85}, OverloadCase{2, 1, 0.45}, OverloadCase{4, 1, 0.15},
                                         OverloadCase{2, 4, 0.3}));

// Expected failure: a viewer that has backed off still costs a sixth of one that plays.
TEST(KnownIssueTest, AlmostNoViewerPlaysAtSixTimesTheCapacityOfItsHost) {
  SharedHost host(kStartTime, kEndTime, kViewerCount * kViewerCost / 6);
  const SimulationResult result = simulate_scenario(fmt::format(R"(duration_s = 50
      seeders = [{{name = "edge", count = 8, upload_cap_mbps = 100, rtt_ms = [20, 200]}}]
      viewers = [{{name = "home", count = {}, join_s = [0, 4], loss_percent = [0, 10], rtt_ms = 20}}])",
                                                                kViewerCount),
                                                    {.wrap_node = wrap_group<SharedHostViewer>("home", &host)});
  const auto measure_played_ratio = [&](TrueTime start_time, TrueTime end_time) {
    const auto is_played = [&](const NodeEvent& event) {
      return std::holds_alternative<PlayedEvent>(event.event) && event.time >= start_time && event.time < end_time;
    };
    return static_cast<double>(std::ranges::count_if(result.events, is_played)) / kViewerCount /
           to_seconds(end_time - start_time);
  };
  EXPECT_GT(measure_played_ratio(kEndTime + 5s, kEndTime + 9s), 0.9);
  const double played_ratio = measure_played_ratio(kStartTime + 5s, kEndTime);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(played_ratio, 0.9 / 6), "played_ratio");
}

// The viewers run for a quarter of the time, which is enough to complete each segment long before its deadline.
TEST(RepeatedPauseTest, CompleteSegmentsAreReleasedBeforeTheNextPause) {
  const SimulationResult result = simulate_scenario(R"(duration_s = 40
      seeders = [{name = "edge", count = 8, upload_cap_mbps = 100}]
      viewers = [{name = "home", count = 10, join_s = [0, 4], rtt_ms = [20, 100]}]
      faults = [{at_s = 10.7, action = "pause", target = "home", count = "all", duration_s = 1.5, repeat_every_s = 2}])");
  int skip_count = 0;
  for (const NodeEvent& event : result.events)
    skip_count += std::holds_alternative<SkippedEvent>(event.event) && event.time > 16s;
  EXPECT_EQ(skip_count, 0);
}

// Expected failure: these viewers catch up in each short run, so they do not back off, but have too few repair rounds.
TEST(RepeatedPauseTest, KnownIssueMostlyStoppedViewersFetchWhatTheyCannotPlay) {
  const SimulationResult result = simulate_scenario(R"(duration_s = 30
      seeders = [{name = "edge", count = 6, upload_cap_mbps = 100}]
      viewers = [{name = "home", count = 30, downlink_mbps = [12, 100], loss_percent = [0, 10], rtt_ms = [20, 290]}]
      faults = [{at_s = 10.1, action = "pause", target = "home", count = "all", duration_s = 0.9, repeat_every_s = 1}])");
  EXPECT_LE(result.report.total.overhead_ratio.value(), 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(result.report.total.overhead_ratio.value(), 0.25), "");
}

}  // namespace
}  // namespace braidcast
