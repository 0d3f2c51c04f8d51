#pragma once

#include <sys/uio.h>

#include "common/memory_mapping.h"
#include "runtime/udp/route_cache.h"

namespace braidcast {

// Sends UDP messages as Ethernet frames through a PACKET_TX_RING; see packet(7). The device or its driver segments
// them.
class PacketRing {
 public:
  // Throws UserError if `device` is not an Ethernet device with a sufficient MTU, or without CAP_NET_RAW.
  explicit PacketRing(const std::string& device);

  // Copies the message into the ring, or returns false if it must be sent through a socket. A wildcard address in
  // `source` stands for that of the route. `segment_size` is 0 for a single datagram.
  bool add_message(TimePoint now, Endpoint source, const Endpoint& destination, std::span<const iovec> buffers,
                   std::uint16_t segment_size);
  // Hands the added messages to the device.
  void flush_messages();

 private:
  int device_index_;
  MacAddress device_address_{};
  FileDescriptor socket_;
  MemoryMapping slots_;
  RouteCache routes_;
  std::size_t slot_index_ = 0;
  int unflushed_count_ = 0;
  bool is_rejected_ = false;
};

}  // namespace braidcast
