#pragma once

#include <sys/socket.h>

#include <vector>

#include "protocol/node.h"
#include "runtime/socket_address.h"
#include "runtime/udp_socket.h"

namespace braidcast {

// Collects bursts for one sendmmsg call. Each burst is one UDP_SEGMENT message whose iovecs point into the parts, so
// the kernel makes the only copy of the media.
class SendBatch {
 public:
  SendBatch();

  // Copies `burst.message` and references the parts, which must stay alive until the batch is sent. Requires
  // !is_full(), and the same `socket` for all bursts of a batch.
  void add_burst(const UdpSocket& socket, const Burst& burst);

  // Empties the batch. Returns the number of bursts that the kernel refused; to the protocol they are lost packets.
  int send_bursts(UdpSocket& socket);

  [[nodiscard]] bool is_empty() const { return message_count_ == 0; }
  [[nodiscard]] bool is_full() const { return message_count_ == kMessageCapacity; }
  [[nodiscard]] bool references_parts() const { return references_parts_; }

 private:
  static constexpr int kMessageCapacity = 64;

  struct Slot {
    SocketAddress destination;
    bool is_segmented;
    bool has_source;
    // The source address, if any, and then UDP_SEGMENT, if any.
    alignas(cmsghdr) ByteArray<CMSG_SPACE(sizeof(in6_pktinfo)) + CMSG_SPACE(sizeof(std::uint16_t))> control;

    void write_control(msghdr& header, const UdpSocket& socket);
  };

  std::vector<Slot> slots_;
  std::vector<mmsghdr> messages_;
  int message_count_ = 0;
  bool references_parts_ = false;
  // Both are reserved for a full batch, so pointers into them stay valid.
  std::vector<iovec> buffers_;
  Bytes copied_messages_;
};

}  // namespace braidcast
