#pragma once

#include <memory>
#include <string>

#include "common/time.h"

struct ssl_ctx_st;  // NOLINT(readability-identifier-naming)

namespace braidcast {

// Immutable, so threads may share it.
using TlsCredentials = std::shared_ptr<ssl_ctx_st>;

struct ServerCertificate {
  TlsCredentials credentials;
  Duration expiry_unix_time{};
};

// Reads PEM files, which may be one file. Throws a UserError unless browsers can accept the certificate for `host` at
// `unix_time`. Whether they trust its issuer is not checked.
ServerCertificate load_server_certificate(const std::string& certificate_path, const std::string& key_path,
                                          const std::string& host, Duration unix_time);
// Trusts the system's authorities, or those of the environment variable SSL_CERT_FILE.
TlsCredentials load_client_credentials();

// Returns the reason of this thread's oldest OpenSSL error, and clears all of them.
std::string take_openssl_error();
void check_openssl_status(long status);

}  // namespace braidcast
