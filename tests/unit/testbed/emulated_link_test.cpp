#include "testbed/lab/emulated_link.h"

#include <gtest/gtest.h>

#include <bit>

#include "common/error.h"
#include "protocol/control_messages.h"
#include "runtime/loop/clock.h"
#include "support/sample_segment.h"
#include "testbed/lab/link_option.h"

namespace braidcast {
namespace {

constexpr Endpoint kPeer = Endpoint::from_ipv4(1, 1);

// Stands on both sides of a link, and counts what reaches it.
class LinkProbe : public Node, public NodeOutput {
 public:
  void receive_datagram(TimePoint now, const Datagram& datagram) override {
    arrival_times.push_back(now);
    timestamps.push_back(datagram.arrival_time);
    payloads.emplace_back(datagram.payload.begin(), datagram.payload.end());
  }
  void process_timeouts(TimePoint /*now*/) override {}
  [[nodiscard]] TimePoint get_next_timeout() const override { return kNever; }
  void begin_shutdown(TimePoint /*now*/) override {}
  void send_burst(const Burst& burst) override {
    ++burst_count;
    for (const PacketSelection& selection : burst.selections) packet_count += std::popcount(selection.packets);
    message_count += !burst.message.empty();
  }
  void emit_event(Event /*event*/) override { ++event_count; }

  std::vector<TimePoint> arrival_times;
  std::vector<TimePoint> timestamps;
  std::vector<Bytes> payloads;
  int burst_count = 0;
  int packet_count = 0;
  int message_count = 0;
  int event_count = 0;
};

class EmulatedLinkTest : public testing::Test {
 protected:
  EmulatedLink& create_link(const NodeCondition& condition) {
    link.emplace(probe, EmulatedLinkConfig{.condition = condition, .seed = 1, .publishers = {kPeer}})
        .attach_node(probe);
    return *link;
  }
  static void run_timers(Node& node) {
    while (node.get_next_timeout() != kNever) node.process_timeouts(node.get_next_timeout());
  }

