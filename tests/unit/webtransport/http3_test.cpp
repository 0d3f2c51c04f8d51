#include <gmock/gmock.h>

#include "webtransport/http3_acceptor.h"

namespace braidcast {
namespace {

constexpr std::int64_t kControlStreamId = 2;

Bytes encode_request(const std::string& method = "CONNECT", const std::string& path = kWebTransportPath) {
  return encode_headers_frame({{":method", method},
                               {":protocol", "webtransport"},
                               {":scheme", "https"},
                               {":authority", "seeder"},
                               {":path", path}});
}

std::string get_status(const std::vector<StreamData>& responses) {
  ByteView bytes = responses.at(0).bytes;
  return decode_fields(take_frame(bytes).value().payload).value().at(":status");
}

// The examples of RFC 9000, Appendix A.1.
TEST(Http3Test, IntegersMatchTheSpecification) {
  const std::map<std::uint64_t, Bytes> examples{
      {151'288'809'941'952'652, {0xC2, 0x19, 0x7C, 0x5E, 0xFF, 0x14, 0xE8, 0x8C}},
      {494'878'333, {0x9D, 0x7F, 0x3E, 0x7D}},
      {15'293, {0x7B, 0xBD}},
      {37, {0x25}}};
  for (const auto& [value, expected] : examples) {
    Bytes encoded;
    append_quic_integer(encoded, value);
    EXPECT_EQ(encoded, expected);
    ByteView input = expected;
    EXPECT_EQ(take_quic_integer(input), value);
    input = ByteView(expected).first(expected.size() - 1);
    EXPECT_EQ(take_quic_integer(input), std::nullopt);
  }
}

TEST(Http3Test, AcceptsARequestThatArrivesInSingleBytesBeforeTheSettings) {
  Http3Acceptor acceptor;
  Bytes request{0x21, 2, 9, 9};  // A reserved frame type.
  std::ranges::copy(encode_request(), std::back_inserter(request));
  for (const std::uint8_t& byte : request) EXPECT_TRUE(acceptor.receive_stream_data(4, {&byte, 1}, false).empty());
  EXPECT_EQ(get_status(acceptor.receive_stream_data(kControlStreamId, encode_control_stream(), false)), "200");
  EXPECT_EQ(acceptor.get_session_id(), 4);
  EXPECT_EQ(get_status(acceptor.receive_stream_data(8, encode_request(), false)), "400");
  EXPECT_EQ(acceptor.get_close_reason(), std::nullopt);
  acceptor.receive_stream_data(4, {}, true);
  EXPECT_EQ(acceptor.get_close_reason(), Http3Error::kNoError);
}

TEST(Http3Test, RefusesOtherRequestsAndClientsWithoutDatagrams) {
  const std::vector<std::pair<Bytes, Bytes>> cases{{encode_control_stream(), encode_request("GET")},
                                                   {encode_control_stream(), encode_request("CONNECT", "/")},
                                                   {{0, 4, 0}, encode_request()}};
  for (const auto& [control, request] : cases) {
    Http3Acceptor acceptor;
    acceptor.receive_stream_data(kControlStreamId, control, false);
    EXPECT_EQ(get_status(acceptor.receive_stream_data(0, request, false)), "400");
    EXPECT_EQ(acceptor.get_session_id(), std::nullopt);
  }
}

TEST(Http3Test, AcceptsBothProtocolTokensOnlyInAWellFormedRequest) {
  const std::vector<std::tuple<std::string, std::string, std::string>> cases{{":protocol", "webtransport-h3", "200"},
                                                                             {":protocol", "websocket", "400"},
                                                                             {":scheme", "http", "400"},
                                                                             {":authority", "", "400"},
                                                                             {":status", "200", "400"}};
  for (const auto& [name, value, expected] : cases) {
    HttpFields fields{{":method", "CONNECT"},
                      {":protocol", "webtransport"},
                      {":scheme", "https"},
                      {":authority", "seeder"},
                      {":path", kWebTransportPath}};
    fields[name] = value;
    Http3Acceptor acceptor;
    acceptor.receive_stream_data(kControlStreamId, encode_control_stream(), false);
    EXPECT_EQ(get_status(acceptor.receive_stream_data(0, encode_headers_frame(fields), false)), expected) << name;
  }
}

TEST(Http3Test, AcceptsOneOfEachCriticalStream) {
  Http3Acceptor acceptor;
  acceptor.receive_stream_data(2, Bytes{0, 4, 0, 0xD, 1, 8, 7, 1, 4, 7, 1, 0, 0x21, 0}, false);
  acceptor.receive_stream_data(6, Bytes{2, 0x20}, false);
  acceptor.receive_stream_data(10, Bytes{3, 0x44}, false);
  acceptor.receive_stream_data(14, Bytes{0x21, 1}, true);
  EXPECT_EQ(acceptor.get_close_reason(), std::nullopt);
  acceptor.receive_stream_data(18, Bytes{3}, false);
  EXPECT_EQ(acceptor.get_close_reason(), Http3Error::kStreamCreation);
}

TEST(Http3Test, OnlyAMalformedDatagramClosesTheConnection) {
  for (const Bytes& datagram : {Bytes{5, 1}, Bytes{}, Bytes{0x40}, Bytes(8, 0xFF)}) {
    Http3Acceptor acceptor;
    EXPECT_FALSE(acceptor.receive_datagram(datagram));
    EXPECT_EQ(acceptor.get_close_reason() == Http3Error::kDatagram, datagram.size() != 2);
  }
}

TEST(Http3Test, ClosesTheConnectionWithTheSpecifiedError) {
  const std::vector<std::pair<StreamData, Http3Error>> cases{
      {{2, {0, 7, 1, 0}}, Http3Error::kMissingSettings},
      {{2, {0, 4, 0, 4, 0}}, Http3Error::kFrameUnexpected},
      {{2, {0, 4, 1, 0x33}}, Http3Error::kFrame},
      {{2, {0, 4, 2, 0x33, 2}}, Http3Error::kSettings},
      {{2, {0, 4, 0}, true}, Http3Error::kClosedCriticalStream},
      {{2, {0, 4, 2, 2, 0}}, Http3Error::kSettings},
      {{2, {0, 4, 0, 6, 0}}, Http3Error::kFrameUnexpected},
      {{2, {0, 4, 0, 5, 1, 0}}, Http3Error::kFrameUnexpected},
      {{2, {0, 4, 0, 7, 2, 0, 0}}, Http3Error::kFrame},
      {{2, {0, 4, 0, 3, 1, 0}}, Http3Error::kId},
      {{2, {0, 4, 0, 7, 1, 0, 7, 1, 1}}, Http3Error::kId},
      {{2, {0, 4, 0, 0xD, 1, 1, 0xD, 1, 0}}, Http3Error::kId},
      {{2, {1, 0}}, Http3Error::kStreamCreation},
      {{2, {2}, true}, Http3Error::kClosedCriticalStream},
      {{2, {3}, true}, Http3Error::kClosedCriticalStream},
      {{2, {2, 0x21}}, Http3Error::kEncoderStream},
      {{2, {3, 0x80}}, Http3Error::kDecoderStream},
      {{0, {7, 1, 0}}, Http3Error::kFrameUnexpected},
      {{0, {0, 0}}, Http3Error::kFrameUnexpected},
      {{0, {1, 3, 2, 0, 0x80}}, Http3Error::kDecompressionFailed}};
  for (const auto& [data, expected] : cases) {
    Http3Acceptor acceptor;
    acceptor.receive_stream_data(data.stream_id, data.bytes, data.is_last);
    EXPECT_EQ(acceptor.get_close_reason(), expected);
  }
}

}  // namespace
}  // namespace braidcast
