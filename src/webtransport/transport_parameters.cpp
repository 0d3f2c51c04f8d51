#include "webtransport/transport_parameters.h"

#include <algorithm>

#include "webtransport/aes_ciphers.h"
#include "webtransport/datagram_framer.h"
#include "webtransport/ngtcp2_support.h"

namespace braidcast {
namespace {

// The parameter min_ack_delay, which ngtcp2 does not know: in the draft that Firefox implements, and in current ones.
constexpr std::uint64_t kEarlyMinAckDelayId = 0xFF02DE1A;
constexpr std::uint64_t kMinAckDelayId = 0xFF04DE1B;

constexpr std::size_t kMediaFrameSize = DatagramFramer::kPrefixSize + kPacketSize;
// Without the connection ID, and with the longest packet number.
constexpr std::size_t kMediaPacketSize = 1 + 4 + kMediaFrameSize + kGcmTagSize;

AckFrequencyFormat find_ack_frequency_format(ByteView input) {
  AckFrequencyFormat format = AckFrequencyFormat::kUnsupported;
  // A parameter has the layout of an HTTP/3 frame.
  while (const std::optional<Http3Frame> parameter = take_frame(input)) {
    if (parameter->type == kMinAckDelayId) return AckFrequencyFormat::kReorderingThreshold;
    if (parameter->type == kEarlyMinAckDelayId) format = AckFrequencyFormat::kIgnoreOrder;
  }
  return format;
}

}  // namespace

Bytes encode_server_parameters(const InitialPacket& initial, const QuicConnectionId& id, const Secret& reset_secret) {
  ngtcp2_transport_params parameters;
  ngtcp2_transport_params_default(&parameters);
  parameters.initial_max_streams_bidi = parameters.initial_max_streams_uni = kMaxPeerStreamCount;
  parameters.initial_max_data = parameters.initial_max_stream_data_uni = kMaxStreamDataSize;
  parameters.initial_max_stream_data_bidi_local = parameters.initial_max_stream_data_bidi_remote = kMaxStreamDataSize;
  parameters.max_datagram_frame_size = UINT16_MAX;
  parameters.max_udp_payload_size = kMaxReceivedDatagramSize;
  parameters.active_connection_id_limit = kMaxActiveIdCount;
  parameters.max_ack_delay = kMaxAckDelay / 1ns;
  parameters.max_idle_timeout = kMaxQuicIdleTimeout / 1ns;
  parameters.initial_scid = to_ngtcp2_id(id);
  std::ranges::copy(derive_reset_token(reset_secret, id), parameters.stateless_reset_token);
  parameters.initial_scid_present = parameters.stateless_reset_token_present = parameters.original_dcid_present = 1;
  const bool is_retry = !initial.original_destination_id.empty();
  parameters.original_dcid = to_ngtcp2_id(is_retry ? initial.original_destination_id : initial.destination_id);
  parameters.retry_scid = to_ngtcp2_id(initial.destination_id);
  parameters.retry_scid_present = is_retry ? 1 : 0;
  Bytes output(ngtcp2_transport_params_encode(nullptr, 0, &parameters));
  ngtcp2_transport_params_encode(output.data(), output.size(), &parameters);
  return output;
}

QuicError decode_peer_parameters(ByteView input, ByteView source_id, PeerParameters& result) {
  ngtcp2_transport_params parameters;
  const ngtcp2_cid expected_id = to_ngtcp2_id(source_id);
  if (ngtcp2_transport_params_decode(&parameters, input.data(), input.size()) != 0 ||
      parameters.initial_scid_present == 0 || ngtcp2_cid_eq(&parameters.initial_scid, &expected_id) == 0 ||
      parameters.active_connection_id_limit < 2 || parameters.max_udp_payload_size < kMinInitialDatagramSize ||
      parameters.original_dcid_present != 0 || parameters.stateless_reset_token_present != 0 ||
      parameters.preferred_addr_present != 0 || parameters.retry_scid_present != 0) {
    return QuicError::kTransportParameter;
  }
  if (parameters.version_info_present != 0 && parameters.version_info.chosen_version != kQuicVersion)
    return QuicError::kVersionNegotiation;
  // These limits are legal, but the session would get no media. A refused client tries its next transport.
  if (parameters.max_udp_payload_size < kMediaPacketSize + source_id.size() ||
      (parameters.max_datagram_frame_size > 0 && parameters.max_datagram_frame_size < kMediaFrameSize)) {
    return QuicError::kConnectionRefused;
  }
  const Duration idle_timeout(parameters.max_idle_timeout / NGTCP2_MICROSECONDS);
  result = {.max_udp_payload_size = parameters.max_udp_payload_size,
            .max_datagram_frame_size = parameters.max_datagram_frame_size,
            .idle_timeout = idle_timeout > 0s ? std::min(idle_timeout, kMaxQuicIdleTimeout) : kMaxQuicIdleTimeout,
            .max_ack_delay = Duration(parameters.max_ack_delay / NGTCP2_MICROSECONDS),
            .ack_delay_exponent = static_cast<int>(parameters.ack_delay_exponent),
            .ack_frequency_format = find_ack_frequency_format(input),
            .stream_limits = {parameters.initial_max_data, parameters.initial_max_stream_data_bidi_local,
                              parameters.initial_max_stream_data_uni, parameters.initial_max_streams_uni}};
  return QuicError::kNone;
}

}  // namespace braidcast
