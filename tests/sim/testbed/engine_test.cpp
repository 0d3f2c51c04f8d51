// Tests the simulated network, clocks and faults with scripted nodes in place of the production ones.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <numeric>

#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

using testing::DoubleNear;
using testing::Each;

constexpr NodeIndex kPublisher = 0;
constexpr NodeIndex kSeeder = 1;
constexpr NodeIndex kOtherSeeder = 2;
constexpr NodeIndex kViewer = 3;
constexpr Duration kSendInterval = 100ms;
constexpr std::uint8_t kPing = 0xF0;  // Not a message type of the protocol.
constexpr int kBurstPacketCount = 32;

struct Reception {
  TrueTime time{};
  TimePoint node_time{};
  Endpoint source;
  int flipped_bit_count = 0;
  bool is_media = false;
  bool has_origin = false;

  bool operator==(const Reception&) const = default;
};

struct NodeLog {
  std::vector<Reception> receptions;
  int start_count = 0;

  bool operator==(const NodeLog&) const = default;
};

PartPointer seal_part() {
  const Signer signer({});
  SegmentSealer sealer({}, {}, {}, signer);
  return sealer.append_media(Bytes(kPartMediaSize + 1)).at(0);
}

// Pings its peers at each multiple of kSendInterval from true time 0. A seeder answers a viewer with a burst of media.
class ScriptedNode : public Node {
 public:
  ScriptedNode(const NodeContext& context, NodeOutput& output, NodeLog& log)
      : context_(context), output_(output), log_(log), next_send_time_(context.clock.get_origin()) {
    ++log.start_count;
  }

  void receive_datagram(TimePoint now, const Datagram& datagram) override {
    const NodeIndex source = find_simulated_node(datagram.source);
    if (source >= context_.world.get_nodes().size()) return;  // The checker's audit client.
    Reception reception{to_true_time(context_.clock.find_true_time(now)), now, datagram.source};
    reception.is_media = datagram.payload.size() == kPacketSize;
    reception.has_origin = datagram.origin != nullptr;
    if (reception.is_media && !reception.has_origin) reception.flipped_bit_count = count_flipped_bits(datagram.payload);
    log_.receptions.push_back(reception);
    if (!context_.world.get_viewers().contains_node(source)) return;
    // A new part each time, so that the sanitizers see whether the simulator keeps it alive.
    const PartPointer part = context_.world.get_viewers().get_size() == 1 ? seal_part() : part_;
    const PacketSelection selection{part.get(), make_prefix_mask(kBurstPacketCount)};
    output_.send_burst({datagram.source, {&selection, 1}, {&kPing, 1}});
  }

  void process_timeouts(TimePoint now) override {
    if (now < next_send_time_) return;
    const bool is_on_time = now == next_send_time_;
    next_send_time_ += kSendInterval * ((now - next_send_time_) / kSendInterval + 1);
    if (!is_on_time) return;
    const NodeRange seeders = context_.world.get_seeders();
    const NodeIndex peer = seeders.begin + (context_.index + 1) % seeders.get_size();
    if (context_.index != kSeeder) output_.send_message(make_simulated_endpoint(kSeeder), {&kPing, 1});
    if (seeders.get_size() > 2) output_.send_message(make_simulated_endpoint(peer), {&kPing, 1});
  }

  [[nodiscard]] TimePoint get_next_timeout() const override { return next_send_time_; }
  void begin_shutdown(TimePoint /*now*/) override { output_.emit_event(FinishedEvent{}); }

 private:
  // Against the most similar packet of the part.
  [[nodiscard]] int count_flipped_bits(ByteView payload) const {
    int least_count = INT32_MAX;
    for (int index = 0; index < kBurstPacketCount; ++index) {
      const auto count_bits = [](std::uint8_t left, std::uint8_t right) { return std::popcount(0U + (left ^ right)); };
      least_count =
          std::min(least_count, std::inner_product(payload.begin(), payload.end(), part_->get_packets(index).begin(), 0,
                                                   std::plus{}, count_bits));
    }
    return least_count;
  }

  NodeContext context_;
  NodeOutput& output_;
  NodeLog& log_;
  TimePoint next_send_time_;
  PartPointer part_ = seal_part();
};

std::vector<NodeLog> run_scripted_nodes(std::string_view toml_text, SimulationOptions options = {}) {
  const World world(parse_scenario(toml_text));
  std::vector<NodeLog> logs(world.get_nodes().size());
  options.wrap_node = [&](const NodeContext& context, const NodeFactory&, NodeOutput& output) {
    return std::make_unique<ScriptedNode>(context, output, logs[context.index]);
  };
  run_simulation(world, options);
  return logs;
}

// Two seeders and one viewer.
std::vector<NodeLog> run_one_viewer(std::string_view viewer_keys, std::string_view fault_keys = "") {
  return run_scripted_nodes(
      fmt::format(R"(
    duration_s = 10
    seeders = [{{name = "first", count = 1, upload_cap_mbps = 100, uplink_mbps = 96.96, rtt_ms = 10}},
               {{name = "second", count = 1, upload_cap_mbps = 100}}]
    viewers = [{{name = "home", count = 1, rtt_ms = 80, {}}}]
    {})",
                  viewer_keys, fault_keys.empty() ? "" : fmt::format("faults = [{{at_s = 2, {}}}]", fault_keys)));
}

