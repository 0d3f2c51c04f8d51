// Known limits of WebSocket viewers, on a model of TCP. See docs/known-issues.md.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "sim/support/node_network.h"

namespace braidcast {
namespace {

constexpr int kPublisherPort = 1;
constexpr int kFirstViewerPort = 100;
constexpr int kViewerCount = 4;
constexpr Duration kJoinInterval = 265ms;
constexpr Duration kRunDuration = 16s;

// Of a 4 Mbit/s stream with a keyframe every second, for all viewers. Each link is down once for `outage_duration`.
Duration measure_skipped_duration(Duration segment_duration, const TcpLinkProfile& profile, Duration outage_duration) {
  const std::vector<int> seeder_ports{10, 11, 12, 13, 14, 15, 16, 17};
  NodeNetwork network;
  network.set_segment_duration(segment_duration);
  network.set_segment_size(500 * (segment_duration / 1ms));
  network.set_keyframe_interval(static_cast<int>(1s / segment_duration));
  network.start_publisher(kPublisherPort, 'a');
  for (const int port : seeder_ports) {
    network.start_seeder(port, {.publishers = {NodeNetwork::make_endpoint(kPublisherPort)},
                                .websocket_url = NodeNetwork::make_websocket_url(port)});
  }
  network.advance_time(5s);
  std::vector<TcpLinkModel*> links;
  for (int index = 0; index < kViewerCount; ++index) {
    links.push_back(&network.start_websocket_viewer(kFirstViewerPort + index, seeder_ports, profile, index + 1));
    network.advance_time(kJoinInterval);
  }
  network.advance_time(kRunDuration / 2);
  for (TcpLinkModel* link : links) {
    link->start_outage(network.get_time() + outage_duration);
    network.advance_time(kJoinInterval);
  }
  network.advance_time(kRunDuration / 2);
  Duration skipped_duration{};
  for (int index = 0; index < kViewerCount; ++index) {
    const NodeNetwork::Observations& observations = network.get_observations(kFirstViewerPort + index);
    EXPECT_GT(segment_duration * std::ssize(observations.played_labels), kRunDuration / 2);
    skipped_duration += observations.skipped_duration;
  }
  return skipped_duration;
}

// Expected failure: a new viewer begins with a backlog, and its connections share the link regardless of deadlines.
TEST(ReliableLimitsTest, KnownIssueShortSegmentsAreSkippedOnANarrowDistantLink) {
  const TcpLinkProfile link{0.03, 200ms, DataRate::from_mbps(6)};
  EXPECT_EQ(measure_skipped_duration(1s, link, 0s), 0s);
  const Duration skipped_duration = measure_skipped_duration(250ms, link, 0s);
  EXPECT_LT(skipped_duration, kViewerCount * 3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(skipped_duration, 0s), "skipped_duration");
}

// Expected failure: after the retransmission at 1.7 s, the next one is at 3.6 s.
TEST(ReliableLimitsTest, KnownIssueOutageBeyondTheThirdRetransmissionCostsASegment) {
  const TcpLinkProfile link{0, 40ms, DataRate::from_mbps(50)};
  EXPECT_EQ(measure_skipped_duration(1s, link, 1500ms), 0s);
  const Duration skipped_duration = measure_skipped_duration(1s, link, 2400ms);
  EXPECT_LE(skipped_duration, kViewerCount * 2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(skipped_duration, 0s), "skipped_duration");
}

}  // namespace
}  // namespace braidcast
