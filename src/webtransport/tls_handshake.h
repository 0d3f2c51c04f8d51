// A server's TLS handshake within QUIC: RFC 9001, Section 4. It installs the keys of each packet number space, and
// queues its CRYPTO frames there.
#pragma once

#include "webtransport/packet_space.h"
#include "webtransport/reassembly_buffer.h"
#include "webtransport/tls_context.h"
#include "webtransport/transport_parameters.h"

namespace braidcast {

class TlsHandshake {
 public:
  TlsHandshake(const TlsContext& tls, const InitialPacket& initial, Bytes server_parameters,
               PacketSpace& application_space);
  TlsHandshake(const TlsHandshake&) = delete;
  TlsHandshake& operator=(const TlsHandshake&) = delete;

  // Requires a `level` below kApplication.
  QuicError receive_data(EncryptionLevel level, const CryptoFrame& frame);

  // Null unless the space has keys.
  [[nodiscard]] PacketSpace* find_space(EncryptionLevel level);
  void discard_initial_keys() { initial_space_.encryptor.reset(); }
  // Set before the application space has a key.
  [[nodiscard]] const std::optional<PeerParameters>& get_peer_parameters() const { return peer_parameters_; }
  // The client's Finished has been verified.
  [[nodiscard]] bool is_complete() const { return is_complete_; }

 private:
  struct Level {
    PacketSpace& space;
    ReassemblyBuffer input;
    std::uint64_t sent_size = 0;
  };

  void install_callbacks();
  Level& get_level(EncryptionLevel level) { return levels_[static_cast<std::size_t>(level)]; }
  // Each secret is null or a Secret.
  void install_keys(EncryptionLevel level, const void* receive_secret, const void* send_secret);
  void send_data(EncryptionLevel level, ByteView data);

  PacketSpace initial_space_;
  PacketSpace handshake_space_;
  std::array<Level, 3> levels_;
  TlsContext tls_;
  std::shared_ptr<gnutls_session_int> session_;
  Bytes peer_source_id_;
  Bytes server_parameters_;
  std::optional<PeerParameters> peer_parameters_;
  QuicError error_ = QuicError::kNone;  // Of a callback.
  bool is_complete_ = false;
};

}  // namespace braidcast
