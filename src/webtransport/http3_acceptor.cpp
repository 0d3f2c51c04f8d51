#include "webtransport/http3_acceptor.h"

#include <algorithm>
#include <utility>

namespace braidcast {
namespace {

// RFC 9114, Sections 7.2 and 6.2, and RFC 9204, Section 4.2.
constexpr std::uint64_t kCancelPushFrame = 3;
constexpr std::uint64_t kGoawayFrame = 7;
constexpr std::uint64_t kMaxPushIdFrame = 0xD;
constexpr std::uint64_t kPushStreamType = 1;
constexpr std::uint64_t kEncoderStreamType = 2;
constexpr std::uint64_t kDecoderStreamType = 3;

// HTTP/3 defines these types, or reserves them because HTTP/2 uses them. Any other is ignored (RFC 9114, Section 9).
bool is_known_frame(std::uint64_t type) { return type <= 9 || type == kMaxPushIdFrame; }

// RFC 9220, Section 3. Any origin may connect: a session has no ambient authority, because each message carries the
// token's MAC.
bool is_session_request(HttpFields& fields) {
  return fields[":method"] == "CONNECT" &&
         (fields[":protocol"] == "webtransport" || fields[":protocol"] == "webtransport-h3") &&
         fields[":scheme"] == "https" && !fields[":authority"].empty() &&
         (fields[":path"] == kWebTransportPath || fields[":path"] == kLimitedCoalescingPath) &&
         std::ranges::count_if(fields, [](const auto& field) { return field.first.starts_with(':'); }) == 5;
}

}  // namespace

std::vector<StreamData> Http3Acceptor::receive_stream_data(std::int64_t stream_id, ByteView bytes, bool is_last) {
  if (close_reason_) return {};
  Stream& stream = streams_[stream_id];
  if (stream.state == Stream::State::kNew || stream.is_critical()) {
    stream.input.insert(stream.input.end(), bytes.begin(), bytes.end());
    ByteView input = stream.input;
    const bool is_unidirectional = (stream_id & 2) != 0;  // RFC 9000, Section 2.1.
    is_unidirectional ? read_unidirectional_stream(stream, input) : read_request_stream(stream, input);
    stream.input.erase(stream.input.begin(), stream.input.end() - std::ssize(input));
  }
  if (is_last && stream.is_critical()) close_reason_ = Http3Error::kClosedCriticalStream;
  if (is_last && stream_id == session_id_) close_reason_ = Http3Error::kNoError;
  // Only the client's SETTINGS say whether it supports datagrams.
  return has_settings_ && !close_reason_ ? answer_requests() : std::vector<StreamData>{};
}

// RFC 9297, Section 2.1.
std::optional<ByteView> Http3Acceptor::receive_datagram(ByteView datagram) {
  const std::optional<std::uint64_t> quarter_stream_id = take_quic_integer(datagram);
  if (!quarter_stream_id || *quarter_stream_id >> 60 != 0) {
    close_reason_ = Http3Error::kDatagram;
    return std::nullopt;
  }
  return session_id_ == static_cast<std::int64_t>(*quarter_stream_id * 4) ? std::optional(datagram) : std::nullopt;
}

void Http3Acceptor::read_unidirectional_stream(Stream& stream, ByteView& input) {
  if (stream.state == Stream::State::kNew) {
    if (const std::optional<std::uint64_t> type = take_quic_integer(input)) read_stream_type(stream, *type);
  }
  if (close_reason_ || !stream.is_critical()) return;
  if (stream.state != Stream::State::kControl) return read_qpack_instructions(stream, std::exchange(input, {}));
  while (!close_reason_) {
    const std::optional<Http3Frame> frame = take_frame(input);
    if (!frame) return;
    read_control_frame(*frame);
  }
}

void Http3Acceptor::read_stream_type(Stream& stream, std::uint64_t type) {
  stream.state = Stream::State::kIgnored;
  if (type == kControlStreamType) stream.state = Stream::State::kControl;
  if (type == kEncoderStreamType) stream.state = Stream::State::kEncoder;
  if (type == kDecoderStreamType) stream.state = Stream::State::kDecoder;
  const auto has_same_type = [&](const auto& entry) { return entry.second.state == stream.state; };
  if (type == kPushStreamType || (stream.is_critical() && std::ranges::count_if(streams_, has_same_type) > 1))
    close_reason_ = Http3Error::kStreamCreation;
}

// RFC 9204, Sections 4.3 and 4.4. Without a dynamic table, an encoder may only set the capacity 0, and a decoder may
// only cancel a stream. That takes one byte, because QuicConnection allows no stream ID above 62.
void Http3Acceptor::read_qpack_instructions(const Stream& stream, ByteView instructions) {
  for (const std::uint8_t instruction : instructions) {
    if (stream.state == Stream::State::kEncoder && instruction != 0x20) close_reason_ = Http3Error::kEncoderStream;
    if (stream.state == Stream::State::kDecoder && instruction >> 6 != 1) close_reason_ = Http3Error::kDecoderStream;
  }
}

void Http3Acceptor::read_control_frame(const Http3Frame& frame) {
  if (!has_settings_ && frame.type == kSettingsFrame) return read_settings(frame.payload);
  ByteView payload = frame.payload;
  const std::optional<std::uint64_t> push_id = take_quic_integer(payload);
  if (!has_settings_) {
    close_reason_ = Http3Error::kMissingSettings;
  } else if (frame.type != kCancelPushFrame && frame.type != kGoawayFrame && frame.type != kMaxPushIdFrame) {
    if (is_known_frame(frame.type)) close_reason_ = Http3Error::kFrameUnexpected;
  } else if (!push_id || !payload.empty()) {
    close_reason_ = Http3Error::kFrame;
  } else if (frame.type == kCancelPushFrame ||  // This server has promised no push.
             (frame.type == kGoawayFrame && *push_id > std::exchange(goaway_id_, *push_id)) ||
             (frame.type == kMaxPushIdFrame && *push_id < std::exchange(max_push_id_, *push_id))) {
    close_reason_ = Http3Error::kId;
  }
}

void Http3Acceptor::read_settings(ByteView payload) {
  has_settings_ = true;
  while (!payload.empty() && !close_reason_) {
    const std::optional<std::uint64_t> id = take_quic_integer(payload);
    const std::optional<std::uint64_t> value = take_quic_integer(payload);
    if (!id || !value) {
      close_reason_ = Http3Error::kFrame;
    } else if (*id == 0 || (*id >= 2 && *id <= 5)) {
      close_reason_ = Http3Error::kSettings;  // Reserved by RFC 9114, Section 7.2.4.1.
    } else if (id == kDatagramSetting) {
      allows_datagrams_ = *value == 1;
      if (*value > 1) close_reason_ = Http3Error::kSettings;
    }
  }
}

void Http3Acceptor::read_request_stream(Stream& stream, ByteView& input) {
  while (const std::optional<Http3Frame> frame = take_frame(input)) {
    if (frame->type != kHeadersFrame && is_known_frame(frame->type)) {
      close_reason_ = Http3Error::kFrameUnexpected;
      return;
    }
    if (frame->type != kHeadersFrame) continue;
    std::optional<HttpFields> fields = decode_fields(frame->payload);
    if (!fields) {
      close_reason_ = Http3Error::kDecompressionFailed;
      return;
    }
    limits_coalescing_ = (*fields)[":path"] == kLimitedCoalescingPath;
    stream.requests_session = is_session_request(*fields);
    stream.state = Stream::State::kHasRequest;
    return;
  }
}

std::vector<StreamData> Http3Acceptor::answer_requests() {
  std::vector<StreamData> responses;
  for (auto& [stream_id, stream] : streams_) {
    if (stream.state != Stream::State::kHasRequest) continue;
    stream.state = Stream::State::kIgnored;
    const bool is_accepted = stream.requests_session && allows_datagrams_ && !session_id_;
    if (is_accepted) session_id_ = stream_id;
    responses.push_back({stream_id, encode_headers_frame({{":status", is_accepted ? "200" : "400"}}), !is_accepted});
  }
  return responses;
}

}  // namespace braidcast
