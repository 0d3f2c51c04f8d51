// AES-128 for QUIC packets: from intel-ipsec-mb on x86-64 processors with AVX2, and from OpenSSL on all others.
#pragma once

#include <memory>

#include "common/bytes.h"

struct evp_cipher_ctx_st;  // NOLINT(readability-identifier-naming)

namespace braidcast {

inline constexpr std::size_t kGcmTagSize = 16;

using AesBlock = ByteArray<16>;
using GcmNonce = ByteArray<12>;

// A processor that supports one also supports those before it.
enum class AesBackend : std::uint8_t { kOpenSsl, kAvx2, kVaesAvx512 };
AesBackend get_fastest_aes_backend();

struct CipherContextDeleter {
  void operator()(evp_cipher_ctx_st* context) const;
};
using CipherContext = std::unique_ptr<evp_cipher_ctx_st, CipherContextDeleter>;

class AesGcm {
 public:
  explicit AesGcm(const AesBlock& key, AesBackend backend = get_fastest_aes_backend());
  AesGcm(AesGcm&&) = default;
  AesGcm& operator=(AesGcm&&) = default;
  ~AesGcm();

  // Writes the ciphertext and then the tag.
  void encrypt_message(const GcmNonce& nonce, ByteView header, ByteView plaintext, std::uint8_t* output) const;
  // `message` ends with the tag. Returns whether it is authentic; otherwise `output` must not be used.
  [[nodiscard]] bool decrypt_message(const GcmNonce& nonce, ByteView header, ByteView message,
                                     std::uint8_t* output) const;
  // Prefetches the parts of the AesGcm at `address` that a message of a few blocks needs.
  static void prefetch_short_message_key(const std::uint8_t* address);

 private:
  alignas(64) ByteArray<1008> expanded_key_;  // A gcm_key_data without its final padding.
  CipherContext context_;
  AesBackend backend_;
};

class AesEcb {
 public:
  explicit AesEcb(const AesBlock& key, AesBackend backend = get_fastest_aes_backend());
  ~AesEcb();

  void encrypt_blocks(std::span<AesBlock> blocks) const;

 private:
  alignas(64) std::array<AesBlock, 11> round_keys_;
  CipherContext context_;
  AesBackend backend_;
};

}  // namespace braidcast
