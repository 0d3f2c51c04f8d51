#include "runtime/host/tunnel_host.h"

#include "runtime/host/node_host.h"
#include "runtime/loop/clock.h"
#include "webtransport/quic_packets.h"

namespace braidcast {

TunnelHost::TunnelHost(NodeHost& host, const TunnelFactory& make_tunnel, DatagramHandler handle_datagram)
    : host_(host),
      handle_datagram_(std::move(handle_datagram)),
      tunnel_(make_tunnel(*this)),
      timer_(host.get_loop(), [this] {
        tunnel_->process_timeouts(advance_clock(read_clock()));
        timer_.set_deadline(tunnel_->get_next_timeout());
      }) {}

bool TunnelHost::receive_packet(TimePoint now, const Datagram& packet) {
  if (has_message_type(packet.payload, MessageType::kHello) && tunnel_->has_peer(packet.source))
    tunnel_->release_peer(advance_clock(now), packet.source);
  if (!is_quic_packet(packet.payload)) return false;
  receive_time_ = now;
  const bool is_handshake = has_long_header(packet.payload);
  if (is_handshake) handshake_time_ -= read_thread_cpu_time();
  tunnel_->receive_packet(advance_clock(now), packet);
  if (is_handshake) handshake_time_ += read_thread_cpu_time();
  if (is_handshake && tunnel_->has_waiting_handshake()) host_.get_handshake_scheduler().schedule_source(*this);
  timer_.set_deadline(tunnel_->get_next_timeout());
  return true;
}

bool TunnelHost::run_handshake(TimePoint now, TrafficClass traffic_class) {
  if (!tunnel_->run_handshake(advance_clock(now), traffic_class)) return false;
  // The packets that complete a handshake must not wait in the socket while further ones begin.
  const Duration previous_time = handshake_time_;
  host_.receive_handshake_datagrams();
  handshake_time_ = previous_time;
  timer_.set_deadline(tunnel_->get_next_timeout());
  return true;
}

bool TunnelHost::send_burst(const Burst& burst) {
  if (!tunnel_->has_peer(burst.destination)) return false;
  tunnel_->send_burst(advance_clock(read_clock()), burst);
  timer_.set_deadline(tunnel_->get_next_timeout());
  return true;
}

std::uint8_t* TunnelHost::get_send_buffer() {
  std::uint8_t* const slot = host_.find_message_slot();
  return slot != nullptr ? slot : TunnelOutput::get_send_buffer();
}

void TunnelHost::send_segments(const Endpoint& destination, ByteView datagrams, std::size_t segment_size) {
  host_.send_segments(destination, datagrams, segment_size);
}

}  // namespace braidcast
