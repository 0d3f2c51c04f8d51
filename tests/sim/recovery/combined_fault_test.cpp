// Faults that take most or all of a viewer's senders at once.
#include "sim/support/pool_fixture.h"

namespace braidcast {
namespace {

// Seeders of which any one can serve all viewers.
Scenario make_spare_capacity_scenario(int seeder_count, double duration_s, std::uint64_t seed = 1) {
  Scenario scenario = make_pool_scenario(seeder_count, duration_s, seed);
  scenario.seeders[0].upload_cap_mbps = {150};
  scenario.viewers = {{.name = "home", .count = 6, .join_s = {0, 2}, .rtt_ms = {20, 100}}};
  return scenario;
}

Fault make_corruption(double at_s, std::optional<double> duration_s, int count) {
  Fault fault = make_fault(at_s, FaultAction::kCorrupt, "edge", duration_s, count);
  fault.corrupt_percent = 20;
  return fault;
}

template <typename Function>
void visit_viewers(const SimulationResult& result, const Function& visit) {
  for (NodeIndex viewer = result.world.get_viewers().begin; viewer < result.world.get_viewers().end; ++viewer) {
    SCOPED_TRACE(result.world.format_node(viewer));
    visit(viewer);
  }
}

void expect_no_skip(const Scenario& scenario) {
  SCOPED_TRACE(fmt::format("seed={}", scenario.seed));
  const SimulationResult result = simulate_scenario(scenario);
  EXPECT_TRUE(check_report(result.report));
  expect_continued_playback(result, 0);
}

TEST(CombinedFaultTest, PlaysOnAfterEverySeederHasCorruptedPackets) {
  Scenario scenario = make_spare_capacity_scenario(4, 20);
  scenario.faults = {make_corruption(8.3, 0.7, 4)};
  expect_no_skip(scenario);
}

TEST(CombinedFaultTest, PlaysOnWhileEverySeederCorruptsPackets) {
  Scenario scenario = make_spare_capacity_scenario(4, 20);
  scenario.faults = {make_corruption(8.3, std::nullopt, 4)};
  expect_no_skip(scenario);
}

TEST(CombinedFaultTest, ReturnsToFourSendersAfterASeederStopsCorrupting) {
  Scenario scenario = make_spare_capacity_scenario(4, 30);
  scenario.faults = {make_corruption(6.3, 2, 1)};
  const SimulationResult result = simulate_scenario(scenario);
  visit_viewers(result, [&](NodeIndex viewer) {
    int sender_count = 0;
    std::vector<int> sender_counts;
    for (const auto& [time, event] : result.find_events<SenderEvent>(viewer)) {
      if (time < 28s) sender_counts.push_back(sender_count += event.is_added ? 1 : -1);
    }
    EXPECT_THAT(sender_counts, testing::ElementsAre(1, 2, 3, 4, 3, 4));
  });
}

// Two seeders are down at once for 0.7 s of every 7.3 s, and the others then cannot carry the demand.
TEST(CombinedFaultTest, RecoversFromShortOverloadsOfAlmostFullSeeders) {
  Scenario scenario = make_pool_scenario(6, 45);
  scenario.seeders[0].upload_cap_mbps = {205};
  scenario.viewers = {{.name = "home", .count = 200, .join_s = {0, 10}, .loss_percent = {0, 10}, .rtt_ms = {20, 290}}};
  scenario.faults = {make_fault(15.2, FaultAction::kKill, "edge", 8)};
  scenario.faults[0].repeat_every_s = 7.3;
  const Report report = simulate_scenario(scenario).report;
  EXPECT_GT(report.diagnostics.at("peak_utilization"), 1);
  EXPECT_TRUE(check_report(report));
}

TEST(CombinedFaultTest, SkipsNothingWhenMostSeedersFailTwiceInARow) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Scenario scenario = make_spare_capacity_scenario(16, 18, seed);
    scenario.faults = {make_fault(8 + 0.125 * static_cast<double>(seed), FaultAction::kKill, "edge", std::nullopt, 9),
                       make_fault(9.4, FaultAction::kKill, "edge", std::nullopt, 4)};
    expect_no_skip(scenario);
  }
}

