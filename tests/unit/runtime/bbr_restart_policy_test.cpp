#include "runtime/transport/bbr_restart_policy.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include "runtime/transport/tcp_socket.h"

namespace braidcast {
namespace {

constexpr DataSize kBurstSize = kMaxIpPacketSize * kPacketsPerPart;
// As measured on a link of 20 Mbit/s with 10% loss.
constexpr TcpSendState kDecayedState{.min_rtt = 302ms,
                                     .smoothed_rtt = 306ms,
                                     .pacing_rate = DataRate::from_mbps(1.5),
                                     .congestion_window_size = {130'000}};

TEST(BbrRestartPolicyTest, RestartsOnlyIfPacingDelaysTheBurstOnAPathWithoutAQueue) {
  EXPECT_TRUE(BbrRestartPolicy().check_burst({}, kDecayedState, kBurstSize));
  EXPECT_FALSE(BbrRestartPolicy().check_burst({}, kDecayedState, kMaxIpPacketSize * 8));
  EXPECT_FALSE(BbrRestartPolicy().check_burst({}, {}, kBurstSize));
  const std::array<void (*)(TcpSendState&), 4> changes{
      [](TcpSendState& state) { state.smoothed_rtt = 400ms; }, [](TcpSendState& state) { state.is_in_recovery = true; },
      [](TcpSendState& state) { state.pacing_rate = DataRate::from_mbps(10); },
      [](TcpSendState& state) { state.congestion_window_size = {14'000}; }};
  for (std::size_t index = 0; index < changes.size(); ++index) {
    TcpSendState state = kDecayedState;
    changes[index](state);
    EXPECT_FALSE(BbrRestartPolicy().check_burst({}, state, kBurstSize)) << index;
  }
}

TEST(BbrRestartPolicyTest, QueueSuspendsRestartsForFiveSeconds) {
  BbrRestartPolicy policy;
  TcpSendState queued_state = kDecayedState;
  queued_state.smoothed_rtt = 400ms;
  EXPECT_FALSE(policy.check_burst(TimePoint{1s}, queued_state, kBurstSize));
  EXPECT_FALSE(policy.check_burst(TimePoint{5s}, kDecayedState, kBurstSize));
  EXPECT_TRUE(policy.check_burst(TimePoint{7s}, kDecayedState, kBurstSize));
}

TEST(BbrRestartPolicyTest, KeepsTheSocketsAlgorithm) {
  for (const std::string_view algorithm : {"reno", "cubic", "bbr"}) {
    const FileDescriptor descriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    // The kernel may lack or forbid an algorithm.
    if (setsockopt(descriptor.get(), IPPROTO_TCP, TCP_CONGESTION, algorithm.data(), algorithm.size()) != 0) continue;
    restart_bbr(descriptor.get(), 300ms);
    std::array<char, 16> name{};
    socklen_t size = name.size() - 1;
    ASSERT_EQ(getsockopt(descriptor.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), &size), 0);
    EXPECT_EQ(name.data(), algorithm);
  }
}

}  // namespace
}  // namespace braidcast
