#include "protocol/control_messages.h"
#include "sim/support/pool_fixture.h"

namespace braidcast {
namespace {

// When `seeder` stored each segment, from `start_time` on.
std::map<SegmentNumber, TrueTime> find_store_times(const SimulationResult& result, NodeIndex seeder,
                                                   TrueTime start_time = {}) {
  std::map<SegmentNumber, TrueTime> store_times;
  for (const auto& [time, event] : result.find_events<StoredEvent>(seeder)) {
    if (time >= start_time) store_times.emplace(event.segment, time);
  }
  return store_times;
}

// Expects that every seeder stored every segment within `max_delay` of its publication.
void expect_full_replication(const SimulationResult& result, Duration max_delay) {
  const auto published = result.find_events<PublishedEvent>(0);
  EXPECT_EQ(published.size(), result.world.get_scenario().duration_s);
  const NodeRange seeders = result.world.get_seeders();
  for (NodeIndex seeder = seeders.begin; seeder < seeders.end; ++seeder) {
    const auto store_times = find_store_times(result, seeder);
    for (const auto& [time, event] : published) {
      const auto entry = store_times.find(event.commit.descriptor.segment);
      ASSERT_NE(entry, store_times.end()) << result.world.format_node(seeder) << " at " << to_seconds(time);
      EXPECT_LE(to_seconds(entry->second - time), to_seconds(max_delay))
          << result.world.format_node(seeder) << " at " << to_seconds(time);
    }
  }
}

TEST(ReplicationTest, EveryFaultMeetsItsLimit) {
  EXPECT_TRUE(check_report(simulate_scenario(load_project_scenario("every_fault", {.scale = 0.3})).report));
}

TEST(ReplicationTest, SeedersHoldEachSegmentForTheWindowAndThenEvictIt) {
  const SimulationResult result = simulate_scenario(make_pool_scenario(3, 40));
  EXPECT_TRUE(check_report(result.report));
  const auto published = result.find_events<PublishedEvent>(0);
  const auto evicted = result.find_events<EvictedEvent>(result.world.get_seeders().begin);
  ASSERT_GE(evicted.size(), 9);
  for (std::size_t index = 0; index < evicted.size(); ++index) {
    EXPECT_EQ(evicted[index].second.segment, published[index].second.commit.descriptor.segment);
    EXPECT_NEAR(to_seconds(evicted[index].first - published[index].first), 30.5, 0.5);
  }
}

TEST(ReplicationTest, RollingRestartOfAllSeedersCostsNoSkip) {
  for (const FaultAction action : {FaultAction::kStop, FaultAction::kKill}) {
    SCOPED_TRACE(format_fault_action(action));
    Scenario scenario = make_pool_scenario(6, 35);
    const SeederGroup group = scenario.seeders[0];
    scenario.seeders.clear();
    for (int index = 0; index < group.count; ++index) {
      SeederGroup& single = scenario.seeders.emplace_back(group);
      single.name = fmt::format("edge{}", index);
      single.count = 1;
      scenario.faults.push_back(make_fault(6.3 + 4.1 * index, action, single.name, 2.5));
    }
    const SimulationResult result = simulate_scenario(scenario);
    EXPECT_TRUE(check_report(result.report));
    expect_continued_playback(result, 0);
  }
}

TEST(ReplicationTest, IsolatedSeedersKeepUpThroughPeers) {
  for (const int isolated_count : {4, 8, 9}) {
    SCOPED_TRACE(fmt::format("isolated_count={}", isolated_count));
    Scenario scenario = make_pool_scenario(10, 25, isolated_count);
    scenario.seeders[0].upload_cap_mbps = {40};
    scenario.faults = {make_fault(8.9, FaultAction::kIsolateFromPublisher, "edge", 10, isolated_count)};
    const SimulationResult result = simulate_scenario(scenario);
    EXPECT_TRUE(check_report(result.report));
    expect_continued_playback(result, 0);
    expect_full_replication(result, 1500ms);
  }
}

TEST(ReplicationTest, IsolatedSeedersFindTheOnlyRelayBeforeTheyLeaveTheQuorum) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Scenario scenario = make_pool_scenario(12, 4, seed);
    scenario.viewers.clear();
    scenario.seeders[0].upload_cap_mbps = {35};
    scenario.seeders[0].rtt_ms = {60};
    scenario.faults = {make_fault(2, FaultAction::kIsolateFromPublisher, "edge", std::nullopt, 11)};
    EXPECT_TRUE(check_report(simulate_scenario(scenario).report)) << "seed " << seed;
  }
}

