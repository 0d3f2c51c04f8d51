// QUIC's packet protection and key updates: RFC 9001, Sections 5 and 6, for TLS_AES_128_GCM_SHA256.
#pragma once

#include <optional>

#include "protocol/crypto.h"
#include "webtransport/aes_ciphers.h"

namespace braidcast {

// The header protection's sample starts this far after the start of the packet number.
inline constexpr std::size_t kSampleOffset = 4;
inline constexpr std::uint8_t kKeyPhaseBit = 0x04;
inline constexpr std::size_t kMaxBatchPacketCount = 64;
// Fits a long header without a token, and its packet number.
using HeaderBuffer = ByteArray<64>;

struct InitialSecrets {
  Secret client;
  Secret server;
};
InitialSecrets derive_initial_secrets(ByteView destination_id);

// The AEAD of one direction and key phase.
class PayloadKey {
 public:
  explicit PayloadKey(const Secret& secret);
  PayloadKey(PayloadKey&&) = default;
  PayloadKey& operator=(PayloadKey&&) = default;
  ~PayloadKey();

  [[nodiscard]] PayloadKey derive_next_key() const;
  void write_nonce(std::int64_t packet_number, GcmNonce& nonce) const;
  [[nodiscard]] const AesGcm& get_cipher() const { return cipher_; }

 private:
  GcmNonce initialization_vector_;
  Secret secret_;
  AesGcm cipher_;
};

struct PacketPayload {
  ByteView frames;
  std::size_t number_size = 0;  // 3 or 4, so that any frame suffices for the header protection's sample.
};

// Numbers and protects the packets of one space. Nothing else has the counter, so no nonce can repeat.
class PacketEncryptor {
 public:
  // RFC 9001, Section 6.6.
  static constexpr std::int64_t kConfidentialityLimit = std::int64_t{1} << 23;

  explicit PacketEncryptor(const Secret& secret);

  // Writes a packet for each of at most kMaxBatchPacketCount `payloads`, `segment_size` bytes apart. `header` ends
  // before the packet number, and lacks its size and the key phase. Throws rather than exceed kConfidentialityLimit.
  void encrypt_packets(ByteView header, std::span<const PacketPayload> payloads, std::size_t segment_size,
                       std::uint8_t* output);
  void update_key();

  [[nodiscard]] std::int64_t get_next_number() const { return next_number_; }
  [[nodiscard]] std::int64_t get_first_key_number() const { return first_key_number_; }
  [[nodiscard]] std::int64_t get_key_use_count() const { return next_number_ - first_key_number_; }
  [[nodiscard]] std::uint64_t get_update_count() const { return update_count_; }

 private:
  std::int64_t next_number_ = 0;
  std::int64_t first_key_number_ = 0;  // Of the first packet with the current key.
  std::uint64_t update_count_ = 0;
  AesEcb header_key_;
  PayloadKey key_;
};

struct DecryptedPacket {
  std::int64_t number = 0;
  ByteView frames;
  bool has_reserved_bits = false;
};

class PacketDecryptor {
 public:
  explicit PacketDecryptor(const Secret& secret);

  // Returns std::nullopt unless `packet` is authentic, and follows the peer's key update. `largest_number` is that of
  // the authentic packets so far, or -1. The result refers to `buffer`, which has space for `packet`. Without
  // `allows_key_update`, a packet with the next key is rejected too.
  std::optional<DecryptedPacket> decrypt_packet(ByteView packet, std::size_t number_offset, std::int64_t largest_number,
                                                std::uint8_t* buffer, bool allows_key_update = true);
  // Derives the next key ahead of its use, so that the time of a failed decryption does not reveal the key phase.
  // Required before the first short header.
  void enable_key_updates();
  void discard_previous_key() { previous_key_.reset(); }
  // Reads nothing, so `decryptor` may be empty.
  static void prefetch_keys(const std::optional<PacketDecryptor>& decryptor);

  [[nodiscard]] std::uint64_t get_update_count() const { return update_count_; }
  // RFC 9001, Section 6.6.
  [[nodiscard]] bool exceeds_integrity_limit() const { return failure_count_ >= std::uint64_t{1} << 52; }

 private:
  std::int64_t first_key_number_ = 0;  // Of the packet that began the current key phase.
  std::uint64_t update_count_ = 0;
  std::uint64_t failure_count_ = 0;
  std::unique_ptr<PayloadKey> previous_key_;  // For reordered packets.
  std::unique_ptr<PayloadKey> next_key_;
  AesEcb header_key_;
  PayloadKey key_;
};

// RFC 9000, Appendix A.3.
std::int64_t expand_packet_number(std::int64_t largest_number, std::int64_t truncated_number, std::size_t size);

}  // namespace braidcast
