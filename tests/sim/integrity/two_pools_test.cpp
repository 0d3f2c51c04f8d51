// Two pools share a key set, and a seeder's port passes from one to the other.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "protocol/pool_tag.h"
#include "sim/support/node_network.h"

namespace braidcast {
namespace {

using testing::MatchesRegex;

// A pool has its publisher on its first port, four seeders on the next ones, and then a viewer.
constexpr int kPoolA = 100;
constexpr int kPoolB = 200;
constexpr int kViewerOffset = 5;

class TwoPoolsTest : public testing::Test, protected NodeNetwork {
 protected:
  void start_pool(int port, char label) {
    start_publisher(port, label);
    for (int offset = 1; offset <= 4; ++offset) start_seeder(port + offset, {.publishers = {make_endpoint(port)}});
    start_viewer(port + kViewerOffset, {port + 1, port + 2});
    advance_time(8s);
  }

  void move_seeder() { start_seeder(kPoolA + 1, {.publishers = {make_endpoint(kPoolB)}}); }

  void expect_separate_streams() {
    advance_time(15s);
    EXPECT_THAT(get_observations(kPoolA + kViewerOffset).played_labels, MatchesRegex("a{18,}"));
    EXPECT_THAT(get_observations(kPoolB + kViewerOffset).played_labels, MatchesRegex("b{18,}"));
    for (const int port : {kPoolA, kPoolB}) {
      EXPECT_EQ(get_observations(port + kViewerOffset).skipped_count, 0);
      EXPECT_THAT(get_observations(port).log, testing::Not(testing::HasSubstr("higher epoch")));
    }
  }
};

TEST_F(TwoPoolsTest, SeederMovesToThePoolWithTheHigherEpoch) {
  start_pool(kPoolA, 'a');
  start_pool(kPoolB, 'b');
  move_seeder();
  expect_separate_streams();
}

TEST_F(TwoPoolsTest, SeederMovesToThePoolWithTheLowerEpoch) {
  start_pool(kPoolB, 'b');
  start_pool(kPoolA, 'a');
  move_seeder();
  expect_separate_streams();
}

TEST_F(TwoPoolsTest, SeederMovesBeforeItsNewPublisherStarts) {
  start_pool(kPoolA, 'a');
  move_seeder();
  advance_time(5s);
  start_pool(kPoolB, 'b');
  expect_separate_streams();
}

TEST_F(TwoPoolsTest, MovedSeederDoesNotRelayForItsFormerPool) {
  start_pool(kPoolA, 'a');
  start_pool(kPoolB, 'b');
  block_link(kPoolA, kPoolA + 4);
  advance_time(2s);
  move_seeder();
  expect_separate_streams();
}

TEST_F(TwoPoolsTest, ViewerDoesNotTurnToTheOtherPoolWhenItsPublisherFails) {
  start_pool(kPoolA, 'a');
  start_pool(kPoolB, 'b');
  move_seeder();
  kill_node(kPoolA);
  advance_time(45s);
  EXPECT_THAT(get_observations(kPoolA + kViewerOffset).played_labels, MatchesRegex("a+"));
}

TEST_F(TwoPoolsTest, ViewerWithBothPoolsInItsBootstrapListStaysWithOne) {
  start_pool(kPoolA, 'a');
  start_viewer(300, {kPoolA + 1, kPoolB + 1});
  advance_time(5s);
  start_pool(kPoolB, 'b');
  expect_separate_streams();
  kill_node(kPoolA);
  advance_time(15s);
  EXPECT_THAT(get_observations(300).played_labels, MatchesRegex("a{20,}"));
}

TEST_F(TwoPoolsTest, SeederThatGainsAStandbyStaysInItsPool) {
  start_pool(kPoolA, 'a');
  kill_node(kPoolA);
  const Seeder& seeder = start_seeder(kPoolA + 1, {.publishers = make_endpoints({kPoolA, kPoolA + 10})});
  advance_time(2s);
  EXPECT_GE(seeder.get_statistics().stored_segment_count, 6);
}

// The viewer must follow a pool whose seeders get another publisher one by one. Its list then has an address with the
// other tag while its pool still answers, as it has here.
TEST_F(TwoPoolsTest, KnownIssueViewerWhosePoolIsSilentJoinsTheOther) {
  start_pool(kPoolA, 'a');
  start_viewer(300, {kPoolA + 1, kPoolB + 1});
  advance_time(5s);
  start_pool(kPoolB, 'b');
  for (int offset = 1; offset <= 4; ++offset) block_link(300, kPoolA + offset);
  advance_time(15s);
  const std::string& labels = get_observations(300).played_labels;
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(labels, MatchesRegex("a+")), "labels");
  EXPECT_THAT(labels, MatchesRegex("a{8,}b{1,12}"));
}

TEST_F(TwoPoolsTest, KnownIssuePoolsWhosePublishersHaveEqualHashesAreConfused) {
  const auto compute_tag = [](int index) { return compute_pool_tag(std::vector{"origin-" + std::to_string(index)}); };
  constexpr int kPoolCount = 1000;
  int confused_count = 0;
  std::vector<PoolTag> tags;
  for (int index = 0; index < kPoolCount; ++index) {
    const PoolTag tag = compute_tag(index);
    for (const PoolTag other_tag : tags) confused_count += is_same_pool(tag, other_tag) ? 1 : 0;
    tags.push_back(tag);
  }
  EXPECT_LE(confused_count, kPoolCount * kPoolCount / 2 / 16'384);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(confused_count, 0), "confused_count");
}

TEST_F(TwoPoolsTest, ViewerFollowsAPoolWhoseSeedersGetAnotherPublisherOneByOne) {
  start_pool(kPoolA, 'a');
  start_publisher(kPoolB, 'b');
  for (int offset = 1; offset <= 4; ++offset) {
    start_seeder(kPoolA + offset, {.publishers = {make_endpoint(kPoolB)}});
    advance_time(3s);
  }
  advance_time(15s);
  EXPECT_THAT(get_observations(kPoolA + kViewerOffset).played_labels, MatchesRegex("a+b{5,}"));
}

TEST_F(TwoPoolsTest, ViewerFollowsAWholePoolThatRestartsWithAnotherPublisher) {
  start_pool(kPoolA, 'a');
  kill_node(kPoolA);
  start_publisher(kPoolB, 'b');
  for (int offset = 1; offset <= 4; ++offset) start_seeder(kPoolA + offset, {.publishers = {make_endpoint(kPoolB)}});
  advance_time(15s);
  EXPECT_THAT(get_observations(kPoolA + kViewerOffset).played_labels, MatchesRegex("a+b{5,}"));
}

}  // namespace
}  // namespace braidcast
