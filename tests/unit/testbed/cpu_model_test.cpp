#include <gtest/gtest.h>

#include "protocol/messages.h"
#include "testbed/sim/server_loop.h"

namespace braidcast {
namespace {

// Works without a break, and returns the share of the time in which the process ran.
double measure_running_share(const CpuProfile& profile, LinkTime duration) {
  CpuModel cpu(profile, 0ns, /*random_seed=*/1);
  while (cpu.get_ready_time() < duration) {
    if (const LinkTime now = cpu.get_ready_time(); cpu.try_begin_work(now)) cpu.add_work(now, 100);
  }
  EXPECT_EQ(cpu.get_times(duration).idle, 0ns);
  return cpu.get_times(duration).running * 1.0 / duration;
}

TEST(CpuModelTest, LosesTimeToOtherProcessesAndToStalls) {
  EXPECT_NEAR(measure_running_share({.core_count = 1, .share = 0.25}, 10s), 0.25, 0.001);
  EXPECT_NEAR(measure_running_share({.core_count = 1, .stall_ms = {10, 40}, .mean_stall_interval = 100ms}, 200s), 0.8,
              0.02);
}

TEST(CpuModelTest, CountsNeitherAPauseAsIdleNorTheShareOfOthersAsSpare) {
  CpuModel cpu({.core_count = 2, .share = 0.5}, 0ns, /*random_seed=*/1);
  EXPECT_EQ(cpu.add_work(1ms, 2000), 2ms);
  cpu.set_paused(10ms, true);
  cpu.set_paused(50ms, false);
  const CpuTimes times = cpu.get_times(51ms);
  EXPECT_EQ(times.running, 1ms);
  EXPECT_EQ(times.idle, 10ms);
  EXPECT_EQ(times.spare, 9ms);
}

TEST(TransportCostModelTest, ChargesAHandshakeAtTheStartAfterAnIdleTimeoutAndAfterARestart) {
  TransportCostModel model({.webtransport = {.session_us = 300}}, [](const Endpoint& peer) {
    return PeerTransport{peer.port == 1 ? ViewerTransport::kWebTransport : ViewerTransport::kNative};
  });
  const Endpoint browser{.port = 1};
  EXPECT_EQ(model.charge_received_datagram(0s, {}), 0);
  for (const auto& [time, expected_us] : {std::pair(0s, 300), {29s, 0}, {58s, 0}, {89s, 300}, {90s, 0}})
    EXPECT_EQ(model.charge_received_datagram(time, browser), expected_us);
  model.close_sessions();
  EXPECT_EQ(model.charge_received_datagram(91s, browser), 300);
}

TEST(ServerLoopTest, DropsAtAFullBufferAndChargesForWhatItReads) {
  ServerLoop loop({.core_count = 1, .receive_buffer_datagram_count = 4800}, {.receive_us = 5, .handshake_us = 95}, 0ns,
                  /*random_seed=*/1);
  MessageBuffer buffer;
  const ByteView hello = encode_message(Hello{.claims = {Claims::Role::kViewer}}, MessageKey{}, buffer);
  for (int count = 0; count < 1000; ++count) loop.enqueue_datagram({.payload = hello, .arrival_time = {}});
  for (LinkTime now{}; (now = std::max(now, loop.get_next_step_time(kLinkNever))) < kLinkNever;) {
    if (loop.begin_step(now) != ServerLoop::Step::kReadDatagram) continue;
    const SocketBuffer::Entry entry = loop.read_datagram(now, TimePoint{std::chrono::floor<Duration>(now)});
    ASSERT_TRUE(std::ranges::equal(entry.get_datagram().payload, hello));
  }
  EXPECT_EQ(loop.get_counters().drop_count, 400);  // Hellos have an eighth of the buffer size.
  EXPECT_EQ(loop.get_counters().received_count, 600);
  EXPECT_EQ(loop.get_counters().total_age, 100us * (599 * 600 / 2));
  EXPECT_EQ(loop.get_cpu().get_times(1s).running, 60ms);
}

TEST(ServerLoopTest, ReadsControlMessagesBeforeHellosAndThenRunsTheTimers) {
  ServerLoop loop({.core_count = 1}, {}, 0ns, /*random_seed=*/1);
  MessageBuffer buffer;
  const ByteView hello = encode_message(Hello{.claims = {Claims::Role::kViewer}}, MessageKey{}, buffer);
  for (int count = 0; count < 200; ++count) loop.enqueue_datagram({.payload = hello, .arrival_time = {}});
  const Bytes control_message(20, static_cast<std::uint8_t>(MessageType::kFirstControl));
  loop.enqueue_datagram({.payload = control_message, .arrival_time = {}});
  std::vector<ReceiveQueue> queues;
  while (loop.begin_step(loop.get_cpu().get_ready_time()) == ServerLoop::Step::kReadDatagram) {
    queues.push_back(classify_datagram(loop.read_datagram(0ns, {}).get_datagram().payload));
  }
  std::vector expected_queues(1 + kReceiveQueues.back().max_read_count, ReceiveQueue::kHandshake);
  expected_queues.front() = ReceiveQueue::kControl;
  EXPECT_EQ(queues, expected_queues);
}

}  // namespace
}  // namespace braidcast