TEST(CombinedFaultTest, ReportsTheAnnouncedSegmentWhenAllSeedersFail) {
  Scenario scenario = make_spare_capacity_scenario(4, 20);
  scenario.faults = {make_fault(8.9, FaultAction::kPartition, "edge", 8, 4)};
  const SimulationResult result = simulate_scenario(scenario);
  EXPECT_TRUE(check_report(result.report));
  const SegmentNumber announced_segment = result.find_events<IngestStartedEvent>(0).at(8).second.descriptor.segment;
  visit_viewers(result, [&](NodeIndex viewer) {
    std::vector<TrueTime> report_times;
    for (const auto& [time, event] : result.find_events<SkippedEvent>(viewer)) {
      if (event.segment == announced_segment) report_times.push_back(time);
    }
    EXPECT_THAT(report_times, testing::ElementsAre(testing::Lt(13s)));
  });
}

TEST(CombinedFaultTest, FindsAnAvoidedSeederWhenItsOnlySenderFailsBetweenSegments) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Scenario scenario = make_spare_capacity_scenario(4, 20, seed);
    scenario.faults = {make_corruption(5.3, 1.2, 3),
                       make_fault(10 + 0.125 * static_cast<double>(seed), FaultAction::kKill, "edge", std::nullopt)};
    scenario.faults[1].selects_busiest = true;
    expect_no_skip(scenario);
  }
}

TEST(CombinedFaultTest, LeavesSendersThatAreAllCutOffFromThePublisherAndFromItsOtherSeeders) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    Scenario scenario = make_spare_capacity_scenario(8, 20, seed);
    // The isolated seeders have forgotten the others by the time that those restart.
    scenario.faults = {make_fault(4.5, FaultAction::kKill, "edge", 7.3, 4),
                       make_fault(11.5, FaultAction::kIsolateFromPublisher, "edge", 5, 4)};
    expect_no_skip(scenario);
  }
}

TEST(CombinedFaultTest, BriefPauseCostsOnlyTheSegmentsThatAreDueWithinASecondOfIt) {
  for (const double at_s : {10.05, 10.25, 10.45, 10.65, 10.85}) {
    SCOPED_TRACE(fmt::format("at_s={}", at_s));
    Scenario scenario = make_spare_capacity_scenario(6, 20);
    scenario.viewers[0].rtt_ms = {1, 40};
    scenario.faults = {make_fault(at_s, FaultAction::kPause, "home", 2.5, 6)};
    const SimulationResult result = simulate_scenario(scenario);
    EXPECT_TRUE(check_report(result.report));
    visit_viewers(result, [&](NodeIndex viewer) {
      const auto skips = result.find_events<SkippedEvent>(viewer);
      ASSERT_GE(skips.size(), 1);  // The segment that is due in the first 800 ms has already been released.
      EXPECT_LT(to_seconds(skips.back().first), at_s + 2.5 + 1);
      for (const auto& [time, event] : skips) EXPECT_NE(event.reason, SkipReason::kCongestion);
    });
  }
}

TEST(CombinedFaultTest, RestartedSeederRestoresSegmentsFromTwoEpochsEarlier) {
  Scenario scenario = make_spare_capacity_scenario(3, 24);
  scenario.faults = {make_fault(5.3, FaultAction::kKill, "publisher", 1, 1),
                     make_fault(11.3, FaultAction::kKill, "publisher", 1, 1),
                     make_fault(17.3, FaultAction::kKill, "edge", 1, 1)};
  EXPECT_TRUE(check_report(simulate_scenario(scenario).report));
}

TEST(CombinedFaultTest, TwoDistantPeersRestoreTheWindowWithoutAPublisher) {
  Scenario scenario = make_spare_capacity_scenario(3, 34);
  scenario.seeders[0].rtt_ms = {40};
  scenario.faults = {make_fault(28.3, FaultAction::kPause, "publisher", std::nullopt, 1),
                     make_fault(29, FaultAction::kKill, "edge", 0.2, 1)};
  EXPECT_TRUE(check_report(simulate_scenario(scenario).report));
}

TEST(CombinedFaultTest, SkipReasonIsCongestionOnALinkBelowTheStreamRate) {
  Scenario scenario = make_spare_capacity_scenario(6, 30);
  scenario.viewers[0].downlink_mbps = {3};
  EXPECT_THAT(simulate_scenario(scenario).report.total.skips_by_reason,
              testing::Contains(testing::Pair("congestion", testing::Gt(10))));
}

}  // namespace
}  // namespace braidcast
