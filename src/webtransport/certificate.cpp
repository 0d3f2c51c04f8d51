#include "webtransport/certificate.h"

#include <gnutls/abstract.h>
#include <gnutls/x509.h>
#include <openssl/ec.h>
#include <openssl/obj_mac.h>

#include "protocol/wire.h"
#include "webtransport/gnutls_support.h"

namespace braidcast {
namespace {

constexpr std::chrono::seconds kClockTolerance = std::chrono::days{3};

// The uncompressed point. GnuTLS cannot compute it from the scalar.
ByteArray<65> compute_public_key(const Secret& scalar) {
  const std::shared_ptr<EC_GROUP> group(EC_GROUP_new_by_curve_name(NID_X9_62_prime256v1), EC_GROUP_free);
  const std::shared_ptr<BIGNUM> number(BN_bin2bn(scalar.data(), sizeof scalar, nullptr), BN_clear_free);
  const std::shared_ptr<EC_POINT> point(EC_POINT_new(group.get()), EC_POINT_free);
  ByteArray<65> encoded{};
  if (EC_POINT_mul(group.get(), point.get(), number.get(), nullptr, nullptr, nullptr) != 1 ||
      EC_POINT_point2oct(group.get(), point.get(), POINT_CONVERSION_UNCOMPRESSED, encoded.data(), encoded.size(),
                         nullptr) != encoded.size()) {
    throw std::runtime_error("OpenSSL failed to compute a P-256 public key");
  }
  return encoded;
}

std::shared_ptr<gnutls_x509_privkey_int> make_private_key(Secret scalar) {
  scalar[0] &= 0x7F;  // Below the order of the group.
  const ByteArray<65> point = compute_public_key(scalar);
  const gnutls_datum_t x = make_datum(ByteView(point).subspan(1, 32));
  const gnutls_datum_t y = make_datum(ByteView(point).subspan(33));
  const gnutls_datum_t k = make_datum(scalar);
  auto key = make_gnutls_handle(gnutls_x509_privkey_init, gnutls_x509_privkey_deinit);
  check_gnutls_status(gnutls_x509_privkey_import_ecc_raw(key.get(), GNUTLS_ECC_CURVE_SECP256R1, &x, &y, &k));
  return key;
}

template <typename Handle>
Bytes export_der(int (*export_object)(Handle, gnutls_x509_crt_fmt_t, void*, std::size_t*), Handle handle) {
  Bytes bytes(1024);
  std::size_t size = bytes.size();
  check_gnutls_status(export_object(handle, GNUTLS_X509_FMT_DER, bytes.data(), &size));
  bytes.resize(size);
  return bytes;
}

}  // namespace

Certificate derive_certificate(const Secret& pool_secret, std::int64_t period_index) {
  const std::string serial = std::to_string(period_index);
  const auto key = make_private_key(derive_secret(pool_secret, "certificate", view_bytes(serial)));
  const auto signer = make_gnutls_handle(gnutls_privkey_init, gnutls_privkey_deinit);
  check_gnutls_status(gnutls_privkey_import_x509(signer.get(), key.get(), 0));

  const auto handle = make_gnutls_handle(gnutls_x509_crt_init, gnutls_x509_crt_deinit);
  gnutls_x509_crt_t certificate = handle.get();
  const std::chrono::seconds start_time = period_index * kCertificatePeriod;
  const std::chrono::seconds end_time = start_time + kCertificatePeriod;
  check_gnutls_status(gnutls_x509_crt_set_version(certificate, 3));
  check_gnutls_status(gnutls_x509_crt_set_serial(certificate, serial.data(), serial.size()));
  check_gnutls_status(gnutls_x509_crt_set_dn(certificate, "CN=braidcast", nullptr));
  check_gnutls_status(gnutls_x509_crt_set_activation_time(certificate, (start_time - kClockTolerance).count()));
  check_gnutls_status(gnutls_x509_crt_set_expiration_time(certificate, (end_time + kClockTolerance).count()));
  check_gnutls_status(gnutls_x509_crt_set_key(certificate, key.get()));
  check_gnutls_status(gnutls_x509_crt_set_key_usage(certificate, GNUTLS_KEY_DIGITAL_SIGNATURE));
  // The nonce of RFC 6979 makes the signature, and so the hash, the same on every seeder.
  check_gnutls_status(gnutls_x509_crt_privkey_sign(certificate, certificate, signer.get(), GNUTLS_DIG_SHA256,
                                                   GNUTLS_PRIVKEY_FLAG_REPRODUCIBLE));
  return {export_der(gnutls_x509_crt_export, certificate), export_der(gnutls_x509_privkey_export, key.get())};
}

}  // namespace braidcast
