// Which late seeders the checker subtracts from the live count that determines a segment's quorum.
#include "checker_fixture.h"

namespace braidcast {
namespace {

class LaggingSeederCheckTest : public PromiseCheckerTest {
 protected:
  // Two of the six seeders are late with segment 7, and its commit waits for the lag timeout.
  LaggingSeederCheckTest() {
    delay_holdings(7, {0, 1});
    set_commit_wait(7, 750ms);
  }

  void delay_holdings(int segment_index, std::initializer_list<int> seeder_indexes) {
    for (const int index : seeder_indexes) records.seeders[index].holdings[segment_index].start_time += 1s;
  }
  // `duration` starts when the timely seeders store the segment.
  void set_commit_wait(int segment_index, RecordTime duration) {
    records.publishers[0].segments[segment_index].publish_time = segment_index * 1s + 1050ms + duration;
  }
};

TEST_F(LaggingSeederCheckTest, ExemptionRequiresTheWholeLagTimeout) {
  EXPECT_EQ(count_violations(Promise::kReplication), 0);
  set_commit_wait(7, 749ms);
  EXPECT_EQ(count_violations(Promise::kReplication), 1);
}

TEST_F(LaggingSeederCheckTest, ExemptionLastsWhileTheSeedersStayLate) {
  for (int index = 8; index < 20; ++index) delay_holdings(index, {0, 1});
  EXPECT_EQ(count_violations(Promise::kReplication), 0);
  set_commit_wait(7, 749ms);
  EXPECT_EQ(count_violations(Promise::kReplication), 13);
}

TEST_F(LaggingSeederCheckTest, TimelySeedersStillCountTowardTheQuorum) {
  delay_holdings(20, {0});
  set_commit_wait(20, 750ms);
  delay_holdings(21, {0, 1});  // Five live seeders require four holders.
  EXPECT_EQ(count_violations(Promise::kReplication), 0);
  delay_holdings(21, {2});
  EXPECT_EQ(count_violations(Promise::kReplication), 1);
}

TEST_F(LaggingSeederCheckTest, SlowCommitWithoutLateSeedersExemptsNone) {
  set_commit_wait(20, 750ms);
  delay_holdings(21, {0, 1});
  EXPECT_EQ(count_violations(Promise::kReplication), 1);
}

TEST_F(LaggingSeederCheckTest, ExemptionExpiresAfterTimelySegments) {
  delay_holdings(12, {0, 1});
  set_commit_wait(12, 250ms);  // 4.5 s after the commit of segment 7.
  EXPECT_EQ(count_violations(Promise::kReplication), 0);
  set_commit_wait(12, 251ms);
  EXPECT_EQ(count_violations(Promise::kReplication), 1);
}

TEST_F(LaggingSeederCheckTest, SeedersThatWereDownAreNotExemptAfterTheirRestart) {
  delay_holdings(10, {0, 1});
  EXPECT_EQ(count_violations(Promise::kReplication), 0);
  for (const int index : {0, 1}) fail_seeder(index, 8s, 9s);
  EXPECT_EQ(count_violations(Promise::kReplication), 1);
}

TEST_F(LaggingSeederCheckTest, ThreeHoldersAreAlwaysRequired) {
  delay_holdings(7, {2});
  delay_holdings(8, {0, 1, 2});
  EXPECT_EQ(count_violations(Promise::kReplication), 0);
  delay_holdings(8, {3});
  EXPECT_EQ(count_violations(Promise::kReplication), 1);
}

}  // namespace
}  // namespace braidcast
