// Skips are exempt while the seeders are above 90% utilization, and must end as soon as they no longer are.
#include <fmt/core.h>

#include <ranges>

#include "sim/support/pool_fixture.h"

namespace braidcast {
namespace {

void expect_promises_hold(const Report& report) {
  EXPECT_EQ(report.violations.counts, ViolationLog{}.counts) << format_report_summary(report);
  EXPECT_GT(report.total.recovery_checked_count, 100);
}

Report simulate_seed(std::uint64_t seed, std::string_view toml_text) {
  return simulate_scenario(fmt::format("seed = {}\n{}", seed, toml_text)).report;
}

TEST(OverloadTest, RecoversFromRepeatedShortOverloads) {
  for (const std::uint64_t seed : {20, 21}) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    expect_promises_hold(
        simulate_scenario(load_project_scenario("near_saturation", {.seed = seed, .duration_s = 45})).report);
  }
}

// Utilization is 80%. Half of the seeders corrupt packets for a moment, and their viewers then avoid them.
TEST(OverloadTest, UsesAvoidedSeedersWhenTheOthersAreFull) {
  const Report report = simulate_scenario(R"(duration_s = 30
      seeders = [{name = "edge", count = 8, upload_cap_mbps = 42}]
      viewers = [{name = "home", count = 60, join_s = [0, 3], loss_percent = [0, 3], rtt_ms = [20, 200]}]
      faults = [{at_s = 8, action = "corrupt", target = "edge", count = 4, corrupt_percent = 20, duration_s = 0.5}])")
                            .report;
  EXPECT_TRUE(check_report(report));
  EXPECT_EQ(report.total.skipped_segments, 0);
}

// All viewers resume at the last moment. Their copies and late packets must not keep the pool saturated.
TEST(OverloadTest, DoesNotCollapseAfterTheWholePoolRestarts) {
  const Report report = simulate_scenario(R"(duration_s = 30
      stream = {bitrate_kbps = 860}
      seeders = [{name = "edge", count = 8, upload_cap_mbps = 14, rtt_ms = 60}]
      viewers = [{name = "home", count = 100, join_s = [0, 3], loss_percent = 10, rtt_ms = [250, 280]}]
      faults = [{at_s = 7.9, action = "kill", target = "edge", count = "all", duration_s = 5.3}])")
                            .report;
  // At 91% utilization some skips remain. The 16 segments that begin after the restart are due from 18 s on.
  std::int64_t late_skip_count = 0;
  for (const std::int64_t count : report.skips_by_second | std::views::drop(18)) late_skip_count += count;
  EXPECT_LT(late_skip_count, 100) << format_report_summary(report);
  EXPECT_GE(report.total.viewer_segments, 2900);
  EXPECT_TRUE(check_report(report));
}

// Utilization is 60% afterward, but most viewers lose every sender and 26 of their 30 candidates at once.
TEST(OverloadTest, FindsTheFewSeedersThatRemain) {
  std::int64_t skip_count = 0;
  for (int seed = 1; seed <= 4; ++seed) {
    const Report report = simulate_seed(seed, R"(duration_s = 20
        seeders = [{name = "edge", count = 30, upload_cap_mbps = 110}]
        viewers = [{name = "home", count = 60, join_s = [0, 3], loss_percent = [0, 10], rtt_ms = [20, 300]}]
        faults = [{at_s = 12.3, action = "kill", target = "edge", count = 26}])");
    expect_promises_hold(report);
    skip_count += report.total.skipped_segments;
  }
  EXPECT_LT(skip_count, 5);
}

// Utilization is 68% once the seeders are back. The backlog must not delay the segments that begin after that.
TEST(OverloadTest, GivesUpTheBacklogWhenMostOfThePoolReturns) {
  for (const std::uint64_t seed : {32, 33, 38}) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    expect_promises_hold(simulate_seed(seed, R"(duration_s = 18
        seeders = [{name = "edge", count = 20, upload_cap_mbps = [8, 23], rtt_ms = [0, 20]}]
        viewers = [{name = "home", count = 46, join_s = [0, 4], loss_percent = [0, 10], rtt_ms = [20, 300]}]
        faults = [{at_s = 9.5, action = "kill", target = "edge", count = 16, duration_s = 4.4}])"));
  }
}

// Every timeout was overdue during the pause. That must not pass for congestion once the seeders continue.
TEST(OverloadTest, ResumesAtTheFullRateAfterAPauseOfAllSeeders) {
  for (const std::uint64_t seed : {1, 2, 3}) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    const Report report = simulate_seed(seed, R"(duration_s = 18
        seeders = [{name = "edge", count = 5, upload_cap_mbps = 80}]
        viewers = [{name = "home", count = 30, join_s = [0, 4], loss_percent = [0, 10], rtt_ms = [200, 300]}]
        faults = [{at_s = 9.5, action = "pause", target = "edge", count = "all", duration_s = 1.5}])");
    expect_promises_hold(report);
    EXPECT_LT(report.total.skipped_segments, 30);
  }
}

