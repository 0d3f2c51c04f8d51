#include "webtransport/tls_context.h"

#include <ngtcp2/ngtcp2_crypto_gnutls.h>

#include "protocol/wire.h"
#include "webtransport/gnutls_support.h"

namespace braidcast {
namespace {

// Every TLS 1.3 client has AES-128-GCM, which costs the server least. QUIC forbids the compatibility mode.
constexpr const char* kPriorities =
    "NORMAL:-VERS-ALL:+VERS-TLS1.3:-CIPHER-ALL:+AES-128-GCM:-GROUP-ALL:+GROUP-X25519:+GROUP-SECP256R1:"
    "%DISABLE_TLS13_COMPAT_MODE";

}  // namespace

TlsContext::TlsContext()
    : credentials_(make_gnutls_handle(gnutls_certificate_allocate_credentials, gnutls_certificate_free_credentials)),
      priorities_(make_gnutls_handle(gnutls_priority_init, gnutls_priority_deinit, kPriorities, nullptr)) {}

TlsContext::TlsContext(const Certificate& certificate) : TlsContext() {
  is_server_ = true;
  const gnutls_datum_t chain = make_datum(certificate.certificate);
  const gnutls_datum_t key = make_datum(certificate.private_key);
  check_gnutls_status(gnutls_certificate_set_x509_key_mem(credentials_.get(), &chain, &key, GNUTLS_X509_FMT_DER));
}

std::shared_ptr<gnutls_session_int> TlsContext::make_session() const {
  auto session = make_gnutls_handle(gnutls_init, gnutls_deinit,
                                    (is_server_ ? GNUTLS_SERVER : GNUTLS_CLIENT) | GNUTLS_NO_END_OF_EARLY_DATA);
  check_gnutls_status(gnutls_priority_set(session.get(), priorities_.get()));
  check_gnutls_status(is_server_ ? ngtcp2_crypto_gnutls_configure_server_session(session.get())
                                 : ngtcp2_crypto_gnutls_configure_client_session(session.get()));
  check_gnutls_status(gnutls_credentials_set(session.get(), GNUTLS_CRD_CERTIFICATE, credentials_.get()));
  const gnutls_datum_t protocol = make_datum(view_bytes("h3"));
  check_gnutls_status(gnutls_alpn_set_protocols(session.get(), &protocol, 1, GNUTLS_ALPN_MANDATORY));
  return session;
}

}  // namespace braidcast
