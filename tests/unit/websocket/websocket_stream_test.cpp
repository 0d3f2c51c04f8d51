#include "websocket/websocket_stream.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/websocket_pair.h"

namespace braidcast {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(WebSocketStreamTest, CarriesDatagramsInBothDirectionsWithAndWithoutTls) {
  const TlsTestCredentials credentials;
  for (const int version : {0, TLS1_2_VERSION, TLS1_3_VERSION}) {
    WebSocketPair pair(version != 0 ? credentials.load_server() : nullptr, credentials.load_client(version));
    pair.complete_handshake();
    const std::vector<Bytes> datagrams(60, Bytes(1184, 7));  // Several records.
    for (WebSocketPair::Side* side : {&pair.client, &pair.server}) {
      side->stream.send_datagrams(std::vector<ByteView>(datagrams.begin(), datagrams.end()), side->output);
      EXPECT_EQ(pair.deliver_output(*side), datagrams);
    }
  }
}

// A browser would otherwise deliver none of a burst until its last retransmission.
TEST(WebSocketStreamTest, EachMessageFitsOneTlsRecord) {
  WebSocketPair pair(nullptr, nullptr);
  pair.complete_handshake();
  const Bytes datagram(1184, 7);
  pair.server.stream.send_datagrams(std::vector<ByteView>(64, datagram), pair.server.output);
  std::vector<std::size_t> datagram_counts;
  for (ByteView bytes = pair.server.output.take_bytes(); !bytes.empty();) {
    const ByteView header = take_prefix(bytes, 4);
    ASSERT_THAT(header, testing::ElementsAre(0x82, 126, testing::_, testing::_));
    const ByteView payload = take_prefix(bytes, header[2] * 256 + header[3]);
    datagram_counts.push_back(payload.size() / (kDatagramPrefixSize + datagram.size()));
  }
  EXPECT_THAT(datagram_counts, testing::ElementsAre(13, 13, 13, 13, 12));
}

TEST(WebSocketStreamTest, ClientRefusesAnUntrustedCertificateAndAnotherName) {
  const TlsTestCredentials credentials;
  WebSocketPair untrusted_pair(credentials.load_server(), TlsTestCredentials().load_client());
  EXPECT_THAT([&] { untrusted_pair.complete_handshake(); }, ThrowsMessage<StreamError>(HasSubstr("certificate")));
  WebSocketPair misnamed_pair(credentials.load_server(), credentials.load_client(), "other");
  EXPECT_THAT([&] { misnamed_pair.complete_handshake(); }, ThrowsMessage<StreamError>(HasSubstr("hostname mismatch")));
}

TEST(WebSocketStreamTest, BoundsTheHeaderAndThePongsOfAClient) {
  WebSocketPair unfinished_pair(nullptr, nullptr);
  EXPECT_THAT([&] { unfinished_pair.server.receive_bytes(Bytes(40'000, 'a')); },
              ThrowsMessage<StreamError>(HasSubstr("too long")));

  WebSocketPair pair(nullptr, nullptr);
  pair.complete_handshake();
  const auto send_pings = [&] {
    for (int count = 0; count < 100; ++count) pair.server.receive_bytes({0x89, 0x80, 0, 0, 0, 0});
  };
  EXPECT_THAT(send_pings, ThrowsMessage<StreamError>(HasSubstr("too many pings")));
}

Bytes take_control_frame(WebSocketPair::Side& side) {
  EXPECT_THAT(side.output.take_bytes(), testing::IsEmpty());
  if (side.stream.has_control_frame()) side.stream.send_control_frame(side.output);
  const ByteView frame = side.output.take_bytes();
  return {frame.begin(), frame.end()};
}

TEST(WebSocketStreamTest, AnswersOnlyTheLatestPingAndOnlyOnRequest) {
  WebSocketPair pair(nullptr, nullptr);
  pair.complete_handshake();
  for (const std::uint8_t value : {1, 2, 3}) pair.server.receive_bytes({0x89, 0x81, 0, 0, 0, 0, value});
  EXPECT_EQ(take_control_frame(pair.server), (Bytes{0x8A, 1, 3}));
  EXPECT_FALSE(pair.server.stream.has_control_frame());
}

TEST(WebSocketStreamTest, ClosesWithThePeersValidCodeOrWithAProtocolError) {
  for (const auto& [input, expected_code] : {std::pair{Bytes{0x88, 0x82, 0, 0, 0, 0, 0x03, 0xE8}, 1000},
                                             {{0x88, 0x83, 0, 0, 0, 0, 0x03, 0xE9, 'a'}, 1001},
                                             {{0x88, 0x80, 0, 0, 0, 0}, 1000},
                                             {{0x88, 0x81, 0, 0, 0, 0, 0x03}, 1002},
                                             {{0x88, 0x82, 0, 0, 0, 0, 0x03, 0xED}, 1002},
                                             {{0x81, 0x80, 0, 0, 0, 0}, 1002}}) {
    WebSocketPair pair(nullptr, nullptr);
    pair.complete_handshake();
    EXPECT_THROW(pair.server.receive_bytes(input), StreamError);
    EXPECT_THAT(take_control_frame(pair.server),
                testing::ElementsAre(0x88, 2, expected_code >> 8, expected_code & 0xFF));
  }
}

}  // namespace
}  // namespace braidcast
