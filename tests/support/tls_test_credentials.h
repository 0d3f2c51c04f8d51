// A self-signed certificate for "localhost", in temporary files that last as long as the object.
#pragma once

#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <cstdlib>
#include <ctime>
#include <filesystem>
#include <memory>
#include <string>

#include "websocket/tls_credentials.h"

namespace braidcast {

class TlsTestCredentials {
 public:
  // The key file is encrypted unless `password` is empty.
  explicit TlsTestCredentials(const std::string& password = "") {
    check_openssl_status(mkdtemp(directory_.data()) != nullptr);
    const std::shared_ptr<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
    X509* certificate = certificate_.get();
    X509_set_version(certificate, X509_VERSION_3);
    X509_gmtime_adj(X509_getm_notBefore(certificate), -3600);
    X509_gmtime_adj(X509_getm_notAfter(certificate), 86'400);
    X509_set_pubkey(certificate, key.get());
    X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                               reinterpret_cast<const unsigned char*>("test"), -1, -1, 0);
    X509_set_issuer_name(certificate, X509_get_subject_name(certificate));
    const std::shared_ptr<X509_EXTENSION> name(
        X509V3_EXT_conf_nid(nullptr, nullptr, NID_subject_alt_name, "DNS:localhost"), X509_EXTENSION_free);
    X509_add_ext(certificate, name.get(), -1);
    check_openssl_status(X509_sign(certificate, key.get(), EVP_sha256()));
    check_openssl_status(PEM_write_bio_X509(open_file("/tls.crt").get(), certificate));
    check_openssl_status(PEM_write_bio_PKCS8PrivateKey(open_file("/tls.key").get(), key.get(),
                                                       password.empty() ? nullptr : EVP_aes_128_cbc(), password.data(),
                                                       static_cast<int>(password.size()), nullptr, nullptr));
  }
  TlsTestCredentials(const TlsTestCredentials&) = delete;
  TlsTestCredentials& operator=(const TlsTestCredentials&) = delete;
  ~TlsTestCredentials() {
    std::error_code error;
    std::filesystem::remove_all(directory_, error);
  }

  [[nodiscard]] TlsCredentials load_server(const std::string& host = "localhost", Duration time_offset = 0s) const {
    return load_server_certificate(directory_ + "/tls.crt", directory_ + "/tls.key", host,
                                   std::time(nullptr) * 1s + time_offset)
        .credentials;
  }
  // Trusts the certificate.
  [[nodiscard]] TlsCredentials load_client(int max_version = TLS1_3_VERSION) const {
    TlsCredentials credentials = load_client_credentials();
    check_openssl_status(X509_STORE_add_cert(SSL_CTX_get_cert_store(credentials.get()), certificate_.get()));
    check_openssl_status(SSL_CTX_set_max_proto_version(credentials.get(), max_version));
    return credentials;
  }

 private:
  [[nodiscard]] std::shared_ptr<BIO> open_file(const char* name) const {
    return {BIO_new_file((directory_ + name).c_str(), "w"), BIO_free_all};
  }

  std::string directory_ = std::filesystem::temp_directory_path() / "braidcast-tls-XXXXXX";
  std::shared_ptr<X509> certificate_{X509_new(), X509_free};
};

}  // namespace braidcast
