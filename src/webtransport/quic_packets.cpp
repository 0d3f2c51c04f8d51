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

std::optional<QuicConnectionId> parse_destination_id(ByteView packet) {
  ngtcp2_version_cid header{};
  QuicConnectionId id;
  if (ngtcp2_pkt_decode_version_cid(&header, packet.data(), packet.size(), id.size()) != 0) return std::nullopt;
  if (header.dcidlen < id.size()) return std::nullopt;
  std::copy_n(header.dcid, id.size(), id.begin());
  return id;
}

std::optional<InitialPacket> parse_initial_packet(TimePoint now, const Secret& token_secret, const Endpoint& source,
                                                  ByteView packet) {
  ngtcp2_pkt_hd header{};
  if (ngtcp2_accept(&header, packet.data(), packet.size()) != 0) return std::nullopt;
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
