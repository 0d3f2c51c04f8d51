#pragma once

#include <sys/socket.h>

#include <optional>
#include <span>
#include <vector>

#include "protocol/node.h"
#include "runtime/address/socket_address.h"
#include "runtime/udp/udp_socket.h"

namespace braidcast {

// The buffers of one recvmmsg call. All sockets of a thread share them, so that they stay in the cache.
class ReceiveBatch {
 public:
  static constexpr int kMessageCapacity = 64;

  ReceiveBatch();

  // Returns waiting datagrams, with coalesced (UDP_GRO) and jumbo ones split. They are valid until the next call.
  std::span<const Datagram> receive_datagrams(const UdpSocket& socket, int max_count = kMessageCapacity);

  // A hint that the next call returns `message_count` short messages. Each has its own page, whose misses would
  // otherwise follow one another in the kernel's copies.
  void prefetch_slots(int message_count) const;

  [[nodiscard]] int get_message_count() const { return message_count_; }
  // Whether the last call filled the batch, so that more datagrams may be waiting.
  [[nodiscard]] bool is_full() const { return message_count_ == max_count_; }

 private:
  struct Slot {
    SocketAddress source;
    iovec buffer;
    alignas(cmsghdr)
        ByteArray<CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timeval)) + CMSG_SPACE(sizeof(in6_pktinfo))> control;
  };

  void split_message(mmsghdr& message, const Slot& slot, const UdpSocket& socket);

  std::unique_ptr<std::uint8_t[]> payloads_;
  std::vector<Slot> slots_;
  std::vector<mmsghdr> messages_;
  int message_count_ = kMessageCapacity;
  int max_count_ = kMessageCapacity;
  std::vector<Datagram> datagrams_;
  std::optional<Duration> unix_time_offset_;  // Read once per batch that has timestamps.
};

}  // namespace braidcast
