#include "websocket/tls_credentials.h"

#include <fmt/chrono.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include "common/error.h"
#include "common/file_descriptor.h"
#include "websocket/tls_stream.h"

namespace braidcast {
namespace {

// TlsRecords has only AES-128-GCM, which TLS 1.3 and HTTP/2 require of every browser.
TlsCredentials make_credentials() {
  TlsCredentials credentials(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* context = credentials.get();
  check_openssl_status(context != nullptr);
  check_openssl_status(SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION));
  check_openssl_status(SSL_CTX_set_max_proto_version(context, TLS1_3_VERSION));
  check_openssl_status(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256"));
  check_openssl_status(SSL_CTX_set_cipher_list(context, "ECDHE-ECDSA-AES128-GCM-SHA256:ECDHE-RSA-AES128-GCM-SHA256"));
  // As for QUIC. A client that could choose P-384 or P-521 would cost milliseconds of CPU time.
  check_openssl_status(SSL_CTX_set1_groups_list(context, "X25519:P-256"));
  // A ticket would be the first record under the keys that TlsRecords takes over.
  check_openssl_status(SSL_CTX_set_num_tickets(context, 0));
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_keylog_callback(context, TlsStream::record_traffic_secret);
  return credentials;
}

std::tm to_calendar_time(const ASN1_TIME* time) {
  std::tm result{};
  check_openssl_status(ASN1_TIME_to_tm(time, &result));
  return result;
}

}  // namespace

std::string take_openssl_error() {
  const unsigned long error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return format_errno(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "unknown error";
}

void check_openssl_status(long status) {
  if (status <= 0) throw std::runtime_error("OpenSSL failed: " + take_openssl_error());
}

ServerCertificate load_server_certificate(const std::string& certificate_path, const std::string& key_path,
                                          const std::string& host, Duration unix_time) {
  const TlsCredentials credentials = make_credentials();
  SSL_CTX* context = credentials.get();
  // The default would ask the terminal for the password of an encrypted key.
  bool needs_password = false;
  SSL_CTX_set_default_passwd_cb_userdata(context, &needs_password);
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void* flag) {
    *static_cast<bool*>(flag) = true;
    return -1;
  });
  if (SSL_CTX_use_certificate_chain_file(context, certificate_path.c_str()) != 1) {
    throw UserError("--tls-certificate {}: {}; expected a PEM file with the certificate and then its intermediates",
                    certificate_path, take_openssl_error());
  }
  X509* certificate = SSL_CTX_get0_certificate(context);
  if (SSL_CTX_use_PrivateKey_file(context, key_path.c_str(), SSL_FILETYPE_PEM) != 1 ||
      X509_check_private_key(certificate, SSL_CTX_get0_privatekey(context)) != 1) {
    const std::string reason = take_openssl_error();
    if (needs_password) {
      throw UserError("--tls-key {0} is encrypted; expected a key without a password, as from `openssl pkey -in {0}`",
                      key_path);
    }
    throw UserError("--tls-key {}: {}; expected a PEM file with the key of {}", key_path, reason, certificate_path);
  }
  SSL_CTX_set_default_passwd_cb(context, nullptr);
  SSL_CTX_set_default_passwd_cb_userdata(context, nullptr);
  if (X509_check_host(certificate, host.data(), host.size(), X509_CHECK_FLAG_NEVER_CHECK_SUBJECT, nullptr) != 1 &&
      X509_check_ip_asc(certificate, host.c_str(), 0) != 1) {
    throw UserError("--tls-certificate {}: no subject alternative name covers --websocket-host {}", certificate_path,
                    host);
  }
  std::tm start_time = to_calendar_time(X509_get0_notBefore(certificate));
  std::tm expiry_time = to_calendar_time(X509_get0_notAfter(certificate));
  if (unix_time < timegm(&start_time) * 1s || unix_time > timegm(&expiry_time) * 1s) {
    throw UserError("--tls-certificate {} is valid only from {:%F %T} to {:%F %T} UTC", certificate_path, start_time,
                    expiry_time);
  }
  return {credentials, timegm(&expiry_time) * 1s};
}

TlsCredentials load_client_credentials() {
  TlsCredentials credentials = make_credentials();
  check_openssl_status(SSL_CTX_set_default_verify_paths(credentials.get()));
  SSL_CTX_set_verify(credentials.get(), SSL_VERIFY_PEER, nullptr);
  return credentials;
}

}  // namespace braidcast
