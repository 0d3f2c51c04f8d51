#pragma once

#include <sys/socket.h>

#include <vector>

#include "protocol/node.h"
#include "runtime/address/socket_address.h"
#include "runtime/udp/udp_socket.h"

namespace braidcast {

// Collects bursts for one sendmmsg call. Each burst is one UDP_SEGMENT message whose iovecs point into the parts, so
// the kernel makes the only copy of the media. A socket's ZeroCopyArena or PacketRing takes the bursts that it can.
class SendBatch {
 public:
  SendBatch();

  // Copies `burst.message` and references the parts, which must stay alive until the batch is sent. Requires
  // !is_full(), and the same `socket` for all bursts of a batch. Successive copies of a lone message become one
  // UDP_SEGMENT message, so the padding of a probe train leaves as fast as media does.
  void add_burst(const UdpSocket& socket, const Burst& burst);
  // References `datagrams`: at most 64 of `segment_size`, of which the last may be shorter. Requires the same.
  void add_datagrams(const UdpSocket& socket, const Endpoint& destination, ByteView datagrams,
                     std::size_t segment_size);

  // Empties the batch. Returns the number of bursts that the kernel refused; to the protocol they are lost packets.
  int send_bursts(UdpSocket& socket);

  [[nodiscard]] bool is_full() const { return message_count_ == kMessageCapacity; }
  [[nodiscard]] bool references_parts() const { return references_parts_; }

 private:
  static constexpr int kMessageCapacity = 64;

  struct Slot {
    SocketAddress destination;
    std::uint16_t segment_size;  // 0 for a single datagram.
    bool has_source;
    bool is_zero_copy;
    // The source address, if any, and then UDP_SEGMENT, if any.
    alignas(cmsghdr) ByteArray<CMSG_SPACE(sizeof(in6_pktinfo)) + CMSG_SPACE(sizeof(std::uint16_t))> control;

    void write_control(msghdr& header, const UdpSocket& socket);
  };

  // Returns whether `burst` repeats the last message, and has been added to it.
  bool append_copy(const Burst& burst);
  // Returns whether `burst` is a Request that has been added to the jumbo datagram of the last message.
  bool append_request(const Burst& burst);
  // Adds the message that consists of `buffers_` from `first_buffer_index` on.
  void add_message(const UdpSocket& socket, const Endpoint& destination, std::size_t first_buffer_index,
                   std::size_t segment_size, bool is_zero_copy);
  // Sends one or more messages from `index` on, and returns how many. If it returns 0, errno is set.
  int send_messages(UdpSocket& socket, int index);

  std::vector<Slot> slots_;
  std::vector<mmsghdr> messages_;
  int message_count_ = 0;
  bool references_parts_ = false;
  // Both are reserved for a full batch, so pointers into them stay valid.
  std::vector<iovec> buffers_;
  Bytes copied_messages_;
  ByteView last_lone_message_;  // In `copied_messages_`. Empty unless the last message consists of its copies.
  std::size_t last_request_size_ =
      0;  // 0 unless the last message ends with a lone Request, as `copied_messages_` does.
  std::size_t referenced_copy_size_ = 0;  // The prefix of `copied_messages_` that `messages_` refer to.
};

// Sends one message at once, as SendBatch::add_datagrams. Returns whether the kernel accepted it.
bool send_segmented_message(UdpSocket& socket, const Endpoint& destination, ByteView datagrams,
                            std::size_t segment_size);

}  // namespace braidcast
