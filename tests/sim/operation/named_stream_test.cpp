// One pool with several named streams.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "sim/support/node_network.h"

namespace braidcast {
namespace {

using testing::HasSubstr;
using testing::MatchesRegex;
using testing::Optional;
using testing::SizeIs;

constexpr int kSeederCount = 6;  // On the ports from 1. The first is the bootstrap peer of all.
constexpr int kPublisherPort = 100;
constexpr int kViewerPort = 200;

StreamKey make_stream_key(const std::string& name, std::uint64_t id = 1, std::uint64_t expiry_unix_s = 0) {
  return issue_stream_key(NodeNetwork::kKey,
                          {.name = name, .id = id, .issue_unix_ms = id, .expiry_unix_s = expiry_unix_s});
}

ViewerToken make_token(const std::string& name, int viewer_limit = 0) {
  return select_stream(issue_viewer_token(derive_issuer_key(NodeNetwork::kKey), 77, 0, viewer_limit, {"league"}), name);
}

class NamedStreamTest : public testing::Test, protected NodeNetwork {
 protected:
  NamedStreamTest() {
    for (int port = 1; port <= kSeederCount; ++port) restart_seeder(port);
  }

  void restart_seeder(int port, Duration clock_error = {}) {
    seeders_[port] = &start_seeder(port, {.unix_time_offset = clock_error, .peers = {make_endpoint(1)}});
  }
  void publish_stream(int index, char label, const StreamKey& key, int seeder_port = 2) {
    start_publisher(kPublisherPort + index, label, {.key = key, .seeders = {make_endpoint(seeder_port)}});
  }
  void watch_stream(int index, const std::string& name) { start_viewer(kViewerPort + index, {3}, make_token(name)); }
  [[nodiscard]] const Observations& get_viewer(int index) const { return get_observations(kViewerPort + index); }
  [[nodiscard]] const Observations& get_publisher(int index) const { return get_observations(kPublisherPort + index); }
  [[nodiscard]] std::set<std::string> list_streams(int port) const {
    std::set<std::string> names;
    for (const ReplicaStatistics& stream : seeders_.at(port)->get_statistics().streams)
      names.insert(stream.stream_name);
    return names;
  }

