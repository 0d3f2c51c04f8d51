// The primitives that process every media byte. browser/media_crypto.cpp replaces this file in WebAssembly.
#include <openssl/evp.h>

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
  // Fetching the algorithm and creating a context cost about as much as hashing a packet.
  thread_local const std::unique_ptr<EVP_MD, decltype(&EVP_MD_free)> algorithm(EVP_MD_fetch(nullptr, "SHA256", nullptr),
                                                                               EVP_MD_free);
  thread_local const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  Sha256Digest digest;
  check_openssl_status(EVP_DigestInit_ex2(context.get(), algorithm.get(), nullptr), "SHA-256");
  check_openssl_status(EVP_DigestUpdate(context.get(), bytes.data(), bytes.size()), "SHA-256");
  check_openssl_status(EVP_DigestFinal_ex(context.get(), digest.data(), nullptr), "SHA-256");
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
