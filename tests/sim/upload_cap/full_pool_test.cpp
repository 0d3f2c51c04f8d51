// The admitted demand exceeds the upload caps. The earliest viewers must play, and the others must wait.
#include <gtest/gtest-spi.h>

#include "sim/support/pool_fixture.h"

namespace braidcast {
namespace {

// The pool admits about 32 viewers.
Scenario make_full_pool(int seed, int late_count) {
  return parse_scenario(fmt::format(R"(seed = {}
      duration_s = 70
      seeders = [{{name = "edge", count = 6, upload_cap_mbps = 26}}]
      viewers = [{{name = "early", count = 14, join_s = [0, 4], rtt_ms = [20, 200], loss_percent = [0, 3]}},
                 {{name = "late", count = {}, join_s = [6, 20], rtt_ms = [20, 200], loss_percent = [0, 3]}}])",
                                    seed, late_count));
}

template <typename EventType>
std::int64_t count_events(const SimulationResult& result, NodeIndex viewer, TrueTime start_time) {
  const TrueTime end_time = result.world.get_stream_duration();
  return std::ranges::count_if(result.find_events<EventType>(viewer),
                               [&](const auto& event) { return event.first >= start_time && event.first < end_time; });
}

bool has_logged_refusal(const SimulationResult& result, NodeIndex viewer) {
  return std::ranges::any_of(result.find_events<LogEvent>(viewer), [](const auto& event) {
    return event.second.message.starts_with("the seeders have no capacity");
  });
}

// The viewers that miss a segment from `start_time` on, apart from late ones that were refused.
int count_skipping_viewers(const Scenario& scenario, TrueTime start_time) {
  const SimulationResult result = simulate_scenario(scenario);
  const std::int64_t segment_count = (result.world.get_stream_duration() - start_time) / 1s;
  int count = 0;
  for (NodeIndex viewer = result.world.get_viewers().begin; viewer < result.world.get_viewers().end; ++viewer) {
    const bool may_wait = result.world.find_group("late").contains_node(viewer) && has_logged_refusal(result, viewer);
    if (!may_wait && count_events<PlayedEvent>(result, viewer, start_time) < segment_count) ++count;
  }
  return count;
}

// Unlike count_skipping_viewers, this exempts no viewer.
Report expect_no_shedding(const Scenario& scenario, int max_skip_count) {
  const SimulationResult result = simulate_scenario(scenario);
  const std::int64_t segment_count = (result.world.get_stream_duration() - 28s) / 1s;
  for (NodeIndex viewer = result.world.get_viewers().begin; viewer < result.world.get_viewers().end; ++viewer) {
    SCOPED_TRACE(fmt::format("seed {}, viewer {}", scenario.seed, viewer));
    EXPECT_FALSE(has_logged_refusal(result, viewer));
    EXPECT_GE(count_events<PlayedEvent>(result, viewer, 28s), segment_count - max_skip_count);
  }
  return result.report;
}

TEST(FullPoolTest, AdmittedViewersPlayAndTheOthersWait) {
  EXPECT_EQ(count_skipping_viewers(make_full_pool(1, 34), 28s), 0);
}

// The bitrate in kbit/s and the segment duration in ms.
class SmallSegmentTest : public testing::TestWithParam<std::pair<int, int>> {};

TEST_P(SmallSegmentTest, CrowdCostsTheEarlierViewersNothing) {
  const auto [bitrate_kbps, segment_duration_ms] = GetParam();
  const SimulationResult result = simulate_scenario(fmt::format(R"(duration_s = 30
      stream = {{bitrate_kbps = {}, segment_duration_ms = {}}}
      seeders = [{{name = "edge", count = 6, upload_cap_mbps = 10}}]
      viewers = [{{name = "early", count = 43, join_s = [0, 5], loss_percent = [0, 10], rtt_ms = [20, 300]}},
                 {{name = "crowd", count = 100, join_s = [10, 17], loss_percent = [0, 10], rtt_ms = [20, 300], expects_refusals = true}}])",
                                                                bitrate_kbps, segment_duration_ms));
  EXPECT_EQ(result.report.groups.at("early").skipped_segments, 0);
  int admitted_count = 0;
  for (const NodeIndex viewer : result.world.list_target_nodes("crowd"))
    admitted_count += count_events<PlayedEvent>(result, viewer, 29s) > 0 ? 1 : 0;
  EXPECT_GE(admitted_count, 20);
}

INSTANTIATE_TEST_SUITE_P(Streams, SmallSegmentTest,
                         testing::Values(std::pair(500, 100), std::pair(500, 250), std::pair(200, 100)));

TEST(FullPoolTest, LatestViewersWaitAfterALossOfSeeders) {
  Scenario scenario = make_full_pool(1, 14);
  scenario.faults = {make_fault(35.3, FaultAction::kKill, "edge", std::nullopt, 2)};
  EXPECT_EQ(count_skipping_viewers(scenario, 47s), 0);
}

