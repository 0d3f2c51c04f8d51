#pragma once

#include "webtransport/quic_packets.h"

namespace braidcast {

// The output of a QuicConnection.
class QuicObserver {
 public:
  virtual ~QuicObserver() = default;

  // These four may only open and write streams. A reset stream also ends with `is_last`.
  virtual void handle_application_keys() = 0;
  virtual void handle_stream_data(std::int64_t stream_id, ByteView bytes, bool is_last) = 0;
  virtual void handle_connection_id(QuicConnectionId id, bool is_added) = 0;
  // The peer has proven that it receives at a new address.
  virtual void handle_migration(const Endpoint& peer) = 0;

  // May send datagrams.
  virtual void handle_datagram(ByteView payload) = 0;
  // As in TunnelOutput.
  virtual std::uint8_t* get_send_buffer() = 0;
  // UDP payloads of `segment_size` bytes each, of which the last may be shorter. They fit one UDP_SEGMENT message.
  // Without `has_datagrams`, they carry only QUIC's own frames.
  virtual void send_packets(TimePoint now, const Endpoint& destination, ByteView packets, std::size_t segment_size,
                            bool has_datagrams) = 0;
};

}  // namespace braidcast