// The other half of the pool cannot replace the draining seeders, which still serve until they restart.
TEST(OverloadTest, KeepsUsingDrainingSeedersWhileTheOthersAreFull) {
  for (int seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    const Report report = simulate_seed(seed, R"(duration_s = 16
        seeders = [{name = "edge", count = 8, upload_cap_mbps = 24.5}]
        viewers = [{name = "home", count = 38, join_s = [0, 4], loss_percent = [0, 10], rtt_ms = [100, 300]}]
        faults = [{at_s = 9.5, action = "stop", target = "edge", count = 4, duration_s = 2.2}])");
    EXPECT_TRUE(check_report(report));
    EXPECT_EQ(report.total.skipped_segments, 0);
  }
}

// The pool admits about 20 of the crowd. Others get partial grants first, which suffice to fetch one segment.
TEST(OverloadTest, ViewerWithPartialGrantsWaitsInsteadOfStarting) {
  for (int seed = 1; seed <= 8; ++seed) {
    const SimulationResult result = simulate_scenario(fmt::format("seed = {}\n{}", seed, R"(duration_s = 14
        seeders = [{name = "edge", count = 6, upload_cap_mbps = 40}]
        viewers = [{name = "home", count = 30, join_s = [0, 1], loss_percent = [0, 10], rtt_ms = [20, 300]},
                   {name = "crowd", count = 60, join_s = 5.2, loss_percent = [0, 10], rtt_ms = [20, 300]}])"));
    const NodeRange crowd = result.world.find_group("crowd");
    std::size_t skip_count = 0;
    for (NodeIndex viewer = crowd.begin; viewer < crowd.end; ++viewer)
      skip_count += result.find_events<SkippedEvent>(viewer).size();
    EXPECT_EQ(skip_count, 0) << "seed " << seed;
    EXPECT_EQ(result.report.groups.at("home").skipped_segments, 0) << "seed " << seed;
    EXPECT_LE(result.report.total.unstarted_viewers, 60 - 18) << "seed " << seed;
  }
}

// The partition makes the viewers learn of the first commit before they have any grant.
TEST(OverloadTest, ViewerThatAwaitedTheStreamDoesNotTakeAnIdlePoolForFull) {
  const SimulationResult result = simulate_scenario(R"(duration_s = 12
      seeders = [{name = "edge", count = 6, upload_cap_mbps = 200}]
      viewers = [{name = "home", count = 20, join_s = 1, rtt_ms = [20, 260]}]
      faults = [{at_s = 0, action = "kill", target = "edge", count = "all", duration_s = 0.5},
                {at_s = 0, action = "kill", target = "publisher", duration_s = 5},
                {at_s = 5, action = "partition", target = "home", count = "all", duration_s = 2.5}])");
  const NodeRange viewers = result.world.get_viewers();
  for (NodeIndex viewer = viewers.begin; viewer < viewers.end; ++viewer) {
    EXPECT_THAT(collect_log(result, viewer), testing::Not(testing::HasSubstr("no capacity")));
    EXPECT_THAT(collect_log(result, viewer), testing::Not(testing::HasSubstr("take no new viewer")));
    EXPECT_FALSE(result.find_events<PlayedEvent>(viewer).empty());
  }
}

class MassFailureTest : public testing::TestWithParam<const char*> {};

// Utilization is 72%, then 145% for 4 s, and 87% after the second fault.
TEST_P(MassFailureTest, RecoversWhenHalfOfThePoolReturns) {
  expect_promises_hold(simulate_scenario(fmt::format(
                                             R"(duration_s = 30
         seeders = [{{name = "edge", count = 6, upload_cap_mbps = 103, rtt_ms = [0, 10]}}]
         viewers = [{{name = "home", count = 100, join_s = [0, 5], loss_percent = [0, 10], rtt_ms = [20, 290]}}]
         faults = [{{at_s = 10.3, action = "{}", target = "edge", count = 3, duration_s = 4.1}},
                   {{at_s = 17.5, action = "kill", target = "edge"}}])",
                                             GetParam()))
                           .report);
}

INSTANTIATE_TEST_SUITE_P(Actions, MassFailureTest, testing::Values("kill", "pause", "partition"));

}  // namespace
}  // namespace braidcast
