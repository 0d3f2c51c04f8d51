#include "serve/tcp_account.h"

#include <gtest/gtest.h>

#include <deque>
#include <numeric>
#include <vector>

#include "common/random.h"

namespace braidcast {
namespace {

constexpr DataRate kCap = DataRate::from_mbps(14);
constexpr int kRttMs = 100;

class DiscardingOutput final : public NodeOutput {
  void send_burst(const Burst& /*burst*/) override {}
  void emit_event(Event /*event*/) override {}
};

// A kernel's socket, in packets of kMaxIpPacketSize. It notices each loss after one round trip.
struct ModelSocket {
  ModelSocket(PacedOutput& output, TcpLedger& ledger) : account(output, ledger) {}

  // Returns the packets that leave in this millisecond. Nothing does while the link is down.
  int send_packets(int time_ms, bool is_link_up, Random& random) {
    for (; !flight.empty() && flight.front() + kRttMs <= time_ms; flight.pop_front())
      lost_count += !is_link_up || random.draw_bernoulli(0.1) ? 1 : 0;
    if (!is_link_up || lost_count + unsent_count == 0) return 0;
    --(lost_count > 0 ? lost_count : unsent_count);
    flight.push_back(time_ms);
    ++sent_count;
    send_time_ms = time_ms;
    return 1;
  }

  void update_account(int time_ms) {
    const auto packet_size = static_cast<std::size_t>(kMaxIpPacketSize.bytes);
    account.update_state(TimePoint{1ms * time_ms}, {.unsent_size = packet_size * unsent_count,
                                                    .unacknowledged_size = packet_size * (flight.size() + lost_count),
                                                    .sent_ip_size = kMaxIpPacketSize * sent_count,
                                                    .idle_duration = 1ms * (time_ms - send_time_ms)});
  }

