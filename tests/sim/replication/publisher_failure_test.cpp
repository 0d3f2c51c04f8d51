#include "sim/support/pool_fixture.h"

namespace braidcast {
namespace {

using testing::HasSubstr;

constexpr NodeIndex kPrimary = 0;
constexpr NodeIndex kStandby = 1;

// From 8.5 s to 18.5 s, receives nothing from the sources that `is_cut` selects.
class PartitionedNode : public WrappedNode {
 public:
  using Predicate = bool (*)(NodeIndex node, NodeIndex source);

  PartitionedNode(const NodeContext& context, NodeOutput& output, Predicate is_cut)
      : WrappedNode(context, output), is_cut_(is_cut) {}

  void receive_datagram(TimePoint now, const Datagram& datagram) override {
    const bool is_partitioned = get_true_time() > 8500ms && get_true_time() < 18500ms;
    if (is_partitioned && is_cut_(get_context().index, find_simulated_node(datagram.source))) return;
    WrappedNode::receive_datagram(now, datagram);
  }

 private:
  Predicate is_cut_;
};

class PublisherFailureTest : public testing::TestWithParam<FaultAction> {};

TEST_P(PublisherFailureTest, ViewersContinueByThemselves) {
  for (const int outage_s : {1, 3, 12}) {
    SCOPED_TRACE(fmt::format("outage_s={}", outage_s));
    Scenario scenario = make_pool_scenario(8, 30, outage_s);
    scenario.faults = {make_fault(8.4, GetParam(), kPublisherTarget, outage_s)};
    const SimulationResult result = simulate_scenario(scenario);
    EXPECT_TRUE(check_report(result.report));
    expect_continued_playback(result, outage_s + 1);
  }
}

TEST_P(PublisherFailureTest, StandbyTakesOverWithoutALossARepeatOrAStall) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Scenario scenario = make_pool_scenario(8, 25, seed);
    scenario.has_standby_publisher = true;
    scenario.publisher.standby_offset_ms = {-300, 300};
    // Each seed fails the primary at another phase of the segment.
    scenario.faults = {make_fault(7.81 + 0.2 * static_cast<double>(seed), GetParam(), kPublisherTarget, 6)};
    const SimulationResult result = simulate_scenario(scenario);
    EXPECT_TRUE(check_report(result.report));
    expect_continued_playback(result, 0);
    EXPECT_EQ(result.report.total.stall_ms, 0);
    EXPECT_LE(find_source_indexes<PublishedEvent>(result, kPrimary).back(),
              find_source_indexes<PublishedEvent>(result, kStandby).at(0));
    EXPECT_THAT(collect_log(result, kPrimary), HasSubstr("standby"));
  }
}

TEST_P(PublisherFailureTest, FormerPrimaryTakesOverFromTheStandby) {
  Scenario scenario = make_pool_scenario(8, 30);
  scenario.has_standby_publisher = true;
  scenario.faults = {make_fault(6.5, GetParam(), kPublisherTarget, 4),
                     make_fault(18.5, GetParam(), kStandbyTarget, std::nullopt)};
  const SimulationResult result = simulate_scenario(scenario);
  EXPECT_TRUE(check_report(result.report));
  expect_continued_playback(result, 0);
}

INSTANTIATE_TEST_SUITE_P(Actions, PublisherFailureTest,
                         testing::Values(FaultAction::kKill, FaultAction::kStop, FaultAction::kPause,
                                         FaultAction::kPartition),
                         [](const auto& test) { return format_fault_action(test.param); });

TEST(StandbyTest, DoesNotTakeOverWhileMostSeedersReachThePrimaryOnlyThroughPeers) {
  Scenario scenario = make_pool_scenario(8, 20);
  scenario.has_standby_publisher = true;
  scenario.seeders[0].loss_percent = {0, 5};
  SimulationOptions options;
  options.wrap_node = wrap_group<PartitionedNode>(
      "edge", [](NodeIndex seeder, NodeIndex source) { return seeder >= 4 && source == kPrimary; });
  const SimulationResult result = simulate_scenario(scenario, options);
  EXPECT_TRUE(check_report(result.report));
  expect_continued_playback(result, 0);
  EXPECT_TRUE(result.find_events<PublishedEvent>(kStandby).empty());
}

