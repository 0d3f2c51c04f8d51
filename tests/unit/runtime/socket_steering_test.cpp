#include "runtime/udp/socket_steering.h"

#include <gtest/gtest.h>
#include <poll.h>

#include "common/random.h"
#include "protocol/receive_queue.h"
#include "runtime/udp/receive_batch.h"

namespace braidcast {
namespace {

TEST(SocketSteeringTest, SelectsTheQueueOfClassifyDatagram) {
  constexpr int kThreadCount = 3;
  const SocketConfig config{.local_endpoint = Endpoint::from_ipv4(0x7F000001, 0)};
  const UdpSocket sender(config);
  std::vector<UdpSocket> sockets;
  sockets.emplace_back(config);
  while (sockets.size() < kThreadCount * kReceiveQueues.size())
    sockets.push_back(sockets.front().open_receive_queue(config, kClientBufferSize));
  attach_steering_program(sockets.front(), kThreadCount);
  const SocketAddress address = to_socket_address(sockets.front().get_local_endpoint(), AF_INET);

  ReceiveBatch batch;
  Random random(1);
  for (int index = 0; index < 4000; ++index) {
    Bytes payload(1 + random.draw_index(28));
    for (std::uint8_t& byte : payload) byte = static_cast<std::uint8_t>(random.draw_bits());
    if (index % 2 == 0) payload[0] %= 10;
    const auto queue_index = static_cast<std::size_t>(classify_datagram(payload));
    const std::size_t id_offset = payload[0] >= kMinQuicLongHeaderByte             ? kQuicLongHeaderIdOffset
                                  : payload[0] >= kMinQuicShortHeaderByte          ? 1
                                  : has_message_type(payload, MessageType::kHello) ? 10
                                                                                   : 5;
    const std::size_t thread_index = queue_index == 0 ? 0 : payload[id_offset] % kThreadCount;
    const UdpSocket& expected_socket = sockets[thread_index * kReceiveQueues.size() + queue_index];

    sendto(sender.get_descriptor(), payload.data(), payload.size(), 0, &address.generic, sizeof address);
    pollfd descriptor{.fd = expected_socket.get_descriptor(), .events = POLLIN};
    ASSERT_EQ(poll(&descriptor, 1, 5000), 1) << format_hex(payload);
    ASSERT_EQ(batch.receive_datagrams(expected_socket).size(), 1U);
  }
}

}  // namespace
}  // namespace braidcast
