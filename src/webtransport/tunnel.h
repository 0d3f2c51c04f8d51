// Carries a node's datagrams in WebTransport sessions, one datagram in one QUIC packet. Performs no I/O.
#pragma once

#include <absl/container/inlined_vector.h>

#include <bit>

#include "protocol/node.h"
#include "webtransport/handshake_order.h"

namespace braidcast {

// The limit of one UDP_SEGMENT message. With its headers it must stay below 64 kB, or the kernel segments it in
// software. The longest burst fits if the peer's connection ID is empty, as Chromium's is.
inline constexpr std::size_t kMaxSegmentedSize = 65'468;

class TunnelOutput {
 public:
  virtual ~TunnelOutput() = default;

  // Returns kMaxSegmentedSize bytes in which to build the argument of the next send_segments.
  virtual std::uint8_t* get_send_buffer() {
    thread_local Bytes buffer(kMaxSegmentedSize);
    return buffer.data();
  }
  // Sends UDP payloads of `segment_size` bytes each, of which the last may be shorter.
  virtual void send_segments(const Endpoint& destination, ByteView datagrams, std::size_t segment_size) = 0;
  // Passes a datagram from a session to the node, which may call send_burst in return.
  virtual void deliver_datagram(const Datagram& datagram) = 0;
};

// `now` must be non-decreasing across all calls.
class Tunnel : public HandshakeSource {
 public:
  // A client computes its handshakes at once.
  [[nodiscard]] bool has_waiting_handshake() const override { return false; }
  bool run_handshake(TimePoint /*now*/, TrafficClass /*traffic_class*/) override { return false; }

  // A hint that the QUIC packets among `packets` will be received next.
  virtual void prefetch_sessions(std::span<const Datagram> /*packets*/) const {}
  // Requires is_quic_packet.
  virtual void receive_packet(TimePoint now, const Datagram& packet) = 0;
  // Whether send_burst carries the datagrams for `destination`.
  [[nodiscard]] virtual bool has_peer(const Endpoint& destination) const = 0;
  // Another client may have got the address `source`, so a session that has left it must no longer be known by it.
  virtual void release_peer(TimePoint /*now*/, const Endpoint& /*source*/) {}
  virtual void send_burst(TimePoint now, const Burst& burst) = 0;
  virtual void process_timeouts(TimePoint now) = 0;
  [[nodiscard]] virtual TimePoint get_next_timeout() const = 0;
};

inline absl::InlinedVector<ByteView, kPacketsPerPart + 1> list_datagrams(const Burst& burst) {
  absl::InlinedVector<ByteView, kPacketsPerPart + 1> datagrams;
  for (const PacketSelection& selection : burst.selections) {
    for (PacketMask packets = selection.packets; packets != 0; packets &= packets - 1) {
      datagrams.push_back(selection.part->get_packets(std::countr_zero(packets), 1));
    }
  }
  if (!burst.message.empty()) datagrams.push_back(burst.message);
  return datagrams;
}

}  // namespace braidcast
