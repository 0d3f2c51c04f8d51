// A viewer has at most twice the messages of a link of 100 ms, in each direction, unless that would cost segments.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include <atomic>

#include "sim/support/node_network.h"
#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

constexpr int kReferenceRttMs = 100;
constexpr Duration kCountStartTime = 20s;
constexpr Duration kCountEndTime = 50s;

struct MessageCounts {
  std::atomic<int> request_count = 0;
  std::atomic<int> burst_count = 0;
  std::atomic<int> sent_count = 0;      // By viewers. Also their probes.
  std::atomic<int> received_count = 0;  // By viewers. Also the messages without media.
};

class MessageCounter : public WrappedNode {
 public:
  MessageCounter(const NodeContext& context, NodeOutput& output, MessageCounts* counts)
      : WrappedNode(context, output), counts_(counts) {}

  void send_burst(const Burst& burst) override {
    const NodeRange viewers = get_context().world.get_viewers();
    if (get_true_time() >= kCountStartTime && get_true_time() < kCountEndTime) {
      if (viewers.contains_node(get_context().index)) {
        ++counts_->sent_count;
        counts_->request_count += burst.message[0] == static_cast<std::uint8_t>(MessageType::kRequest) ? 1 : 0;
      } else if (viewers.contains_node(find_simulated_node(burst.destination))) {
        ++counts_->received_count;
        counts_->burst_count += burst.selections.empty() ? 0 : 1;
      }
    }
    WrappedNode::send_burst(burst);
  }

 private:
  MessageCounts* counts_;
};

// The round trip is 100 ms until `change_time_s`.
Report count_messages(const std::string& stream_keys, const std::string& link_keys, int rtt_ms, int change_time_s,
                      int seed, MessageCounts& counts) {
  const NodeWrapper viewer_wrapper = wrap_group<MessageCounter>("home", &counts);
  const NodeWrapper seeder_wrapper = wrap_group<MessageCounter>("edge", &counts);
  SimulationOptions options;
  options.wrap_node = [&](const NodeContext& context, const NodeFactory& create_node, NodeOutput& output) {
    const bool is_viewer = context.world.get_viewers().contains_node(context.index);
    return (is_viewer ? viewer_wrapper : seeder_wrapper)(context, create_node, output);
  };
  return simulate_scenario(fmt::format(R"(seed = {}
      duration_s = 55
      stream = {{size_variation = 0.1, {}}}
      seeders = [{{name = "edge", count = 8, upload_cap_mbps = 200}}]
      viewers = [{{name = "home", count = 6, join_s = [0, 3], rtt_ms = {}, {}}}]
      faults = [{{at_s = {}, action = "set_link", target = "home", count = "all", rtt_ms = {}}}])",
                                       seed, stream_keys, kReferenceRttMs, link_keys, change_time_s, rtt_ms),
                           options)
      .report;
}

struct MessageRatios {
  std::string description;
  int rtt_ms = 0;
  double request_ratio = 0;  // Over those at the reference round trip.
  double burst_ratio = 0;
};

// Many of these round trips are too long for their live delay, so the bound also holds while a viewer skips.
MessageRatios measure_random_case(int seed) {
  Random random(seed);
  const auto draw_value = [&](std::initializer_list<int> values) {
    return values.begin()[random.draw_index(values.size())];
  };
  const int bitrate_kbps = draw_value({500, 2000, 4000, 8000});
  const int segment_duration_ms = draw_value({250, 500, 1000, 1000});
  const int live_delay_ms = draw_value({2000, 3000, 4000, 4000});
  const int loss_percent = draw_value({0, 1, 5, 10});
  const int rtt_ms = draw_value({300, 450, 600, 750, 900, 1300, 2000});
  const std::string stream_keys = fmt::format("bitrate_kbps = {}, segment_duration_ms = {}, live_delay_ms = {}",
                                              bitrate_kbps, segment_duration_ms, live_delay_ms);
  const std::string link_keys = fmt::format("downlink_mbps = [12, 100], loss_percent = {}", loss_percent);
  MessageCounts reference;
  MessageCounts counts;
  count_messages(stream_keys, link_keys, kReferenceRttMs, 8, seed, reference);
  count_messages(stream_keys, link_keys, rtt_ms, 8, seed, counts);
  EXPECT_GT(counts.request_count, 0);
  return {fmt::format("seed {}: {}, {}, rtt_ms = {}", seed, stream_keys, link_keys, rtt_ms), rtt_ms,
          static_cast<double>(counts.request_count) / reference.request_count,
          static_cast<double>(counts.burst_count) / reference.burst_count};
}

constexpr double kMaxSingleRoundBurstRatio = 2.5;

