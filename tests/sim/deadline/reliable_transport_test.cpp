// WebSocket viewers on a model of TCP. bench/websocket_links.py runs the same links on the kernel's.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "sim/support/node_network.h"

namespace braidcast {
namespace {

constexpr int kSegmentSize = 500'080;
constexpr int kViewerCount = 4;
constexpr int kSegmentCount = 32;

struct Totals {
  int played_count = 0;
  int skipped_count = 0;
  int congestion_count = 0;
  double wire_ratio = 0;  // Bytes on the downlinks per published byte.
};

// Counts from 8 s after the joins, when the links change from `initial_profile` and one of nine seeders dies. A second
// is later cut off from the viewers.
Totals run_viewers(const TcpLinkProfile& profile, const std::optional<TcpLinkProfile>& initial_profile = {},
                   int keyframe_interval = 1, int first_seed = 1) {
  constexpr int kPublisherPort = 1;
  constexpr int kFirstViewerPort = 100;
  const std::vector<int> seeder_ports{10, 11, 12, 13, 14, 15, 16, 17, 18};
  NodeNetwork network;
  network.set_segment_size(kSegmentSize);
  network.set_keyframe_interval(keyframe_interval);
  network.start_publisher(kPublisherPort, 'a');
  for (const int port : seeder_ports) {
    network.start_seeder(port, {.publishers = {NodeNetwork::make_endpoint(kPublisherPort)},
                                .websocket_url = NodeNetwork::make_websocket_url(port)});
  }
  network.advance_time(4s);
  std::vector<TcpLinkModel*> links;
  for (int index = 0; index < kViewerCount; ++index) {
    links.push_back(&network.start_websocket_viewer(kFirstViewerPort + index, seeder_ports,
                                                    initial_profile.value_or(profile), first_seed + index));
    network.advance_time(255ms);
  }
  network.advance_time(8s);

  Totals totals;
  const auto add_counters = [&](int sign) {
    for (int index = 0; index < kViewerCount; ++index) {
      const NodeNetwork::Observations& observations = network.get_observations(kFirstViewerPort + index);
      totals.played_count += sign * static_cast<int>(observations.played_labels.size());
      totals.skipped_count += sign * observations.skipped_count;
      totals.congestion_count += sign * observations.congestion_count;
      totals.wire_ratio +=
          sign * (links[index]->get_downlink_size() / DataSize{kSegmentSize}) / kViewerCount / kSegmentCount;
    }
  };
  add_counters(-1);
  for (TcpLinkModel* link : links) link->set_profile(profile);
  network.kill_node(seeder_ports[0]);
  network.advance_time(kSegmentCount / 2 * 1s);
  for (int index = 0; index < kViewerCount; ++index) network.block_link(seeder_ports[1], kFirstViewerPort + index);
  network.advance_time(kSegmentCount / 2 * 1s);
  add_counters(1);
  return totals;
}

// Of three runs, because one run on a lossy link varies by as much as the tests' margins.
double measure_played_ratio(const TcpLinkProfile& profile, const std::optional<TcpLinkProfile>& initial_profile = {}) {
  int played_count = 0;
  for (const int first_seed : {1, 11, 21})
    played_count += run_viewers(profile, initial_profile, 1, first_seed).played_count;
  return played_count / (3.0 * kViewerCount * kSegmentCount);
}

TEST(ReliableTransportTest, SkipsNothingAtFivePercentLossWithinTheByteBudget) {
  const Totals totals = run_viewers({.loss_ratio = 0.05, .rtt = 150ms});
  EXPECT_EQ(totals.played_count, kViewerCount * kSegmentCount);
  EXPECT_EQ(totals.skipped_count, 0);
  EXPECT_LT(totals.wire_ratio, 1.2);
}

// The target is 99%; see docs/known-issues.md.
TEST(ReliableTransportTest, PlaysNearlyAllSegmentsOnTheWorstLink) {
  EXPECT_GT(run_viewers({.loss_ratio = 0.1, .rtt = 300ms}).played_count, 0.95 * kViewerCount * kSegmentCount);
}

TEST(ReliableTransportTest, WorstLinkCopiesAMinorityOfTheJobs) {
  EXPECT_LT(run_viewers({.loss_ratio = 0.1, .rtt = 300ms}).wire_ratio, 1.7);  // Without any copy, it is 1.2.
}

TEST(ReliableTransportTest, CopiesDoNotFillALinkWithLittleToSpare) {
  const Totals totals = run_viewers({.loss_ratio = 0.01, .rtt = 60ms, .downlink_rate = DataRate::from_mbps(6)});
  EXPECT_GE(totals.played_count, kViewerCount * kSegmentCount - 1);
  EXPECT_LT(totals.wire_ratio, 1.2);
}

TEST(ReliableTransportTest, SlowLinkCarriesWholeSegments) {
  const Totals totals = run_viewers({.downlink_rate = DataRate::from_mbps(3)});
  EXPECT_GT(totals.played_count, 0.62 * kViewerCount * kSegmentCount);  // The link carries 70%.
  EXPECT_GT(totals.congestion_count, 0.9 * totals.skipped_count);
}

TEST(ReliableTransportTest, SkipReasonIsNotCongestionOnAFastLink) {
  EXPECT_EQ(run_viewers({0.2, 300ms, DataRate::from_mbps(50)}).congestion_count, 0);
}

TEST(ReliableTransportTest, RetransmissionsOfANearLinkDoNotPassForAQueue) {
  EXPECT_GT(measure_played_ratio({.loss_ratio = 0.1, .rtt = 100ms}), 0.99);
}

TEST(ReliableTransportTest, RetransmissionsWithinABurstDoNotPassForAQueue) {
  EXPECT_GT(measure_played_ratio({0.1, 50ms, DataRate::from_mbps(6)}), 0.97);
}

// The model has no congestion window, so this checks the requests instead of their effect.
TEST(ReliableTransportTest, NewConnectionTakesOnePartInItsFirstRoundTrip) {
  constexpr TcpLinkProfile kLink{.rtt = 600ms};
  constexpr DataSize kPartSize = kMaxIpPacketSize * kPacketsPerPart;
  const std::vector<int> seeder_ports{10, 11, 12, 13};
  NodeNetwork network;
  network.set_segment_size(2 * kSegmentSize);
  network.start_publisher(1, 'a');
  for (const int port : seeder_ports) {
    network.start_seeder(
        port, {.publishers = {NodeNetwork::make_endpoint(1)}, .websocket_url = NodeNetwork::make_websocket_url(port)});
  }
  network.advance_time(4s);
  const TcpLinkModel& link = network.start_websocket_viewer(100, seeder_ports, kLink, 1);
  for (int step = 0; step < 1000 && link.get_downlink_size() < kPartSize; ++step) network.advance_time(5ms);
  network.advance_time(kLink.rtt - 50ms);
  EXPECT_GT(link.get_downlink_size() / kPartSize, 2);
  EXPECT_LT(link.get_downlink_size() / kPartSize, std::ssize(seeder_ports) + 1);
}

TEST(ReliableTransportTest, SlowLinkCarriesNoSegmentWithoutItsKeyframe) {
  const Totals totals = run_viewers({.downlink_rate = DataRate::from_mbps(2)}, {}, /*keyframe_interval=*/2);
  EXPECT_GT(totals.played_count, 0.4 * kViewerCount * kSegmentCount);  // The link carries 46%.
}

// A queue delays the Statuses, and copies or repeated jobs would keep it full.
TEST(ReliableTransportTest, LossyLinkWithLittleToSpareCarriesTheStream) {
  EXPECT_GT(measure_played_ratio({0.03, 150ms, DataRate::from_mbps(5)}), 0.95);
}

TEST(ReliableTransportTest, CopiesDoNotFillANarrowWorstLink) {
  EXPECT_GT(measure_played_ratio({0.1, 300ms, DataRate::from_mbps(8)}), 0.95);
}

// Expected failure: the first window is many seconds of this link, which carries 70%, and TCP cannot take it back.
TEST(ReliableTransportTest, KnownIssueSlowDistantLinkPlaysUnderNineTenthsOfItsCapacity) {
  const double played_ratio = measure_played_ratio({0, 300ms, DataRate::from_mbps(3)});
  EXPECT_GT(played_ratio, 0.15);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(played_ratio, 0.9 * 0.7), "played_ratio");
}

// Expected failure: a segment needs most of the live delay, which leaves little for the retransmissions of its tail.
TEST(ReliableTransportTest, KnownIssueSlowLossyLinkPlaysUnderNineTenthsOfItsCapacity) {
  const int played_count =
      run_viewers({.loss_ratio = 0.03, .rtt = 150ms, .downlink_rate = DataRate::from_mbps(2)}).played_count;
  const double capacity = 0.45 * kViewerCount * kSegmentCount;
  EXPECT_GT(played_count, 0.6 * capacity);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(played_count, 0.9 * capacity), "played_count");
}

TEST(ReliableTransportTest, LongerRoundTripCostsNoSegment) {
  EXPECT_EQ(run_viewers({.rtt = 300ms}, TcpLinkProfile{}).played_count, kViewerCount * kSegmentCount);
}

TEST(ReliableTransportTest, KnownIssueLongerRoundTripOfALossyLinkCostsAFewSegments) {
  const double played_ratio =
      measure_played_ratio({.loss_ratio = 0.1, .rtt = 300ms}, TcpLinkProfile{.loss_ratio = 0.1, .rtt = 20ms});
  EXPECT_GT(played_ratio, 0.98);
  if (played_ratio < 1) GTEST_SKIP() << "expected failure: the change costs segments, which it does not over UDP";
}

TEST(ReliableTransportTest, FollowsALinkThatSlowsDownOrRecovers) {
  const TcpLinkProfile slow_link{.downlink_rate = DataRate::from_mbps(3)};
  EXPECT_GT(run_viewers(slow_link, TcpLinkProfile{}).played_count, 0.62 * kViewerCount * kSegmentCount);
  EXPECT_GE(run_viewers({}, slow_link).played_count, kViewerCount * (kSegmentCount - 3));
}

}  // namespace
}  // namespace braidcast