// Relays carry heartbeats only to the active publisher, so the standby knows four of the six seeders.
TEST(ReplicationTest, QuorumCountsIsolatedSeedersAtATakeover) {
  for (const double failure_s : {6.1, 6.3, 6.6, 6.9}) {
    SCOPED_TRACE(fmt::format("failure_s={}", failure_s));
    Scenario scenario = make_pool_scenario(6, 12);
    scenario.has_standby_publisher = true;
    scenario.faults = {make_fault(3, FaultAction::kIsolateFromPublisher, "edge", std::nullopt, 2),
                       make_fault(failure_s, FaultAction::kKill, "publisher", std::nullopt)};
    const SimulationResult result = simulate_scenario(scenario);
    EXPECT_TRUE(check_report(result.report));
    EXPECT_EQ(result.report.total.skipped_segments, 0);
  }
}

TEST(ReplicationTest, CorruptPeerSpreadsNothing) {
  Scenario scenario = make_pool_scenario(6, 20);
  scenario.seeders.push_back({.name = "corrupt", .count = 2, .upload_cap_mbps = {100}});
  scenario.faults = {make_fault(4.5, FaultAction::kIsolateFromPublisher, "edge", 12, 4),
                     make_fault(3, FaultAction::kCorrupt, "corrupt", std::nullopt, 2)};
  scenario.faults[1].corrupt_percent = 20;
  const SimulationResult result = simulate_scenario(scenario);
  EXPECT_TRUE(check_report(result.report));
  expect_continued_playback(result, 0);
  expect_full_replication(result, 1500ms);
  std::string log;
  for (NodeIndex seeder = 1; seeder <= 6; ++seeder) log += collect_log(result, seeder);
  EXPECT_THAT(log, testing::ContainsRegex("10.0.0.[78]:7000 sent corrupt"));
  EXPECT_THAT(log, testing::Not(testing::ContainsRegex("10.0.0.[1-6]:7000 sent corrupt")));
}

// Announces what it holds, and sends no media to other seeders.
class WithholdingSeeder : public WrappedNode {
 public:
  using WrappedNode::WrappedNode;

  void send_burst(const Burst& burst) override {
    const bool is_withheld = get_context().world.get_seeders().contains_node(find_simulated_node(burst.destination));
    WrappedNode::send_burst(is_withheld ? Burst{burst.destination, {}, burst.message} : burst);
  }
};

TEST(ReplicationTest, WithholdingPeersStarveNoSeeder) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Scenario scenario = make_pool_scenario(8, 20, seed);
    scenario.seeders[0].upload_cap_mbps = {40};
    scenario.seeders.push_back({.name = "withholding", .count = 2, .upload_cap_mbps = {100}});
    scenario.faults = {make_fault(4.5, FaultAction::kIsolateFromPublisher, "edge", 12, 5)};
    const SimulationResult result =
        simulate_scenario(scenario, {.wrap_node = wrap_group<WithholdingSeeder>("withholding")});
    EXPECT_TRUE(check_report(result.report));
    expect_continued_playback(result, 0);
    expect_full_replication(result, 1500ms);
  }
}

// Invites every peer to fetch segments that do not exist.
class FalseReplicationRequester : public WrappedNode {
 public:
  using WrappedNode::WrappedNode;

  void send_burst(const Burst& burst) override {
    std::optional<Inventory> inventory = decode_control_message<Inventory>(burst.message);
    if (!inventory) return WrappedNode::send_burst(burst);
    inventory->under_replicated_segments = SegmentSet::from_range(1000, 200);
    MessageBuffer buffer;
    WrappedNode::send_burst({burst.destination, {}, encode_message(*inventory, key_, buffer)});
  }