std::vector<Reception> select_receptions(const NodeLog& log, NodeIndex source, TrueTime begin, TrueTime end) {
  std::vector<Reception> receptions;
  std::ranges::copy_if(log.receptions, std::back_inserter(receptions), [&](const Reception& reception) {
    return find_simulated_node(reception.source) == source && reception.time >= begin && reception.time < end;
  });
  return receptions;
}

constexpr std::string_view kPlainViewer = "downlink_mbps = 9.696";

TEST(EngineTest, DelaysEachPacketByPropagationAndSerialization) {
  const std::vector<NodeLog> logs = run_one_viewer("downlink_mbps = 9.696, uplink_mbps = 2.32, path_rtt_ms = 6");
  // The ping has 29 bytes, which take 0.1 ms. A media packet takes 0.1 ms to leave and 1 ms to arrive.
  EXPECT_THAT(to_milliseconds(select_receptions(logs[kSeeder], kViewer, 0s, 1s).at(0).time), DoubleNear(48.1, 0.002));
  for (int index = 0; index < kBurstPacketCount; ++index) {
    const Reception& reception = logs[kViewer].receptions.at(index);
    EXPECT_TRUE(reception.has_origin);
    EXPECT_THAT(to_milliseconds(reception.time), DoubleNear(96.2 + index + 1, 0.005));
  }
  EXPECT_FALSE(logs[kViewer].receptions.at(kBurstPacketCount).is_media);
  EXPECT_THAT(to_milliseconds(select_receptions(logs[kSeeder], kPublisher, 0s, 1s).at(0).time), DoubleNear(5, 0.002));
}

TEST(EngineTest, LosesSinglePacketsOfABurst) {
  for (const char* key : {"loss_percent = 20", "path_loss_percent = 20"}) {
    const std::vector<NodeLog> logs = run_one_viewer(key);
    std::map<std::int64_t, int> packet_counts;
    for (const Reception& reception : logs[kViewer].receptions) {
      packet_counts[(reception.time - 50ms) / kSendInterval] += reception.is_media;
    }
    double delivered_count = 0;
    for (const auto& [burst_index, count] : packet_counts) {
      EXPECT_GT(count, kBurstPacketCount / 3) << key;
      delivered_count += count;
    }
    EXPECT_THAT(delivered_count / packet_counts.size() / kBurstPacketCount, DoubleNear(0.8, 0.03)) << key;
    EXPECT_THAT(select_receptions(logs[kSeeder], kViewer, 0s, 15s).size() / 150.0, DoubleNear(0.8, 0.12)) << key;
  }
}

TEST(EngineTest, RunsAViewerOnItsOwnClockFromJoinToExit) {
  const std::vector<NodeLog> logs = run_one_viewer("clock_drift_ppm = 10000, join_s = 2, watch_s = 5");
  const std::vector<Reception> pings = select_receptions(logs[kSeeder], kViewer, 0s, 20s);
  EXPECT_THAT(to_seconds(pings.front().time), DoubleNear(2.1, 0.1));
  EXPECT_THAT(to_seconds(pings.back().time), DoubleNear(7, 0.1));
  EXPECT_THAT(to_milliseconds(pings.at(10).time - pings.at(0).time), DoubleNear(1000 / 1.01, 0.002));
}

TEST(EngineTest, RestartsAKilledOrStoppedProcess) {
  for (const char* action : {"kill", "stop"}) {
    const auto logs =
        run_one_viewer(kPlainViewer, fmt::format("action = '{}', target = 'first', duration_s = 3", action));
    EXPECT_EQ(logs[kSeeder].start_count, 2);
    EXPECT_EQ(select_receptions(logs[kSeeder], kViewer, 2s, 5s).size(), 0);
    EXPECT_EQ(select_receptions(logs[kSeeder], kViewer, 5s, 6s).size(), 10);
  }
}

TEST(EngineTest, QueuesThePacketsOfAPausedProcess) {
  const auto logs = run_one_viewer(kPlainViewer, "action = 'pause', target = 'first', duration_s = 3");
  EXPECT_EQ(logs[kSeeder].start_count, 1);
  EXPECT_EQ(select_receptions(logs[kSeeder], kViewer, 2s, 5s).size(), 0);
  EXPECT_EQ(select_receptions(logs[kSeeder], kViewer, 5s, 5001ms).size(), 30);
}

TEST(EngineTest, DropsThePacketsOfAPartitionBothWays) {
  const auto logs = run_one_viewer(kPlainViewer, "action = 'partition', target = 'home', duration_s = 3");
  EXPECT_EQ(select_receptions(logs[kViewer], kSeeder, 2s, 5s).size(), 0);
  EXPECT_EQ(select_receptions(logs[kSeeder], kViewer, 2s, 5s).size(), 0);
  EXPECT_EQ(select_receptions(logs[kSeeder], kViewer, 5s, 6s).size(), 10);
}