TEST(FullPoolTest, LatestViewersWaitIfASmallDeficitLasts) {
  Scenario scenario = make_full_pool(1, 18);
  scenario.duration_s = 90;
  scenario.faults = {make_fault(35.3, FaultAction::kKill, "edge", std::nullopt)};
  EXPECT_EQ(count_skipping_viewers(scenario, 65s), 0);
}

TEST(FullPoolTest, BurstOfTheBitrateShedsNoViewer) {
  for (const int seed : {1, 2}) {
    Scenario scenario = make_full_pool(seed, 16);
    scenario.stream.size_factors.resize(35, 1);
    scenario.stream.size_factors.resize(41, 2);
    // The later viewers bear the deficit, which costs two segments for each of the 30 if all share it.
    const Report report = expect_no_shedding(scenario, 5);
    EXPECT_LE(report.groups.at("early").skipped_segments, 17);
    EXPECT_LE(report.total.skipped_segments, 66);
  }
}

TEST(FullPoolTest, RestartOfOneSeederShedsNoViewer) {
  for (const FaultAction action : {FaultAction::kStop, FaultAction::kKill}) {
    Scenario scenario = make_full_pool(1, 18);
    scenario.faults = {make_fault(35.3, action, "edge", 15)};
    expect_no_shedding(scenario, 3);
  }
}

Scenario make_bitrate_rise(int seed) {
  Scenario scenario = make_full_pool(seed, 34);
  scenario.stream.size_factors.resize(30, 0.5);
  return scenario;
}

TEST(FullPoolTest, FirstSheddingEndsTheDeficitsOfARiseOfTheBitrate) {
  EXPECT_EQ(count_skipping_viewers(make_bitrate_rise(1), 45s), 0);
}

TEST(FullPoolTest, EarlyViewersSkipNothingAtARiseOfTheBitrateByTwoFifths) {
  Scenario scenario = parse_scenario(R"(duration_s = 50
      stream = {bitrate_kbps = 1150}
      seeders = [{name = "edge", count = 6, upload_cap_mbps = 10}]
      viewers = [{name = "early", count = 12, join_s = [0, 4], rtt_ms = 100, loss_percent = 2},
                 {name = "late", count = 42, join_s = [10, 12], rtt_ms = 100, loss_percent = 2}])");
  scenario.stream.size_factors.resize(25, 1);
  scenario.stream.size_factors.resize(50, 1.42);
  EXPECT_EQ(simulate_scenario(scenario).report.groups.at("early").skipped_segments, 0);
}

// Expected failure: a viewer asks for at most about twice its grants, which follow the mean of 16 segments.
TEST(FullPoolTest, KnownIssueEarlyViewersSkipAtARiseOfTheBitrate) {
  const std::int64_t skip_count = simulate_scenario(make_bitrate_rise(1)).report.groups.at("early").skipped_segments;
  EXPECT_LE(skip_count, 8);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(skip_count, 0), "skip_count");
}

TEST(FullPoolTest, EarlyViewersKeepTheirGrantsBetweenRecurringDeficits) {
  Scenario scenario = make_full_pool(1, 16);
  scenario.duration_s = 100;
  for (int time_s = 0; time_s < 100; ++time_s)
    scenario.stream.size_factors.push_back((time_s + 3) % 28 < 14 ? 1.75 : 0.75);
  std::fill_n(scenario.stream.size_factors.begin(), 25, 1);
  EXPECT_EQ(count_skipping_viewers(scenario, 80s), 0);
}

TEST(FullPoolTest, ViewersThatYieldReportSkipsInTimeAlthoughMostCandidatesAreDead) {
  const Report report = simulate_scenario(R"(duration_s = 60
      seeders = [{name = "edge", count = 51, upload_cap_mbps = 9}]
      viewers = [{name = "home", count = 50, join_s = [0, 5], loss_percent = [0, 10], rtt_ms = [20, 300]}]
      faults = [{at_s = 8.5, action = "kill", target = "edge", count = 48}])")
                            .report;
  EXPECT_TRUE(check_report(report));
}

TEST(FullPoolTest, ViewerWithASlowLinkDisplacesNobody) {
  const SimulationResult result = simulate_scenario(R"(duration_s = 30
      seeders = [{name = "edge", count = 6, upload_cap_mbps = 16}]
      viewers = [{name = "slow", count = 3, join_s = 0}, {name = "early", count = 14, join_s = [1, 4]},
                 {name = "late", count = 10, join_s = 8}]
      faults = [{at_s = 15, action = "set_link", target = "slow", count = "all", downlink_mbps = 2.5}])");
  for (NodeIndex viewer = result.world.get_viewers().begin; viewer < result.world.find_group("early").end; ++viewer)
    EXPECT_FALSE(has_logged_refusal(result, viewer)) << "viewer " << viewer;
}

TEST(FullPoolTest, DipOfTheBitrateDoesNotOverfillThePool) {
  Scenario scenario = make_full_pool(1, 34);
  scenario.stream.size_factors.resize(30, 1);
  scenario.stream.size_factors.resize(36, 0.25);
  EXPECT_EQ(count_skipping_viewers(scenario, 28s), 0);
}

