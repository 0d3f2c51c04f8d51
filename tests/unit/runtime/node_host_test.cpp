#include "runtime/host/node_host.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <thread>

#include "support/sample_segment.h"

namespace braidcast {
namespace {

constexpr Endpoint kLoopback = Endpoint::from_ipv4(0x7F000001, 0);

// Records its inputs, and runs `timeout_action` at `timeout`.
struct RecordingNode : Node {
  RecordingNode(int /*config*/, NodeOutput& /*output*/) {}

  void receive_datagram(TimePoint now, const Datagram& datagram) override {
    payloads.emplace_back(datagram.payload.begin(), datagram.payload.end());
    sources.push_back(datagram.source);
    receive_times.push_back(now);
    arrival_times.push_back(datagram.arrival_time);
    if (receive_action) receive_action();
  }
  void process_timeouts(TimePoint /*now*/) override {
    timeout = kNever;
    timeout_action();
  }
  [[nodiscard]] TimePoint get_next_timeout() const override { return timeout; }
  void begin_shutdown(TimePoint /*now*/) override { ++shutdown_count; }

  std::vector<Bytes> payloads;
  std::vector<Endpoint> sources;
  std::vector<TimePoint> receive_times;
  std::vector<TimePoint> arrival_times;
  TimePoint timeout = kNever;
  Callback timeout_action;
  Callback receive_action;
  int shutdown_count = 0;
};

using Host = HostedNode<RecordingNode>;

Endpoint get_endpoint(const Host& host) { return host.get_socket()->get_local_endpoint(); }

void send_byte(Host& sender, const Endpoint& destination, std::uint8_t value) {
  sender.call_node([&](TimePoint) { sender.get_node_output().send_message(destination, {&value, 1}); });
}

void run_until_received(Host& receiver, std::size_t count) {
  EventLoop& loop = receiver.get_loop();
  const TimePoint deadline = read_clock() + 10s;
  Timer timer(loop, [&] { loop.request_stop(); });
  while (receiver.get_node().payloads.size() < count && read_clock() < deadline) {
    timer.set_deadline(read_clock() + 1ms);
    loop.run_until_stopped();
  }
  ASSERT_EQ(receiver.get_node().payloads.size(), count);
}

enum class Offload { kEnabled, kDisabled, kRejectedByKernel };

class BurstTest : public testing::TestWithParam<std::tuple<Offload, bool>> {};

TEST_P(BurstTest, DeliversSelectedPacketsAndTheMessageAsSeparateDatagramsInOrder) {
  const auto [offload, uses_gro] = GetParam();
  EventLoop loop;
  Host sender(loop, {.socket = {.uses_gso = offload != Offload::kDisabled}}, 0);
  Host receiver(loop, {.socket = {.local_endpoint = kLoopback, .uses_gro = uses_gro}}, 0);
  // Without checksums the kernel rejects UDP_SEGMENT, as it does for a device without checksum offload.
  const int omits_checksums = offload == Offload::kRejectedByKernel;
  ASSERT_EQ(setsockopt(sender.get_socket()->get_descriptor(), SOL_SOCKET, SO_NO_CHECK, &omits_checksums, sizeof(int)),
            0);
  const Segment segment = sample::seal_segment(sample::generate_media(2 * kPartMediaSize));

  Random random(1);
  std::vector<Bytes> expected;
  for (int round = 0; round < 100; ++round) {
    sender.call_node([&](TimePoint) {
      for (const PacketMask limit : {make_prefix_mask(24), PacketMask{1}, PacketMask{0}}) {
        const auto draw_mask = [&] { return round == 0 ? limit : random.draw_bits() & limit; };
        const std::array selections{PacketSelection{segment.parts[0].get(), draw_mask() << 40},
                                    PacketSelection{segment.parts[1].get(), draw_mask()}};
        const Bytes message = sample::generate_media(std::array{kPacketSize, 0UL, 60UL}[round % 3], round);
        sender.send_burst({get_endpoint(receiver), selections, message});
        for (const PacketSelection& selection : selections) {
          for (int index = 0; index < kPacketsPerPart; ++index) {
            const ByteView packet = selection.part->get_packets(index);
            if (selection.packets >> index & 1) expected.emplace_back(packet.begin(), packet.end());
          }
        }
        if (!message.empty()) expected.push_back(message);
      }
    });
    ASSERT_NO_FATAL_FAILURE(run_until_received(receiver, expected.size()));
  }
  EXPECT_TRUE(receiver.get_node().payloads == expected);
  EXPECT_EQ(sender.get_socket_statistics().send_error_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Offloads, BurstTest,
                         testing::Combine(testing::Values(Offload::kEnabled, Offload::kDisabled,
                                                          Offload::kRejectedByKernel),
                                          testing::Bool()));

TEST(NodeHostTest, SendsTheRestOfSeveralBatchesAfterARefusedBurst) {
  EventLoop loop;
  Host sender(loop, {.socket = {kLoopback}}, 0);
  Host receiver(loop, {.socket = {kLoopback}}, 0);
  sender.call_node([&](TimePoint) {
    for (std::uint8_t value = 0; value < 150; ++value) {
      sender.send_message(value == 70 ? kLoopback : get_endpoint(receiver), {&value, 1});  // Port 0 is invalid.
    }
  });
  run_until_received(receiver, 149);
  EXPECT_EQ(sender.get_socket_statistics().send_error_count, 1);
}

TEST(NodeHostTest, RepliesFromTheAddressThatThePeerUsedOnAWildcardSocket) {
  for (Endpoint wildcard : {Endpoint{}, Endpoint::from_ipv4(0, 0)}) {
    EventLoop loop;
    wildcard.port = UdpSocket({wildcard}).get_local_endpoint().port;
    Host server(loop, {.socket = {wildcard}}, 0);
    Host client(loop, {.socket = {kLoopback}}, 0);
    const Endpoint second_address = Endpoint::from_ipv4(0x7F000002, wildcard.port);
    send_byte(client, second_address, 1);
    ASSERT_NO_FATAL_FAILURE(run_until_received(server, 1));
    send_byte(server, server.get_node().sources[0], 2);
    run_until_received(client, 1);
    EXPECT_THAT(client.get_node().sources, testing::ElementsAre(second_address));
  }
}

TEST(NodeHostTest, ReadsDatagramsThatArrivedDuringAPauseBeforeItsTimeout) {
  EventLoop loop;
  Host sender(loop, {}, 0);
  Host receiver(loop, {.socket = {kLoopback}}, 0);
  TimePoint resume_time;
  Timer pause_timer(loop, [&] {
    send_byte(sender, get_endpoint(receiver), 1);
    std::this_thread::sleep_for(50ms);
    resume_time = read_clock();
  });
  pause_timer.set_deadline(kDistantPast);
  receiver.get_node().timeout_action = [&] {
    EXPECT_THAT(receiver.get_node().receive_times, testing::ElementsAre(testing::Ge(resume_time)));
    loop.request_stop();
  };
  receiver.call_node([&](TimePoint now) { receiver.get_node().timeout = now; });
  loop.run_until_stopped();
}

TEST(NodeHostTest, RunsItsTimeoutsWhileItsSocketNeverEmpties) {
  constexpr int kBacklogCount = 200;
  constexpr int kTimeoutCount = 5;
  EventLoop loop;
  Host sender(loop, {}, 0);
  Host receiver(loop, {.socket = {kLoopback}}, 0);
  RecordingNode& node = receiver.get_node();
  node.receive_action = [&] {
    std::this_thread::sleep_for(20us);
    send_byte(sender, get_endpoint(receiver), 1);
  };
  int timeout_count = 0;
  node.timeout_action = [&] {
    node.timeout = kDistantPast;
    if (++timeout_count == kTimeoutCount) loop.request_stop();
  };
  for (int index = 0; index < kBacklogCount; ++index) send_byte(sender, get_endpoint(receiver), 1);
  receiver.call_node([&](TimePoint now) { node.timeout = now; });
  loop.run_until_stopped();
  // One attempt to catch up reads at most 5,000 datagrams at this pace, and each iteration of the loop 512.
  EXPECT_LT(node.payloads.size(), 10'000);
}

TEST(NodeHostTest, ReadsTheClockForEachDatagramOfABatch) {
  EventLoop loop;
  Host sender(loop, {}, 0);
  Host receiver(loop, {.socket = {kLoopback}}, 0);
  receiver.get_node().receive_action = [] { std::this_thread::sleep_for(20ms); };
  send_byte(sender, get_endpoint(receiver), 1);
  send_byte(sender, get_endpoint(receiver), 2);
  ASSERT_NO_FATAL_FAILURE(run_until_received(receiver, 2));
  EXPECT_GE(receiver.get_node().receive_times[1] - receiver.get_node().receive_times[0], 20ms);
}

TEST(NodeHostTest, SendsNothingWhileClosedAndUsesAnotherPortAfterARebind) {
  EventLoop loop;
  Host sender(loop, {.socket = {kLoopback}}, 0);
  Host receiver(loop, {.socket = {kLoopback}}, 0);
  send_byte(sender, get_endpoint(receiver), 1);
  sender.rebind_socket();
  send_byte(sender, get_endpoint(receiver), 2);
  sender.close_socket();
  send_byte(sender, get_endpoint(receiver), 3);
  sender.rebind_socket();
  send_byte(sender, get_endpoint(receiver), 4);
  ASSERT_NO_FATAL_FAILURE(run_until_received(receiver, 3));
  EXPECT_THAT(receiver.get_node().payloads, testing::ElementsAre(Bytes{1}, Bytes{2}, Bytes{4}));
  EXPECT_NE(receiver.get_node().sources[0], receiver.get_node().sources[1]);
  send_byte(receiver, get_endpoint(sender), 5);
  run_until_received(sender, 1);
}

TEST(NodeHostTest, TimestampIsTheTimeOfArrivalAndNotOfReading) {
  EventLoop loop;
  Host host(loop, {.socket = {.local_endpoint = kLoopback, .uses_timestamps = true}}, 0);
  const RecordingNode& node = host.get_node();
  // The kernel enables timestamps asynchronously, and until then stamps a datagram when it is read.
  bool has_early_timestamp = false;
  for (std::size_t count = 1; count <= 100 && !has_early_timestamp; ++count) {
    const TimePoint send_time = read_clock();
    send_byte(host, get_endpoint(host), 1);
    std::this_thread::sleep_for(20ms);
    run_until_received(host, count);
    has_early_timestamp = std::chrono::abs(node.arrival_times.back() - send_time) < 5ms;
  }
  EXPECT_TRUE(has_early_timestamp);
}

TEST(NodeHostTest, PassesBothDirectionsThroughTheDecorator) {
  struct Duplicator : NodeDecorator {
    using NodeDecorator::NodeDecorator;
    void send_burst(const Burst& burst) override {
      for (int count = 0; count < 2; ++count) NodeDecorator::send_burst(burst);
    }
    void receive_datagram(TimePoint now, const Datagram& datagram) override {
      for (int count = 0; count < 3; ++count) NodeDecorator::receive_datagram(now, datagram);
    }
  };
  EventLoop loop;
  Host host(
      loop,
      {.socket = {kLoopback}, .make_decorator = [](NodeHost& output) { return std::make_unique<Duplicator>(output); }},
      0);
  send_byte(host, get_endpoint(host), 1);
  run_until_received(host, 6);
  host.begin_shutdown();
  host.begin_shutdown();
  EXPECT_EQ(host.get_node().shutdown_count, 1);
}

TEST(LocalAddressTableTest, KeepsActivePeersAndForgetsOthers) {
  LocalAddressTable table;
  for (std::uint32_t address = 1; address <= 100'000; ++address) {
    table.set_local_address(Endpoint::from_ipv4(address, 1), {1});
    if (address % 10'000 == 1) table.set_local_address(kLoopback, {2});
  }
  EXPECT_EQ(table.find_local_address(Endpoint::from_ipv4(1, 1)), nullptr);
  EXPECT_THAT(table.find_local_address(kLoopback), testing::Pointee(LocalAddressTable::Address{2}));
}

}  // namespace
}  // namespace braidcast
