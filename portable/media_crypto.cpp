// Replaces src/protocol/media_crypto.cpp. OpenSSL has no build for WebAssembly, and a browser's own cryptography is
// asynchronous, so it cannot verify a packet within the call that receives it.
#include <mbedtls/aes.h>
#include <mbedtls/sha256.h>

#include <stdexcept>

#include "protocol/crypto.h"

namespace braidcast {
namespace {

void check_mbedtls_status(int status) {
  if (status != 0) throw std::runtime_error("Mbed TLS failed with status " + std::to_string(status));
}

}  // namespace

Sha256Digest compute_sha256(ByteView bytes) {
  Sha256Digest digest;
  check_mbedtls_status(mbedtls_sha256_ret(bytes.data(), bytes.size(), digest.data(), 0));
  return digest;
}

void apply_keystream(const CipherKey& key, std::uint8_t stream_index, MutableByteView bytes) {
  mbedtls_aes_context context;
  mbedtls_aes_init(&context);
  check_mbedtls_status(mbedtls_aes_setkey_enc(&context, key.data(), 8 * key.size()));
  ByteArray<16> counter{stream_index};
  ByteArray<16> block{};
  std::size_t block_offset = 0;
  check_mbedtls_status(mbedtls_aes_crypt_ctr(&context, bytes.size(), &block_offset, counter.data(), block.data(),
                                             bytes.data(), bytes.data()));
  mbedtls_aes_free(&context);
}

}  // namespace braidcast
