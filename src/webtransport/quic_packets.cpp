#include "webtransport/quic_packets.h"

#include <gnutls/crypto.h>

#include <algorithm>

#include "webtransport/gnutls_support.h"
#include "webtransport/ngtcp2_support.h"

namespace braidcast {
namespace {

constexpr ngtcp2_duration kRetryTokenLifetime = 10 * NGTCP2_SECONDS;
constexpr std::size_t kMaxRetrySize = 256;
// From this size on, it looks like any other packet.
constexpr std::size_t kMaxStatelessResetSize = 43;

Bytes copy_id(const ngtcp2_cid& id) { return {id.data, id.data + id.datalen}; }

}  // namespace

std::optional<LongHeader> parse_long_header(ByteView datagram) {
  ngtcp2_pkt_hd header{};
  const ngtcp2_ssize size = ngtcp2_pkt_decode_hd_long(&header, datagram.data(), datagram.size());
  if (size < 0 || header.version != kQuicVersion || header.type == NGTCP2_PKT_RETRY ||
      (header.flags & NGTCP2_PKT_FLAG_FIXED_BIT_CLEAR) != 0 || header.len > datagram.size() - size) {
    return std::nullopt;
  }
  LongHeader result{.number_offset = static_cast<std::size_t>(size), .packet_size = size + header.len};
  if (header.type == NGTCP2_PKT_INITIAL) result.level = EncryptionLevel::kInitial;
  if (header.type == NGTCP2_PKT_HANDSHAKE) result.level = EncryptionLevel::kHandshake;
  return result;
}

std::optional<QuicConnectionId> parse_destination_id(ByteView packet) {
  QuicConnectionId id;
  const std::size_t offset = has_long_header(packet) ? kQuicLongHeaderIdOffset : kQuicShortHeaderIdOffset;
  if (packet.size() < offset + id.size() || (has_long_header(packet) && packet[offset - 1] < id.size()))
    return std::nullopt;
  std::copy_n(&packet[offset], id.size(), id.begin());
  return id;
}

std::optional<InitialPacket> parse_initial_packet(TimePoint now, const Secret& token_secret, const Endpoint& source,
                                                  ByteView packet) {
  ngtcp2_pkt_hd header{};
  if (ngtcp2_accept(&header, packet.data(), packet.size()) != 0 || header.version != kQuicVersion) return std::nullopt;
  InitialPacket initial{header.version, copy_id(header.scid), copy_id(header.dcid)};
  const sockaddr_in6 address = to_ngtcp2_address(source);
  ngtcp2_cid original_id{};
  if (header.tokenlen > 0 && ngtcp2_crypto_verify_retry_token2(
                                 &original_id, header.token, header.tokenlen, token_secret.data(), token_secret.size(),
                                 header.version, reinterpret_cast<const sockaddr*>(&address), sizeof address,
                                 &header.dcid, kRetryTokenLifetime, to_timestamp(now)) == 0) {
    initial.token.assign(header.token, header.token + header.tokenlen);
    initial.original_destination_id = copy_id(original_id);
  }
  return initial;
}

QuicConnectionId generate_connection_id(std::uint8_t first_byte) {
  QuicConnectionId id;
  check_gnutls_status(gnutls_rnd(GNUTLS_RND_RANDOM, id.data(), id.size()));
  id[0] = first_byte;
  return id;
}

bool has_unsupported_version(ByteView datagram) {
  if (datagram.size() < kMinInitialDatagramSize || !has_long_header(datagram)) return false;
  // ngtcp2's own test also accepts version 2. Version 0 is a Version Negotiation packet, which gets no answer.
  ngtcp2_version_cid header{};
  const int status = ngtcp2_pkt_decode_version_cid(&header, datagram.data(), datagram.size(), 0);
  return (status == 0 || status == NGTCP2_ERR_VERSION_NEGOTIATION) && header.version != 0 &&
         header.version != kQuicVersion;
}

Bytes encode_version_negotiation(ByteView datagram) {
  ngtcp2_version_cid header{};
  ngtcp2_pkt_decode_version_cid(&header, datagram.data(), datagram.size(), 0);
  Bytes packet(kMinInitialDatagramSize);
  const ngtcp2_ssize size = ngtcp2_pkt_write_version_negotiation(
      packet.data(), packet.size(), 0, header.scid, header.scidlen, header.dcid, header.dcidlen, &kQuicVersion, 1);
  packet.resize(std::max<ngtcp2_ssize>(size, 0));
  return packet;
}

Bytes encode_retry(TimePoint now, const Secret& token_secret, const Endpoint& source, const InitialPacket& initial) {
  const sockaddr_in6 address = to_ngtcp2_address(source);
  const ngtcp2_cid client_id = to_ngtcp2_id(initial.source_id);
  const ngtcp2_cid original_id = to_ngtcp2_id(initial.destination_id);
  const ngtcp2_cid retry_id = to_ngtcp2_id(generate_connection_id(initial.destination_id[0]));
  ByteArray<NGTCP2_CRYPTO_MAX_RETRY_TOKENLEN2> token;
  const ngtcp2_ssize token_size = ngtcp2_crypto_generate_retry_token2(
      token.data(), token_secret.data(), token_secret.size(), initial.version,
      reinterpret_cast<const sockaddr*>(&address), sizeof address, &retry_id, &original_id, to_timestamp(now));
  if (token_size < 0) return {};
  Bytes packet(kMaxRetrySize);
  const ngtcp2_ssize size = ngtcp2_crypto_write_retry(packet.data(), packet.size(), initial.version, &client_id,
                                                      &retry_id, &original_id, token.data(), token_size);
  packet.resize(std::max<ngtcp2_ssize>(size, 0));
  return packet;
}

Bytes encode_stateless_reset(const Secret& reset_secret, const QuicConnectionId& id, std::size_t packet_size) {
  Bytes packet(std::min(packet_size - 1, kMaxStatelessResetSize));
  ByteArray<kMaxStatelessResetSize> padding;
  check_gnutls_status(gnutls_rnd(GNUTLS_RND_NONCE, padding.data(), padding.size()));
  const ngtcp2_ssize size = ngtcp2_pkt_write_stateless_reset(
      packet.data(), packet.size(), derive_reset_token(reset_secret, id).data(), padding.data(), padding.size());
  packet.resize(std::max<ngtcp2_ssize>(size, 0));
  return packet;
}

ByteArray<16> derive_reset_token(const Secret& reset_secret, const QuicConnectionId& id) {
  return derive_mac_key(reset_secret, "reset token", id);
}

}  // namespace braidcast
