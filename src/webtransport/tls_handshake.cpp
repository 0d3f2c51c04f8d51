#include "webtransport/tls_handshake.h"

#include <cstring>

#include "webtransport/gnutls_support.h"

namespace braidcast {
namespace {

// For each encryption level. QUIC has no flow control for it. A ClientHello with a post-quantum key has 2 kB.
constexpr std::uint64_t kMaxCryptoDataSize = 16'384;
// A frame is never split, so it must fit a packet with the longest header.
constexpr std::size_t kMaxCryptoFrameDataSize = 1000;
constexpr int kTransportParametersExtension = 0x39;  // RFC 9001, Section 8.2.

TlsHandshake& get_handshake(gnutls_session_t session) {
  return *static_cast<TlsHandshake*>(gnutls_session_get_ptr(session));
}

EncryptionLevel to_encryption_level(gnutls_record_encryption_level_t level) {
  if (level == GNUTLS_ENCRYPTION_LEVEL_INITIAL) return EncryptionLevel::kInitial;
  return level == GNUTLS_ENCRYPTION_LEVEL_HANDSHAKE ? EncryptionLevel::kHandshake : EncryptionLevel::kApplication;
}

}  // namespace

TlsHandshake::TlsHandshake(const TlsContext& tls, const InitialPacket& initial, Bytes server_parameters,
                           PacketSpace& application_space)
    : levels_{{{initial_space_}, {handshake_space_}, {application_space}}},
      tls_(tls),
      session_(tls.make_session()),
      peer_source_id_(initial.source_id),
      server_parameters_(std::move(server_parameters)) {
  const InitialSecrets secrets = derive_initial_secrets(initial.destination_id);
  install_keys(EncryptionLevel::kInitial, &secrets.client, &secrets.server);
  install_callbacks();
}

void TlsHandshake::install_callbacks() {
  gnutls_session_set_ptr(session_.get(), this);
  gnutls_handshake_set_secret_function(
      session_.get(), [](gnutls_session_t session, gnutls_record_encryption_level_t level, const void* receive_secret,
                         const void* send_secret, std::size_t size) {
        TlsHandshake& self = get_handshake(session);
        if (level == GNUTLS_ENCRYPTION_LEVEL_EARLY) return 0;
        if (!self.peer_parameters_) self.error_ = QuicError::kMissingTlsExtension;
        if (!self.peer_parameters_ || size != sizeof(Secret)) return -1;
        self.install_keys(to_encryption_level(level), receive_secret, send_secret);
        return 0;
      });
  gnutls_handshake_set_read_function(
      session_.get(), [](gnutls_session_t session, gnutls_record_encryption_level_t level,
                         gnutls_handshake_description_t type, const void* data, std::size_t size) {
        if (type != GNUTLS_HANDSHAKE_CHANGE_CIPHER_SPEC)
          get_handshake(session).send_data(to_encryption_level(level), {static_cast<const std::uint8_t*>(data), size});
        return 0;
      });
  // Without this callback, GnuTLS would write an alert to a socket.
  gnutls_alert_set_read_function(session_.get(), [](auto, auto, auto, auto) { return 0; });
  const auto receive_parameters = [](gnutls_session_t session, const std::uint8_t* data, std::size_t size) {
    TlsHandshake& self = get_handshake(session);
    self.error_ = decode_peer_parameters({data, size}, self.peer_source_id_, self.peer_parameters_.emplace());
    return self.error_ == QuicError::kNone ? 0 : -1;
  };
  const auto send_parameters = [](gnutls_session_t session, gnutls_buffer_t output) {
    const Bytes& parameters = get_handshake(session).server_parameters_;
    return gnutls_buffer_append_data(output, parameters.data(), parameters.size());
  };
  check_gnutls_status(
      gnutls_session_ext_register(session_.get(), "quic_transport_parameters", kTransportParametersExtension,
                                  GNUTLS_EXT_TLS, receive_parameters, send_parameters, nullptr, nullptr, nullptr,
                                  GNUTLS_EXT_FLAG_TLS | GNUTLS_EXT_FLAG_CLIENT_HELLO | GNUTLS_EXT_FLAG_EE));
}

QuicError TlsHandshake::receive_data(EncryptionLevel level, const CryptoFrame& frame) {
  if (frame.offset + frame.data.size() > kMaxCryptoDataSize) return QuicError::kCryptoBufferExceeded;
  const Bytes data = get_level(level).input.add_data(frame.offset, frame.data);
  if (data.empty()) return QuicError::kNone;
  const bool is_initial = level == EncryptionLevel::kInitial;
  // RFC 9001, Section 4.1.3: TLS has left that level.
  if (is_complete_ || (is_initial && handshake_space_.decryptor)) return QuicError::kProtocolViolation;
  int status = gnutls_handshake_write(session_.get(),
                                      is_initial ? GNUTLS_ENCRYPTION_LEVEL_INITIAL : GNUTLS_ENCRYPTION_LEVEL_HANDSHAKE,
                                      data.data(), data.size());
  if (status == 0) status = gnutls_handshake(session_.get());
  is_complete_ = status == 0;
  if (gnutls_error_is_fatal(status) == 0 || error_ != QuicError::kNone) return error_;
  return static_cast<QuicError>(static_cast<int>(QuicError::kFirstTlsAlert) + gnutls_error_to_alert(status, nullptr));
}

PacketSpace* TlsHandshake::find_space(EncryptionLevel level) {
  PacketSpace& space = get_level(level).space;
  return space.encryptor ? &space : nullptr;
}

void TlsHandshake::install_keys(EncryptionLevel level, const void* receive_secret, const void* send_secret) {
  PacketSpace& space = get_level(level).space;
  // A second encryptor would start the packet numbers again.
  if (send_secret != nullptr && !space.encryptor) space.encryptor.emplace(*static_cast<const Secret*>(send_secret));
  if (receive_secret != nullptr && !space.decryptor)
    space.decryptor.emplace(*static_cast<const Secret*>(receive_secret));
}

void TlsHandshake::send_data(EncryptionLevel level, ByteView data) {
  Level& output = get_level(level);
  while (!data.empty()) {
    const std::size_t size = std::min(data.size(), kMaxCryptoFrameDataSize);
    output.space.reliable_frames.add_frame(
        encode_quic_frame({QuicFrameType::kCrypto, output.sent_size, size}, data.first(size)));
    output.sent_size += size;
    data = data.subspan(size);
  }
}

}  // namespace braidcast