TEST(MessageBoundTest, HoldsForRandomStreamsAndLinks) {
  const double depth_ratio = to_seconds(MessageBudget::kDepth) / to_seconds(kCountEndTime - kCountStartTime);
  for (int seed = 1; seed <= get_seed_count(12); ++seed) {
    const MessageRatios ratios = measure_random_case(seed);
    EXPECT_LE(ratios.request_ratio, 2 * (1 + depth_ratio)) << ratios.description;
    EXPECT_LE(ratios.burst_ratio, ratios.rtt_ms < 1000 ? 2 : kMaxSingleRoundBurstRatio) << ratios.description;
  }
}

// Expected failure: at 1.3 s and 10% loss, each repair is in its last round, and each of its copies is a burst.
TEST(MessageBoundTest, KnownIssueSingleRoundExceedsTheBoundOfBursts) {
  const double burst_ratio = measure_random_case(1).burst_ratio;
  EXPECT_LE(burst_ratio, kMaxSingleRoundBurstRatio);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(burst_ratio, 2), "burst_ratio");
}

TEST(MessageBoundTest, RoundTripAboveTheSegmentDurationCostsNoSegment) {
  MessageCounts counts;
  const Report report = count_messages("live_delay_ms = 4000", "downlink_mbps = 50", 1600, 8, 1, counts);
  EXPECT_GT(report.total.viewer_segments, 6 * 45);
  EXPECT_EQ(report.total.skipped_segments, 0);
}

void expect_bound_without_skips(int live_delay_ms, const std::string& link_keys, int rtt_ms) {
  SCOPED_TRACE(link_keys);
  const std::string stream_keys = fmt::format("live_delay_ms = {}", live_delay_ms);
  MessageCounts reference;
  MessageCounts counts;
  count_messages(stream_keys, link_keys, kReferenceRttMs, 0, 1, reference);
  const Report report = count_messages(stream_keys, link_keys, rtt_ms, 0, 1, counts);
  EXPECT_LE(counts.sent_count.load(), 2 * reference.sent_count.load());
  EXPECT_LE(counts.received_count.load(), 2 * reference.received_count.load());
  EXPECT_GT(report.total.viewer_segments, 6 * 45);
  EXPECT_EQ(report.total.skipped_segments, 0);
}

TEST(MessageBoundTest, CostsNoSegmentAtTheDefaultDelay) {
  for (const int loss_percent : {0, 2, 10})
    expect_bound_without_skips(4000, fmt::format("downlink_mbps = [20, 100], loss_percent = {}", loss_percent), 800);
}

TEST(MessageBoundTest, KnownIssueTenPercentLossAt900MillisecondsExceedsTheBound) {
  const std::string link_keys = "downlink_mbps = 50, loss_percent = 10";
  MessageCounts reference;
  MessageCounts counts;
  count_messages("live_delay_ms = 4000", link_keys, kReferenceRttMs, 0, 1, reference);
  EXPECT_EQ(count_messages("live_delay_ms = 4000", link_keys, 900, 0, 1, counts).total.unstarted_viewers, 0);
  const double sent_ratio = static_cast<double>(counts.sent_count) / reference.sent_count;
  EXPECT_LE(sent_ratio, 3.5);
  EXPECT_LE(counts.received_count.load(), 3 * reference.received_count.load());
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(sent_ratio, 2), "sent_ratio");
}

// Expected failure: with fewer copies, this link skips more than the scenario `low_delay_worst_link` permits.
TEST(MessageBoundTest, KnownIssueWorstLinkAtADelayOfTwoSecondsExceedsTheBound) {
  const std::string stream_keys = "live_delay_ms = 2000";
  const std::string link_keys = "downlink_mbps = 50, loss_percent = 10";
  MessageCounts reference;
  MessageCounts counts;
  count_messages(stream_keys, link_keys, kReferenceRttMs, 0, 1, reference);
  const Report report = count_messages(stream_keys, link_keys, 300, 0, 1, counts);
  EXPECT_GT(report.total.viewer_segments, 6 * 45);
  EXPECT_EQ(report.total.skipped_segments, 0);
  const double sent_ratio = static_cast<double>(counts.sent_count) / static_cast<double>(reference.sent_count);
  EXPECT_LE(sent_ratio, 8);
  EXPECT_LE(counts.received_count.load(), 4 * reference.received_count.load());
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(sent_ratio, 2), "sent_ratio");
}

