// The start of WebSocket viewers on distant links, on a model of TCP.
#include <gtest/gtest.h>

#include "sim/support/node_network.h"

namespace braidcast {
namespace {

constexpr int kPublisherPort = 1;
constexpr int kViewerPort = 100;
constexpr Duration kRunDuration = 12s;
constexpr Duration kMaxStartDuration = 5s;

struct StartCase {
  int bitrate_kbps = 0;
  int segment_duration_ms = 0;
  int rtt_ms = 0;
  int live_delay_ms = 0;
  double link_mbps = 50;
};

void PrintTo(const StartCase& start_case, std::ostream* stream) {
  *stream << start_case.bitrate_kbps << "kbps_" << start_case.segment_duration_ms << "ms_rtt" << start_case.rtt_ms
          << "_delay" << start_case.live_delay_ms;
}

class ReliableStartTest : public testing::TestWithParam<StartCase> {
 protected:
  void SetUp() override {
    network_.set_segment_duration(GetParam().segment_duration_ms * 1ms);
    network_.set_segment_size(GetParam().bitrate_kbps * GetParam().segment_duration_ms / 8);
    network_.set_keyframe_interval(1000 / GetParam().segment_duration_ms);
    for (const int port : seeder_ports_) {
      network_.start_seeder(port, {.publishers = {NodeNetwork::make_endpoint(kPublisherPort)},
                                   .websocket_url = NodeNetwork::make_websocket_url(port)});
    }
  }

  void start_viewer() {
    const TcpLinkProfile link{.rtt = GetParam().rtt_ms * 1ms,
                              .downlink_rate = DataRate::from_mbps(GetParam().link_mbps)};
    network_.start_websocket_viewer(kViewerPort, seeder_ports_, link, 1, GetParam().live_delay_ms);
  }

  void expect_playback() {
    network_.advance_time(kRunDuration);
    const NodeNetwork::Observations& observations = network_.get_observations(kViewerPort);
    EXPECT_GE(std::ssize(observations.played_labels),
              (kRunDuration - kMaxStartDuration) / (GetParam().segment_duration_ms * 1ms));
    EXPECT_EQ(observations.skipped_count, 0);
  }

  const std::vector<int> seeder_ports_{10, 11, 12, 13, 14, 15};
  NodeNetwork network_;
};

TEST_P(ReliableStartTest, JoiningViewerPlaysWithoutASkip) {
  network_.start_publisher(kPublisherPort, 'a');
  network_.advance_time(5s);
  start_viewer();
  expect_playback();
}

TEST_P(ReliableStartTest, WaitingViewerPlaysWithoutASkip) {
  start_viewer();
  network_.advance_time(5s);
  network_.start_publisher(kPublisherPort, 'a');
  expect_playback();
}

// No segment of these streams is known to the viewer while it has seven round trips left.
INSTANTIATE_TEST_SUITE_P(ShortOrSmallSegments, ReliableStartTest,
                         testing::Values(StartCase{4000, 250, 300, kAutomaticLiveDelayMs},
                                         StartCase{4000, 100, 200, kAutomaticLiveDelayMs},
                                         StartCase{400, 1000, 200, kAutomaticLiveDelayMs},
                                         StartCase{100, 1000, 300, 3000}, StartCase{400, 1000, 450, 4000}));
// Nor is the first segment of this stream, for a viewer that awaits it.
INSTANTIATE_TEST_SUITE_P(DefaultStream, ReliableStartTest, testing::Values(StartCase{4000, 1000, 300, 4000, 8}));

}  // namespace
}  // namespace braidcast