TEST(StandbyTest, TakesOverWhenTheWallClocksDifferByAnHour) {
  for (const bool is_standby_ahead : {false, true}) {
    SCOPED_TRACE(fmt::format("is_standby_ahead={}", is_standby_ahead));
    Scenario scenario = make_pool_scenario(8, 20);
    scenario.has_standby_publisher = true;
    scenario.faults = {make_fault(8.4, FaultAction::kKill, kPublisherTarget, 4)};
    SimulationOptions options;
    options.publisher_clock_leads = {is_standby_ahead ? 0h : 1h, is_standby_ahead ? 1h : 0h};
    const SimulationResult result = simulate_scenario(scenario, options);
    EXPECT_TRUE(check_report(result.report));
    expect_continued_playback(result, 0);
  }
}

TEST(StandbyTest, DoesNotTakeOverWhenMostSeedersRestartAtOnce) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Scenario scenario = make_pool_scenario(3, 8, seed);
    scenario.has_standby_publisher = true;
    scenario.seeders[0].rtt_ms = {20, 80};
    scenario.faults = {make_fault(5.1 + 0.01 * static_cast<double>(seed), FaultAction::kKill, "edge", 0.2, 2)};
    EXPECT_TRUE(simulate_scenario(scenario).find_events<PublishedEvent>(kStandby).empty()) << "seed=" << seed;
  }
}

TEST(StandbyTest, TwoActivePublishersNeverMixBytesInAViewer) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Scenario scenario = make_pool_scenario(8, 30, seed);
    scenario.has_standby_publisher = true;
    scenario.seeders[0].upload_cap_mbps = {30};
    // Each publisher keeps four seeders, and the viewers reach both sides.
    const auto split_pool = [](const NodeContext& context, const NodeFactory& create_node, NodeOutput& output) {
      const auto is_cut = [](NodeIndex node, NodeIndex source) {
        return node < 10 && source < 10 && source % 2 != node % 2;
      };
      auto wrapper = std::make_unique<PartitionedNode>(context, output, is_cut);
      wrapper->adopt_node(create_node(*wrapper));
      return wrapper;
    };
    const SimulationResult result = simulate_scenario(scenario, {.wrap_node = split_pool});

    std::map<SegmentNumber, Commit> commits;
    for (const NodeIndex publisher : {kPrimary, kStandby}) {
      EXPECT_THAT(find_source_indexes<PublishedEvent>(result, publisher), testing::Contains(12));
      for (const auto& [time, event] : result.find_events<PublishedEvent>(publisher)) {
        EXPECT_TRUE(commits.emplace(event.commit.descriptor.segment, event.commit).second);
      }
    }
    EXPECT_EQ(result.report.violations.counts[static_cast<std::size_t>(Promise::kIntegrity)], 0);
    expect_continued_playback(result, 0);
    EXPECT_THAT(collect_log(result, kPrimary), HasSubstr("steps down to standby"));
  }
}

TEST(SeederShortageTest, ViewersPlayASegmentThatIsPublishedJustBeforeItsDeadline) {
  Scenario scenario = make_pool_scenario(3, 20);
  scenario.viewers[0].rtt_ms = {20, 60};
  // Segment 8 is due at 12 s. The pool needs 0.45 s to send it to all viewers.
  scenario.faults = {make_fault(8.5, FaultAction::kKill, "edge", 3)};
  const Report report = simulate_scenario(scenario).report;
  EXPECT_TRUE(check_report(report));
  EXPECT_EQ(report.total.skipped_segments, 0);
}

TEST(SeederShortageTest, NothingIsPublishedAndPublicationResumesByItself) {
  Scenario scenario = make_pool_scenario(4, 30);
  scenario.seeders[0].upload_cap_mbps = {60};
  scenario.faults = {make_fault(8.5, FaultAction::kKill, "edge", 10, 2)};
  const SimulationResult result = simulate_scenario(scenario);
  EXPECT_TRUE(check_report(result.report));
  for (const auto& [time, event] : result.find_events<PublishedEvent>(kPrimary)) {
    EXPECT_TRUE(time < 8500ms || time > 18500ms) << to_seconds(time);
    EXPECT_LT(kStreamStartUnixTime + time - event.commit.descriptor.ingest_time.time_since_epoch(), 4100ms);
  }
  EXPECT_THAT(collect_log(result, kPrimary), HasSubstr("fewer than three seeders"));
  expect_continued_playback(result, 10);
}

}  // namespace
}  // namespace braidcast
