// What a server does with a QUIC packet before it has a connection for it.
#pragma once

#include <optional>

#include "common/endpoint.h"
#include "protocol/receive_queue.h"

namespace braidcast {

// The first 8 bytes of a connection ID, which is the size of a server's own. A server keeps the client's choice of the
// first byte, which selects the thread.
using QuicConnectionId = ByteArray<8>;

inline constexpr std::uint32_t kQuicVersion = 1;
inline constexpr std::size_t kMinInitialDatagramSize = 1200;  // RFC 9000, Section 14.1.

// The first byte of a Braidcast message is below QUIC's fixed bit, so both share a port.
inline bool is_quic_packet(ByteView packet) { return !packet.empty() && packet[0] >= kMinQuicShortHeaderByte; }
inline bool has_long_header(ByteView packet) { return packet[0] >= kMinQuicLongHeaderByte; }

// A client's first packet.
struct InitialPacket {
  std::uint32_t version = 0;
  Bytes source_id;
  Bytes destination_id;
  Bytes token;
  Bytes original_destination_id;  // From a valid Retry token, which proves the source address. Otherwise empty.
};

enum class EncryptionLevel : std::uint8_t { kInitial, kHandshake, kApplication };
inline constexpr std::array kEncryptionLevels{EncryptionLevel::kInitial, EncryptionLevel::kHandshake,
                                              EncryptionLevel::kApplication};

// The unprotected fields of a packet with a long header.
struct LongHeader {
  std::optional<EncryptionLevel> level;  // 0-RTT has none, because a server never accepts it.
  std::size_t number_offset = 0;
  std::size_t packet_size = 0;
};

// Reads the first of the packets in `datagram`.
std::optional<LongHeader> parse_long_header(ByteView datagram);
std::optional<QuicConnectionId> parse_destination_id(ByteView packet);
std::optional<InitialPacket> parse_initial_packet(TimePoint now, const Secret& token_secret, const Endpoint& source,
                                                  ByteView packet);
QuicConnectionId generate_connection_id(std::uint8_t first_byte);

// Whether `datagram` could start a connection of another version. See RFC 9000, Section 5.2.2.
bool has_unsupported_version(ByteView datagram);
// Requires has_unsupported_version. The result is smaller than `datagram`.
Bytes encode_version_negotiation(ByteView datagram);

// RFC 9000, Section 8.1.2.
Bytes encode_retry(TimePoint now, const Secret& token_secret, const Endpoint& source, const InitialPacket& initial);
// RFC 9000, Section 10.3. It is smaller than the packet that it answers, and empty if that is too small.
Bytes encode_stateless_reset(const Secret& reset_secret, const QuicConnectionId& id, std::size_t packet_size);
ByteArray<16> derive_reset_token(const Secret& reset_secret, const QuicConnectionId& id);

}  // namespace braidcast
