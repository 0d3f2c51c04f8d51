// TLS messages that QUIC forbids.
#include <gtest/gtest.h>

#include "support/raw_quic_client.h"

namespace braidcast {
namespace {

class TlsInputTest : public testing::Test, public RawQuicClient {
 protected:
  void SetUp() override {
    ASSERT_TRUE(ngtcp2_conn_get_handshake_completed(client));
    ASSERT_EQ(server.get_session_count(), 1U);
  }

  void send_tls_message(const Bytes& message) {
    ASSERT_EQ(ngtcp2_conn_submit_crypto_data(client, NGTCP2_ENCRYPTION_LEVEL_1RTT, message.data(), message.size()), 0);
    exchange_packets();
  }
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
