#include "webtransport/transport_parameters.h"

#include <gtest/gtest.h>

#include "webtransport/ngtcp2_support.h"

namespace braidcast {
namespace {

QuicError decode_limits(std::uint64_t max_udp_payload_size, std::uint64_t max_datagram_frame_size) {
  ngtcp2_transport_params parameters;
  ngtcp2_transport_params_default(&parameters);
  parameters.initial_scid_present = 1;
  parameters.max_udp_payload_size = max_udp_payload_size;
  parameters.max_datagram_frame_size = max_datagram_frame_size;
  Bytes bytes(ngtcp2_transport_params_encode(nullptr, 0, &parameters));
  ngtcp2_transport_params_encode(bytes.data(), bytes.size(), &parameters);
  PeerParameters result;
  return decode_peer_parameters(bytes, {}, result);
}

TEST(TransportParametersTest, RefusesAClientThatCannotReceiveAMediaPacket) {
  EXPECT_EQ(decode_limits(1232, 1200), QuicError::kNone);
  EXPECT_EQ(decode_limits(1200, 1200), QuicError::kConnectionRefused);
  EXPECT_EQ(decode_limits(1232, 1000), QuicError::kConnectionRefused);
}

}  // namespace
}  // namespace braidcast
