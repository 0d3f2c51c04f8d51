// One QUIC connection with the DATAGRAM extension of RFC 9221, on ngtcp2. It performs no I/O and reads no clock.
#pragma once

#include "common/endpoint.h"
#include "webtransport/http3_acceptor.h"
#include "webtransport/quic_packets.h"
#include "webtransport/tls_context.h"

namespace braidcast {

class QuicObserver {
 public:
  virtual ~QuicObserver() = default;

  // These four run inside ngtcp2. They may only open and write streams. A reset stream also ends with `is_last`.
  virtual void handle_application_keys() = 0;
  virtual void handle_stream_data(std::int64_t stream_id, ByteView bytes, bool is_last) = 0;
  virtual void handle_connection_id(QuicConnectionId id, bool is_added) = 0;
  // The peer has proven that it receives at a new address.
  virtual void handle_migration(const Endpoint& /*peer*/) {}

  virtual void handle_datagram(ByteView payload) = 0;
  // UDP payloads of `segment_size` bytes each, of which the last may be shorter. They fit one UDP_SEGMENT message.
  // Without `has_datagrams`, they carry only QUIC's own frames.
  virtual void send_packets(TimePoint now, const Endpoint& destination, ByteView packets, std::size_t segment_size,
                            bool has_datagrams) = 0;
};

class QuicConnection {
 public:
  // A server passes the client's first packet as `initial`, and then also to receive_packet. A client passes null.
  QuicConnection(TimePoint now, const TlsContext& tls, const Secret& reset_secret, const Endpoint& peer,
                 const InitialPacket* initial, QuicObserver& observer);
  ~QuicConnection();

  // Replies are sent by the next call of process_timeouts or send_datagrams.
  void receive_packet(TimePoint now, const Endpoint& source, ByteView packet);
  void process_timeouts(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

  // Returns std::nullopt if the peer allows no further stream.
  std::optional<std::int64_t> open_stream(bool is_bidirectional);
  void write_stream(StreamData data);
  // Sends `prefix` and one of `payloads` in each packet, at once. What cannot be sent is lost, as on a network.
  void send_datagrams(TimePoint now, ByteView prefix, std::span<const ByteView> payloads);
  // Firefox keeps only 10 datagrams of one read, and UDP_GRO makes a whole burst one read on a fast link. From now on
  // every tenth packet is a byte shorter, which ends the coalescing, at the price of a message per ten packets.
  void limit_coalescing();

  void close_connection(TimePoint now, Http3Error reason);
  [[nodiscard]] bool is_closed() const;
  // It has closed because its first packet did not begin the ClientHello, and the server must send a Retry.
  [[nodiscard]] bool needs_retry() const;
  // The bytes that ngtcp2 has allocated for it. The peer's frames can raise that without a limit.
  [[nodiscard]] std::size_t get_memory_size() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace braidcast
