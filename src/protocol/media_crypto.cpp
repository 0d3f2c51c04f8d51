// The primitives that process every media byte. browser/media_crypto.cpp replaces this file in WebAssembly.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <memory>
#include <stdexcept>

#include "protocol/crypto.h"

namespace braidcast {
namespace {

void check_openssl_status(int status, const char* operation) {
  if (status != 1) throw std::runtime_error(std::string("OpenSSL failed to compute ") + operation);
}

}  // namespace

Sha256Digest compute_sha256(ByteView bytes) {
  // Unlike EVP, these functions use no global state, which exit() frees while other threads may still be hashing.
  SHA256_CTX context;
  Sha256Digest digest;
  check_openssl_status(SHA256_Init(&context), "SHA-256");
  check_openssl_status(SHA256_Update(&context, bytes.data(), bytes.size()), "SHA-256");
  check_openssl_status(SHA256_Final(digest.data(), &context), "SHA-256");
  return digest;
}

void apply_keystream(const CipherKey& key, std::uint8_t stream_index, MutableByteView bytes) {
  if (bytes.empty()) return;
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(EVP_CIPHER_CTX_new(),
                                                                                EVP_CIPHER_CTX_free);
  const ByteArray<16> counter{stream_index};
  int size = static_cast<int>(bytes.size());
  check_openssl_status(EVP_EncryptInit_ex2(context.get(), EVP_aes_128_ctr(), key.data(), counter.data(), nullptr),
                       "AES-128-CTR");
  check_openssl_status(EVP_EncryptUpdate(context.get(), bytes.data(), &size, bytes.data(), size), "AES-128-CTR");
}

}  // namespace braidcast
