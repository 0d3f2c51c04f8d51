// Each proof of impossibility, on both sides of its bound. A violation counts whether or not it has one.
#include "checker_fixture.h"

namespace braidcast {
namespace {

using testing::HasSubstr;

class ImpossibilityTest : public PromiseCheckerTest {
 protected:
  // Requires a violation of `promise`, and that all or none of them have a proof.
  std::string find_proof(Promise promise) {
    const Report report = check_records();
    const auto index = static_cast<std::size_t>(promise);
    const auto first = std::ranges::find(report.violations.examples, promise, &Violation::promise);
    if (first == report.violations.examples.end()) return "no violation";
    EXPECT_FALSE(report.has_passed());
    EXPECT_EQ(report.violations.impossible_counts[index],
              first->impossibility.empty() ? 0 : report.violations.counts[index]);
    return first->impossibility;
  }
};

// The viewer's sender fails at 10.5 s, so it must play the segments 12 to 16, and it skips segment 12.
class DeliveryProverTest : public ImpossibilityTest {
 protected:
  DeliveryProverTest() {
    fail_seeder(0, 10500ms);
    skip_segment(12);
  }

  std::string find_proof() { return ImpossibilityTest::find_proof(Promise::kRecovery); }
  void set_size_mbit(int index, double size_mbit) {
    set_segment_size(index, DataRate::from_mbps(size_mbit).bytes_per_second);
  }
};

TEST_F(DeliveryProverTest, LastByteNeedsARoundTrip) {
  get_viewer().profile.rtt = 3000ms;
  EXPECT_EQ(find_proof(), "");
  get_viewer().profile.rtt = 3001ms;
  EXPECT_THAT(find_proof(), HasSubstr("due at 16000 ms cannot arrive before 16001 ms"));
  get_viewer().profile.path_rtt = 1ms;  // Some path may add nothing.
  EXPECT_EQ(find_proof(), "");
}

// From 12 s to 17 s, the link carries 30 Mbit.
TEST_F(DeliveryProverTest, ViewersLinkMustCarryConsecutiveSegments) {
  get_viewer().profile.downlink_rate = DataRate::from_mbps(6);
  set_size_mbit(12, 15);
  set_size_mbit(13, 14.9);
  EXPECT_EQ(find_proof(), "");
  set_size_mbit(13, 15.1);
  EXPECT_EQ(find_proof(), "the viewer's link can carry 30.0 of the 30.1 Mbit required from 12000 ms to 17000 ms");
}

TEST_F(DeliveryProverTest, SkipWithoutAProofLeavesTheViolationUnlabeled) {
  get_viewer().profile.downlink_rate = DataRate::from_mbps(6);
  set_size_mbit(12, 24.1);
  EXPECT_THAT(find_proof(), HasSubstr("cannot arrive"));
  skip_segment(16);
  EXPECT_EQ(find_proof(), "");
}

// The five segments have 20 Mbit, and 8 s from the first byte to the last deadline.
TEST_F(DeliveryProverTest, ViewerHasAtMostEightSenders) {
  for (int index = 6; index < 30; ++index) {
    records.seeders.push_back(records.seeders[1]);
    records.seeders.back().profile.index = index;
    records.seeders.back().profile.endpoint = Endpoint::from_ipv4(1, index);
  }
  for (SeederRecord& seeder : records.seeders) seeder.profile.uplink_rate = DataRate::from_mbps(0.313);
  EXPECT_EQ(find_proof(), "");
  for (SeederRecord& seeder : records.seeders) seeder.profile.uplink_rate = DataRate::from_mbps(0.312);
  EXPECT_THAT(find_proof(), HasSubstr("the eight largest seeders"));
}

TEST_F(DeliveryProverTest, EachByteLeavesASeederThatReachesThePublisher) {
  for (int index = 2; index < 6; ++index) isolate_seeder(index, 5s, 20s);
  records.seeders[1].profile.upload_cap = DataRate::from_mbps(2.51);
  EXPECT_EQ(find_proof(), "");
  records.seeders[1].profile.upload_cap = DataRate::from_mbps(2.49);
  EXPECT_THAT(find_proof(), HasSubstr("the seeders that reach the publisher"));
  records.faults.back().end_time = 19999ms;
  EXPECT_EQ(find_proof(), "");
}

// Five seeders of 10 Mbit/s need 400 ms to send a segment to five viewers.
TEST_F(DeliveryProverTest, PoolMustSendTheBacklogOfAnOutageToAllThatItServed) {
  for (SeederRecord& seeder : records.seeders) seeder.profile.uplink_rate = DataRate::from_mbps(10);
  for (int index = 1; index < 5; ++index) records.viewers.emplace_back(get_viewer()).profile.index = index;
  add_fault(NodeRole::kPublisher, 0, 11s, 15599ms);
  EXPECT_EQ(find_proof(), "");
  records.faults.back().end_time = 15601ms;
  EXPECT_THAT(find_proof(), HasSubstr("the pool can carry"));
  records.viewers.back().sender_spans.clear();  // The promise does not apply to it.
  EXPECT_EQ(find_proof(), "");
}

// The pool has 100 ms for three distant viewers, which need 240 ms, and 300 ms more for the two others.
TEST_F(DeliveryProverTest, PoolShortageOfDistantViewersProvesNothingForNearOnes) {
  for (SeederRecord& seeder : records.seeders) seeder.profile.uplink_rate = DataRate::from_mbps(10);
  for (int index = 1; index < 5; ++index) records.viewers.emplace_back(get_viewer()).profile.index = index;
  for (int index = 2; index < 5; ++index) records.viewers[index].profile.rtt = 300ms;
  add_fault(NodeRole::kPublisher, 0, 11s, 15600ms);
  const Report report = check_records();
  constexpr auto kIndex = static_cast<std::size_t>(Promise::kRecovery);
  EXPECT_EQ(report.violations.counts[kIndex], 5);
  EXPECT_EQ(report.violations.impossible_counts[kIndex], 3);
}

TEST_F(DeliveryProverTest, ProvesNothingWithoutTheRecordsOfAllSeeders) {
  get_viewer().profile.rtt = 7s;
  config.unobserved_seeder_count = 1;
  EXPECT_EQ(find_proof(), "");
}

// The publisher and all seeders but the first are killed at 20.5 s, and those seeders restart at 25 s. The first has 20
// published segments, which are 80 Mbit.
class RestorationProverTest : public ImpossibilityTest {
 protected:
  RestorationProverTest() {
    records.publishers[0].segments.resize(20);
    kill_node(NodeRole::kPublisher, 0, kNoRecordTime);
    for (int index = 1; index < 6; ++index) {
      kill_node(NodeRole::kSeeder, index, 25s);
      records.seeders[index].end_time = 20500ms;
      records.seeders.push_back({records.seeders[index].profile, 25s, kEndTime});
    }
    records.seeders[0].profile.upload_cap = DataRate::from_mbps(39.9);
  }

