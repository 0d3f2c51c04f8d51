#include "webtransport/handshake_arithmetic.h"

#include <gnutls/abstract.h>
#include <nettle/curve25519.h>
#include <openssl/evp.h>
#include <sodium.h>

#include <algorithm>

#include "webtransport/gnutls_support.h"

namespace braidcast {
namespace {

int sign_hash(gnutls_privkey_t /*handle*/, gnutls_sign_algorithm_t /*algorithm*/, void* key, unsigned /*flags*/,
              const gnutls_datum_t* hash, gnutls_datum_t* signature) {
  const std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)> context(
      EVP_PKEY_CTX_new(static_cast<EVP_PKEY*>(key), nullptr), EVP_PKEY_CTX_free);
  ByteArray<72> encoded;  // The longest P-256 signature in DER.
  std::size_t size = encoded.size();
  if (!context || EVP_PKEY_sign_init(context.get()) != 1 ||
      EVP_PKEY_sign(context.get(), encoded.data(), &size, hash->data, hash->size) != 1) {
    return GNUTLS_E_PK_SIGN_FAILED;
  }
  *signature = {static_cast<std::uint8_t*>(gnutls_malloc(size)), static_cast<unsigned>(size)};
  if (signature->data == nullptr) return GNUTLS_E_MEMORY_ERROR;
  std::copy_n(encoded.begin(), size, signature->data);
  return 0;
}

int describe_key(gnutls_privkey_t /*handle*/, unsigned query, void* /*key*/) {
  if ((query & GNUTLS_PRIVKEY_INFO_PK_ALGO) != 0) return GNUTLS_PK_ECDSA;
  if ((query & GNUTLS_PRIVKEY_INFO_PK_ALGO_BITS) != 0) return 256;
  if ((query & GNUTLS_PRIVKEY_INFO_HAVE_SIGN_ALGO) != 0)
    return static_cast<int>(GNUTLS_FLAGS_TO_SIGN_ALGO(query) == GNUTLS_SIGN_ECDSA_SECP256R1_SHA256);
  return GNUTLS_E_UNKNOWN_PK_ALGORITHM;
}

gnutls_privkey_t import_private_key(ByteView encoded) {
  const std::uint8_t* input = encoded.data();
  EVP_PKEY* key = d2i_PrivateKey(EVP_PKEY_EC, nullptr, &input, std::ssize(encoded));
  if (key == nullptr) throw std::runtime_error("OpenSSL failed to parse a P-256 private key");
  const auto free_key = [](gnutls_privkey_t, void* self) { EVP_PKEY_free(static_cast<EVP_PKEY*>(self)); };
  gnutls_privkey_t handle = nullptr;
  check_gnutls_status(gnutls_privkey_init(&handle));
  check_gnutls_status(gnutls_privkey_import_ext4(handle, key, nullptr, sign_hash, nullptr, free_key, describe_key,
                                                 GNUTLS_PRIVKEY_IMPORT_AUTO_RELEASE));
  return handle;
}

}  // namespace

void install_certificate(gnutls_certificate_credentials_t credentials, const Certificate& certificate) {
  const gnutls_datum_t encoded = make_datum(certificate.certificate);
  gnutls_pcert_st chain{};
  check_gnutls_status(gnutls_pcert_import_x509_raw(&chain, &encoded, GNUTLS_X509_FMT_DER, 0));
  // `credentials` owns the chain and the key from here on.
  check_gnutls_status(
      gnutls_certificate_set_key(credentials, nullptr, 0, &chain, 1, import_private_key(certificate.private_key)));
}

}  // namespace braidcast

// GnuTLS has no hook for the key exchange, but the dynamic linker prefers this definition to Nettle's. GnuTLS itself
// rejects the zero result of a point of small order.
void curve25519_mul(std::uint8_t* q, const std::uint8_t* n, const std::uint8_t* p) {
  if (crypto_scalarmult_curve25519(q, n, p) != 0) sodium_memzero(q, CURVE25519_SIZE);
}
