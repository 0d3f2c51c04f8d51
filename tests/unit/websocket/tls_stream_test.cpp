// The peer is OpenSSL with its own record layer, so that both directions are checked against another implementation.
#include "websocket/tls_stream.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "common/error.h"
#include "support/tls_test_credentials.h"

namespace braidcast {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class TlsStreamTest : public testing::TestWithParam<int> {
 protected:
  TlsStreamTest() {
    SSL_set_bio(client_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_connect_state(client_.get());
    SSL_set_max_proto_version(client_.get(), GetParam());
  }

  void complete_handshake() {
    for (int flight = 0; flight < 3; ++flight) {
      SSL_do_handshake(client_.get());
      deliver_to_server(take_client_output());
    }
    ASSERT_TRUE(server_.is_established() && SSL_is_init_finished(client_.get()));
  }

  Bytes take_client_output() {
    Bytes bytes(BIO_ctrl_pending(SSL_get_wbio(client_.get())));
    BIO_read(SSL_get_wbio(client_.get()), bytes.data(), static_cast<int>(bytes.size()));
    return bytes;
  }

  Bytes encrypt_at_client(const Bytes& data) {
    SSL_write(client_.get(), data.data(), static_cast<int>(data.size()));
    return take_client_output();
  }

  // Returns the application data.
  Bytes deliver_to_server(Bytes bytes) {
    Bytes data;
    for (MutableByteView remainder = bytes; !remainder.empty();) {
      for (MutableByteView chunk = take_prefix(remainder, 997); !chunk.empty();)
        std::ranges::copy(server_.read_data(chunk, output_), std::back_inserter(data));
    }
    deliver_to_client();
    return data;
  }

  void deliver_to_client() {
    const ByteView bytes = output_.take_bytes();
    BIO_write(SSL_get_rbio(client_.get()), bytes.data(), static_cast<int>(bytes.size()));
  }

  void check_echo(std::size_t size) {
    Bytes data(size);
    std::iota(data.begin(), data.end(), 0);
    EXPECT_EQ(deliver_to_server(encrypt_at_client(data)), data);
    server_.write_data(std::array{ByteView(), ByteView(data).first(size / 3), ByteView(data).subspan(size / 3)},
                       output_);
    deliver_to_client();
    Bytes echo(size);
    for (MutableByteView space = echo; !space.empty();) {
      const int read_size = SSL_read(client_.get(), space.data(), static_cast<int>(space.size()));
      ASSERT_GT(read_size, 0);
      take_prefix(space, read_size);
    }
    EXPECT_EQ(echo, data);
  }

  TlsStream server_{TlsTestCredentials().load_server()};
  OutputBuffer output_;
  std::shared_ptr<SSL_CTX> client_context_{SSL_CTX_new(TLS_client_method()), SSL_CTX_free};
  std::shared_ptr<SSL> client_{SSL_new(client_context_.get()), SSL_free};
};

TEST_P(TlsStreamTest, CarriesEverySizeAroundTheRecordLimit) {
  complete_handshake();
  for (const std::size_t size : {1, 15, 16, 17, 1185, 16'383, 16'384, 16'385, 70'000}) check_echo(size);
}

TEST_P(TlsStreamTest, KeepsANegotiatedFragmentLength) {
  SSL_set_tlsext_max_fragment_length(client_.get(), TLSEXT_max_fragment_length_512);
  complete_handshake();
  check_echo(5000);
}

TEST_P(TlsStreamTest, RefusesAlteredAndReplayedRecords) {
  complete_handshake();
  const Bytes record = encrypt_at_client({1, 2, 3});
  for (std::size_t index = 0; index < record.size(); ++index) {
    if (index >= 1 && index < kTlsHeaderSize) continue;  // A wrong size or version also loses the framing.
    Bytes altered = record;
    altered[index] ^= 1;
    EXPECT_THROW(deliver_to_server(altered), StreamError) << index;
  }
  EXPECT_EQ(deliver_to_server(record), (Bytes{1, 2, 3}));
  EXPECT_THROW(deliver_to_server(record), StreamError);
}

TEST_P(TlsStreamTest, RefusesAnOversizedRecordByItsHeader) {
  complete_handshake();
  EXPECT_THROW(deliver_to_server({23, 3, 3, 0xFF, 0xFF}), StreamError);
}

TEST_P(TlsStreamTest, EndsAtAnAlert) {
  complete_handshake();
  SSL_shutdown(client_.get());
  EXPECT_THAT([&] { deliver_to_server(take_client_output()); }, ThrowsMessage<StreamError>(HasSubstr("alert")));
}

TEST_P(TlsStreamTest, UpdatesKeysOnlyInTls13) {
  complete_handshake();
  if (GetParam() == TLS1_2_VERSION) {
    SSL_renegotiate(client_.get());
    SSL_do_handshake(client_.get());
    EXPECT_THAT([&] { deliver_to_server(take_client_output()); },
                ThrowsMessage<StreamError>(HasSubstr("renegotiation")));
    return;
  }
  SSL_set_block_padding(client_.get(), 256);
  for (const int type : {SSL_KEY_UPDATE_REQUESTED, SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED}) {
    SSL_key_update(client_.get(), type);
    check_echo(100);
  }
  const auto repeat_updates = [&] {
    for (int count = 0; count < 20; ++count) {
      SSL_key_update(client_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
      check_echo(100);
    }
  };
  EXPECT_THAT(repeat_updates, ThrowsMessage<StreamError>(HasSubstr("too many TLS key updates")));
}

INSTANTIATE_TEST_SUITE_P(Versions, TlsStreamTest, testing::Values(TLS1_2_VERSION, TLS1_3_VERSION));

TEST(TlsCredentialsTest, NamesWhyACertificateIsRefused) {
  const TlsTestCredentials credentials;
  EXPECT_THAT([&] { return credentials.load_server("other"); }, ThrowsMessage<UserError>(HasSubstr("covers")));
  EXPECT_THAT([&] { return credentials.load_server("localhost", 48h); },
              ThrowsMessage<UserError>(HasSubstr("valid only from")));
  EXPECT_THAT([] { return TlsTestCredentials("password").load_server(); },
              ThrowsMessage<UserError>(HasSubstr("is encrypted")));
}

}  // namespace
}  // namespace braidcast
