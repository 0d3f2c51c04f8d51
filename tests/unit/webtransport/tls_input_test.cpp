// TLS messages that QUIC forbids. WebTransportClient cannot send them, so the client here is ngtcp2 itself.
#include <gtest/gtest.h>

#include "webtransport/ngtcp2_support.h"
#include "webtransport/webtransport_server.h"

namespace braidcast {
namespace {

class TlsInputTest : public testing::Test, public TunnelOutput, public TransportBudget {
 protected:
  void SetUp() override {
    const ngtcp2_callbacks callbacks = make_callbacks();
    ngtcp2_settings settings;
    ngtcp2_settings_default(&settings);
    ngtcp2_transport_params parameters;
    ngtcp2_transport_params_default(&parameters);
    const ngtcp2_cid id = to_ngtcp2_id(generate_connection_id(0));
    ASSERT_EQ(ngtcp2_conn_client_new(&client, &id, &id, path.get_path(), NGTCP2_PROTO_VER_V1, &callbacks, &settings,
                                     &parameters, nullptr, nullptr),
              0);
    reference = {[](ngtcp2_crypto_conn_ref* self) { return static_cast<ngtcp2_conn*>(self->user_data); }, client};
    gnutls_session_set_ptr(session.get(), &reference);
    ngtcp2_conn_set_tls_native_handle(client, session.get());
    exchange_packets();
    ASSERT_TRUE(ngtcp2_conn_get_handshake_completed(client));
    ASSERT_EQ(server.get_session_count(), 1U);
  }
  void TearDown() override { ngtcp2_conn_del(client); }

  static ngtcp2_callbacks make_callbacks() {
    ngtcp2_callbacks callbacks = make_crypto_callbacks();
    callbacks.get_new_connection_id = [](ngtcp2_conn*, ngtcp2_cid* id, std::uint8_t* token, std::size_t, void*) {
      *id = to_ngtcp2_id(generate_connection_id(0));
      return gnutls_rnd(GNUTLS_RND_NONCE, token, NGTCP2_STATELESS_RESET_TOKENLEN);
    };
    return callbacks;
  }

  [[nodiscard]] bool has_budget(TimePoint /*now*/, TrafficClass /*traffic_class*/) const override { return true; }
  void add_burst_overhead(DataSize /*size*/) override {}
  void consume_budget(TimePoint /*now*/, DataSize /*size*/, TrafficClass /*traffic_class*/) override {}
  void deliver_datagram(const Datagram& /*datagram*/) override {}
  void send_segments(const Endpoint& /*destination*/, ByteView packet, std::size_t /*segment_size*/) override {
    ngtcp2_conn_read_pkt(client, path.get_path(), nullptr, packet.data(), packet.size(), to_timestamp(now));
  }

  void exchange_packets() {
    ByteArray<NGTCP2_MAX_UDP_PAYLOAD_SIZE> packet;
    for (const TimePoint end_time = now + 1s; now < end_time; now += 5ms) {
      const ngtcp2_ssize size =
          ngtcp2_conn_write_pkt(client, nullptr, nullptr, packet.data(), packet.size(), to_timestamp(now));
      if (size > 0) server.receive_packet(now, {Endpoint{}, ByteView(packet).first(size)});
      server.process_timeouts(now);
    }
  }

  void send_tls_message(const Bytes& message) {
    ASSERT_EQ(ngtcp2_conn_submit_crypto_data(client, NGTCP2_ENCRYPTION_LEVEL_1RTT, message.data(), message.size()), 0);
    exchange_packets();
  }

  TimePoint now{};
  WebTransportServer server{{.pool_secret = {1}, .read_unix_time = [] { return 1'800'000'000s; }}, *this, *this};
  TlsContext tls;
  std::shared_ptr<gnutls_session_int> session = tls.make_session();
  QuicPath path;
  ngtcp2_crypto_conn_ref reference{};
  ngtcp2_conn* client = nullptr;
};

// RFC 9001, Section 6.
TEST_F(TlsInputTest, KeyUpdateClosesTheConnection) {
  send_tls_message({GNUTLS_HANDSHAKE_KEY_UPDATE, 0, 0, 1, 0});
  EXPECT_EQ(server.get_session_count(), 0U);
  EXPECT_EQ(ngtcp2_conn_get_ccerr(client)->error_code, NGTCP2_CRYPTO_ERROR | GNUTLS_A_UNEXPECTED_MESSAGE);
}

TEST_F(TlsInputTest, IncompleteMessageAfterTheHandshakeIsNotBuffered) {
  Bytes message{GNUTLS_HANDSHAKE_CERTIFICATE_PKT, 0xFF, 0xFF, 0xFF};
  message.resize(4000);
  send_tls_message(message);
  EXPECT_EQ(server.get_session_count(), 0U);
}

}  // namespace
}  // namespace braidcast