  std::string find_proof() { return ImpossibilityTest::find_proof(Promise::kReplication); }
  void kill_node(NodeRole role, int index, RecordTime end_time) {
    add_fault(role, index, 20500ms, end_time).process_state = FaultRecord::ProcessState::kEnded;
  }
};

TEST_F(RestorationProverTest, EachByteLeavesTheOnlyHolder) {
  EXPECT_EQ(find_proof(), "the only possible holders of 80.0 Mbit can send 79.8 Mbit from 25000 ms to 27000 ms");
  records.seeders[0].profile.upload_cap = DataRate::from_mbps(40.1);
  EXPECT_EQ(find_proof(), "");
}

TEST_F(RestorationProverTest, SeederThatRestartedEarlierCouldHaveFetchedTheWindow) {
  records.faults.back().end_time = records.seeders.back().start_time = 24s;
  EXPECT_EQ(find_proof(), "");
}

TEST_F(RestorationProverTest, RestartedPublisherCouldHaveFetchedTheWindow) {
  records.faults.front().end_time = 25s;
  EXPECT_THAT(find_proof(), HasSubstr("the only possible holders"));
  records.faults.front().end_time = 24s;
  EXPECT_EQ(find_proof(), "");
}

TEST_F(RestorationProverTest, ReportCountsTheViolationsAndTheirProofsApart) {
  const Report report = check_records();
  const std::string json = format_report_json(report);
  const std::string counts = R"(": {
    "integrity": 0,
    "deadline": 0,
    "replication": 20,)";
  EXPECT_THAT(json, HasSubstr("\"violations" + counts));
  EXPECT_THAT(json, HasSubstr("\"impossible_violations" + counts));
  EXPECT_THAT(json, HasSubstr(R"("impossible": "the only possible holders)"));
  EXPECT_THAT(format_report_summary(report), HasSubstr("no protocol could have avoided 20 of the replication"));
}

}  // namespace
}  // namespace braidcast
