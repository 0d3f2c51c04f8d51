// A WebTransportServer and a client without a token, in virtual time. The client is ngtcp2 itself, so that it can send
// what WebTransportClient cannot.
#pragma once

#include "support/handshake_runner.h"
#include "webtransport/ngtcp2_support.h"
#include "webtransport/packet_keys.h"
#include "webtransport/webtransport_server.h"

namespace braidcast {

class RawQuicClient : public TunnelOutput, public TransportBudget {
 public:
  static constexpr std::size_t kMaxFramesSize = 1000;
  static constexpr std::size_t kPacketOverhead = 1 + sizeof(QuicConnectionId) + 4 + kGcmTagSize;  // Of send_frames.

  // Completes the handshake.
  RawQuicClient() {
    const ngtcp2_callbacks callbacks = make_callbacks();
    ngtcp2_settings settings;
    ngtcp2_settings_default(&settings);
    ngtcp2_transport_params parameters;
    ngtcp2_transport_params_default(&parameters);
    const ngtcp2_cid id = to_ngtcp2_id(generate_connection_id(0));
    if (ngtcp2_conn_client_new(&client, &id, &id, path_.get_path(), NGTCP2_PROTO_VER_V1, &callbacks, &settings,
                               &parameters, nullptr, nullptr) != 0) {
      throw std::bad_alloc();
    }
    reference_ = {[](ngtcp2_crypto_conn_ref* self) { return static_cast<ngtcp2_conn*>(self->user_data); }, client};
    gnutls_session_set_ptr(session_.get(), &reference_);
    ngtcp2_conn_set_tls_native_handle(client, session_.get());
    gnutls_session_set_keylog_function(session_.get(),
                                       [](gnutls_session_t, const char* label, const gnutls_datum_t* secret) {
                                         if (std::string_view(label) == "SERVER_TRAFFIC_SECRET_0")
                                           std::copy_n(secret->data, secret->size, keys.server_secret.begin());
                                         if (std::string_view(label) == "CLIENT_TRAFFIC_SECRET_0")
                                           std::copy_n(secret->data, secret->size, keys.client_secret.begin());
                                         return 0;
                                       });
    exchange_packets();
    reply_decryptor_.emplace(keys.server_secret).enable_key_updates();
  }
  RawQuicClient(const RawQuicClient&) = delete;
  RawQuicClient& operator=(const RawQuicClient&) = delete;
  ~RawQuicClient() override { ngtcp2_conn_del(client); }

  void exchange_packets() {
    ByteArray<NGTCP2_MAX_UDP_PAYLOAD_SIZE> packet;
    for (const TimePoint end_time = now + 1s; now < end_time; now += 5ms) {
      const ngtcp2_ssize size =
          ngtcp2_conn_write_pkt(client, nullptr, nullptr, packet.data(), packet.size(), to_timestamp(now));
      if (size > 0) server.receive_packet(now, {Endpoint{}, ByteView(packet).first(size)});
      run_all_handshakes(now, server);
      server.process_timeouts(now);
    }
  }

  // Sends any bytes as the frames of a 1-RTT packet (RFC 9001, Section 5). The client acknowledges nothing afterwards.
  void send_frames(ByteView frames, std::uint32_t number_step = 1, const Endpoint& source = {}) {
    constexpr std::size_t kNumberSize = 4;
    is_receiving_ = false;
    packet_number_ += number_step;
    const ngtcp2_cid* id = ngtcp2_conn_get_dcid(client);
    Bytes header{0x40 | (kNumberSize - 1)};
    std::copy_n(id->data, id->datalen, std::back_inserter(header));
    Bytes nonce = keys.nonce;
    for (std::size_t index = 0; index < kNumberSize; ++index) {
      header.push_back(static_cast<std::uint8_t>(packet_number_ >> 8 * (kNumberSize - 1 - index)));
      nonce[nonce.size() - kNumberSize + index] ^= header.back();
    }
    const ngtcp2_crypto_ctx* context = ngtcp2_conn_get_crypto_ctx(client);
    Bytes packet = header;
    packet.resize(header.size() + frames.size() + context->aead.max_overhead);
    ngtcp2_crypto_encrypt_cb(&packet[header.size()], &context->aead, &keys.packet_key, frames.data(), frames.size(),
                             nonce.data(), nonce.size(), header.data(), header.size());
    ByteArray<NGTCP2_HP_SAMPLELEN> mask{};
    ngtcp2_crypto_hp_mask_cb(mask.data(), &context->hp, &keys.header_key, &packet[header.size()]);
    packet[0] ^= mask[0] & 0x1F;
    for (std::size_t index = 0; index < kNumberSize; ++index) packet[1 + id->datalen + index] ^= mask[1 + index];
    server.receive_packet(now, {source, packet});
    server.process_timeouts(now);
  }