TEST(FullPoolTest, WaitingViewersLeaveTheFailoverReserve) {
  Scenario scenario = parse_scenario(R"(duration_s = 100
      seeders = [{name = "edge", count = 20, upload_cap_mbps = 26}]
      viewers = [{name = "early", count = 80, join_s = [0, 6]}, {name = "late", count = 80, join_s = [8, 14]}])");
  for (int time_s = 20; time_s < 90; time_s += 10)
    scenario.faults.push_back(make_fault(time_s, FaultAction::kKill, "edge", 7));
  const SimulationResult result = simulate_scenario(scenario);
  std::int64_t skip_count = 0;
  for (NodeIndex viewer = result.world.get_viewers().begin; viewer < result.world.find_group("early").end; ++viewer)
    skip_count += count_events<SkippedEvent>(result, viewer, 20s);
  EXPECT_EQ(skip_count, 0);
  // A viewer that takes the reserve is shed at the next failure.
  int shed_count = 0;
  for (NodeIndex viewer = result.world.get_viewers().begin; viewer < result.world.get_viewers().end; ++viewer) {
    if (count_events<PlayedEvent>(result, viewer, 20s) > 0 && count_events<PlayedEvent>(result, viewer, 99s) == 0)
      ++shed_count;
  }
  EXPECT_EQ(shed_count, 0);
}

// The small seeders are full, and the pool is about half used.
int count_unstarted_viewers_with_mixed_caps(int seed) {
  Scenario scenario = parse_scenario(R"(duration_s = 55
      seeders = [{name = "small", count = 16, upload_cap_mbps = 10}, {name = "large", count = 1, upload_cap_mbps = 400}]
      viewers = [{name = "early", count = 40, join_s = [0, 8], loss_percent = [0, 10], rtt_ms = [20, 300]},
                 {name = "late", count = 20, join_s = [20, 35], loss_percent = [0, 10], rtt_ms = [20, 300]}])");
  scenario.seed = seed;
  const SimulationResult result = simulate_scenario(scenario);
  int count = 0;
  for (NodeIndex viewer = result.world.get_viewers().begin; viewer < result.world.get_viewers().end; ++viewer)
    count += result.find_events<PlayedEvent>(viewer).empty() ? 1 : 0;
  return count;
}

class MixedCapsTest : public testing::TestWithParam<int> {};

TEST_P(MixedCapsTest, LargeSeederAdmitsViewersAlthoughManySmallSeedersAreFull) {
  EXPECT_EQ(count_unstarted_viewers_with_mixed_caps(GetParam()), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, MixedCapsTest, testing::Range(1, 20));

TEST(FullPoolTest, LossOfSeedersAfterADropOfTheBitrateCausesNoSkip) {
  Scenario scenario = parse_scenario(R"(duration_s = 60
      seeders = [{name = "edge", count = 6, upload_cap_mbps = 10}]
      viewers = [{name = "early", count = 10, join_s = [0, 4], rtt_ms = [40, 200], loss_percent = [0, 5]},
                 {name = "late", count = 8, join_s = [26, 28], rtt_ms = [40, 200], loss_percent = [0, 5]}]
      faults = [{at_s = 38, action = "kill", target = "edge", count = 2}])");
  scenario.stream.size_factors.resize(22, 1);
  scenario.stream.size_factors.resize(60, 0.375);
  const SimulationResult result = simulate_scenario(scenario);
  for (NodeIndex viewer = result.world.get_viewers().begin; viewer < result.world.get_viewers().end; ++viewer)
    EXPECT_GE(count_events<PlayedEvent>(result, viewer, 38s), 22) << "viewer " << viewer;
}

TEST(FullPoolTest, WaitingViewerFinishesAtTheEndOfTheStream) {
  Scenario scenario = make_full_pool(1, 34);
  scenario.duration_s = 25;
  const SimulationResult result = simulate_scenario(scenario);
  std::size_t finished_count = 0;
  for (NodeIndex viewer = result.world.get_viewers().begin; viewer < result.world.get_viewers().end; ++viewer)
    finished_count += result.find_events<FinishedEvent>(viewer).size();
  EXPECT_EQ(finished_count, 48U);
}

TEST(FullPoolTest, ViewerThatIsRefusedJustBeforeTheEndFinishes) {
  const SimulationResult result = simulate_scenario(R"(duration_s = 15
      seeders = [{name = "edge", count = 6, upload_cap_mbps = 26}]
      viewers = [{name = "early", count = 48, join_s = [0, 8]}, {name = "late", count = 20, join_s = [14.5, 14.9]}])");
  int unfinished_count = 0;
  for (NodeIndex viewer = result.world.get_viewers().begin; viewer < result.world.get_viewers().end; ++viewer)
    unfinished_count += result.find_events<FinishedEvent>(viewer).empty() ? 1 : 0;
  EXPECT_EQ(unfinished_count, 0);
}

}  // namespace
}  // namespace braidcast