 private:
  MessageKey key_ = derive_control_key(derive_seeder_key(get_context().world.derive_publisher_key()));
};

TEST(ReplicationTest, FalseReplicationRequestsDelayNoSegment) {
  Scenario scenario = make_pool_scenario(4, 20);
  scenario.seeders[0].upload_cap_mbps = {40};
  scenario.seeders.push_back({.name = "requester", .count = 2, .upload_cap_mbps = {40}});
  scenario.faults = {make_fault(4.5, FaultAction::kIsolateFromPublisher, "edge", 12, 3)};
  const SimulationResult result =
      simulate_scenario(scenario, {.wrap_node = wrap_group<FalseReplicationRequester>("requester")});
  EXPECT_TRUE(check_report(result.report));
  expect_continued_playback(result, 0);
  expect_full_replication(result, 1500ms);
}

TEST(ReplicationTest, RestartedSeederRestoresThreeHoldersNewestFirst) {
  Scenario scenario = make_pool_scenario(3, 42);
  scenario.seeders[0].upload_cap_mbps = {60};
  scenario.faults = {make_fault(35.2, FaultAction::kKill, "edge", 0.3)};
  const SimulationResult result = simulate_scenario(scenario);
  EXPECT_TRUE(check_report(result.report));
  expect_continued_playback(result, 0);
  const SegmentNumber epoch = result.find_events<PublishedEvent>(0).at(0).second.commit.descriptor.epoch;
  const auto store_times = find_store_times(result, result.faults.at(0).node, 35500ms);
  for (int index = 8; index < 35; ++index) EXPECT_LT(store_times.at(epoch + index), 37500ms) << index;
  EXPECT_LT(store_times.at(epoch + 34), store_times.at(epoch + 20));
  EXPECT_LT(store_times.at(epoch + 20), store_times.at(epoch + 8));
}

TEST(ReplicationTest, RestartedSeederRestoresThreeHoldersWithoutItsPublisher) {
  for (const double publisher_outage_s : {1, 20}) {
    SCOPED_TRACE(fmt::format("publisher_outage_s={}", publisher_outage_s));
    Scenario scenario = make_pool_scenario(3, 45);
    scenario.seeders[0].upload_cap_mbps = {100};
    // The seeder has left the member lists when the publisher fails.
    scenario.faults = {make_fault(12.2, FaultAction::kKill, "edge", 8),
                       make_fault(15.5, FaultAction::kKill, kPublisherTarget, publisher_outage_s)};
    EXPECT_TRUE(check_report(simulate_scenario(scenario).report));
  }
}

TEST(ReplicationTest, SeederThatRestartsWhileIsolatedRejoinsThroughPeers) {
  Scenario scenario = make_pool_scenario(2, 25);
  scenario.seeders.push_back({.name = "isolated", .count = 1, .upload_cap_mbps = {60}});
  scenario.faults = {make_fault(3.5, FaultAction::kIsolateFromPublisher, "isolated", std::nullopt),
                     make_fault(6.5, FaultAction::kKill, "isolated", 5)};
  const SimulationResult result = simulate_scenario(scenario);
  ASSERT_EQ(result.faults.size(), 3);
  EXPECT_EQ(result.report.violations.counts[static_cast<int>(Promise::kReplication)], 0);
  expect_continued_playback(result, 5);
}

TEST(ReplicationTest, LargePoolReplicatesThroughPeersWithBoundedPublisherTraffic) {
  Scenario scenario = make_pool_scenario(400, 6);
  scenario.seeders[0].upload_cap_mbps = {300, 500};
  scenario.seeders[0].rtt_ms = {0, 10};
  const SimulationResult result = simulate_scenario(scenario);
  EXPECT_TRUE(check_report(result.report));
  expect_full_replication(result, 500ms);
  EXPECT_LT(result.report.diagnostics.at("publisher_sent_mbps"), 500);
}

}  // namespace
}  // namespace braidcast
