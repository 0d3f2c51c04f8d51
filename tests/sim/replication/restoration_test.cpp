// Failures that leave a whole window of segments with one copy.
#include "protocol/control_messages.h"
#include "sim/support/pool_fixture.h"
#include "sim/support/restoration_bound.h"

namespace braidcast {
namespace {

// The group "holder" has one seeder. The others, in "edge", restart 0.5 s after the publisher has failed.
Scenario make_sole_holder_scenario(double holder_cap_mbps, int edge_count, double edge_cap_mbps) {
  return {.name = "sole_holder",
          .duration_s = 35,
          .seeders = {{.name = "holder", .count = 1, .upload_cap_mbps = {holder_cap_mbps}, .rtt_ms = {10}},
                      {.name = "edge", .count = edge_count, .upload_cap_mbps = {edge_cap_mbps}, .rtt_ms = {0, 20}}},
          .faults = {make_fault(31.3, FaultAction::kKill, kPublisherTarget, std::nullopt),
                     make_fault(31.3, FaultAction::kKill, "edge", 0.5, edge_count)}};
}

// Also expects that there was something to restore.
void expect_restoration(const Scenario& scenario) {
  const SimulationResult result = simulate_scenario(scenario);
  EXPECT_TRUE(check_report(result.report));
  EXPECT_THAT(RestorationBound(result).find_deficits(), testing::Not(testing::IsEmpty()));
}

// The window is 118 Mbit, so the holder can send it only once.
TEST(RestorationTest, EachByteLeavesASoleHolderOnce) {
  for (const int edge_count : {2, 4, 11, 30}) {
    SCOPED_TRACE(fmt::format("edge_count={}", edge_count));
    expect_restoration(make_sole_holder_scenario(80, edge_count, 80));
  }
}

// Records the times of its bursts of media.
class BurstRecorder : public WrappedNode {
 public:
  BurstRecorder(const NodeContext& context, NodeOutput& output, std::vector<TrueTime>* times)
      : WrappedNode(context, output), times_(times) {}

  void send_burst(const Burst& burst) override {
    if (!burst.selections.empty()) times_->push_back(get_true_time());
    WrappedNode::send_burst(burst);
  }

 private:
  std::vector<TrueTime>* times_;
};

// Without a publisher they stay members. Each packet train that they lost would pause the holder's media for 30 ms.
TEST(RestorationTest, FailedMembersDoNotPauseTheHolder) {
  Scenario scenario = make_sole_holder_scenario(80, 2, 80);
  scenario.seeders.push_back({.name = "failed", .count = 8, .upload_cap_mbps = {80}});
  scenario.faults.push_back(make_fault(31.7, FaultAction::kKill, "failed", std::nullopt, 8));
  scenario.faults[1].at_s = 31.7;
  scenario.faults[1].duration_s = 0.1;
  std::vector<TrueTime> times;
  EXPECT_TRUE(
      check_report(simulate_scenario(scenario, {.wrap_node = wrap_group<BurstRecorder>("holder", &times)}).report));
  std::erase_if(times, [](TrueTime time) { return time < 32'200ms || time > 33'200ms; });
  ASSERT_GT(times.size(), 100U);
  for (std::size_t index = 1; index < times.size(); ++index)
    EXPECT_LT((times[index] - times[index - 1]) / 1ms, 25) << "at " << to_seconds(times[index]) << " s";
}

// The holders answer the restarted seeders in different orders, and can send the window only once between them.
TEST(RestorationTest, TwoHoldersFeedOneGroup) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Scenario scenario = make_sole_holder_scenario(41, 25, 0);
    scenario.seed = seed;
    scenario.seeders[0].count = 2;
    scenario.seeders[1].upload_cap_mbps = {300, 400};
    scenario.seeders[1].rtt_ms = {0, 40};
    expect_restoration(scenario);
  }
}

