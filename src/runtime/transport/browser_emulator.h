#pragma once

#include <algorithm>

#include "runtime/host/node_decorator.h"
#include "runtime/loop/clock.h"
#include "webtransport/quic_packets.h"
#include "webtransport/webtransport_client.h"

namespace braidcast {

// Carries a viewer's datagrams in WebTransport sessions. As a decorator, it can run behind an emulated link, whose
// losses and delays then cause the acknowledgements that they would in a browser.
class BrowserEmulator : public NodeDecorator, private TunnelOutput {
 public:
  BrowserEmulator(NodeOutput& output, ClientProfile profile) : NodeDecorator(output), client_(*this, profile) {}

  void receive_datagram(TimePoint now, const Datagram& datagram) override {
    if (is_quic_packet(datagram.payload)) client_.receive_packet(advance_clock(now), datagram);
  }

  void process_timeouts(TimePoint now) override {
    if (NodeDecorator::get_next_timeout() <= advance_clock(now)) NodeDecorator::process_timeouts(now_);
    client_.process_timeouts(now_);
  }

  [[nodiscard]] TimePoint get_next_timeout() const override {
    return std::min(NodeDecorator::get_next_timeout(), client_.get_next_timeout());
  }

  void begin_shutdown(TimePoint now) override { NodeDecorator::begin_shutdown(advance_clock(now)); }
  void send_burst(const Burst& burst) override { client_.send_burst(now_, burst); }

 private:
  TimePoint advance_clock(TimePoint now) { return now_ = std::max(now_, now); }

  // A client sends single packets.
  void send_segments(const Endpoint& destination, ByteView packet, std::size_t /*segment_size*/) override {
    NodeDecorator::send_burst({destination, {}, packet});
  }

  void deliver_datagram(const Datagram& datagram) override { NodeDecorator::receive_datagram(now_, datagram); }

  WebTransportClient client_;
  TimePoint now_ = read_clock();
};

}  // namespace braidcast