void expect_no_skips(int segment_duration_ms, int live_delay_ms, int rtt_ms, int loss_percent) {
  const std::string stream_keys =
      fmt::format("segment_duration_ms = {}, live_delay_ms = {}", segment_duration_ms, live_delay_ms);
  SCOPED_TRACE(fmt::format("{}, rtt_ms = {}", stream_keys, rtt_ms));
  MessageCounts counts;
  const Report report = count_messages(stream_keys, fmt::format("downlink_mbps = 50, loss_percent = {}", loss_percent),
                                       rtt_ms, 0, 1, counts);
  EXPECT_GT(report.total.viewer_segments, 6 * 45'000 / segment_duration_ms);
  EXPECT_EQ(report.total.skipped_segments, 0);
}

TEST(MessageBoundTest, EmptyBudgetWithholdsNoJob) {
  expect_no_skips(500, 1500, 300, 0);
  expect_no_skips(500, 2000, 450, 0);
  expect_no_skips(500, 2000, 600, 0);
}

TEST(MessageBoundTest, EmptyBudgetKeepsTheCopiesOfFinalRounds) {
  expect_no_skips(250, 1500, 300, 10);
  expect_no_skips(500, 1500, 450, 10);
}

// Expected failure: every request is in its last two rounds, whose copies the budget does not limit.
TEST(MessageBoundTest, KnownIssueFinalRoundsExceedTheBoundOfRequests) {
  const std::string stream_keys = "segment_duration_ms = 500, live_delay_ms = 2000";
  const std::string link_keys = "downlink_mbps = 50, loss_percent = 10";
  MessageCounts reference;
  MessageCounts counts;
  count_messages(stream_keys, link_keys, kReferenceRttMs, 0, 1, reference);
  count_messages(stream_keys, link_keys, 600, 0, 1, counts);
  const double request_ratio = static_cast<double>(counts.request_count) / reference.request_count;
  RecordProperty("request_ratio", fmt::format("{:.2f}", request_ratio));
  EXPECT_LE(request_ratio, 6);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(request_ratio, 2), "request_ratio");
}

// Expected failure: a run of losses takes consecutive requests, so each needs more copies.
TEST(MessageBoundTest, KnownIssueRunsOfLossesExceedTheBound) {
  const std::string link_keys = "downlink_mbps = 50, loss_percent = 10, loss_burst_packets = 4";
  MessageCounts reference;
  MessageCounts counts;
  count_messages("live_delay_ms = 4000", link_keys, kReferenceRttMs, 0, 1, reference);
  count_messages("live_delay_ms = 4000", link_keys, 900, 0, 1, counts);
  const double sent_ratio = static_cast<double>(counts.sent_count) / reference.sent_count;
  EXPECT_LE(sent_ratio, 11);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(sent_ratio, 2), "sent_ratio");
}

// The messages from and to four WebSocket viewers.
std::pair<int, int> count_websocket_messages(const TcpLinkProfile& profile) {
  constexpr int kPublisherPort = 1;
  const std::vector<int> seeder_ports{10, 11, 12, 13, 14, 15};
  const std::vector<int> viewer_ports{100, 101, 102, 103};
  NodeNetwork network;
  network.set_segment_size(500'080);
  network.start_publisher(kPublisherPort, 'a');
  for (const int port : seeder_ports) {
    network.start_seeder(port, {.publishers = {NodeNetwork::make_endpoint(kPublisherPort)},
                                .websocket_url = NodeNetwork::make_websocket_url(port)});
  }
  network.advance_time(4s);
  std::vector<TcpLinkModel*> links;
  links.reserve(viewer_ports.size());
  for (const int port : viewer_ports)
    links.push_back(&network.start_websocket_viewer(port, seeder_ports, {.rtt = kReferenceRttMs * 1ms}, port));
  network.advance_time(6s);
  for (TcpLinkModel* link : links) link->set_profile(profile);
  std::pair counts{0, 0};
  for (const auto& [duration, sign] : {std::pair{12s, -1}, std::pair{20s, 1}}) {
    network.advance_time(duration);
    for (const int port : viewer_ports) {
      counts.first += sign * network.get_observations(port).sent_message_count;
      counts.second += sign * network.get_observations(port).received_message_count;
    }
  }
  return counts;
}

testing::AssertionResult check_websocket_bound(double loss_ratio, Duration rtt, int max_ratio = 2) {
  const auto reference = count_websocket_messages({.loss_ratio = loss_ratio, .rtt = kReferenceRttMs * 1ms});
  const auto counts = count_websocket_messages({.loss_ratio = loss_ratio, .rtt = rtt});
  return testing::AssertionResult(counts.first <= max_ratio * reference.first &&
                                  counts.second <= max_ratio * reference.second)
         << fmt::format("{} sent and {} received messages, against {} and {} at the reference round trip", counts.first,
                        counts.second, reference.first, reference.second);
}

TEST(MessageBoundTest, HoldsOverWebSocketWithoutLoss) { EXPECT_TRUE(check_websocket_bound(0, 900ms)); }

// Expected failure: each retransmission takes a round trip, so jobs are copied and canceled, and no budget limits that.
TEST(MessageBoundTest, KnownIssueLossyWebSocketViewerExceedsTheBound) {
  EXPECT_TRUE(check_websocket_bound(0.02, 900ms, /*max_ratio=*/4));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(check_websocket_bound(0.02, 900ms)), "reference round trip");
}

}  // namespace
}  // namespace braidcast
