// Seeders whose CPU is far scarcer than their upload caps. bench/overload.py runs the same cases with real processes.
#include <fmt/core.h>

#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

// The seeders carry about 1,000 viewers.
Report simulate_pool(int duration_s, int early_count, int late_count, std::string_view late_join_s,
                     std::string_view fault, int upload_cap_mbps = 20'000, int seed = 1) {
  return simulate_scenario(fmt::format(R"(seed = {}
      duration_s = {}
      seeders = [{{name = "edge", count = 6, upload_cap_mbps = {}, cpu_cores = 0.05, receive_buffer_datagrams = 1000}}]
      viewers = [{{name = "early", count = {}, join_s = [0, 2], rtt_ms = [10, 40]}},
                 {{name = "late", count = {}, join_s = {}, rtt_ms = [10, 40], expects_refusals = true}}]
      faults = [{}])",
                                       seed, duration_s, upload_cap_mbps, early_count, late_count, late_join_s, fault))
      .report;
}

// The audience takes over 75% of the seeders' CPU.
Report simulate_lossy_pool(std::string_view fault) {
  return simulate_scenario(fmt::format(R"(duration_s = 25
      publisher = {{standby = true}}
      seeders = [{{name = "edge", count = 8, upload_cap_mbps = 2e4, cpu_cores = 0.03, receive_buffer_datagrams = 2000}}]
      viewers = [{{name = "home", count = 580, join_s = [0, 6], rtt_ms = [20, 280], loss_percent = [0, 10]}}]
      faults = [{}])",
                                       fault))
      .report;
}

// Over three seconds.
double get_mean_figure(const Report& report, int first_second, std::string_view name) {
  double sum = 0;
  for (int second = first_second; second < first_second + 3; ++second)
    sum += report.diagnostics.at(fmt::format("cpu/timeline/{:05}/{}", second, name));
  return sum / 3;
}

TEST(CpuOverloadTest, PauseOfAllSeedersCostsNoSkipAndLeavesNoLoad) {
  const Report report = simulate_pool(
      21, 350, 350, "[2, 3]", R"({at_s = 10, duration_s = 1, action = "pause", target = "edge", count = "all"})");
  EXPECT_TRUE(check_report(report));
  EXPECT_EQ(report.total.skipped_segments, 0);
  EXPECT_GT(get_mean_figure(report, 7, "utilization"), 0.65);
  EXPECT_LT(get_mean_figure(report, 18, "utilization"), get_mean_figure(report, 7, "utilization") + 0.03);
}

TEST(CpuOverloadTest, PauseCostsNoSkipWhereTheUploadCapIsAsScarceAsTheCpu) {
  const Report report = simulate_pool(
      18, 350, 350, "[2, 3]", R"({at_s = 10, duration_s = 1, action = "pause", target = "edge", count = "all"})", 700);
  EXPECT_TRUE(check_report(report));
  EXPECT_EQ(report.total.skipped_segments, 0);
}

TEST(CpuOverloadTest, AllViewersResumeAtTheLiveEdgeAfterALongPause) {
  const Report report = simulate_pool(
      22, 420, 420, "[2, 4]", R"({at_s = 10, duration_s = 5, action = "pause", target = "edge", count = "all"})");
  EXPECT_TRUE(check_report(report));
  EXPECT_GT(get_mean_figure(report, 7, "utilization"), 0.78);
  EXPECT_EQ(get_mean_figure(report, 18, "played_segments_per_s"), 840);
}

