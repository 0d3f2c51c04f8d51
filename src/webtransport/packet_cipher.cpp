// Replaces the AEAD functions of ngtcp2's GnuTLS backend with those of intel-ipsec-mb, which use VAES. All of QUIC's
// keys are for AES-128-GCM here; see kPriorities in tls_context.cpp. journal/browser-viewer.md has the gain.
#ifdef BRAIDCAST_HAS_IPSEC_MB

#include <intel-ipsec-mb.h>
#include <ngtcp2/ngtcp2_crypto.h>
#include <sodium.h>

#include <array>
#include <cstdint>
#include <new>

extern "C" {
// CMakeLists.txt gives the backend's own functions these names.
decltype(ngtcp2_crypto_aead_ctx_encrypt_init) portable_aead_ctx_encrypt_init;
decltype(ngtcp2_crypto_aead_ctx_free) portable_aead_ctx_free;
decltype(ngtcp2_crypto_encrypt) portable_encrypt, portable_decrypt;
// The library's header offers these only through IMB_MGR, which links 12 MB of other ciphers.
decltype(aes_gcm_pre_128_avx_gen4) aes_gcm_pre_128_vaes_avx512;
decltype(aes_gcm_enc_128_avx_gen4) aes_gcm_enc_128_vaes_avx512, aes_gcm_dec_128_vaes_avx512;
}

namespace {

constexpr std::size_t kTagSize = 16;

// All are null if the processor lacks AVX2 or AES-NI.
struct GcmFunctions {
  aes_gcm_pre_t expand_key = nullptr;
  aes_gcm_enc_dec_t encrypt_message = nullptr;
  aes_gcm_enc_dec_t decrypt_message = nullptr;
};

GcmFunctions select_functions() {
  const auto has_features = [](std::uint64_t mask) { return (imb_get_feature_flags() & mask) == mask; };
  if (has_features(IMB_CPUFLAGS_AVX512_T2)) {
    return {aes_gcm_pre_128_vaes_avx512, aes_gcm_enc_128_vaes_avx512, aes_gcm_dec_128_vaes_avx512};
  }
  if (!has_features(IMB_CPUFLAGS_AVX2)) return {};
  return {aes_gcm_pre_128_avx_gen4, aes_gcm_enc_128_avx_gen4, aes_gcm_dec_128_avx_gen4};
}

const GcmFunctions kGcm = select_functions();

gcm_key_data* get_key(const ngtcp2_crypto_aead_ctx* context) {
  return static_cast<gcm_key_data*>(context->native_handle);
}

}  // namespace

// The parameters have the names of ngtcp2's declarations.
int ngtcp2_crypto_aead_ctx_encrypt_init(ngtcp2_crypto_aead_ctx* aead_ctx, const ngtcp2_crypto_aead* aead,
                                        const std::uint8_t* key, std::size_t noncelen) {
  if (kGcm.expand_key == nullptr) return portable_aead_ctx_encrypt_init(aead_ctx, aead, key, noncelen);
  aead_ctx->native_handle = new (std::nothrow) gcm_key_data;
  if (aead_ctx->native_handle == nullptr) return -1;
  kGcm.expand_key(key, get_key(aead_ctx));
  return 0;
}

int ngtcp2_crypto_aead_ctx_decrypt_init(ngtcp2_crypto_aead_ctx* aead_ctx, const ngtcp2_crypto_aead* aead,
                                        const std::uint8_t* key, std::size_t noncelen) {
  return ngtcp2_crypto_aead_ctx_encrypt_init(aead_ctx, aead, key, noncelen);
}

void ngtcp2_crypto_aead_ctx_free(ngtcp2_crypto_aead_ctx* aead_ctx) {
  if (kGcm.expand_key == nullptr) return portable_aead_ctx_free(aead_ctx);
  if (aead_ctx->native_handle != nullptr) sodium_memzero(aead_ctx->native_handle, sizeof(gcm_key_data));
  delete get_key(aead_ctx);
}

int ngtcp2_crypto_encrypt(std::uint8_t* dest, const ngtcp2_crypto_aead* aead, const ngtcp2_crypto_aead_ctx* aead_ctx,
                          const std::uint8_t* plaintext, std::size_t plaintextlen, const std::uint8_t* nonce,
                          std::size_t noncelen, const std::uint8_t* aad, std::size_t aadlen) {
  if (kGcm.encrypt_message == nullptr) {
    return portable_encrypt(dest, aead, aead_ctx, plaintext, plaintextlen, nonce, noncelen, aad, aadlen);
  }
  gcm_context_data state;
  kGcm.encrypt_message(get_key(aead_ctx), &state, dest, plaintext, plaintextlen, nonce, aad, aadlen,
                       dest + plaintextlen, kTagSize);
  return 0;
}

int ngtcp2_crypto_decrypt(std::uint8_t* dest, const ngtcp2_crypto_aead* aead, const ngtcp2_crypto_aead_ctx* aead_ctx,
                          const std::uint8_t* ciphertext, std::size_t ciphertextlen, const std::uint8_t* nonce,
                          std::size_t noncelen, const std::uint8_t* aad, std::size_t aadlen) {
  if (kGcm.decrypt_message == nullptr) {
    return portable_decrypt(dest, aead, aead_ctx, ciphertext, ciphertextlen, nonce, noncelen, aad, aadlen);
  }
  if (ciphertextlen < kTagSize) return -1;
  const std::size_t size = ciphertextlen - kTagSize;
  gcm_context_data state;
  std::array<std::uint8_t, kTagSize> tag{};
  tag[0] = ~ciphertext[size];  // The library reports a rejected argument only by writing no tag.
  kGcm.decrypt_message(get_key(aead_ctx), &state, dest, ciphertext, size, nonce, aad, aadlen, tag.data(), kTagSize);
  return crypto_verify_16(tag.data(), ciphertext + size);
}

#endif