TEST(RestorationTest, RestoresFromAHolderWhoseLossyLinkCarriesATenthOfItsCap) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Scenario scenario = make_sole_holder_scenario(780, 11, 0);
    scenario.seed = seed;
    scenario.seeders[0].uplink_mbps = {78};
    scenario.seeders[1].upload_cap_mbps = {75, 100};
    for (SeederGroup& group : scenario.seeders) group.loss_percent = {0, 5};
    expect_restoration(scenario);
  }
}

// The holder is too slow, and the publisher returns with 0.85 s left, which the newest segments alone would take.
TEST(RestorationTest, ReturningPublisherFirstEndsADeficitThatBeganWithoutIt) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Scenario scenario = make_sole_holder_scenario(7, 52, 7);
    scenario.seeders[1].rtt_ms = {19, 56};
    scenario.seed = seed;
    scenario.duration_s = 9;
    scenario.faults = {make_fault(4.93, FaultAction::kPartition, kPublisherTarget, 1.64),
                       make_fault(5.16, FaultAction::kKill, "edge", 0.26, 52)};
    expect_restoration(scenario);
  }
}

TEST(RestorationTest, SmallSeedersShareTheForwarding) { expect_restoration(make_sole_holder_scenario(90, 5, 25)); }

TEST(RestorationTest, LargeSeederFetchesForASmallOne) {
  Scenario scenario = make_sole_holder_scenario(85, 1, 500);
  scenario.seeders.push_back({.name = "small", .count = 1, .upload_cap_mbps = {10}});
  scenario.faults.push_back(make_fault(31.3, FaultAction::kKill, "small", 0.5));
  expect_restoration(scenario);
}

TEST(RestorationTest, UsesASoleHolderThatCorruptsPackets) {
  Scenario scenario = make_sole_holder_scenario(200, 2, 200);
  scenario.faults.push_back(make_fault(31, FaultAction::kCorrupt, "holder", std::nullopt));
  scenario.faults.back().corrupt_percent = 20;
  expect_restoration(scenario);
}

TEST(RestorationTest, UsesASoleHolderWhoseLinkCarriesAQuarterOfItsCap) {
  Scenario scenario = make_sole_holder_scenario(480, 6, 200);
  scenario.seeders[0].uplink_mbps = {120};
  scenario.seeders[0].rtt_ms = {40};
  expect_restoration(scenario);
}

TEST(RestorationTest, SegmentsThatNeverHadAQuorumDoNotDelayThePublishedOnes) {
  Scenario scenario = make_sole_holder_scenario(60, 2, 60);
  scenario.faults[1] = make_fault(20.3, FaultAction::kKill, "edge", 11.5, 2);
  expect_restoration(scenario);
}

TEST(RestorationTest, OutranksTheHoldersViewers) {
  Scenario scenario = make_sole_holder_scenario(90, 2, 90);
  // The next publisher has none of the window, and keeps the viewers busy.
  scenario.faults = {make_fault(28.3, FaultAction::kKill, kPublisherTarget, 0.2),
                     make_fault(33.3, FaultAction::kKill, "edge", 0.2, 2)};
  scenario.duration_s = 42;
  scenario.viewers = {{.name = "home", .count = 14, .join_s = {0, 2}, .rtt_ms = {20, 100}}};
  expect_restoration(scenario);
}

TEST(RestorationTest, RestoresASegmentWhoseCommitTheHolderMissed) {
  Scenario scenario = make_sole_holder_scenario(200, 2, 200);
  scenario.duration_s = 14;
  // The holder's acknowledgement arrives at about 5.2 s, and the commit would reach it 100 ms later.
  scenario.seeders[0].rtt_ms = {200};
  scenario.faults = {
      make_fault(5.25, FaultAction::kKill, kPublisherTarget, 0.2), make_fault(5.25, FaultAction::kKill, "edge", 0.2, 2),
      make_fault(5.25, FaultAction::kPartition, "holder", 0.1), make_fault(9.3, FaultAction::kKill, "edge", 0.2, 2)};
  expect_restoration(scenario);
}