TEST(EngineTest, IsolatesASeederFromThePublisherOnly) {
  const auto logs = run_one_viewer(kPlainViewer, "action = 'isolate_from_publisher', target = 'first', duration_s = 3");
  EXPECT_EQ(select_receptions(logs[kSeeder], kPublisher, 2s, 5s).size(), 0);
  EXPECT_EQ(select_receptions(logs[kSeeder], kPublisher, 5s, 6s).size(), 10);
  EXPECT_EQ(select_receptions(logs[kSeeder], kOtherSeeder, 2s, 5s).size(), 30);
  EXPECT_EQ(select_receptions(logs[kSeeder], kViewer, 2s, 5s).size(), 30);
}

TEST(EngineTest, ReplacesAndRestoresALink) {
  const auto logs = run_one_viewer(kPlainViewer, "action = 'set_link', target = 'home', rtt_ms = 2, duration_s = 3");
  EXPECT_THAT(to_milliseconds(select_receptions(logs[kSeeder], kViewer, 3s, 4s).at(0).time), DoubleNear(3006, 0.1));
  EXPECT_THAT(to_milliseconds(select_receptions(logs[kSeeder], kViewer, 6s, 7s).at(0).time), DoubleNear(6045, 0.1));
}

TEST(EngineTest, FlipsOneBitOfEachCorruptPacket) {
  const auto logs =
      run_one_viewer(kPlainViewer, "action = 'corrupt', target = 'first', corrupt_percent = 25, duration_s = 3");
  std::vector<int> flipped_bit_counts;
  for (const Reception& reception : logs[kViewer].receptions) {
    if (reception.is_media && !reception.has_origin) flipped_bit_counts.push_back(reception.flipped_bit_count);
  }
  EXPECT_THAT(flipped_bit_counts, Each(1));
  EXPECT_THAT(flipped_bit_counts.size() / (30.0 * kBurstPacketCount), DoubleNear(0.25, 0.05));
}

TEST(EngineTest, DropsPacketsForTheAddressBeforeARebind) {
  const auto logs = run_one_viewer(kPlainViewer, "action = 'rebind', target = 'home'");
  const std::vector<Reception> pings = select_receptions(logs[kSeeder], kViewer, 1900ms, 2100ms);
  EXPECT_NE(pings.at(0).source, pings.at(1).source);
  // The burst that answers the ping of 1.9 s arrives from 1.991 s to 2.023 s.
  EXPECT_EQ(select_receptions(logs[kViewer], kSeeder, 2s, 2090ms).size(), 0);
  EXPECT_EQ(select_receptions(logs[kViewer], kSeeder, 2090ms, 2190ms).size(), kBurstPacketCount + 1);
}

TEST(EngineTest, DeliversTheSamePacketsInTimeOrderForAnyThreadCount) {
  constexpr std::string_view kScenario = R"(
    duration_s = 3
    stream = {live_delay_ms = 1000}
    seeders = [{name = "edge", count = 7, upload_cap_mbps = [20, 200], loss_percent = [0, 2]}]
    faults = [{at_s = 0.7, action = "kill", target = "edge", select = "busiest", duration_s = 0.4, repeat_every_s = 0.9},
              {at_s = 1.2, action = "set_link", target = "home", count = 5, rtt_ms = [0, 300], duration_s = 1}]
    [[viewers]]
    name = "home"
    count = 20
    join_s = [0, 1]
    downlink_mbps = [4, 20]
    rtt_ms = [10, 300]
    path_rtt_ms = [0, 20]
    loss_percent = [0, 10]
    jitter_ms = [0, 10]
    reorder_percent = 5
    duplicate_percent = 5
    tcp_flows = 1)";
  const std::vector<NodeLog> expected_logs = run_scripted_nodes(kScenario);
  for (const NodeLog& log : std::span(expected_logs).subspan(kSeeder)) {
    EXPECT_GT(log.receptions.size(), 100);
    EXPECT_TRUE(std::ranges::is_sorted(log.receptions, {}, &Reception::node_time));
  }
  EXPECT_TRUE(run_scripted_nodes(kScenario, {.thread_count = 2}) == expected_logs);
  EXPECT_TRUE(run_scripted_nodes(kScenario, {.thread_count = 4, .server_shard_count = 3}) == expected_logs);
}

TEST(EngineTest, NamesANodeWhoseTimeoutDoesNotAdvance) {
  struct SpinningNode : WrappedNode {
    using WrappedNode::WrappedNode;
    [[nodiscard]] TimePoint get_next_timeout() const override { return kDistantPast; }
  };
  const auto run = [] {
    simulate_scenario("duration_s = 1\nseeders = [{name = 'edge', count = 3, upload_cap_mbps = 10}]",
                      {.thread_count = 3, .server_shard_count = 2, .wrap_node = wrap_group<SpinningNode>("publisher")});
  };
  EXPECT_THAT(run, testing::ThrowsMessage<std::logic_error>(testing::HasSubstr("publisher: after process_timeouts")));
}

}  // namespace
}  // namespace braidcast
