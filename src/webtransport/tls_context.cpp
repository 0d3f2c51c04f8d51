#include "webtransport/tls_context.h"

#include <ngtcp2/ngtcp2_crypto.h>
#include <ngtcp2/ngtcp2_crypto_gnutls.h>

#include "protocol/wire.h"
#include "webtransport/gnutls_support.h"
#include "webtransport/handshake_arithmetic.h"

namespace braidcast {
namespace {

// Every TLS 1.3 client has AES-128-GCM, which costs the server least. QUIC forbids the compatibility mode.
constexpr const char* kPriorities =
    "NORMAL:-VERS-ALL:+VERS-TLS1.3:-CIPHER-ALL:+AES-128-GCM:-GROUP-ALL:+GROUP-X25519:+GROUP-SECP256R1:"
    "%DISABLE_TLS13_COMPAT_MODE";

constexpr int kTransportParametersExtension = 0x39;  // RFC 9001, Section 8.2.
constexpr int kGreaseExtension = 0x0a0a;             // RFC 8701, Section 2.

const ClientHelloOptions& get_hello_options(gnutls_session_t session) {
  return *static_cast<const ClientHelloOptions*>(gnutls_db_get_ptr(session));
}

ngtcp2_conn* get_connection(gnutls_session_t session) {
  auto* reference = static_cast<ngtcp2_crypto_conn_ref*>(gnutls_session_get_ptr(session));
  return reference->get_conn(reference);
}

void configure_client_session(gnutls_session_t session) {
  const auto receive_parameters = [](gnutls_session_t self, const std::uint8_t* data, std::size_t size) {
    return ngtcp2_conn_decode_and_set_remote_transport_params(get_connection(self), data, size) == 0 ? 0 : -1;
  };
  const auto send_parameters = [](gnutls_session_t self, gnutls_buffer_t output) {
    ByteArray<256> encoded;
    const auto size = ngtcp2_conn_encode_local_transport_params(get_connection(self), encoded.data(), encoded.size());
    const ByteView extra = get_hello_options(self).extra_transport_parameters;
    if (size < 0 || gnutls_buffer_append_data(output, encoded.data(), size) != 0) return -1;
    return gnutls_buffer_append_data(output, extra.data(), extra.size());
  };
  const auto send_padding = [](gnutls_session_t self, gnutls_buffer_t output) {
    const Bytes padding(get_hello_options(self).padding_size);
    return gnutls_buffer_append_data(output, padding.data(), padding.size());
  };
  constexpr unsigned kFlags = GNUTLS_EXT_FLAG_TLS | GNUTLS_EXT_FLAG_CLIENT_HELLO | GNUTLS_EXT_FLAG_EE;
  check_gnutls_status(gnutls_session_ext_register(session, "quic_transport_parameters", kTransportParametersExtension,
                                                  GNUTLS_EXT_TLS, receive_parameters, send_parameters, nullptr, nullptr,
                                                  nullptr, kFlags));
  check_gnutls_status(gnutls_session_ext_register(session, "grease", kGreaseExtension, GNUTLS_EXT_TLS, nullptr,
                                                  send_padding, nullptr, nullptr, nullptr, kFlags));
  // This installs the callbacks, and then fails to register its own quic_transport_parameters.
  ngtcp2_crypto_gnutls_configure_client_session(session);
}

}  // namespace

TlsContext::TlsContext()
    : credentials_(make_gnutls_handle(gnutls_certificate_allocate_credentials, gnutls_certificate_free_credentials)),
      priorities_(make_gnutls_handle(gnutls_priority_init, gnutls_priority_deinit, kPriorities, nullptr)) {}

TlsContext::TlsContext(const Certificate& certificate) : TlsContext() {
  is_server_ = true;
  install_certificate(credentials_.get(), certificate);
}

std::shared_ptr<gnutls_session_int> TlsContext::make_session(const ClientHelloOptions& options) const {
  auto session = make_gnutls_handle(gnutls_init, gnutls_deinit,
                                    (is_server_ ? GNUTLS_SERVER : GNUTLS_CLIENT) | GNUTLS_NO_END_OF_EARLY_DATA);
  check_gnutls_status(gnutls_priority_set(session.get(), priorities_.get()));
  if (!is_server_) {
    const auto owner = std::make_shared<std::pair<ClientHelloOptions, decltype(session)>>(options, session);
    gnutls_db_set_ptr(session.get(), &owner->first);  // A client has no session database.
    configure_client_session(session.get());
    session = {owner, session.get()};
  }
  check_gnutls_status(gnutls_credentials_set(session.get(), GNUTLS_CRD_CERTIFICATE, credentials_.get()));
  const gnutls_datum_t protocol = make_datum(view_bytes("h3"));
  check_gnutls_status(gnutls_alpn_set_protocols(session.get(), &protocol, 1, GNUTLS_ALPN_MANDATORY));
  return session;
}

}  // namespace braidcast
