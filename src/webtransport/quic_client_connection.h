// The client side of a QUIC connection with the DATAGRAM extension of RFC 9221, for tests and load generation. Every
// packet passes through ngtcp2, so it checks the server's own packet code. It performs no I/O and reads no clock.
#pragma once

#include "common/endpoint.h"
#include "webtransport/client_ack_policy.h"
#include "webtransport/tls_context.h"

namespace braidcast {

class QuicClientObserver {
 public:
  virtual ~QuicClientObserver() = default;

  // Runs inside ngtcp2, and may only call write_new_stream.
  virtual void handle_stream_data(std::int64_t stream_id, ByteView bytes) = 0;
  virtual void handle_datagram(ByteView payload, TimePoint arrival_time) = 0;
  virtual void send_packet(ByteView packet) = 0;
};

class QuicClientConnection {
 public:
  QuicClientConnection(TimePoint now, const TlsContext& tls, ClientProfile profile, QuicClientObserver& observer);
  ~QuicClientConnection();

  // `arrival_time` is as in Datagram.
  void receive_packet(TimePoint now, ByteView packet, TimePoint arrival_time);
  void process_timeouts(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

  // Does nothing if the peer allows no further stream.
  void write_new_stream(bool is_bidirectional, Bytes bytes);
  // Sends at once. What cannot be sent is lost, as on a network.
  void send_datagram(TimePoint now, ByteView prefix, ByteView payload);
  [[nodiscard]] bool is_closed() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace braidcast
