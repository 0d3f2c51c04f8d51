// What a seeder with named streams knows and reports while it starts, is cut off, or has a stream that stopped.
#include <gtest/gtest-spi.h>

#include "sim/support/named_pool_fixture.h"

namespace braidcast {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using testing::MatchesRegex;

class SeederReportTest : public NamedPoolFixture {
 protected:
  SeederReportTest() { start_pool(); }

  std::vector<StreamListEntry> list_streams(const std::vector<int>& seeder_ports) {
    start_viewer(kViewerPort + 9, seeder_ports, make_token("league/none")).request_stream_list(get_time());
    advance_time(4s);
    return get_observations(kViewerPort + 9).stream_lists.at(0).streams;
  }
  static auto match_live_flag(bool is_live) { return Field(&StreamListEntry::is_live, is_live); }
};

TEST_F(SeederReportTest, NewStreamStartsThroughRelays) {
  advance_time(3s);
  for (int port = 3; port <= kSeederCount; ++port) block_link(kPublisherPort, port);
  publish_stream(0);
  start_viewer(kViewerPort, {1, 2}, make_token("league/0"));
  advance_time(15s);
  EXPECT_THAT(get_observations(kViewerPort).played_labels, MatchesRegex("a{7,}"));
}

TEST_F(SeederReportTest, SeederThatNeverReachesThePublisherFetchesFromItsPeers) {
  publish_stream(0);
  advance_time(12s);
  block_link(kPublisherPort, 7);
  restart_seeder(7);
  for (int step = 0; step < 60; ++step) {
    advance_time(100ms);
    const SeederStatistics statistics = get_statistics(7);
    if (statistics.is_accepting) ASSERT_GT(statistics.streams.at(0).stored_segment_count, 0);
  }
  EXPECT_TRUE(get_statistics(7).is_accepting);
}

TEST_F(SeederReportTest, SeederThatJoinsAfterThePublisherHasExitedFetchesTheWindow) {
  for (const int index : {0, 1}) {
    publish_stream(index);
    advance_time(8s);
    index == 0 ? end_input(kPublisherPort) : kill_node(kPublisherPort + 1);
    advance_time(3s);
    restart_seeder(7 + index);
    advance_time(3s);
    for (const ReplicaStatistics& stream : get_statistics(7 + index).streams)
      EXPECT_GE(stream.stored_segment_count, 7) << stream.stream_name;
    EXPECT_EQ(get_statistics(7 + index).streams.size(), index + 1);
  }
}

TEST_F(SeederReportTest, SeederThatRefusesTheOnlyStreamDoesNotAcceptViewers) {
  publish_stream(0);
  advance_time(5s);
  restart_seeder(7, {.memory_size = DataSize{100'000}});
  advance_time(6s);
  EXPECT_THAT(get_statistics(7).streams, IsEmpty());
  EXPECT_FALSE(get_statistics(7).is_accepting);
}

TEST_F(SeederReportTest, IdleDefaultStreamDoesNotMakeASeederUnhealthy) {
  start_pool({.publishers = {make_endpoint(99)}});
  advance_time(4s);
  EXPECT_TRUE(get_statistics(3).is_accepting);
  publish_stream(0);
  advance_time(5s);
  EXPECT_TRUE(get_statistics(3).is_accepting);
  EXPECT_FALSE(get_statistics(3).is_cut_off);
}

TEST_F(SeederReportTest, SeedersWithPeersAreHealthyAfterTheDefaultStreamHasEndedOrStopped) {
  const SeederConfig config{.publishers = {make_endpoint(kPublisherPort)}};
  start_pool(config);
  for (const bool has_end : {true, false}) {
    start_publisher(kPublisherPort, 'd');
    advance_time(8s);
    has_end ? end_input(kPublisherPort) : kill_node(kPublisherPort);
    advance_time(35s);
    restart_seeder(3, config);
    restart_seeder(kSeederCount + 1, config);
    advance_time(10s);
    for (int port = 1; port <= kSeederCount + 1; ++port) {
      EXPECT_TRUE(get_statistics(port).is_accepting) << has_end << port;
      EXPECT_FALSE(get_statistics(port).is_cut_off) << has_end << port;
    }
  }
  set_isolated(4, true);
  block_link(4, kSeederCount + 1);
  advance_time(6s);
  EXPECT_FALSE(get_statistics(4).is_accepting);
}

TEST_F(SeederReportTest, SeederListsNoStreamsUntilItHasCaughtUp) {
  publish_stream(0);
  advance_time(5s);
  restart_seeder(3);
  EXPECT_THAT(list_streams({3}), ElementsAre(match_live_flag(true)));
  set_isolated(3, true);
  block_link(3, kPublisherPort);
  advance_time(12s);
  EXPECT_THAT(list_streams({3, 4}), ElementsAre(match_live_flag(true)));
  restart_seeder(3);
  advance_time(3s);
  EXPECT_THAT(list_streams({3, 4}), ElementsAre(match_live_flag(true)));
}

TEST_F(SeederReportTest, StoppedStreamIsNotListedAsLiveAndStaysStoppedAcrossRestarts) {
  publish_stream(0);
  advance_time(5s);
  kill_node(kPublisherPort);
  advance_time(11s);
  EXPECT_THAT(list_streams({3}), ElementsAre(StreamListEntry{.name = "league/0"}));
  // The first restarts find the window, and the later ones no commit.
  for (int index = 0; index < 2 * kSeederCount; ++index) {
    const int port = 1 + index % kSeederCount;
    restart_seeder(port);
    advance_time(3s);
    EXPECT_TRUE(get_statistics(port).streams.at(0).has_stopped()) << index;
  }
  publish_stream(0);
  advance_time(4s);
  EXPECT_THAT(list_streams({3}), ElementsAre(match_live_flag(true)));
}

// No seeder then has the stream's clock, by which it could date the viewer's commit.
TEST_F(SeederReportTest, WaitingViewerDoesNotMakeAStoppedStreamLiveAfterRestarts) {
  const SeederConfig config{.publishers = {make_endpoint(kPublisherPort)}};
  start_pool(config);
  start_publisher(kPublisherPort, 'd');
  start_viewer(kViewerPort, {1, 2});
  advance_time(8s);
  kill_node(kPublisherPort);
  advance_time(40s);
  start_pool(config);
  advance_time(6s);
  EXPECT_TRUE(get_statistics(1).streams.at(0).has_stopped());
  for (int port = 1; port <= kSeederCount; ++port) EXPECT_TRUE(get_statistics(port).is_accepting) << port;
  start_publisher(kPublisherPort, 'd');
  advance_time(20s);
  EXPECT_TRUE(get_statistics(1).streams.at(0).is_live);
  EXPECT_FALSE(get_statistics(1).streams.at(0).has_stopped());
}

// Expected failure: the catalog has no report for the default stream, and no viewer brings a commit.
TEST_F(SeederReportTest, KnownIssueRollingRestartForgetsAStoppedDefaultStream) {
  const SeederConfig config{.publishers = {make_endpoint(kPublisherPort)}};
  start_pool(config);
  start_publisher(kPublisherPort, 'd');
  advance_time(8s);
  kill_node(kPublisherPort);
  advance_time(35s);
  ASSERT_TRUE(get_statistics(1).streams.at(0).has_stopped());
  restart_seeder(1, config);
  advance_time(5s);
  EXPECT_TRUE(get_statistics(1).is_accepting);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_statistics(1).streams.at(0).has_stopped()), "has_stopped");
}

TEST_F(SeederReportTest, SeederWithoutPeersListsTheDefaultStreamBeforeItsPublisherRuns) {
  start_seeder(50, {.publishers = {make_endpoint(kPublisherPort)}});
  advance_time(3s);
  start_viewer(kViewerPort, {50}).request_stream_list(get_time());
  advance_time(2s);
  ASSERT_EQ(get_observations(kViewerPort).stream_lists.size(), 1);
  EXPECT_THAT(get_observations(kViewerPort).stream_lists.at(0).streams, ElementsAre(StreamListEntry{}));
}

TEST_F(SeederReportTest, KnownIssueRestartedSeederWithoutPeersListsNoNamedStream) {
  publish_stream(0);
  advance_time(5s);
  start_seeder(50, {.publishers = {make_endpoint(99)}});
  advance_time(3s);
  const std::vector<StreamListEntry> streams = list_streams({50});
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(streams, testing::Contains(match_live_flag(true))), "streams");
}

TEST_F(SeederReportTest, SeederWithoutTheDefaultStreamRefersItsViewers) {
  for (int port = 3; port <= 8; ++port) restart_seeder(port, {.publishers = {make_endpoint(kPublisherPort)}});
  restart_seeder(9);
  start_publisher(kPublisherPort, 'd');
  advance_time(20s);
  start_viewer(kViewerPort, {1});
  start_viewer(kViewerPort + 1, {9});
  advance_time(10s);
  for (const int port : {kViewerPort, kViewerPort + 1}) {
    EXPECT_THAT(get_observations(port).played_labels, MatchesRegex("d{7,}"));
    EXPECT_EQ(get_observations(port).skipped_count, 0);
  }
}

TEST_F(SeederReportTest, SeederThatRefusesAStreamListsItAndRefersItsViewers) {
  restart_seeder(3, {.memory_size = DataSize{100'000}});
  publish_stream(0);
  advance_time(20s);
  start_viewer(kViewerPort, {3}, make_token("league/0"));
  EXPECT_THAT(list_streams({3}), ElementsAre(match_live_flag(true)));
  advance_time(6s);
  EXPECT_THAT(get_observations(kViewerPort).played_labels, MatchesRegex("a{7,}"));
  EXPECT_EQ(get_observations(kViewerPort).skipped_count, 0);
}

TEST_F(SeederReportTest, DefaultStreamsWithOtherPublishersStayApartDespiteCommonPeers) {
  start_pool({.publishers = {make_endpoint(kPublisherPort)}});
  start_publisher(kPublisherPort, 'd');
  restart_seeder(7, {.publishers = {make_endpoint(kPublisherPort + 1)}});
  advance_time(10s);
  EXPECT_GT(get_statistics(3).stored_segment_count, 0);
  EXPECT_EQ(get_statistics(7).streams.at(0).epoch, 0);
  EXPECT_EQ(get_statistics(7).streams.at(0).member_count, 0);
}

TEST_F(SeederReportTest, CatalogDoesNotFollowAConfiguredPeerIntoAnotherPool) {
  publish_stream(0, {3});
  start_seeder(50, {.peers = make_endpoints({50})});
  advance_time(3s);
  seeders_[1] = &start_seeder(1, {.peers = make_endpoints({50})});
  publish_stream(1, {50});
  advance_time(10s);
  EXPECT_THAT(get_statistics(1).streams, ElementsAre(Field(&ReplicaStatistics::stream_name, "league/1")));
  EXPECT_THAT(get_statistics(3).streams, ElementsAre(Field(&ReplicaStatistics::stream_name, "league/0")));
}

TEST_F(SeederReportTest, KnownIssueSeederThatStartsWithAMovedPeerMergesTwoPools) {
  start_seeder(50, {.peers = make_endpoints({50})});
  advance_time(3s);
  start_seeder(1, {.peers = make_endpoints({50})});
  publish_stream(1, {50});
  restart_seeder(4);
  advance_time(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_statistics(3).streams.empty()), "empty");
}

TEST_F(SeederReportTest, KnownIssueWaitingViewerKnowsOnlyItsBootstrapSeeders) {
  start_viewer(kViewerPort, {3}, make_token("league/0"));
  advance_time(5s);
  kill_node(3);
  publish_stream(0);
  advance_time(15s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(get_observations(kViewerPort).played_labels.empty()), "empty");
}

}  // namespace
}  // namespace braidcast
