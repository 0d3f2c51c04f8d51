// A viewer learns of the start and the end of a stream that the seeders do not carry at that time.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "sim/support/node_network.h"
#include "viewer/stream_status.h"

namespace braidcast {
namespace {

constexpr int kSeederCount = 4;  // On the ports from 1.
constexpr int kPublisherPort = 100;
constexpr int kViewerPort = 200;
constexpr int kViewerCount = 8;

// The parameter is the name of the stream.
class StreamBoundaryTest : public testing::TestWithParam<std::string>, protected NodeNetwork {
 protected:
  StreamBoundaryTest() { start_seeders(); }

  static FinalCommitStorage make_storage(std::vector<Commit>& saved_commits) {
    return {saved_commits, [&saved_commits](std::span<const Commit> commits) {
              saved_commits.assign(commits.begin(), commits.end());
            }};
  }
  void start_seeders() {
    for (int port = 1; port <= kSeederCount; ++port) {
      SeederConfig config{.peers = make_endpoints({1, 2})};
      if (GetParam().empty()) config.publishers = {make_endpoint(kPublisherPort)};
      config.final_commit_storage = make_storage(final_commits_[port]);
      config.epoch_commit_storage = make_storage(epoch_commits_[port]);
      start_seeder(port, config);
    }
  }
  void publish_stream(char label, std::uint64_t key_id = 1, Duration clock_error = {}, BroadcastId broadcast_id = 0) {
    PublisherConfig config{.key = kKey, .unix_time_offset = clock_error};
    config.broadcast_id = broadcast_id;
    if (!GetParam().empty()) {
      config.key = issue_stream_key(kKey, {.name = GetParam(), .id = key_id, .issue_unix_ms = key_id});
      config.seeders = make_endpoints({1, 2});
    }
    start_publisher(kPublisherPort, label, config);
  }
  Viewer& watch_stream(int port) {
    const ViewerToken token = GetParam().empty()
                                  ? issue_viewer_token(kKey, 1, 0)
                                  : select_stream(issue_viewer_token(kKey, 1, 0, {GetParam()}), GetParam());
    return start_viewer(port, {1, 2}, token);
  }
  void set_links(int viewer_port, bool is_blocked) {
    for (int port = 1; port <= kSeederCount; ++port)
      is_blocked ? block_link(viewer_port, port) : unblock_link(viewer_port, port);
  }

