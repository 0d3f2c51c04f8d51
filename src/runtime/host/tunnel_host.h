#pragma once

#include "runtime/loop/event_loop.h"
#include "webtransport/tunnel.h"

namespace braidcast {

class NodeHost;

using TunnelFactory = std::function<std::unique_ptr<Tunnel>(TunnelOutput&)>;

// Connects a Tunnel to the socket and the node of a NodeHost, and runs its timer.
class TunnelHost : private TunnelOutput, private HandshakeSource {
 public:
  using DatagramHandler = std::function<void(TimePoint, const Datagram&)>;

  TunnelHost(NodeHost& host, const TunnelFactory& make_tunnel, DatagramHandler handle_datagram);

  void prefetch_sessions(std::span<const Datagram> packets) const { tunnel_->prefetch_sessions(packets); }
  // Both return false if their argument is not for the tunnel.
  bool receive_packet(TimePoint now, const Datagram& packet);
  bool send_burst(const Burst& burst);
  // The processor time of the packets with a long header, apart from that in the HandshakeScheduler.
  [[nodiscard]] Duration get_handshake_time() const { return handshake_time_; }

 private:
  [[nodiscard]] bool has_waiting_handshake() const override { return tunnel_->has_waiting_handshake(); }
  bool run_handshake(TimePoint now, TrafficClass traffic_class) override;
  std::uint8_t* get_send_buffer() override;
  void send_segments(const Endpoint& destination, ByteView datagrams, std::size_t segment_size) override;
  void deliver_datagram(const Datagram& datagram) override { handle_datagram_(receive_time_, datagram); }
  TimePoint advance_clock(TimePoint now) { return tunnel_time_ = std::max(tunnel_time_, now); }

  NodeHost& host_;
  DatagramHandler handle_datagram_;
  std::unique_ptr<Tunnel> tunnel_;
  Timer timer_;
  // The node's time, which a batch of datagrams may share, and the tunnel's, which a send in between advances.
  TimePoint receive_time_;
  TimePoint tunnel_time_;
  Duration handshake_time_{};
};

}  // namespace braidcast
