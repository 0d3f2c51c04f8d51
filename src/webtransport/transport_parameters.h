// RFC 9000, Section 18, as a server sends and receives them.
#pragma once

#include "common/time.h"
#include "webtransport/quic_frames.h"
#include "webtransport/quic_packets.h"

namespace braidcast {

// Never raised, so they bound what a peer can make a server buffer. Media travels in datagrams.
inline constexpr std::uint64_t kMaxStreamDataSize = 16'384;  // Of all streams together.
inline constexpr std::uint64_t kMaxPeerStreamCount = 8;      // Of each type.
inline constexpr std::size_t kMaxActiveIdCount = 2;
inline constexpr std::size_t kMaxReceivedDatagramSize = 1500;
// Many ACK frames then join a burst. A client adds it to its probe timeout, and takes three of those to finish a close.
inline constexpr Duration kMaxAckDelay = 100ms;
inline constexpr Duration kMaxQuicIdleTimeout = 30s;

// The drafts of the ACK_FREQUENCY frame differ in its last field.
enum class AckFrequencyFormat : std::uint8_t { kUnsupported, kIgnoreOrder, kReorderingThreshold };

// What the peer lets a server send on streams.
struct StreamLimits {
  std::uint64_t max_data_size = 0;
  std::uint64_t max_request_stream_size = 0;
  std::uint64_t max_unidirectional_stream_size = 0;
  std::uint64_t max_unidirectional_stream_count = 0;
};

struct PeerParameters {
  std::uint64_t max_udp_payload_size = kMinInitialDatagramSize;
  std::uint64_t max_datagram_frame_size = 0;
  Duration idle_timeout = kMaxQuicIdleTimeout;  // The lower of both sides.
  Duration max_ack_delay{};
  int ack_delay_exponent = 0;
  AckFrequencyFormat ack_frequency_format = AckFrequencyFormat::kUnsupported;
  StreamLimits stream_limits;
};

Bytes encode_server_parameters(const InitialPacket& initial, const QuicConnectionId& id, const Secret& reset_secret);
// `source_id` is that of the client's first packet.
QuicError decode_peer_parameters(ByteView input, ByteView source_id, PeerParameters& result);

}  // namespace braidcast