  // Returns the viewers that have waited for a stream of 12 s, and whose links fail for its first `outage_duration`.
  std::vector<Observations> simulate_outage_at_start(Duration outage_duration) {
    for (int index = 0; index < kViewerCount; ++index) {
      watch_stream(kViewerPort + index);
      advance_time(375ms);
    }
    advance_time(20'500ms);
    publish_stream('a');
    for (int index = 0; index < kViewerCount; ++index) set_links(kViewerPort + index, true);
    advance_time(500ms + outage_duration);
    for (int index = 0; index < kViewerCount; ++index) set_links(kViewerPort + index, false);
    advance_time(11'500ms - outage_duration);
    end_input(kPublisherPort);
    advance_time(6s);
    std::vector<Observations> viewers(kViewerCount);
    for (int index = 0; index < kViewerCount; ++index) viewers[index] = get_observations(kViewerPort + index);
    return viewers;
  }

  // The viewer's link fails during a stream of 10 s, and returns after `apply_fault`.
  void expect_report_of_missed_end(const std::function<void()>& apply_fault) {
    watch_stream(kViewerPort);
    advance_time(500ms);
    publish_stream('a');
    advance_time(6s);
    set_links(kViewerPort, true);
    advance_time(4s);
    end_input(kPublisherPort);
    advance_time(3s);
    apply_fault();
    set_links(kViewerPort, false);
    advance_time(8s);
    const Observations& viewer = get_observations(kViewerPort);
    EXPECT_EQ(viewer.exit_error, "");
    EXPECT_EQ(1s * std::ssize(viewer.played_labels) + viewer.skipped_duration, 10s);
  }

  std::map<int, std::vector<Commit>> final_commits_;  // By port.
  std::map<int, std::vector<Commit>> epoch_commits_;
};

TEST_P(StreamBoundaryTest, ShortOutageAtTheStartCostsAWaitingViewerNothing) {
  for (const Observations& viewer : simulate_outage_at_start(2400ms))
    EXPECT_EQ(viewer.played_labels, std::string(12, 'a'));
}

TEST_P(StreamBoundaryTest, WaitingViewerReportsTheStartThatALongOutageHasCost) {
  for (const Observations& viewer : simulate_outage_at_start(7s)) {
    EXPECT_GT(viewer.skipped_duration, 0s);
    EXPECT_EQ(1s * std::ssize(viewer.played_labels) + viewer.skipped_duration, 12s);
  }
}

TEST_P(StreamBoundaryTest, WaitingViewerReportsAStreamThatItHasMissedWhole) {
  int port = kViewerPort;
  for (const Duration return_delay : {1s, 3s, 7s, 40s}) {
    SCOPED_TRACE(return_delay / 1s);
    watch_stream(++port);
    advance_time(6500ms);
    set_links(port, true);
    publish_stream(static_cast<char>('a' + port - kViewerPort));
    advance_time(8s);
    end_input(kPublisherPort);
    advance_time(500ms + return_delay);
    set_links(port, false);
    advance_time(8s);
    const Observations& viewer = get_observations(port);
    EXPECT_EQ(viewer.exit_error, "");
    EXPECT_EQ(1s * std::ssize(viewer.played_labels) + viewer.skipped_duration, 8s);
  }
}

TEST_P(StreamBoundaryTest, WaitingViewerReportsAMissedStreamAfterTheNextHasBegun) {
  int port = kViewerPort;
  for (const Duration return_delay : {2s, 3s, 7s, 40s}) {
    SCOPED_TRACE(return_delay / 1s);
    watch_stream(++port);
    advance_time(6500ms);
    set_links(port, true);
    publish_stream(static_cast<char>('a' + port - kViewerPort));
    advance_time(8s);
    end_input(kPublisherPort);
    advance_time(4500ms);
    publish_stream(static_cast<char>('n' + port - kViewerPort));
    advance_time(return_delay);
    set_links(port, false);
    advance_time(8s);
    const Observations& viewer = get_observations(port);
    EXPECT_EQ(viewer.exit_error, "");
    EXPECT_EQ(viewer.played_labels, "");
    EXPECT_EQ(viewer.skipped_duration, 8s);
    end_input(kPublisherPort);
    advance_time(7s);
  }
}

// No commit names a stream that has no end, so its length is unknown.
TEST_P(StreamBoundaryTest, WaitingViewerReportsAGapForAnUnendedBroadcastThatItHasMissedWhole) {
  int port = kViewerPort;
  for (const Duration return_delay : {3s, 7s, 40s}) {
    SCOPED_TRACE(return_delay / 1s);
    watch_stream(++port);
    advance_time(6500ms);
    set_links(port, true);
    publish_stream('a', 1, {}, 2 * port);
    advance_time(8s);
    publish_stream('b', 1, {}, 2 * port + 1);
    advance_time(return_delay);
    set_links(port, false);
    advance_time(10s);
    const Observations& viewer = get_observations(port);
    EXPECT_THAT(viewer.played_labels, testing::MatchesRegex("b{4,}"));
    ASSERT_EQ(viewer.gaps.size(), 1U);
    EXPECT_EQ(viewer.gaps[0].max_duration, std::nullopt);
    end_input(kPublisherPort);
    advance_time(7s);
  }
}

// Only the first epoch of the next broadcast names the missed one.
TEST_P(StreamBoundaryTest, KnownIssueWaitingViewerMissesAnUnendedBroadcastBeforeATakeoverUnreported) {
  watch_stream(kViewerPort);
  advance_time(6500ms);
  set_links(kViewerPort, true);
  for (const auto& [label, broadcast_id] : {std::pair<char, BroadcastId>('a', 1), {'b', 2}, {'c', 2}}) {
    publish_stream(label, 1, {}, broadcast_id);
    advance_time(8s);
  }
  set_links(kViewerPort, false);
  advance_time(10s);
  const Observations& viewer = get_observations(kViewerPort);
  EXPECT_THAT(viewer.played_labels, testing::MatchesRegex("c{4,}"));
  EXPECT_GE(viewer.skipped_duration, 8s);
  ASSERT_EQ(viewer.gaps.size(), 1U);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(viewer.skipped_duration, 20s), "skipped_duration");
}

TEST_P(StreamBoundaryTest, WaitingViewerReportsNoUnendedBroadcastThatStoppedBeforeItsWait) {
  int port = kViewerPort;
  for (const Duration clock_error : {0h, 1h}) {
    for (const bool restarts_seeders : {false, true}) {
      ++port;
      publish_stream('a', 1, clock_error, 2 * port);
      advance_time(5500ms);
      kill_node(kPublisherPort);
      advance_time(6s);
      if (restarts_seeders) start_seeders();
      watch_stream(port);
      advance_time(2s);
      publish_stream('b', 1, {}, 2 * port + 1);
      advance_time(12s);
      EXPECT_THAT(get_observations(port).played_labels, testing::MatchesRegex("b{4,}"));
      EXPECT_THAT(get_observations(port).gaps, testing::IsEmpty());
      kill_node(port);
    }
  }
}

// The window is empty, so the Welcomes have that broadcast's epoch and no commit.
TEST_P(StreamBoundaryTest, WaitingViewerReportsNoExpiredBroadcastWhosePublisherIsIdle) {
  publish_stream('a', 1, {}, 1);
  advance_time(6s);
  set_segment_size(kPublisherPort, 0);
  advance_time(40s);
  watch_stream(kViewerPort);
  advance_time(3s);
  publish_stream('b', 1, {}, 2);
  advance_time(12s);
  EXPECT_THAT(get_observations(kViewerPort).played_labels, testing::MatchesRegex("b{4,}"));
  EXPECT_THAT(get_observations(kViewerPort).gaps, testing::IsEmpty());
}

// The next broadcast names a last number in an epoch that the viewer has never seen.
TEST_P(StreamBoundaryTest, KnownIssueOutageAcrossATakeoverOmitsTheRestOfTheBroadcast) {
  watch_stream(kViewerPort);
  advance_time(1s);
  int published_count = 0;
  for (const bool is_cut_off : {false, true}) {
    set_links(kViewerPort, is_cut_off);
    publish_stream('a', 1, {}, 1);
    advance_time(12s);
    published_count += get_observations(kPublisherPort).published_count;
    kill_node(kPublisherPort);
  }
  advance_time(5s);
  publish_stream('b', 1, {}, 2);
  advance_time(2s);
  set_links(kViewerPort, false);
  advance_time(12s);
  const Observations& viewer = get_observations(kViewerPort);
  EXPECT_THAT(viewer.played_labels, testing::MatchesRegex("a{8,}b{6,}"));
  EXPECT_THAT(viewer.gaps, testing::Not(testing::IsEmpty()));
  const Duration missing_duration = 1s * (published_count - std::ranges::count(viewer.played_labels, 'a'));
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(viewer.skipped_duration, missing_duration), "missing_duration");
}

TEST_P(StreamBoundaryTest, OutageAtTheStartOfTheNextBroadcastIsReportedOnce) {
  watch_stream(kViewerPort);
  BroadcastId broadcast_id = 0;
  const Observations& viewer = get_observations(kViewerPort);
  advance_time(1s);
  publish_stream('a', 1, {}, ++broadcast_id);
  advance_time(6500ms);
  int published_count = 0;
  const auto stop_broadcast = [&] {
    published_count += get_observations(kPublisherPort).published_count;
    kill_node(kPublisherPort);
    advance_time(6s);
    const Duration missing_duration = 1s * (published_count - std::ssize(viewer.played_labels));
    EXPECT_GE(viewer.skipped_duration, missing_duration);
    // The open segment of each killed publisher is a skip too.
    EXPECT_LE(viewer.skipped_duration, missing_duration + 1s * broadcast_id);
  };
  for (const Duration outage_duration : {7s, 16s, 28s}) {
    SCOPED_TRACE(outage_duration / 1s);
    stop_broadcast();
    set_links(kViewerPort, true);
    publish_stream('b', 1, {}, ++broadcast_id);
    advance_time(outage_duration);
    set_links(kViewerPort, false);
    advance_time(12'500ms);
  }
  stop_broadcast();
}

TEST_P(StreamBoundaryTest, WaitingViewerReportsNoStreamThatEndedBeforeItsWait) {
  int port = kViewerPort;
  for (const bool restarts_seeders : {false, true}) {
    publish_stream('a');
    advance_time(3500ms);
    end_input(kPublisherPort);
    advance_time(10s);
    if (restarts_seeders) start_seeders();
    watch_stream(++port);
    advance_time(6500ms);
    set_links(port, true);
    advance_time(10s);
    publish_stream('b');
    advance_time(1500ms);
    set_links(port, false);
    advance_time(10s);
    end_input(kPublisherPort);
    advance_time(7s);
    const Observations& viewer = get_observations(port);
    EXPECT_THAT(viewer.played_labels, testing::MatchesRegex("b{9,}"));
    EXPECT_EQ(1s * std::ssize(viewer.played_labels) + viewer.skipped_duration,
              1s * get_observations(kPublisherPort).published_count);
  }
}

TEST_P(StreamBoundaryTest, SeederThatLacksARunningStreamDoesNotMakeAJoinAWait) {
  publish_stream('a');
  advance_time(20s);
  start_seeder(1, {.peers = {make_endpoint(99)}});
  block_link(1, kPublisherPort);
  for (int port = 2; port <= kSeederCount; ++port) block_link(1, port);
  block_link(kViewerPort, 2);
  watch_stream(kViewerPort);
  advance_time(1s);
  unblock_link(kViewerPort, 2);
  advance_time(8s);
  EXPECT_GE(get_observations(kViewerPort).played_labels.size(), 6);
  EXPECT_EQ(get_observations(kViewerPort).skipped_count, 0);
}

TEST_P(StreamBoundaryTest, StatusTellsAStreamThatHasNotStartedFromSilentSeeders) {
  const Viewer& viewer = watch_stream(kViewerPort);
  StreamStatusTracker tracker(get_time(), 4s);
  advance_time(3s);
  for (int step = 0; step < 200; ++step) {
    advance_time(100ms);
    ASSERT_EQ(tracker.update_status(get_time(), viewer.get_statistics()).state, StreamState::kNotStarted);
    ASSERT_FALSE(!GetParam().empty() && viewer.is_isolated(get_time()));
  }
  set_links(kViewerPort, true);
  advance_time(3s);
  EXPECT_EQ(tracker.update_status(get_time(), viewer.get_statistics()).state, StreamState::kNoSeeder);
  EXPECT_TRUE(viewer.is_isolated(get_time()));
}

TEST_P(StreamBoundaryTest, ViewerLearnsAMissedEndFromRestartedSeeders) {
  expect_report_of_missed_end([&] {
    start_seeders();
    advance_time(3s);
  });
}

TEST_P(StreamBoundaryTest, ViewerLearnsAMissedEndAfterTheLeaseHasExpired) {
  expect_report_of_missed_end([&] { advance_time(kLeaseDuration + 10s); });
}

TEST_P(StreamBoundaryTest, ViewerLearnsAMissedEndWhileTheNextPublisherHasNoInput) {
  expect_report_of_missed_end([&] {
    start_seeders();
    publish_stream(0);
    advance_time(3s);
  });
}

TEST_P(StreamBoundaryTest, ViewerContinuesWithANewKeyAndAnEarlierClock) {
  watch_stream(kViewerPort);
  std::uint64_t key_id = 0;
  for (const Duration pause_duration : {Duration{2s}, kLeaseDuration + 10s}) {
    publish_stream('a', ++key_id, 1h * key_id);
    advance_time(8s);
    kill_node(kPublisherPort);
    advance_time(pause_duration);
    publish_stream('b', ++key_id);
    advance_time(15s);
    EXPECT_THAT(get_observations(kViewerPort).played_labels, testing::MatchesRegex(".*ab{7,}"));
  }
}

using NamedStreamBoundaryTest = StreamBoundaryTest;

TEST_P(NamedStreamBoundaryTest, SavedEndKeepsTheNumbersOfANewKeyAscending) {
  publish_stream('a', 1, 1h);
  advance_time(5s);
  end_input(kPublisherPort);
  advance_time(3s);
  const SegmentNumber last_segment = final_commits_[1].at(0).descriptor.segment;
  start_seeders();
  publish_stream('b', 2);
  advance_time(5s);
  end_input(kPublisherPort);
  advance_time(3s);
  EXPECT_GT(final_commits_[1].at(0).descriptor.epoch, last_segment);
}

TEST_P(NamedStreamBoundaryTest, RestartKeepsTheNumbersOfAnUnendedStreamForAnotherKey) {
  watch_stream(kViewerPort);
  publish_stream('a', 1, 1h);
  advance_time(8s);
  kill_node(kPublisherPort);
  start_seeders();
  publish_stream('b', 2);
  advance_time(15s);
  EXPECT_THAT(get_observations(kViewerPort).played_labels, testing::MatchesRegex("a+b{7,}"));
}

TEST_P(NamedStreamBoundaryTest, KnownIssueSeedersWithoutStateForgetTheNumbersOfAnotherKey) {
  watch_stream(kViewerPort);
  publish_stream('a', 1, 1h);
  advance_time(8s);
  kill_node(kPublisherPort);
  for (auto& [port, commits] : epoch_commits_) commits.clear();
  start_seeders();
  publish_stream('b', 2);
  advance_time(15s);
  const std::string& labels = get_observations(kViewerPort).played_labels;
  EXPECT_THAT(labels, testing::StartsWith("aaaa"));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(labels, testing::EndsWith("b")), "labels");
}

INSTANTIATE_TEST_SUITE_P(Streams, StreamBoundaryTest, testing::Values("", "league/a"),
                         [](const auto& each) { return each.param.empty() ? "Default" : "Named"; });

INSTANTIATE_TEST_SUITE_P(Streams, NamedStreamBoundaryTest, testing::Values("league/a"));

}  // namespace
}  // namespace braidcast
