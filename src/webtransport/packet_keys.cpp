#include "webtransport/packet_keys.h"

#include <endian.h>
#include <gnutls/crypto.h>
#include <sodium.h>

#include <algorithm>
#include <cstring>
#include <stdexcept>

#include "common/write_prefetch.h"
#include "webtransport/gnutls_support.h"
#include "webtransport/quic_packets.h"

namespace braidcast {
namespace {

constexpr ByteArray<20> kInitialSalt{0x38, 0x76, 0x2C, 0xF7, 0xF5, 0x59, 0x34, 0xB3, 0x4D, 0x17,
                                     0x9A, 0xE6, 0xA4, 0xC8, 0x0C, 0xAD, 0xCC, 0xBB, 0x7F, 0x0A};

// HKDF-Expand-Label of RFC 8446, Section 7.1, with an empty context.
template <typename Output>
Output expand_label(const Secret& secret, std::string_view label) {
  constexpr std::string_view kPrefix = "tls13 ";
  Output output;
  ByteArray<32> info{0, sizeof output, static_cast<std::uint8_t>(kPrefix.size() + label.size())};
  std::ranges::copy(label, std::ranges::copy(kPrefix, &info[3]).out);
  const gnutls_datum_t key = make_datum(secret);
  const gnutls_datum_t info_datum = make_datum(ByteView(info).first(3 + info[2] + 1));
  check_gnutls_status(gnutls_hkdf_expand(GNUTLS_MAC_SHA256, &key, &info_datum, output.data(), output.size()));
  return output;
}

std::uint8_t get_protected_bits(ByteView packet) { return has_long_header(packet) ? 0x0F : 0x1F; }

std::size_t get_number_size(std::uint8_t first_byte) { return (first_byte & 3) + 1; }

// In packets. The frames are shared by all sessions, and a network card has last read the output, so both miss the
// cache.
constexpr std::size_t kPrefetchDistance = 3;

void prefetch_packet(ByteView frames, const std::uint8_t* output) {
  prefetch_memory(frames.data(), frames.size());
  prefetch_for_writing(output, frames.size());
}

}  // namespace

InitialSecrets derive_initial_secrets(ByteView destination_id) {
  const gnutls_datum_t key = make_datum(destination_id);
  const gnutls_datum_t salt = make_datum(kInitialSalt);
  Secret secret;
  check_gnutls_status(gnutls_hkdf_extract(GNUTLS_MAC_SHA256, &key, &salt, secret.data()));
  return {expand_label<Secret>(secret, "client in"), expand_label<Secret>(secret, "server in")};
}

PayloadKey::PayloadKey(const Secret& secret)
    : initialization_vector_(expand_label<GcmNonce>(secret, "quic iv")),
      secret_(secret),
      cipher_(expand_label<AesBlock>(secret, "quic key")) {}

PayloadKey::~PayloadKey() { sodium_memzero(&secret_, sizeof secret_); }

PayloadKey PayloadKey::derive_next_key() const { return PayloadKey(expand_label<Secret>(secret_, "quic ku")); }

// A returned array would be loaded across both stores, which defeats store forwarding.
void PayloadKey::write_nonce(std::int64_t packet_number, GcmNonce& nonce) const {
  std::uint64_t suffix = 0;
  std::memcpy(&suffix, &initialization_vector_[4], sizeof suffix);
  suffix ^= htobe64(packet_number);
  std::memcpy(nonce.data(), initialization_vector_.data(), 4);
  std::memcpy(&nonce[4], &suffix, sizeof suffix);
}

PacketEncryptor::PacketEncryptor(const Secret& secret)
    : header_key_(expand_label<AesBlock>(secret, "quic hp")), key_(secret) {}

void PacketEncryptor::encrypt_packets(ByteView header, std::span<const PacketPayload> payloads,
                                      std::size_t segment_size, std::uint8_t* output) {
  const std::size_t count = payloads.size();
  if (count > kMaxBatchPacketCount || get_key_use_count() + std::ssize(payloads) > kConfidentialityLimit)
    throw std::logic_error("payloads exceed kMaxBatchPacketCount or kConfidentialityLimit");
  for (std::size_t index = 0; index < std::min(count, kPrefetchDistance); ++index)
    prefetch_packet(payloads[index].frames, output + index * segment_size);
  // All nonces and headers are prepared first, and outside `output`. The cipher's masked loads and stores defeat store
  // forwarding, so each packet would otherwise wait until the previous one has left the store buffer.
  std::array<GcmNonce, kMaxBatchPacketCount> nonces;
  alignas(kCacheLineSize) std::array<HeaderBuffer, kMaxBatchPacketCount> headers;
  HeaderBuffer common_header{};
  std::memcpy(common_header.data(), header.data(), header.size());
  for (std::size_t index = 0; index < count; ++index) {
    const std::int64_t number = next_number_++;
    const std::size_t number_size = payloads[index].number_size;
    headers[index] = common_header;
    headers[index][0] = header[0] | update_count_ % 2 * kKeyPhaseBit | (number_size - 1);
    const std::uint32_t truncated_number = htobe32(number << (32 - 8 * number_size));
    std::memcpy(&headers[index][header.size()], &truncated_number, sizeof truncated_number);
    key_.write_nonce(number, nonces[index]);
  }
  for (std::size_t index = 0; index < count; ++index) {
    if (const std::size_t later_index = index + kPrefetchDistance; later_index < count)
      prefetch_packet(payloads[later_index].frames, output + later_index * segment_size);
    const std::size_t header_size = header.size() + payloads[index].number_size;
    key_.get_cipher().encrypt_message(nonces[index], {headers[index].data(), header_size}, payloads[index].frames,
                                      output + index * segment_size + header_size);
  }
  std::array<AesBlock, kMaxBatchPacketCount> masks;
  for (std::size_t index = 0; index < count; ++index)
    std::memcpy(&masks[index], output + index * segment_size + header.size() + kSampleOffset, sizeof(AesBlock));
  header_key_.encrypt_blocks(std::span(masks).first(count));
  for (std::size_t index = 0; index < count; ++index) {
    std::uint8_t* const packet = output + index * segment_size;
    if (header.size() > 1) std::memcpy(packet, header.data(), header.size());
    packet[0] = headers[index][0] ^ (masks[index][0] & get_protected_bits(header));
    for (std::size_t offset = 0; offset < payloads[index].number_size; ++offset)
      packet[header.size() + offset] = headers[index][header.size() + offset] ^ masks[index][1 + offset];
  }
}

void PacketEncryptor::update_key() {
  key_ = key_.derive_next_key();
  first_key_number_ = next_number_;
  ++update_count_;
}

PacketDecryptor::PacketDecryptor(const Secret& secret)
    : header_key_(expand_label<AesBlock>(secret, "quic hp")), key_(secret) {}

std::optional<DecryptedPacket> PacketDecryptor::decrypt_packet(ByteView packet, std::size_t number_offset,
                                                               std::int64_t largest_number, std::uint8_t* buffer,
                                                               bool allows_key_update) {
  AesBlock mask;
  if (packet.size() < number_offset + kSampleOffset + mask.size()) return std::nullopt;
  std::memcpy(&mask, &packet[number_offset + kSampleOffset], sizeof mask);
  header_key_.encrypt_blocks({&mask, 1});
  std::memcpy(buffer, packet.data(), number_offset);
  const std::uint8_t first_byte = buffer[0] = packet[0] ^ (mask[0] & get_protected_bits(packet));
  const std::size_t number_size = get_number_size(first_byte);
  std::int64_t number = 0;
  for (std::size_t offset = 0; offset < number_size; ++offset)
    number = number << 8 | (buffer[number_offset + offset] = packet[number_offset + offset] ^ mask[1 + offset]);
  number = expand_packet_number(largest_number, number, number_size);

  const PayloadKey* key = &key_;
  if (!has_long_header(packet) && (first_byte & kKeyPhaseBit) != update_count_ % 2 * kKeyPhaseBit)
    key = previous_key_ && number < first_key_number_ ? previous_key_.get() : next_key_.get();
  const ByteView header(buffer, number_offset + number_size);
  const ByteView message = packet.subspan(header.size());
  GcmNonce nonce;
  key->write_nonce(number, nonce);
  if (!key->get_cipher().decrypt_message(nonce, header, message, buffer + header.size())) {
    ++failure_count_;
    return std::nullopt;
  }
  if (key == next_key_.get()) {
    if (!allows_key_update || number <= largest_number) return std::nullopt;  // RFC 9001, Section 6.4.
    previous_key_ = std::make_unique<PayloadKey>(std::exchange(key_, std::move(*next_key_)));
    enable_key_updates();
    first_key_number_ = number;
    ++update_count_;
  }
  return DecryptedPacket{number,
                         {buffer + header.size(), message.size() - kGcmTagSize},
                         (first_byte & (has_long_header(packet) ? 0x0C : 0x18)) != 0};
}

void PacketDecryptor::enable_key_updates() { next_key_ = std::make_unique<PayloadKey>(key_.derive_next_key()); }

void PacketDecryptor::prefetch_keys(const std::optional<PacketDecryptor>& decryptor) {
  constexpr std::size_t kCipherOffset = sizeof(PacketDecryptor) - sizeof(AesGcm);
  prefetch_memory(&decryptor, kCipherOffset);
  AesGcm::prefetch_short_message_key(reinterpret_cast<const std::uint8_t*>(&decryptor) + kCipherOffset);
}

std::int64_t expand_packet_number(std::int64_t largest_number, std::int64_t truncated_number, std::size_t size) {
  constexpr std::int64_t kNumberLimit = std::int64_t{1} << 62;  // An acknowledgement cannot encode it.
  const std::int64_t expected = std::min(largest_number + 1, kNumberLimit - 1);
  const std::int64_t window = std::int64_t{1} << 8 * size;
  const std::int64_t candidate = (expected & -window) | truncated_number;
  if (candidate <= expected - window / 2 && candidate < kNumberLimit - window) return candidate + window;
  return candidate > expected + window / 2 && candidate >= window ? candidate - window : candidate;
}

}  // namespace braidcast
