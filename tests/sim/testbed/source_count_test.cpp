// The report counts the encoder's media, for as long as each viewer watches.
#include "sim/support/pool_fixture.h"

namespace braidcast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

Scenario make_small_scenario(double duration_s) {
  Scenario scenario = make_pool_scenario(6, duration_s);
  scenario.viewers = {{.name = "home", .count = 2, .rtt_ms = {40}}};
  return scenario;
}

TEST(SourceCountTest, OutageOfTheOnlyPublisherCountsAllThatTheEncoderProduced) {
  for (const FaultAction action : {FaultAction::kKill, FaultAction::kLoseFeed}) {
    SCOPED_TRACE(format_fault_action(action));
    Scenario scenario = make_small_scenario(25);
    scenario.faults = {make_fault(8.3, action, kPublisherTarget, 10)};
    scenario.viewers[0].limits.max_skip_ratio = 0;
    const Report report = simulate_scenario(scenario).report;
    EXPECT_THAT(report.total.skips_by_reason, ElementsAre(Pair("never_published", 2 * 11)));
    EXPECT_THAT(report.violations.examples, testing::IsEmpty()) << format_report_summary(report);
    EXPECT_THAT(report.notes, ElementsAre(HasSubstr("does not apply to 20 skipped segments")));
    EXPECT_THAT(report.exceeded_limits, ElementsAre(HasSubstr("max_skip_ratio is 0")));
  }
}

// The viewers start in the lower epoch, and then learn of the higher one, whose first segment precedes their first.
TEST(SourceCountTest, MediaBeforeTheFirstPlayedSegmentNeedsNoReport) {
  const SimulationResult result = simulate_scenario(R"(duration_s = 14
      publisher = {standby = true, site = "east", standby_site = "west"}
      seeders = [{name = "e", site = "east", count = 6, upload_cap_mbps = 100},
                 {name = "w", site = "west", count = 4, upload_cap_mbps = 100}]
      viewers = [{name = "home", count = 12, join_s = [6.4, 7], rtt_ms = 200}]
      faults = [{action = "split", target = "west", at_s = 4.12, duration_s = 3.72}])");
  EXPECT_TRUE(check_report(result.report));
  EXPECT_EQ(result.report.total.skipped_segments, 0);
}

TEST(SourceCountTest, LimitAppliesToAllMediaThatReachedAPublisher) {
  Scenario scenario = make_small_scenario(20);
  scenario.has_standby_publisher = true;
  scenario.faults = {make_fault(6.3, FaultAction::kKill, kPublisherTarget, 8),
                     make_fault(6.3, FaultAction::kPartition, kStandbyTarget, 8)};
  scenario.viewers[0].limits.max_skip_ratio = 0.2;
  const Report report = simulate_scenario(scenario).report;
  EXPECT_THAT(report.notes, testing::IsEmpty());
  EXPECT_THAT(report.exceeded_limits, ElementsAre(HasSubstr("max_skip_ratio")));
}

TEST(SourceCountTest, AbsentViewerPlaysAndSkipsNothingUntilItReturns) {
  Scenario scenario = make_small_scenario(25);
  scenario.viewers[0].leave_s = {7, 8};
  scenario.viewers[0].return_s = {15, 16};
  const SimulationResult result = simulate_scenario(scenario);
  EXPECT_TRUE(check_report(result.report));
  EXPECT_EQ(result.report.total.skipped_segments, 0);
  const auto plays = result.find_events<PlayedEvent>(result.world.get_viewers().begin);
  EXPECT_LT(plays.at(0).first, 7s);
  EXPECT_GT(plays.back().first, 25s);
  for (const auto& [time, event] : plays) EXPECT_TRUE(time < 8s || time > 15s) << to_seconds(time);
}

TEST(SourceCountTest, BothSidesOfASplitPublishAndViewersReachBoth) {
  const SimulationResult result = simulate_scenario(R"(
    duration_s = 20
    publisher = {standby = true, site = "east", standby_site = "west", standby_offset_ms = 100}
    seeders = [{name = "a", count = 4, upload_cap_mbps = 30, site = "east"},
               {name = "b", count = 4, upload_cap_mbps = 30, site = "west"}]
    viewers = [{name = "home", count = 2, rtt_ms = 40}]
    faults = [{at_s = 6.3, action = "split", target = "east", duration_s = 9}])");
  EXPECT_TRUE(check_report(result.report));
  for (const NodeIndex publisher : {0, 1}) {
    EXPECT_THAT(find_source_indexes<PublishedEvent>(result, publisher), testing::Contains(11));
  }
  expect_continued_playback(result, 3);
}

}  // namespace
}  // namespace braidcast