TEST(RestorationTest, HolderFindsMembersThatFailedBeforeItStarted) {
  Scenario scenario = make_sole_holder_scenario(200, 2, 200);
  scenario.duration_s = 20;
  scenario.faults = {make_fault(6.3, FaultAction::kKill, "edge", 9, 2),
                     make_fault(9.3, FaultAction::kKill, "holder", 1),
                     make_fault(12.3, FaultAction::kPartition, kPublisherTarget, std::nullopt)};
  expect_restoration(scenario);
}

TEST(RestorationTest, HolderThatHasNeverReachedAPublisherFindsTheOthers) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Scenario scenario = make_sole_holder_scenario(200, 3, 200);
    scenario.seed = seed;
    scenario.duration_s = 18;
    scenario.faults = {make_fault(8.3, FaultAction::kKill, kPublisherTarget, std::nullopt),
                       make_fault(9.3, FaultAction::kKill, "holder", 0.05),
                       make_fault(13.3, FaultAction::kKill, "edge", 0.5, 3)};
    const SimulationResult result = simulate_scenario(scenario);
    EXPECT_TRUE(check_report(result.report));
  }
}

TEST(RestorationTest, FetchesTheOnlyCopyFromAPublisherThatHasSteppedDown) {
  Scenario scenario = make_sole_holder_scenario(200, 2, 200);
  scenario.duration_s = 20;
  scenario.has_standby_publisher = true;
  scenario.faults = {make_fault(8.3, FaultAction::kPause, kPublisherTarget, 3),
                     make_fault(14.3, FaultAction::kKill, "edge", 0.5, 2),
                     make_fault(14.3, FaultAction::kKill, "holder", 0.5)};
  expect_restoration(scenario);
}

// The publisher's link carries 16 windows in 2 s.
TEST(RestorationTest, PublisherSendsThreeCopiesOfEachSegmentBeforeAFourth) {
  Scenario scenario = make_sole_holder_scenario(50, 39, 50);
  scenario.faults = {make_fault(28.3, FaultAction::kKill, "edge", 3, 39),
                     make_fault(28.3, FaultAction::kKill, "holder", 3)};
  expect_restoration(scenario);
}

TEST(RestorationTest, PublisherFinishesTheCopiesBeforeItExits) {
  Scenario scenario = make_sole_holder_scenario(3, 3, 3);
  scenario.faults = {make_fault(32.5, FaultAction::kKill, "edge", 3, 3),
                     make_fault(32.5, FaultAction::kKill, "holder", 3)};
  expect_restoration(scenario);
}

// The holder's link carries a sixth of the window in 2 s, and its first publisher is gone.
TEST(RestorationTest, RestartedOrStandbyPublisherRestoresTheWindowOfItsPredecessor) {
  for (const bool has_standby : {false, true}) {
    SCOPED_TRACE(fmt::format("has_standby={}", has_standby));
    Scenario scenario = make_sole_holder_scenario(10, 11, 10);
    scenario.has_standby_publisher = has_standby;
    scenario.faults = {make_fault(25.3, FaultAction::kKill, kPublisherTarget, has_standby ? 60 : 0.5),
                       make_fault(31.3, FaultAction::kKill, "edge", 0.5, 11)};
    expect_restoration(scenario);
  }
}

// The pool can send the window in 0.8 s, and eight of its seeders would need 4 s.
TEST(RestorationTest, RestartedPublisherFetchesTheWindowFromManySmallSeedersAtOnce) {
  Scenario scenario = make_sole_holder_scenario(4, 39, 4);
  scenario.faults = {make_fault(29.3, FaultAction::kKill, kPublisherTarget, 0.5),
                     make_fault(31.3, FaultAction::kKill, "edge", 0.5, 39)};
  expect_restoration(scenario);
}

TEST(RestorationTest, RestartedPublisherFetchesTheWindowFromDrainingSeeders) {
  Scenario scenario = make_sole_holder_scenario(10, 11, 10);
  scenario.faults = {make_fault(30.3, FaultAction::kKill, kPublisherTarget, 0.5),
                     make_fault(30.6, FaultAction::kStop, "edge", 2.5, 11)};
  expect_restoration(scenario);
}