  TcpAccount account;
  std::deque<int> flight;  // Send times.
  int unsent_count = 0;
  int lost_count = 0;
  int sent_count = 0;
  int send_time_ms = 0;
};

TEST(TcpAccountTest, NoSecondExceedsTheCapWhenLossyConnectionsReturnFromOutagesBesideUdp) {
  DiscardingOutput network;
  PacedOutput output(network);
  output.set_limit(TimePoint{}, kCap);
  Random random(1);
  TcpLedger ledger;
  std::deque<ModelSocket> sockets;
  while (sockets.size() < 12) sockets.emplace_back(output, ledger);
  Endpoint tcp_peer;
  tcp_peer.transport = Transport::kWebSocket;
  const Bytes packet(kMaxIpPacketSize.bytes - tcp_peer.get_header_size().bytes);

  std::vector<int> packet_counts(30'000);  // By millisecond.
  for (int time_ms = 0; time_ms < std::ssize(packet_counts); ++time_ms) {
    const TimePoint now{1ms * time_ms};
    output.flush_owner_messages(now);
    while (output.get_burst_time(1) <= now) {
      ModelSocket& socket = sockets[random.draw_index(sockets.size())];
      // UDP viewers take whatever the sockets leave.
      const bool is_udp = socket.unsent_count >= 15 || random.draw_bernoulli(0.2);
      const DataSize size = output.send_burst(now, {is_udp ? Endpoint{} : tcp_peer, {}, packet}, 0);
      packet_counts[time_ms] += is_udp ? 1 : 0;
      if (is_udp) continue;
      ++socket.unsent_count;
      socket.account.add_message(size.bytes, size);
    }
    for (ModelSocket& socket : sockets) {
      packet_counts[time_ms] += socket.send_packets(time_ms, time_ms % 10'000 < 8500, random);
      if (time_ms % 10 != 0) continue;
      socket.update_account(time_ms);
      output.pace_reliable_overhead(socket.account.take_unpaced_size());
    }
  }
  int max_count = 0;
  for (auto start = packet_counts.begin(); start + 1000 <= packet_counts.end(); ++start)
    max_count = std::max(max_count, std::reduce(start, start + 1000));
  EXPECT_LE(kMaxIpPacketSize * max_count, kCap * 1s);
  EXPECT_GT(kMaxIpPacketSize * std::reduce(packet_counts.begin(), packet_counts.end()), kCap * 0.85 * 30s);
}

TEST(TcpAccountTest, TokenThatReadsNothingLeavesTheCapToOthersAndLosesItsOldConnections) {
  DiscardingOutput network;
  PacedOutput output(network);
  output.set_limit(TimePoint{}, kCap);
  TcpLedger ledger;
  TcpAccount viewer(output, ledger);
  viewer.set_token(2);
  viewer.set_committed_rate(DataRate::from_mbps(1));
  std::deque<TcpAccount> accounts;
  constexpr TcpSendState kStalledState{.unsent_size = 20'000};
  int closed_count = 0;
  for (TimePoint now{}; now < TimePoint{10s}; now += 10ms) {
    output.get_window().advance_time(now);
    TcpAccount& account = accounts.emplace_back(output, ledger);
    account.set_token(1);
    account.can_queue_burst() ? account.update_state(now, kStalledState) : accounts.pop_back();
    for (; !accounts.empty() && accounts.front().must_yield(now); ++closed_count) accounts.pop_front();
    // After 5 s, UDP viewers take 80% of the cap.
    if (now > TimePoint{5s}) output.get_window().add_sent_size(now, kCap * 8ms);
    ASSERT_TRUE(viewer.can_queue_burst());
    ASSERT_LE(output.get_window().get_queued_size(), kCap * 520ms);
    if (now < TimePoint{5s} || now > TimePoint{8s}) ASSERT_LE(output.get_burst_time(8), now);
  }
  EXPECT_GT(closed_count, 0);
}

// The parameter is the number of tokens that 24 viewers share.
class TcpAccountShareTest : public testing::TestWithParam<int> {
 protected:
  static constexpr int kViewerCount = 24;

  TcpAccountShareTest() {
    output.set_limit(TimePoint{}, kCap);
    for (int index = 0; index < kViewerCount; ++index)
      accounts.emplace_back(output, ledger).set_token(index % GetParam());
  }

  // Queues packets on the accounts in turn, until their tokens' limits or the window stop that.
  void fill_queues(DataRate total_committed_rate) {
    for (TcpAccount& account : accounts) account.set_committed_rate(total_committed_rate * (1.0 / kViewerCount));
    for (int index = 0; index < 10'000 && output.get_window().has_headroom(kMaxIpPacketSize); ++index) {
      TcpAccount& account = accounts[index % kViewerCount];
      if (account.can_queue_burst()) account.add_message(kMaxIpPacketSize.bytes, kMaxIpPacketSize);
    }
  }

  DiscardingOutput network;
  PacedOutput output{network};
  TcpLedger ledger;
  std::deque<TcpAccount> accounts;
};

// At 10% loss and a round trip of 300 ms, bytes stay unacknowledged for about 1 s.
TEST_P(TcpAccountShareTest, LossyViewersAtHalfOfTheCapCanUseAllHeadroom) {
  output.get_window().add_sent_size(TimePoint{}, kCap * 550ms);
  fill_queues(kCap * 0.5);
  EXPECT_LT(output.get_window().get_headroom(), kMaxIpPacketSize);
}

TEST_P(TcpAccountShareTest, UnreadBytesUnderSmallGrantsLeaveHalfOfTheCap) {
  fill_queues(kCap * 0.2);
  EXPECT_GT(output.get_window().get_headroom(), kCap * 450ms);
}

INSTANTIATE_TEST_SUITE_P(TokenCounts, TcpAccountShareTest, testing::Values(1, 4, 24));

TEST(TcpAccountTest, TokenWithALargeGrantLeavesTheRestOfTheCap) {
  DiscardingOutput network;
  PacedOutput output(network);
  output.set_limit(TimePoint{}, kCap);
  TcpLedger ledger;
  TcpAccount account(output, ledger);
  account.set_committed_rate(kCap * 0.7);
  for (int count = 0; count < 10'000 && account.can_queue_burst(); ++count)
    account.add_message(kMaxIpPacketSize.bytes, kMaxIpPacketSize);
  EXPECT_LE(account.get_queued_size(), kCap * 700ms + kMaxIpPacketSize);
}

TEST(TcpAccountTest, ViewerWithItsOwnTokenCanQueueRepeatedJobsInACongestedWindow) {
  DiscardingOutput network;
  PacedOutput output(network);
  output.set_limit(TimePoint{}, kCap);
  TcpLedger ledger;
  TcpAccount audience(output, ledger);
  audience.add_message((kCap * 700ms).bytes, {});
  ASSERT_TRUE(output.get_window().is_congested());
  constexpr DataRate kCommittedRate = DataRate::from_kbps(200);
  TcpAccount viewer(output, ledger);
  viewer.set_token(1);
  viewer.set_committed_rate(kCommittedRate);
  viewer.add_message((kCommittedRate * 1500ms).bytes, {});
  EXPECT_TRUE(viewer.can_queue_burst());
  viewer.add_message((kCommittedRate * 1s).bytes, {});
  EXPECT_FALSE(viewer.can_queue_burst());
}

TEST(TcpAccountTest, QueuedBytesAlsoHoldBackOutputWithoutMedia) {
  DiscardingOutput network;
  PacedOutput output(network);
  const TimePoint now{};
  output.set_limit(now, kCap);
  TcpLedger ledger;
  TcpAccount account(output, ledger);
  account.add_message(output.get_window().get_headroom().bytes, {});
  const Bytes message(100);
  output.send_owner_message(now, {}, message);
  output.send_handshake_reply(now, {}, message);
  output.send_unauthenticated_reply(now, {}, message);
  EXPECT_EQ(output.get_sent_size(), DataSize{});
  EXPECT_GT(output.get_control_time(), now);
  EXPECT_FALSE(output.has_budget(now, TrafficClass::kAuthenticated));
}

TEST(TcpAccountTest, OverheadFallsFromTheWorstLinksToTheMeasuredOne) {
  DiscardingOutput network;
  PacedOutput output(network);
  output.set_limit(TimePoint{}, kCap);
  TcpLedger ledger;
  TcpAccount account(output, ledger);
  account.update_state(TimePoint{}, {.ip_size_ratio = 1.036, .min_rtt = 20ms});
  EXPECT_NEAR(account.compute_overhead_ratio(), 0.21, 0.01);
  account.update_state(TimePoint{}, {.sent_ip_size = {10'000'000}, .ip_size_ratio = 1.036, .min_rtt = 20ms});
  EXPECT_NEAR(account.compute_overhead_ratio(), 0.09, 0.01);
}

}  // namespace
}  // namespace braidcast