  std::map<int, Seeder*> seeders_;
};

TEST_F(NamedStreamTest, StreamsStartFailAndEndIndependently) {
  for (int index = 0; index < 3; ++index) watch_stream(index, fmt::format("league/{}", index));
  advance_time(3s);
  EXPECT_TRUE(seeders_[1]->get_statistics().is_accepting);
  for (int index = 0; index < 3; ++index) {
    publish_stream(index, static_cast<char>('a' + index), make_stream_key(fmt::format("league/{}", index)), 2 + index);
    advance_time(3s);
  }
  advance_time(6s);
  kill_node(kPublisherPort);
  end_input(kPublisherPort + 1);
  advance_time(20s);
  EXPECT_THAT(get_viewer(0).played_labels, MatchesRegex("a{11,}"));
  EXPECT_THAT(get_viewer(1).played_labels, MatchesRegex("b{9,}"));
  EXPECT_EQ(get_viewer(1).exit_error, "");
  EXPECT_EQ(get_publisher(1).exit_error, "");
  EXPECT_THAT(get_viewer(2).played_labels, MatchesRegex("c{23,}"));
  EXPECT_EQ(get_viewer(2).skipped_count, 0);
}

TEST_F(NamedStreamTest, ViewerThatWaitsForAStreamPlaysItsFirstSegment) {
  watch_stream(0, "league/a");
  advance_time(20s);
  publish_stream(0, 'a', make_stream_key("league/a"));
  advance_time(10s);
  end_input(kPublisherPort);
  advance_time(6s);
  EXPECT_EQ(get_viewer(0).played_labels, std::string(10, 'a'));
}

TEST_F(NamedStreamTest, SeedersOfTheDefaultStreamAlsoCarryNamedOnes) {
  for (int port = 1; port <= kSeederCount; ++port) start_seeder(port, {.publishers = {make_endpoint(kPublisherPort)}});
  start_publisher(kPublisherPort, 'd');
  publish_stream(1, 'a', make_stream_key("league/a"));
  start_viewer(kViewerPort, {3});
  watch_stream(1, "league/a");
  advance_time(12s);
  EXPECT_THAT(get_viewer(0).played_labels, MatchesRegex("d{7,}"));
  EXPECT_THAT(get_viewer(1).played_labels, MatchesRegex("a{6,}"));
}

TEST_F(NamedStreamTest, StandbyTakesOverAfterTheBootstrapSeedersHaveFailed) {
  const StreamKey key = make_stream_key("league/a");
  publish_stream(0, 'a', key);
  start_publisher(kPublisherPort + 1, 'a',
                  {.key = key, .unix_time_offset = -3h, .is_standby = true, .seeders = {make_endpoint(1)}});
  watch_stream(0, "league/a");
  advance_time(5s);
  kill_node(1);
  kill_node(2);
  block_link(kPublisherPort, kSeederCount);
  block_link(kPublisherPort + 1, kSeederCount);
  advance_time(kLeaseDuration + 5s);
  kill_node(kPublisherPort);
  advance_time(10s);
  EXPECT_GE(get_publisher(1).published_count, 9);
  EXPECT_GE(get_viewer(0).played_labels.size(), 614);
  EXPECT_EQ(get_viewer(0).skipped_count, 0);
  EXPECT_THAT(get_observations(kSeederCount).log, testing::Not(HasSubstr("removed")));
}

TEST_F(NamedStreamTest, FirstStreamReachesEverySeederLongAfterTheBootstrapPeerHasFailed) {
  for (const int seeder_count : {kSeederCount, 60}) {
    for (int port = 1; port <= seeder_count; ++port) restart_seeder(port);
    advance_time(2s);
    kill_node(1);
    advance_time(seeder_count == kSeederCount ? kLeaseDuration + 5s : 60s);
    publish_stream(0, 'a', make_stream_key("league/a"));
    advance_time(4s);
    EXPECT_GT(get_publisher(0).published_count, 0);
    for (int port = 2; port <= seeder_count; ++port) EXPECT_THAT(list_streams(port), SizeIs(1)) << port;
    kill_node(kPublisherPort);
    advance_time(1s);
  }
}

TEST_F(NamedStreamTest, FirstStreamStartsJustAfterTheBootstrapPeerHasFailed) {
  advance_time(20s);
  kill_node(1);
  publish_stream(0, 'a', make_stream_key("league/a"));
  advance_time(12s);
  EXPECT_GT(get_publisher(0).published_count, 0);
}

// Each stream's window has about 600 kB.
TEST_F(NamedStreamTest, RefusesAStreamThatExceedsTheMemoryUntilAnotherHasEnded) {
  for (int port = 1; port <= kSeederCount; ++port)
    seeders_[port] = &start_seeder(port, {.peers = {make_endpoint(1)}, .memory_size = DataSize{3'000'000}});
  publish_stream(0, 'a', make_stream_key("league/a"));
  publish_stream(1, 'b', make_stream_key("league/b"));
  watch_stream(0, "league/a");
  advance_time(3s);
  publish_stream(2, 'c', make_stream_key("league/c"));
  advance_time(10s);
  EXPECT_THAT(get_publisher(2).exit_error, Optional(HasSubstr("refused stream league/c: the seeder lacks the memory")));
  EXPECT_THAT(get_observations(4).log, HasSubstr("stream league/c: refused"));
  EXPECT_EQ(get_publisher(1).exit_error, std::nullopt);
  end_input(kPublisherPort + 1);
  advance_time(35s);
  publish_stream(2, 'c', make_stream_key("league/c"));
  watch_stream(1, "league/c");
  advance_time(20s);
  EXPECT_THAT(get_viewer(1).played_labels, MatchesRegex("c{15,}"));
  EXPECT_THAT(get_viewer(0).played_labels, MatchesRegex("a{63,}"));
  EXPECT_EQ(get_viewer(0).skipped_count, 0);
}

TEST_F(NamedStreamTest, OneSeederWithoutMemoryEndsNoStream) {
  publish_stream(0, 'a', make_stream_key("league/a"));
  watch_stream(0, "league/a");
  advance_time(5s);
  seeders_[2] = &start_seeder(2, {.peers = {make_endpoint(1)}, .memory_size = DataSize{100'000}});
  advance_time(30s);
  EXPECT_THAT(seeders_[2]->get_statistics().refused_streams, testing::ElementsAre("league/a"));
  EXPECT_THAT(get_viewer(0).played_labels, MatchesRegex("a{30,}"));
  EXPECT_EQ(get_viewer(0).skipped_count, 0);
}

TEST_F(NamedStreamTest, StreamSurvivesARollingRestartAndThenARestartOfAllSeeders) {
  publish_stream(0, 'a', make_stream_key("league/a"));
  watch_stream(0, "league/a");
  for (int port = 1; port <= kSeederCount; ++port) {
    advance_time(3s);
    restart_seeder(port);
  }
  advance_time(3s);
  for (int port = 1; port <= kSeederCount; ++port) restart_seeder(port);
  advance_time(10s);
  EXPECT_THAT(get_viewer(0).played_labels, MatchesRegex("a{26,}"));
  EXPECT_EQ(get_viewer(0).skipped_count, 0);
}

TEST_F(NamedStreamTest, SeederKeepsTheFinalCommitsOfAllStreamsAcrossARestart) {
  std::vector<Commit> saved_commits;
  const auto save_commits = [&](std::span<const Commit> commits) {
    saved_commits.assign(commits.begin(), commits.end());
  };
  for (const char* name : {"league/a", "league/b", "league/a"}) {
    start_seeder(4, {.final_commit_storage = {saved_commits, save_commits}, .peers = {make_endpoint(1)}});
    publish_stream(0, 'a', make_stream_key(name));
    advance_time(5s);
    end_input(kPublisherPort);
    advance_time(5s);
  }
  EXPECT_THAT(saved_commits, SizeIs(3));
}

TEST_F(NamedStreamTest, CatalogDoesNotFollowASeederIntoAnotherPool) {
  publish_stream(0, 'a', make_stream_key("league/a"));
  advance_time(3s);
  for (const int port : {4, 50}) seeders_[port] = &start_seeder(port, {.peers = {make_endpoint(50)}});
  publish_stream(1, 'b', make_stream_key("league/b"));
  advance_time(10s);
  EXPECT_THAT(list_streams(3), SizeIs(2));
  EXPECT_THAT(list_streams(50), SizeIs(0));
}

TEST_F(NamedStreamTest, ReplicasStopWhenTheLastLeaseExpires) {
  publish_stream(0, 'a', make_stream_key("league/a"));
  advance_time(3s);
  kill_node(kPublisherPort);
  advance_time(kLeaseDuration - 2s);
  EXPECT_THAT(list_streams(4), SizeIs(1));
  advance_time(4s);
  for (int port = 1; port <= kSeederCount; ++port) EXPECT_THAT(list_streams(port), SizeIs(0));
}

TEST_F(NamedStreamTest, AllSeedersRefuseTheSameStreamsBeyondTheLimitUntilOneIsDormant) {
  constexpr int kStreamCount = kMaxStreamCount + 3;
  for (int index = 0; index < kStreamCount; ++index)
    publish_stream(index, 0, make_stream_key(fmt::format("league/{}", index)), 1 + index % kSeederCount);
  advance_time(8s);
  EXPECT_THAT(list_streams(1), SizeIs(kMaxStreamCount));
  for (int port = 2; port <= kSeederCount; ++port) EXPECT_EQ(list_streams(port), list_streams(1));
  for (int index = 0; index < kStreamCount; ++index) {
    if (list_streams(1).contains(fmt::format("league/{}", index))) {
      EXPECT_EQ(get_publisher(index).exit_error, std::nullopt);
    } else {
      EXPECT_THAT(get_publisher(index).exit_error, Optional(HasSubstr("already carries 64 named streams")));
    }
  }
  kill_node(kPublisherPort);
  advance_time(37s);
  publish_stream(0, 'n', make_stream_key("league/new"));
  watch_stream(0, "league/new");
  advance_time(7s);
  EXPECT_THAT(get_viewer(0).played_labels, MatchesRegex("n+"));
  EXPECT_FALSE(list_streams(4).contains("league/0"));
}

TEST_F(NamedStreamTest, RefusesANameWithTheNumberOfARunningStream) {
  std::map<StreamNumber, std::string> names;
  std::string name;
  for (int index = 0; names.emplace(compute_stream_number(name), name).second; ++index)
    name = fmt::format("league/{}", index);
  const std::string& first_name = names.at(compute_stream_number(name));
  publish_stream(0, 'a', make_stream_key(first_name));
  advance_time(2s);
  publish_stream(1, 'b', make_stream_key(name));
  watch_stream(0, first_name);
  watch_stream(1, name);
  advance_time(8s);
  EXPECT_THAT(get_publisher(1).exit_error, Optional(testing::AllOf(HasSubstr(name), HasSubstr(first_name))));
  EXPECT_THAT(get_viewer(0).played_labels, MatchesRegex("a+"));
  EXPECT_EQ(get_viewer(1).played_labels, "");
}

TEST_F(NamedStreamTest, LaterKeyReplacesAnEarlierOneForItsViewers) {
  publish_stream(0, 'a', make_stream_key("league/a", 1));
  watch_stream(0, "league/a");
  advance_time(8s);
  publish_stream(1, 'b', make_stream_key("league/a", 2));
  advance_time(12s);
  EXPECT_THAT(get_publisher(0).exit_error, Optional(HasSubstr("issued later")));
  EXPECT_THAT(get_viewer(0).played_labels, MatchesRegex("a{6,}b{6,}"));
}

TEST_F(NamedStreamTest, RefusesAKeyOfAnotherPoolAndOneThatExpires) {
  publish_stream(0, 'a', issue_stream_key({Secret{8}}, {.name = "league/a"}));
  publish_stream(1, 'b', make_stream_key("league/b", 1, (kUnixTimeOffset + 5s) / 1s));
  advance_time(10s);
  EXPECT_THAT(get_publisher(0).exit_error, Optional(HasSubstr("wrong key")));
  EXPECT_GE(get_publisher(1).published_count, 3);
  EXPECT_THAT(get_publisher(1).exit_error, Optional(HasSubstr("has expired")));
  EXPECT_THAT(list_streams(4), SizeIs(0));
}

TEST_F(NamedStreamTest, RefusesATokenThatDoesNotCoverTheStream) {
  publish_stream(0, 'a', make_stream_key("cup/final"));
  ViewerToken token = make_token("league/a");
  token.stream_name = "cup/final";
  token.credential.stream = compute_stream_number(token.stream_name);
  start_viewer(kViewerPort, {3}, token);
  advance_time(8s);
  EXPECT_THAT(get_viewer(0).exit_error, Optional(HasSubstr("does not cover")));
}

TEST_F(NamedStreamTest, ViewerLimitSpansStreamsWhateverTheSeedersWallClocks) {
  for (int port = 1; port <= kSeederCount; ++port) restart_seeder(port, port * 1h);
  publish_stream(0, 'a', make_stream_key("league/a"));
  publish_stream(1, 'b', make_stream_key("league/b"));
  start_viewer(kViewerPort, {3}, make_token("league/a", 1));
  advance_time(15s);
  EXPECT_EQ(get_viewer(0).exit_error, std::nullopt);
  start_viewer(kViewerPort + 1, {3}, make_token("league/b", 1));
  advance_time(15s);
  EXPECT_THAT(get_viewer(0).exit_error, Optional(HasSubstr("more viewers than its limit")));
  EXPECT_EQ(get_viewer(1).exit_error, std::nullopt);
}

}  // namespace
}  // namespace braidcast
