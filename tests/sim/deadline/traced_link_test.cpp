// Downlinks whose capacity follows a trace.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include "sim/support/simulation_fixture.h"
#include "testbed/scenario/trace_files.h"

namespace braidcast {
namespace {

// Each viewer meets the trace at another phase of the segments.
Report simulate_trace(const std::string& trace, int duration_s, std::string_view viewer_keys = "rtt_ms = 50",
                      std::string_view scenario_keys = "") {
  Scenario scenario = parse_scenario(fmt::format(R"(duration_s = {}
      seeders = [{{name = "edge", count = 8, upload_cap_mbps = 1000}}]
      viewers = [{{name = "home", count = 10, downlink_trace = "trace", trace_offset_s = [0, 1], {}}}]
      {})",
                                                 duration_s, viewer_keys, scenario_keys));
  scenario.traces = parse_trace_files({{"trace", trace}});
  Report report = run_simulation(World(std::move(scenario)));
  EXPECT_TRUE(check_report(report));
  return report;
}

// The queue then holds packets of parts that all seeders have evicted.
TEST(TracedLinkTest, ViewersResumeAfterAnOutageLongerThanTheSeedersWindow) {
  const Report report = simulate_trace("0 50\n10 0\n55 50\n80 50", 65);
  const double ideal_count = report.diagnostics.at("traces/home/ideal_skips");
  EXPECT_NEAR(ideal_count, 420, 5);
  EXPECT_GE(report.total.skipped_segments, ideal_count);
  EXPECT_LE(report.total.skipped_segments, ideal_count + 30);
}

// At the low rate, the queues would take another 5 s.
TEST(TracedLinkTest, UplinkQueuesDrainAtOnceWhenTheirRateReturns) {
  const Report report = run_simulation(World(parse_scenario(R"(duration_s = 14
      seeders = [{name = "edge", count = 4, upload_cap_mbps = 100, queue_ms = 5000}]
      viewers = [{name = "home", count = 5, rtt_ms = 30}]
      [[faults]]
      action = "set_link"
      target = "edge"
      count = "all"
      uplink_mbps = 0.1
      at_s = 6.5
      duration_s = 0.5)")));
  EXPECT_TRUE(check_report(report));
  EXPECT_EQ(report.total.skipped_segments, 0);
}

// Returns the skips on a repeating trace on which the ideal receiver has none.
std::int64_t count_avoidable_skips(const char* trace) {
  const Report report = simulate_trace(trace, 55);
  EXPECT_EQ(report.diagnostics.at("traces/home/ideal_skips"), 0) << trace;
  EXPECT_LT(report.total.overhead_ratio, 0.12) << trace;
  return report.total.skipped_segments;
}

TEST(TracedLinkTest, FadeThatTheLiveDelayAbsorbsCostsNoSegment) {
  EXPECT_EQ(count_avoidable_skips("0 20\n11 3\n17 20"), 0);
}

// In a fade, a segment without a keyframe is fetched only if its predecessor was not skipped. The viewer also removes
// the segment that it predicted after the last, and one that a successor replaces. Neither is a skip.
TEST(TracedLinkTest, FadeAtTheEndOfTheStreamOrAtATakeoverCostsNoSegment) {
  constexpr std::string_view kViewerKeys = "rtt_ms = 50, loss_percent = 1, releases_early = true";
  const Report end_report = simulate_trace("0 20\n8 3\n30 20", 10, kViewerKeys, "stream = {keyframe_interval_s = 2}");
  EXPECT_EQ(end_report.total.skipped_segments, 0);
  const Report takeover_report = simulate_trace("0 20\n7 3\n11 20\n40 20", 16, kViewerKeys, R"(
      stream = {keyframe_interval_s = 2}
      publisher = {standby = true}
      faults = [{at_s = 8.4, action = "kill", target = "publisher"}])");
  EXPECT_EQ(takeover_report.total.skipped_segments, 0);
}

// Expected failure: duplicates and the answers to polls take a part of the link until the viewer has seen its queue.
TEST(KnownIssueTest, DeepFadeCanCostASegmentThatTheLinkCouldCarry) {
  const std::int64_t skipped_count =
      count_avoidable_skips("0 20\n10 1\n13 20") + count_avoidable_skips("0 30\n9 0\n10 2\n11 4\n13 6\n15 30");
  EXPECT_LE(skipped_count, 15);  // Of 1,100.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(skipped_count, 0), "skipped_count");
}

// A viewer that took this queue for its own would yield the link to the download, and skip about 11%.
TEST(TracedLinkTest, DeepQueueOfADownloadIsNoFade) {
  const Report report = run_simulation(World(parse_scenario(R"(duration_s = 60
      seeders = [{name = "edge", count = 8, upload_cap_mbps = 400}]
      viewers = [{name = "home", count = 60, downlink_mbps = 6, queue_ms = [300, 1000], tcp_flows = 1, rtt_ms = 50}])")));
  EXPECT_LT(report.total.skip_ratio, 0.085);
}

// Expected failure: the stream needs under three quarters of the link.
TEST(KnownIssueTest, ViewerBesideADownloadSkips) {
  const Report report = run_simulation(World(parse_scenario(R"(duration_s = 40
      seeders = [{name = "edge", count = 8, upload_cap_mbps = 400}]
      viewers = [{name = "home", count = 20, downlink_mbps = 6, queue_ms = [300, 1000], tcp_flows = 1, rtt_ms = 50}])")));
  EXPECT_LT(report.total.skip_ratio, 0.18);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(report.total.skipped_segments, 0), "skipped_segments");
}

// Expected failure: the slower link carries over a quarter of the stream, but no segment before its deadline.
TEST(KnownIssueTest, LinkWithAThirdOfTheStreamRatePlaysNothing) {
  const auto measure_played_ratio = [](double downlink_mbps) {
    const Report report = run_simulation(World(parse_scenario(fmt::format(R"(duration_s = 40
        seeders = [{{name = "edge", count = 8, upload_cap_mbps = 400}}]
        viewers = [{{name = "home", count = 10, downlink_mbps = {}, loss_percent = 3, rtt_ms = 150}}])",
                                                                          downlink_mbps))));
    return 1 - report.total.skip_ratio;
  };
  EXPECT_GT(measure_played_ratio(1.6), 0.25);
  const double played_ratio = measure_played_ratio(1.3);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(played_ratio, 0.2), "played_ratio");
}

TEST(TracedLinkTest, LongFadeCostsFarFewerSegmentsThanFetchingInOrder) {
  const Report report = simulate_trace("0 20\n8 2.5\n14 3.5\n18 2\n26 3\n34 20\n50 20", 40);
  EXPECT_LT(
      report.total.skipped_segments,
      (report.diagnostics.at("traces/home/ideal_skips") + report.diagnostics.at("traces/home/in_order_skips")) / 2);
}

}  // namespace
}  // namespace braidcast
