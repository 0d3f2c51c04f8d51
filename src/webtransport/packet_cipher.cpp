// Replaces the AEAD functions of ngtcp2's GnuTLS backend, which clients and Retry packets use, with the faster AesGcm.
// All of QUIC's keys are for AES-128-GCM here; see kPriorities in tls_context.cpp. CMakeLists.txt renames the backend's
// own functions. The parameters have the names of ngtcp2's declarations.
#include <ngtcp2/ngtcp2_crypto.h>

#include <algorithm>

#include "webtransport/aes_ciphers.h"

namespace {

using braidcast::AesGcm;

const AesGcm* get_cipher(const ngtcp2_crypto_aead_ctx* context) { return static_cast<AesGcm*>(context->native_handle); }

template <typename Array>
Array copy_array(const std::uint8_t* bytes) {
  Array array;
  std::copy_n(bytes, array.size(), array.begin());
  return array;
}

}  // namespace

int ngtcp2_crypto_aead_ctx_encrypt_init(ngtcp2_crypto_aead_ctx* aead_ctx, const ngtcp2_crypto_aead* /*aead*/,
                                        const std::uint8_t* key, std::size_t /*noncelen*/) {
  aead_ctx->native_handle = new AesGcm(copy_array<braidcast::AesBlock>(key));
  return 0;
}

int ngtcp2_crypto_aead_ctx_decrypt_init(ngtcp2_crypto_aead_ctx* aead_ctx, const ngtcp2_crypto_aead* aead,
                                        const std::uint8_t* key, std::size_t noncelen) {
  return ngtcp2_crypto_aead_ctx_encrypt_init(aead_ctx, aead, key, noncelen);
}

void ngtcp2_crypto_aead_ctx_free(ngtcp2_crypto_aead_ctx* aead_ctx) { delete get_cipher(aead_ctx); }

int ngtcp2_crypto_encrypt(std::uint8_t* dest, const ngtcp2_crypto_aead* /*aead*/,
                          const ngtcp2_crypto_aead_ctx* aead_ctx, const std::uint8_t* plaintext,
                          std::size_t plaintextlen, const std::uint8_t* nonce, std::size_t /*noncelen*/,
                          const std::uint8_t* aad, std::size_t aadlen) {
  get_cipher(aead_ctx)->encrypt_message(copy_array<braidcast::GcmNonce>(nonce), {aad, aadlen},
                                        {plaintext, plaintextlen}, dest);
  return 0;
}

int ngtcp2_crypto_decrypt(std::uint8_t* dest, const ngtcp2_crypto_aead* /*aead*/,
                          const ngtcp2_crypto_aead_ctx* aead_ctx, const std::uint8_t* ciphertext,
                          std::size_t ciphertextlen, const std::uint8_t* nonce, std::size_t /*noncelen*/,
                          const std::uint8_t* aad, std::size_t aadlen) {
  const bool is_authentic = get_cipher(aead_ctx)->decrypt_message(copy_array<braidcast::GcmNonce>(nonce), {aad, aadlen},
                                                                  {ciphertext, ciphertextlen}, dest);
  return is_authentic ? 0 : -1;
}
