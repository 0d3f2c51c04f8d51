#pragma once

#include <memory>

#include "webtransport/certificate.h"

struct gnutls_certificate_credentials_st;  // NOLINT(readability-identifier-naming)
struct gnutls_priority_st;                 // NOLINT(readability-identifier-naming)
struct gnutls_session_int;                 // NOLINT(readability-identifier-naming)

namespace braidcast {

// Makes a client's ClientHello resemble a browser's.
struct ClientHelloOptions {
  std::size_t padding_size = 0;
  ByteView extra_transport_parameters;  // Encoded. They must outlive the session.
};

// What the TLS 1.3 sessions of one side share. Copies are cheap, and one must outlive each session.
class TlsContext {
 public:
  // A client that accepts any certificate, for tests and load generation.
  TlsContext();
  // A server.
  explicit TlsContext(const Certificate& certificate);

  [[nodiscard]] std::shared_ptr<gnutls_session_int> make_session(const ClientHelloOptions& options = {}) const;

 private:
  std::shared_ptr<gnutls_certificate_credentials_st> credentials_;
  std::shared_ptr<gnutls_priority_st> priorities_;
  bool is_server_ = false;
};

}  // namespace braidcast