// With seeds 4 and 16 of the previous test's scenario, a viewer resumes far above its grant at one sender.
TEST(CpuOverloadTest, ViewerThatResumesAtOneSenderKeepsItsPriority) {
  for (const int seed : {4, 16, 5, 2}) {
    const Report report =
        simulate_pool(22, 420, 420, "[2, 4]",
                      R"({at_s = 10, duration_s = 5, action = "pause", target = "edge", count = "all"})", 20'000, seed);
    EXPECT_TRUE(check_report(report));
  }
}

TEST(CpuOverloadTest, RestartOfAllSeedersCostsNoSkip) {
  const Report report = simulate_pool(
      17, 420, 420, "[2, 4]", R"({at_s = 9.3, duration_s = 0.2, action = "kill", target = "edge", count = "all"})");
  EXPECT_TRUE(check_report(report));
  EXPECT_GT(get_mean_figure(report, 6, "utilization"), 0.78);
  EXPECT_EQ(report.total.skipped_segments, 0);
}

TEST(CpuOverloadTest, BacklogOfATakeoverDrainsOnLossyLinks) {
  const Report report = simulate_lossy_pool(R"({at_s = 11.8, action = "kill", target = "active_publisher"})");
  EXPECT_TRUE(check_report(report));
  EXPECT_GT(get_mean_figure(report, 8, "utilization"), 0.75);
  EXPECT_LT(report.total.skipped_segments, 10);
  EXPECT_EQ(get_mean_figure(report, 22, "played_segments_per_s"), 580);
}

TEST(CpuOverloadTest, BacklogOfAPauseDrainsOnLossyLinks) {
  for (const auto& [pause_s, max_skipped_count] : {std::pair{1, 20}, std::pair{2, 3 * 580}}) {
    const Report report = simulate_lossy_pool(
        fmt::format(R"({{at_s = 11.3, duration_s = {}, action = "pause", target = "edge", count = "all"}})", pause_s));
    EXPECT_TRUE(check_report(report)) << pause_s;
    EXPECT_LT(report.total.skipped_segments, max_skipped_count) << pause_s;
    EXPECT_GT(get_mean_figure(report, 22, "played_segments_per_s"), 578) << pause_s;
  }
}

TEST(CpuOverloadTest, RestartCostsLossyViewersAtMostTwoSegments) {
  const Report report =
      simulate_lossy_pool(R"({at_s = 11.3, duration_s = 0.2, action = "kill", target = "edge", count = "all"})");
  EXPECT_TRUE(check_report(report));
  EXPECT_LE(report.total.skipped_segments, 2 * 580);
  EXPECT_EQ(get_mean_figure(report, 17, "played_segments_per_s"), 580);
}

TEST(CpuOverloadTest, BacklogOfALossEpisodeDrainsOnLossyLinks) {
  const Report report = simulate_lossy_pool(
      R"({at_s = 11.3, duration_s = 3, action = "set_link", target = "edge", count = "all", loss_percent = 25})");
  EXPECT_TRUE(check_report(report));
  for (const int second : {19, 22}) EXPECT_EQ(get_mean_figure(report, second, "played_segments_per_s"), 580) << second;
}

TEST(CpuOverloadTest, CrowdStartsThroughOneBootstrapSeeder) {
  const Report report = simulate_scenario(R"(duration_s = 12
      seeders = [{name = "edge", count = 5, upload_cap_mbps = 20000, cpu_cores = 0.05},
                 {name = "bootstrap", count = 1, upload_cap_mbps = 20000, cpu_cores = 0.05}]
      [[viewers]]
      name = "home"
      count = 700
      join_s = [5, 6]
      rtt_ms = [10, 40]
      bootstrap_group = "bootstrap"
      max_startup_p99_ms = 5000)")
                            .report;
  EXPECT_TRUE(check_report(report));
}

TEST(CpuOverloadTest, CrowdThatIdleSeedersOfOneCoreAdmitIsShedAgain) {
  const Report report = simulate_scenario(R"(duration_s = 20
      seeders = [{name = "edge", count = 6, upload_cap_mbps = 20000, cpu_cores = 0.3, cpu_share_percent = 16.67}]
      viewers = [{name = "early", count = 400, join_s = [0, 2], rtt_ms = [10, 40]},
                 {name = "late", count = 1600, join_s = [7, 9], rtt_ms = [10, 40], expects_refusals = true}])")
                            .report;
  EXPECT_TRUE(check_report(report));
  EXPECT_GT(get_mean_figure(report, 17, "played_segments_per_s"), 850);
  EXPECT_EQ(report.groups.at("early").skipped_segments, 0);
}

// Expected failure: a shed viewer has no precedence over those that have never played.
TEST(CpuOverloadTest, KnownIssueCrowdTakesTheCapacityOfShedViewers) {
  const SimulationResult result = simulate_scenario(R"(duration_s = 30
      seeders = [{name = "edge", count = 6, upload_cap_mbps = 2e4, cpu_cores = 0.025, receive_buffer_datagrams = 1000}]
      viewers = [{name = "early", count = 380, join_s = [0, 5], rtt_ms = [10, 100], expects_refusals = true},
                 {name = "crowd", count = 400, join_s = [11, 13], rtt_ms = [10, 100], expects_refusals = true}]
      faults = [{at_s = 9, duration_s = 5, action = "set_cpu", target = "edge", count = 6, cpu_share_percent = 50}])");
  const NodeRange early_viewers = result.world.find_group("early");
  int waiting_count = 380;
  for (const NodeEvent& event : result.events) {
    if (std::holds_alternative<PlayedEvent>(event.event) && early_viewers.contains_node(event.node) &&
        event.time > 29s && event.time <= 30s)
      --waiting_count;
  }
  ASSERT_LE(waiting_count, 380 / 2);
  if (waiting_count > 0) GTEST_SKIP() << "expected failure: " << waiting_count << " early viewers wait";
}

TEST(CpuOverloadTest, UnansweredViewerOutlastsARunOfLossesAndThenBacksOff) {
  const auto count_hellos = [](int watch_s) {
    return watch_s * simulate_scenario(fmt::format(R"(duration_s = 32
        seeders = [{{name = "edge", count = 3, upload_cap_mbps = 100}}]
        viewers = [{{name = "home", count = 1, join_s = 1, watch_s = {}, loss_percent = 100}}])",
                                                   watch_s))
                         .report.diagnostics.at("hellos_per_viewer_s");
  };
  EXPECT_GE(count_hellos(2), 30);
  EXPECT_LT(count_hellos(30) - count_hellos(20), 10);
}

