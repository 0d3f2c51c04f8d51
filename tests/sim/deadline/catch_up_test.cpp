// After an outage, the segments that viewers wait for reach all seeders about as fast as the publisher's link allows.
#include "sim/support/pool_fixture.h"

namespace braidcast {
namespace {

// The time of one copy of a 4 Mbit/s segment on the publisher's link.
constexpr Duration kCopyDuration = 4400us;

// When the last seeder stored the last of the source segments from `first_index` to `last_index`. Expects that all did.
TrueTime find_spread_time(const SimulationResult& result, int first_index, int last_index) {
  const auto publications = result.find_events<PublishedEvent>(0);
  const std::vector<int> indexes = find_source_indexes<PublishedEvent>(result, 0);
  std::set<SegmentNumber> segments;
  for (std::size_t index = 0; index < indexes.size(); ++index) {
    if (indexes[index] >= first_index && indexes[index] <= last_index) {
      segments.insert(publications[index].second.commit.descriptor.segment);
    }
  }
  TrueTime spread_time{};
  const NodeRange seeders = result.world.get_seeders();
  for (NodeIndex seeder = seeders.begin; seeder < seeders.end; ++seeder) {
    std::set<SegmentNumber> stored_segments;
    for (const auto& [time, event] : result.find_events<StoredEvent>(seeder)) {
      if (!segments.contains(event.segment)) continue;
      stored_segments.insert(event.segment);
      spread_time = std::max(spread_time, time);
    }
    EXPECT_EQ(std::ssize(stored_segments), last_index - first_index + 1) << result.world.format_node(seeder);
  }
  return spread_time;
}

// Expects that three segments reach `seeder_count` seeders within their transfer time, a probe and six round trips.
void expect_prompt_spread(int seeder_count, const Fault& fault, int first_index) {
  Scenario scenario = make_pool_scenario(seeder_count, fault.at_s + 8);
  scenario.faults = {fault};
  const SimulationResult result = simulate_scenario(scenario);
  const Duration delay =
      find_spread_time(result, first_index, first_index + 2) - from_seconds(fault.at_s + fault.duration_s.value_or(0));
  // The open segment shares the link.
  EXPECT_LT(delay / 1ms, (kCopyDuration * seeder_count * 7 / 2 + 50ms + 6 * 20ms) / 1ms);
  EXPECT_EQ(result.report.violations.counts[static_cast<int>(Promise::kReplication)], 0);
}

TEST(CatchUpTest, BacklogOfAPublisherThatWasCutOffReachesAllSeeders) {
  for (const int seeder_count : {10, 40}) {
    for (const double duration_s : {2.6, 2.7, 2.8, 3.3}) {
      SCOPED_TRACE(fmt::format("seeder_count={} duration_s={}", seeder_count, duration_s));
      expect_prompt_spread(seeder_count, make_fault(7.5, FaultAction::kPartition, kPublisherTarget, duration_s), 7);
    }
  }
}

// The time from the end of `fault` until the next publication.
Duration find_publication_delay(const SimulationResult& result, const Fault& fault) {
  const TrueTime end_time = from_seconds(fault.at_s + fault.duration_s.value_or(0));
  for (const auto& [time, event] : result.find_events<PublishedEvent>(0)) {
    if (time >= end_time) return time - end_time;
  }
  return Duration::max();
}

// One round trip for the first probe and the Statuses, one for the parts, and half of one for the acknowledgements.
TEST(CatchUpTest, PublisherKeepsItsConnectionsWhileItIsCutOff) {
  Scenario scenario = make_pool_scenario(10, 14);
  scenario.seeders[0].rtt_ms = {100};
  scenario.faults = {make_fault(7.5, FaultAction::kPartition, kPublisherTarget, 4)};
  EXPECT_LT(find_publication_delay(simulate_scenario(scenario), scenario.faults[0]) / 1ms, 400);
}

TEST(CatchUpTest, PoolOfThreeWaitsOnlyOneProbeForUnknownSeeders) {
  Scenario scenario = make_pool_scenario(3, 14);
  scenario.faults = {make_fault(7.5, FaultAction::kPartition, kPublisherTarget, 4)};
  EXPECT_LT(find_publication_delay(simulate_scenario(scenario), scenario.faults[0]) / 1ms, 300);
}

TEST(CatchUpTest, SeedersThatStartedDuringTheOutageRaiseTheQuorum) {
  for (int step = 0; step < 10; ++step) {
    Scenario scenario = make_pool_scenario(6, 16);
    scenario.seeders[0].rtt_ms = {0, 60};
    scenario.faults = {make_fault(2, FaultAction::kKill, "edge", 7 + step * 0.025, 3),
                       make_fault(7.5, FaultAction::kPartition, kPublisherTarget, 4)};
    const SimulationResult result = simulate_scenario(scenario);
    EXPECT_EQ(result.report.violations.counts[static_cast<int>(Promise::kReplication)], 0) << "step=" << step;
  }
}

// The viewers hold the segment's parts, and its commit needs 100 ms of the 350 ms or more that are left.
TEST(CatchUpTest, CommitReachesViewersAsSoonAsTheThirdSeederReturns) {
  for (int step = 0; step < 8; ++step) {
    SCOPED_TRACE(fmt::format("step={}", step));
    Scenario scenario = make_pool_scenario(3, 14);
    scenario.seeders[0].upload_cap_mbps = {100};
    scenario.viewers[0].rtt_ms = {200};
    scenario.viewers[0].loss_percent = {0};
    scenario.faults = {make_fault(7.5, FaultAction::kPause, "edge", 3.0 + step * 0.02)};
    expect_continued_playback(simulate_scenario(scenario), 0);
  }
}

// Half of a round trip for a Status, one for the cookie and one to register, while the parts arrive.
TEST(CatchUpTest, PublisherKeepsItsConnectionsWhileItLacksSeeders) {
  Scenario scenario = make_pool_scenario(3, 14);
  scenario.seeders[0].rtt_ms = {100};
  scenario.faults = {make_fault(7.5, FaultAction::kPartition, "edge", 4)};
  EXPECT_LT(find_publication_delay(simulate_scenario(scenario), scenario.faults[0]) / 1ms, 400);
}

// Two round trips to register and to connect, one for the holdings, one for the parts, and half for the
// acknowledgement.
TEST(CatchUpTest, RestartedThirdSeederConnectsWhileItRegisters) {
  Scenario scenario = make_pool_scenario(3, 14);
  scenario.seeders[0].rtt_ms = {100};
  scenario.faults = {make_fault(7.5, FaultAction::kKill, "edge", 4)};
  EXPECT_LT(find_publication_delay(simulate_scenario(scenario), scenario.faults[0]) / 1ms, 520);
}

// The distant seeders need a round trip for their cookies after the near ones have acknowledged the backlog.
// These runs have the known violation of `recovery` for a segment that an outage held up.
TEST(CatchUpTest, DistantSeedersThatStartedDuringTheOutageRaiseTheQuorum) {
  for (const int rtt_ms : {200, 300}) {
    for (int phase_index = 0; phase_index < 4; ++phase_index) {
      SCOPED_TRACE(fmt::format("rtt_ms={} phase_index={}", rtt_ms, phase_index));
      const SimulationResult result = simulate_scenario(fmt::format(R"(duration_s = 16
          seeders = [{{name = "near", count = 3, upload_cap_mbps = 40, rtt_ms = 5}},
                     {{name = "far", count = 3, upload_cap_mbps = 40, rtt_ms = {}}}]
          viewers = [{{name = "home", count = 3, join_s = [0, 1]}}]
          faults = [{{action = "kill", target = "far", count = 3, at_s = 2, duration_s = {}}},
                    {{action = "partition", target = "publisher", at_s = 7.5, duration_s = 4}}])",
                                                                    rtt_ms, 7.2375 + 0.0125 * phase_index));
      EXPECT_EQ(result.report.violations.counts[static_cast<int>(Promise::kReplication)], 0);
    }
  }
}

// There is no time to ask again for the oldest segment's commit, or for parts whose jobs failed with the other senders.
TEST(CatchUpTest, LossyViewersWithOneSenderNeedNoRequestAfterTheOutage) {
  Scenario scenario = make_pool_scenario(3, 16);
  scenario.seeders[0].upload_cap_mbps = {400};
  scenario.viewers[0].count = 40;
  scenario.viewers[0].rtt_ms = {200};
  scenario.viewers[0].loss_percent = {10};
  scenario.faults = {make_fault(9.5, FaultAction::kKill, "edge", 3.1, 2)};
  expect_continued_playback(simulate_scenario(scenario), 0);
}

// Each outage ends 400 ms before a deadline, which leaves time for a commit but not for the segment's parts.
TEST(CatchUpTest, ViewersFetchAheadOfTheCommitsWhileThePoolLacksItsThirdSeeder) {
  for (const int expired_count : {0, 1, 2}) {
    SCOPED_TRACE(fmt::format("expired_count={}", expired_count));
    Scenario scenario = make_pool_scenario(3, 18);
    scenario.stream.size_variation = 0.3;
    scenario.stream.bitrate_kbps = 1000;
    scenario.seeders[0].upload_cap_mbps = {12};
    scenario.viewers[0].rtt_ms = {100};
    scenario.faults = {make_fault(7.9, FaultAction::kKill, "edge", 2.7 + expired_count)};
    expect_continued_playback(simulate_scenario(scenario), expired_count);
  }
}

// The restarted seeders must keep the delayed segments for 30 s from their publication, not from their ingest.
TEST(CatchUpTest, ViewersWithALongLiveDelayPlayThroughAnOutage) {
  Scenario scenario = make_pool_scenario(3, 55);
  scenario.stream.live_delay_ms = 20'000;
  scenario.seeders[0].upload_cap_mbps = {100};
  scenario.faults = {make_fault(5.5, FaultAction::kPartition, kPublisherTarget, 14),
                     make_fault(26.5, FaultAction::kKill, "edge", 0.5)};
  const SimulationResult result = simulate_scenario(scenario);
  EXPECT_TRUE(check_report(result.report));
  expect_continued_playback(result, 0);
}

// The isolated seeders would need 97 Mbit/s, and the others have 69, of which the viewers need 46.
TEST(CatchUpTest, IsolatedSeedersBelowTheStreamRateLeaveTheirPeersToViewers) {
  Scenario scenario = make_pool_scenario(45, 22);
  scenario.seeders[0].upload_cap_mbps = {3};
  scenario.viewers[0].count = 10;
  scenario.faults = {make_fault(8.4, FaultAction::kIsolateFromPublisher, "edge", 8, 22)};
  const SimulationResult result = simulate_scenario(scenario);
  EXPECT_TRUE(check_report(result.report));
  expect_continued_playback(result, 1);
}

TEST(CatchUpTest, RestartedPoolFetchesTheNewestSegmentsFirst) {
  expect_prompt_spread(30, make_fault(20.4, FaultAction::kKill, "edge", 3, 29), 20);
}

TEST(CatchUpTest, ReconnectedPoolFetchesTheNewestSegmentsFirst) {
  expect_prompt_spread(30, make_fault(14.4, FaultAction::kPartition, "edge", 9, 29), 20);
}

}  // namespace
}  // namespace braidcast