TEST(RestorationTest, StandbyHasTheWindowOfAPoolWithoutSpareCapacity) {
  Scenario scenario = make_sole_holder_scenario(7, 3, 7);
  scenario.has_standby_publisher = true;
  scenario.viewers = {{.name = "home", .count = 12, .join_s = {0, 2}, .loss_percent = {5}, .rtt_ms = {20, 100}}};
  scenario.viewers[0].expects_refusals = true;
  expect_restoration(scenario);
}

// One of the three survivors was cut off for the last four segments, and there is no publisher.
TEST(RestorationTest, SurvivorsOfALargePoolOfSmallSeedersFindEachOther) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Scenario scenario = make_sole_holder_scenario(7, 46, 7);
    scenario.seed = seed;
    scenario.duration_s = 16;
    scenario.seeders[0].count = 2;
    scenario.seeders.push_back({.name = "late", .count = 1, .upload_cap_mbps = {7}});
    scenario.faults = {make_fault(7.3, FaultAction::kPartition, "late", 4.2),
                       make_fault(11.3, FaultAction::kKill, kPublisherTarget, std::nullopt),
                       make_fault(11.3, FaultAction::kKill, "edge", std::nullopt, 46)};
    expect_restoration(scenario);
  }
}

// Each restarted seeder would fetch the same unpublished segment from the holder, as its live one.
TEST(RestorationTest, RestartedSeedersLeaveTheOpenSegmentOfAFailedPublisher) {
  Scenario scenario = make_sole_holder_scenario(20, 8, 20);
  scenario.duration_s = 12;
  scenario.faults = {make_fault(7.95, FaultAction::kKill, kPublisherTarget, std::nullopt),
                     make_fault(7.95, FaultAction::kKill, "edge", 0.5, 8)};
  expect_restoration(scenario);
}

TEST(RestorationTest, StandbyOutlastsTheStreamWhileFewerThanThreeSeedersAreLive) {
  Scenario scenario = make_sole_holder_scenario(10, 2, 10);
  scenario.has_standby_publisher = true;
  scenario.faults[1].duration_s = 5;
  expect_restoration(scenario);
}

// Adds the size of the Inventories that a seeder sends from 40 s on to `size`.
class InventoryMeter : public WrappedNode {
 public:
  InventoryMeter(const NodeContext& context, NodeOutput& output, DataSize* size)
      : WrappedNode(context, output), size_(size) {}

  void send_burst(const Burst& burst) override {
    if (get_true_time() >= 40s && decode_control_message<Inventory>(burst.message)) {
      *size_ += DataSize{std::ssize(burst.message)} + kSimulatedHeaderSize;
    }
    WrappedNode::send_burst(burst);
  }

 private:
  DataSize* size_;
};

// Its copies are dated late, so it keeps them longer than the other seeders do.
TEST(RestorationTest, RestartedSeederDoesNotRecruitForSegmentsThatHaveExpired) {
  Scenario scenario = make_sole_holder_scenario(200, 11, 200);
  scenario.duration_s = 50;
  scenario.faults = {make_fault(33.3, FaultAction::kKill, "holder", 1)};
  DataSize size;
  simulate_scenario(scenario, {.wrap_node = wrap_group<InventoryMeter>("holder", &size)});
  EXPECT_THAT((size / 10s).to_kbps(), testing::AllOf(testing::Gt(10), testing::Lt(150)));
}

TEST(RestorationBoundTest, LoadIsTheWindowOverWhatTheHolderCanSendInTwoSeconds) {
  const SimulationResult result = simulate_scenario(make_sole_holder_scenario(40, 2, 200));
  const RestorationBound bound(result);
  const std::vector<Deficit> deficits = bound.find_deficits();
  ASSERT_EQ(deficits.size(), 1);
  EXPECT_EQ(deficits[0].start_time, 31800ms);
  // 28 segments of 436 packets of 1,212 bytes.
  EXPECT_NEAR(bound.compute_load(deficits[0].start_time, {}), 118.4 / (40 * 2), 0.01);
  EXPECT_EQ(deficits[0].overdue_count, result.report.violations.counts[static_cast<int>(Promise::kReplication)]);
}

}  // namespace
}  // namespace braidcast