TEST(CpuOverloadTest, SurgeFillsTheCapacityWithoutHarmingThoseWhoWatch) {
  const Report report = simulate_pool(20, 500, 1000, "[8, 10]", "");
  const double capacity = 500 / get_mean_figure(report, 5, "utilization");
  EXPECT_TRUE(check_report(report));
  EXPECT_EQ(report.groups.at("early").skipped_segments, 0);
  EXPECT_GT(get_mean_figure(report, 17, "played_segments_per_s"), 0.85 * capacity);
  EXPECT_LT(get_mean_figure(report, 17, "utilization"), 0.98);
}

TEST(CpuOverloadTest, LossOfHalfTheCpuShedsTheLatestViewersUntilItReturns) {
  const Report report = simulate_pool(
      28, 300, 450, "[3, 6]",
      R"({at_s = 10, duration_s = 8, action = "set_cpu", target = "edge", count = "all", cpu_share_percent = 50})");
  EXPECT_TRUE(check_report(report));
  EXPECT_EQ(report.groups.at("early").skipped_segments, 0);
  EXPECT_GT(get_mean_figure(report, 14, "played_segments_per_s"), 350);
  EXPECT_GT(get_mean_figure(report, 25, "played_segments_per_s"), 745);
}

TEST(CpuOverloadTest, LoadEvensOutAfterSeedersReturn) {
  const Report report = simulate_pool(
      32, 200, 150, "[2, 3]", R"({at_s = 1, duration_s = 7, action = "partition", target = "edge", count = 3})");
  const auto get_spread = [&](int second) {
    return get_mean_figure(report, second, "max_utilization") - get_mean_figure(report, second, "min_utilization");
  };
  EXPECT_TRUE(check_report(report));
  EXPECT_GT(get_spread(5), 0.6);
  for (const int second : {23, 26, 29}) EXPECT_LT(get_spread(second), 0.15) << second;
}

}  // namespace
}  // namespace braidcast
