// A viewer learns of the start and the end of a stream that the seeders do not carry at that time.
#include <gmock/gmock.h>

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

  void start_seeders() {
    for (int port = 1; port <= kSeederCount; ++port) {
      SeederConfig config{.peers = make_endpoints({1, 2})};
      if (GetParam().empty()) config.publishers = {make_endpoint(kPublisherPort)};
      start_seeder(port, config);
    }
  }
  void publish_stream(char label) {
    if (GetParam().empty()) return start_publisher(kPublisherPort, label);
    start_publisher(kPublisherPort, label,
                    {.key = issue_stream_key(kKey, {.name = GetParam()}), .seeders = make_endpoints({1, 2})});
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

INSTANTIATE_TEST_SUITE_P(Streams, StreamBoundaryTest, testing::Values("", "league/a"),
                         [](const auto& each) { return each.param.empty() ? "Default" : "Named"; });

}  // namespace
}  // namespace braidcast