  [[nodiscard]] static const Secret& get_server_secret() { return keys.server_secret; }
  [[nodiscard]] static const Secret& get_client_secret() { return keys.client_secret; }

  TimePoint now{};
  WebTransportServer server{{.pool_secret = {1}, .read_unix_time = [] { return 1'800'000'000s; }}, *this, *this};
  ngtcp2_conn* client = nullptr;
  DataSize priority_size;  // What the server has sent ahead of media.
  // Optional. Gets each packet that the server sends after the first call of send_frames, and its frames.
  std::function<void(const Endpoint& destination, ByteView packet, ByteView frames)> handle_reply;

 private:
  // Those of the client's last packet, with the nonce of packet number 0. ngtcp2 gives these callbacks no user data.
  struct Keys {
    ngtcp2_crypto_aead_ctx packet_key;
    ngtcp2_crypto_cipher_ctx header_key;
    Bytes nonce;
    Secret server_secret;
    Secret client_secret;
    bool needs_header_key;  // The same callback also unmasks received packets.
  };
  static inline Keys keys;

  static ngtcp2_callbacks make_callbacks() {
    ngtcp2_callbacks callbacks = make_crypto_callbacks();
    callbacks.get_new_connection_id = [](ngtcp2_conn*, ngtcp2_cid* id, std::uint8_t* token, std::size_t, void*) {
      *id = to_ngtcp2_id(generate_connection_id(0));
      return gnutls_rnd(GNUTLS_RND_NONCE, token, NGTCP2_STATELESS_RESET_TOKENLEN);
    };
    callbacks.encrypt = [](std::uint8_t* output, const ngtcp2_crypto_aead* aead, const ngtcp2_crypto_aead_ctx* key,
                           const std::uint8_t* text, std::size_t text_size, const std::uint8_t* nonce,
                           std::size_t nonce_size, const std::uint8_t* header, std::size_t header_size) {
      keys.packet_key = *key;
      keys.needs_header_key = true;
      keys.nonce.assign(nonce, nonce + nonce_size);
      keys.nonce.back() ^= header[header_size - 1];  // The handshake's packet numbers are below 256.
      return ngtcp2_crypto_encrypt_cb(output, aead, key, text, text_size, nonce, nonce_size, header, header_size);
    };
    callbacks.hp_mask = [](std::uint8_t* output, const ngtcp2_crypto_cipher* cipher,
                           const ngtcp2_crypto_cipher_ctx* key, const std::uint8_t* sample) {
      if (std::exchange(keys.needs_header_key, false)) keys.header_key = *key;
      return ngtcp2_crypto_hp_mask_cb(output, cipher, key, sample);
    };
    return callbacks;
  }

  [[nodiscard]] bool has_budget(TimePoint /*now*/, TrafficClass /*traffic_class*/) const final { return true; }
  void add_burst_overhead(DataSize /*size*/) final {}
  void consume_budget(TimePoint /*now*/, DataSize size, TrafficClass traffic_class) final {
    if (traffic_class != TrafficClass::kExcess) priority_size += size;
  }
  void deliver_datagram(const Datagram& /*datagram*/) final {}
  void send_segments(const Endpoint& destination, ByteView packet, std::size_t /*segment_size*/) final {
    if (is_receiving_) {
      ngtcp2_conn_read_pkt(client, path_.get_path(), nullptr, packet.data(), packet.size(), to_timestamp(now));
    } else if (handle_reply) {
      Bytes buffer(packet.size());
      // A stateless reset cannot be decrypted.
      const auto reply = reply_decryptor_->decrypt_packet(packet, 1 + sizeof(QuicConnectionId), 0, buffer.data());
      handle_reply(destination, packet, reply ? reply->frames : ByteView{});
    }
  }

  TlsContext tls_;
  std::shared_ptr<gnutls_session_int> session_ = tls_.make_session();
  std::optional<PacketDecryptor> reply_decryptor_;
  QuicPath path_;
  ngtcp2_crypto_conn_ref reference_{};
  std::uint32_t packet_number_ = 1000;
  bool is_receiving_ = true;
};

}  // namespace braidcast