  Segment segment = sample::seal_segment(sample::generate_media(kPartMediaSize));
  PacketSelection selection{segment.parts[0].get(), make_prefix_mask(40)};
  Burst burst{kPeer, {&selection, 1}};
  Datagram datagram{kPeer, segment.parts[0]->get_packets(1)};
  LinkProbe probe;
  std::optional<EmulatedLink> link;
};

TEST_F(EmulatedLinkTest, DropsSinglePacketsAndKeepsBurstsWhole) {
  EmulatedLink& lossy_link = create_link({.link = {.loss_ratio = 0.1, .rtt = 60ms}});
  for (int count = 0; count < 500; ++count) lossy_link.send_burst(burst);
  EXPECT_EQ(probe.burst_count, 0);
  run_timers(lossy_link);
  EXPECT_EQ(probe.burst_count, 500);
  EXPECT_NEAR(probe.packet_count, 18'000, 200);
}

TEST_F(EmulatedLinkTest, UplinkQueueDrainsAtTheNewRate) {
  NodeCondition condition{.link = {.uplink = DataRate::from_kbps(10), .queue_limit = 60s, .rtt = 60ms}};
  EmulatedLink& slow_link = create_link(condition);
  slow_link.send_burst(burst);  // It takes 39 s at that rate.
  condition.link.uplink = DataRate::from_mbps(10);
  slow_link.set_condition(condition);
  slow_link.process_timeouts(read_clock() + 100ms);
  EXPECT_EQ(probe.packet_count, 40);
}

TEST_F(EmulatedLinkTest, DeliversReferencedPacketsExactlyAsCopiedOnes) {
  LinkProfile profile{.downlink = DataRate::from_mbps(10), .loss_ratio = 0.1, .rtt = 60ms};
  profile.queue_limit = 70ms;
  profile.reorder_ratio = profile.duplicate_ratio = 0.1;
  const auto receive_part = [&](const Part* origin) {
    probe = {};
    create_link({.link = profile});
    for (int count = 0; count < 80; ++count) {
      link->receive_datagram(TimePoint{1s}, {kPeer, segment.parts[0]->get_packets(count * 3 % 64), origin});
    }
    run_timers(*link);
    return std::pair(probe.arrival_times, probe.payloads);
  };
  const auto expected = receive_part(nullptr);
  EXPECT_GT(expected.first.size(), 40);
  EXPECT_TRUE(receive_part(segment.parts[0].get()) == expected);
}

TEST_F(EmulatedLinkTest, KeepsTheGapBetweenTimestampsOfPacketsThatAreReadTogether) {
  EmulatedLink& long_link = create_link({.link = {.rtt = 60ms}});
  for (const Duration wait_duration : {900us, 200us}) {
    datagram.arrival_time = TimePoint{1s} - wait_duration;
    long_link.receive_datagram(TimePoint{1s}, datagram);
  }
  long_link.process_timeouts(TimePoint{2s});
  ASSERT_EQ(probe.timestamps.size(), 2);
  EXPECT_NEAR((probe.timestamps[1] - probe.timestamps[0]) / 1us, 700, 1);
}

TEST_F(EmulatedLinkTest, WakesAPollIntervalEarlyToSendAnUplinkProbeOnTime) {
  EmulatedLink& long_link = create_link({.link = {.rtt = 20ms}});
  MessageBuffer buffer;
  const TimePoint start_time = read_clock();
  long_link.send_message(kPeer, encode_message(UplinkProbe{UplinkProbe::Kind::kRequest}, MessageKey{}, buffer));
  EXPECT_LT(long_link.get_next_timeout(), read_clock() + 9ms);
  long_link.process_timeouts(long_link.get_next_timeout());
  EXPECT_EQ(probe.message_count, 1);
  EXPECT_GE(read_clock(), start_time + 10ms);
}

TEST_F(EmulatedLinkTest, DelaysAndSerializesInboundPackets) {
  // 1 ms per packet, and a queue of 20.
  EmulatedLink& slow_link =
      create_link({.link = {.downlink = DataSize{kPacketSize + 28} / 1ms, .queue_limit = 20500us, .rtt = 60ms}});
  for (int count = 0; count < 40; ++count) slow_link.receive_datagram(TimePoint{1s}, datagram);
  run_timers(slow_link);
  ASSERT_EQ(probe.arrival_times.size(), 21);
  EXPECT_NEAR(to_milliseconds(probe.arrival_times.front().time_since_epoch()), 1031, 0.01);
  EXPECT_NEAR(to_milliseconds(probe.arrival_times.back().time_since_epoch()), 1051, 0.01);
}

TEST_F(EmulatedLinkTest, SlowUplinkSpreadsABurstAndHoldsTheEndOfTheNode) {
  EmulatedLink& slow_link = create_link({.link = {.uplink = DataRate::from_mbps(2), .queue_limit = 1s}});
  slow_link.send_burst(burst);
  slow_link.emit_event(FinishedEvent{});
  segment.parts.clear();
  EXPECT_EQ(probe.event_count, 0);
  run_timers(slow_link);
  EXPECT_EQ(probe.burst_count, 40);
  EXPECT_EQ(probe.event_count, 1);
}

TEST_F(EmulatedLinkTest, ReplaysOnlyTheTimeoutsOfTheLastPollInterval) {
  struct PeriodicNode : LinkProbe {
    void process_timeouts(TimePoint now) override { call_times.push_back(now); }
    [[nodiscard]] TimePoint get_next_timeout() const override { return call_times.back() + 3ms; }
    std::vector<TimePoint> call_times{TimePoint{}};
  } node;
  EmulatedLink coarse_link(probe, {.polling_delay = 4ms, .replays_timeouts = true});
  coarse_link.attach_node(node);
  coarse_link.receive_datagram(TimePoint{100ms}, datagram);
  EXPECT_EQ(node.call_times, (std::vector{TimePoint{}, TimePoint{92ms}, TimePoint{95ms}, TimePoint{98ms}}));
  EXPECT_EQ(node.arrival_times, std::vector{TimePoint{100ms}});
}

TEST_F(EmulatedLinkTest, AppliesFaults) {
  EmulatedLink& faulty_link = create_link({.is_isolated_from_publisher = true});
  faulty_link.send_burst(burst);
  faulty_link.receive_datagram(read_clock(), datagram);
  EXPECT_EQ(probe.burst_count + probe.arrival_times.size(), 0);

  faulty_link.set_condition({.corrupt_ratio = 0.5});
  faulty_link.send_burst(burst);
  EXPECT_EQ(probe.packet_count + probe.message_count, 40);
  EXPECT_NEAR(probe.message_count, 20, 12);
}

TEST_F(EmulatedLinkTest, OptionTakesScenarioKeysAndChains) {
  const auto decorator =
      chain_decorators(make_server_link_factory("rtt_ms=100"), make_server_link_factory("rtt_ms=[40,40]"))(probe);
  decorator->attach_node(probe);
  decorator->receive_datagram(TimePoint{1s}, datagram);
  run_timers(*decorator);
  EXPECT_EQ(probe.arrival_times, std::vector{TimePoint{1070ms}});
  EXPECT_THROW(make_viewer_link_factory("los_percent=1"), UserError);
}

}  // namespace
}  // namespace braidcast
