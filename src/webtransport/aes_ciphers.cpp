#include "webtransport/aes_ciphers.h"

#include <openssl/evp.h>
#include <sodium.h>

#include <cstddef>
#include <new>
#include <stdexcept>

#include "common/prefetch.h"

#ifdef BRAIDCAST_HAS_IPSEC_MB
#include <intel-ipsec-mb.h>

// The library's header offers these only through IMB_MGR, which links 12 MB of other ciphers.
extern "C" {
decltype(aes_gcm_pre_128_avx_gen4) aes_gcm_pre_128_vaes_avx512;
decltype(aes_gcm_enc_128_avx_gen4) aes_gcm_enc_128_vaes_avx512, aes_gcm_dec_128_vaes_avx512;
void aes_ecb_enc_128_avx(const void* input, const void* round_keys, void* output, std::uint64_t size);
decltype(aes_ecb_enc_128_avx) aes_ecb_enc_128_vaes_avx512;
}
#endif

namespace braidcast {
namespace {

CipherContext make_cipher_context(const EVP_CIPHER* cipher, const AesBlock& key) {
  CipherContext context(EVP_CIPHER_CTX_new());
  if (!context || EVP_EncryptInit_ex2(context.get(), cipher, key.data(), nullptr, nullptr) != 1) throw std::bad_alloc();
  return context;
}

// Without `output`, `input` is associated data.
bool update_cipher(const CipherContext& context, ByteView input, std::uint8_t* output) {
  int size = 0;
  return input.empty() || EVP_CipherUpdate(context.get(), output, &size, input.data(), input.size()) == 1;
}

bool finish_cipher(const CipherContext& context) {
  int size = 0;
  AesBlock unused_output;
  return EVP_CipherFinal_ex(context.get(), unused_output.data(), &size) == 1;
}

}  // namespace

AesBackend get_fastest_aes_backend() {
#ifdef BRAIDCAST_HAS_IPSEC_MB
  static const std::uint64_t kMissingFeatures = ~imb_get_feature_flags();
  if ((kMissingFeatures & IMB_CPUFLAGS_AVX512_T2) == 0) return AesBackend::kVaesAvx512;
  if ((kMissingFeatures & IMB_CPUFLAGS_AVX2) == 0) return AesBackend::kAvx2;
#endif
  return AesBackend::kOpenSsl;
}

void CipherContextDeleter::operator()(evp_cipher_ctx_st* context) const { EVP_CIPHER_CTX_free(context); }

AesGcm::AesGcm(const AesBlock& key, AesBackend backend) : backend_(backend) {
#ifdef BRAIDCAST_HAS_IPSEC_MB
  static_assert(offsetof(gcm_key_data, ghash_keys) + sizeof(gcm_key_data::ghash_keys) <= sizeof expanded_key_);
  if (backend != AesBackend::kOpenSsl) {
    const auto expand_key = backend == AesBackend::kAvx2 ? aes_gcm_pre_128_avx_gen4 : aes_gcm_pre_128_vaes_avx512;
    expand_key(key.data(), reinterpret_cast<gcm_key_data*>(&expanded_key_));
    return;
  }
#endif
  context_ = make_cipher_context(EVP_aes_128_gcm(), key);
}

AesGcm::~AesGcm() { sodium_memzero(&expanded_key_, sizeof expanded_key_); }

void AesGcm::encrypt_message(const GcmNonce& nonce, ByteView header, ByteView plaintext, std::uint8_t* output) const {
  std::uint8_t* const tag = output + plaintext.size();
#ifdef BRAIDCAST_HAS_IPSEC_MB
  if (backend_ != AesBackend::kOpenSsl) {
    gcm_context_data state;
    return (backend_ == AesBackend::kAvx2 ? aes_gcm_enc_128_avx_gen4 : aes_gcm_enc_128_vaes_avx512)(
        reinterpret_cast<const gcm_key_data*>(&expanded_key_), &state, output, plaintext.data(), plaintext.size(),
        nonce.data(), header.data(), header.size(), tag, kGcmTagSize);
  }
#endif
  if (EVP_EncryptInit_ex2(context_.get(), nullptr, nullptr, nonce.data(), nullptr) != 1 ||
      !update_cipher(context_, header, nullptr) || !update_cipher(context_, plaintext, output) ||
      !finish_cipher(context_) || EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kGcmTagSize, tag) != 1) {
    throw std::runtime_error("OpenSSL failed to encrypt with AES-128-GCM");
  }
}

bool AesGcm::decrypt_message(const GcmNonce& nonce, ByteView header, ByteView message, std::uint8_t* output) const {
  if (message.size() < kGcmTagSize) return false;
  const ByteView ciphertext = message.first(message.size() - kGcmTagSize);
  const std::uint8_t* const tag = &message[ciphertext.size()];
#ifdef BRAIDCAST_HAS_IPSEC_MB
  if (backend_ != AesBackend::kOpenSsl) {
    gcm_context_data state;
    // The library reports a rejected argument only by writing no tag.
    AesBlock expected_tag{static_cast<std::uint8_t>(~tag[0])};
    (backend_ == AesBackend::kAvx2 ? aes_gcm_dec_128_avx_gen4 : aes_gcm_dec_128_vaes_avx512)(
        reinterpret_cast<const gcm_key_data*>(&expanded_key_), &state, output, ciphertext.data(), ciphertext.size(),
        nonce.data(), header.data(), header.size(), expected_tag.data(), kGcmTagSize);
    return crypto_verify_16(expected_tag.data(), tag) == 0;
  }
#endif
  return EVP_DecryptInit_ex2(context_.get(), nullptr, nullptr, nonce.data(), nullptr) == 1 &&
         update_cipher(context_, header, nullptr) && update_cipher(context_, ciphertext, output) &&
         EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kGcmTagSize, const_cast<std::uint8_t*>(tag)) == 1 &&
         finish_cipher(context_);
}

// The round keys come first. With VAES, the lowest powers of the hash key come last.
void AesGcm::prefetch_short_message_key(const std::uint8_t* address) {
  constexpr std::size_t kSize = 3 * kCacheLineSize;
  prefetch_memory(address, kSize);
  prefetch_memory(address + sizeof(AesGcm) - kSize, kSize);
}

AesEcb::AesEcb(const AesBlock& key, AesBackend backend) : backend_(backend) {
#ifdef BRAIDCAST_HAS_IPSEC_MB
  if (backend != AesBackend::kOpenSsl) {
    aes_keyexp_128_enc_avx2(key.data(), round_keys_.data());
    return;
  }
#endif
  context_ = make_cipher_context(EVP_aes_128_ecb(), key);
}

AesEcb::~AesEcb() { sodium_memzero(&round_keys_, sizeof round_keys_); }

void AesEcb::encrypt_blocks(std::span<AesBlock> blocks) const {
  auto* const bytes = reinterpret_cast<std::uint8_t*>(blocks.data());
#ifdef BRAIDCAST_HAS_IPSEC_MB
  if (backend_ != AesBackend::kOpenSsl) {
    const bool uses_vaes = backend_ == AesBackend::kVaesAvx512 && blocks.size() > 1;
    return (uses_vaes ? aes_ecb_enc_128_vaes_avx512 : aes_ecb_enc_128_avx)(bytes, round_keys_.data(), bytes,
                                                                           blocks.size_bytes());
  }
#endif
  if (!update_cipher(context_, {bytes, blocks.size_bytes()}, bytes))
    throw std::runtime_error("OpenSSL failed to encrypt with AES-128-ECB");
}

}  // namespace braidcast
