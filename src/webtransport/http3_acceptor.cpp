#include "webtransport/http3_acceptor.h"

#include <utility>

namespace braidcast {

std::vector<StreamData> Http3Acceptor::receive_stream_data(std::int64_t stream_id, ByteView bytes, bool is_last) {
  if (close_reason_) return {};
  Stream& stream = streams_[stream_id];
  if (stream.state == Stream::State::kNew || stream.state == Stream::State::kControl) {
    stream.input.insert(stream.input.end(), bytes.begin(), bytes.end());
    ByteView input = stream.input;
    const bool is_unidirectional = (stream_id & 2) != 0;  // RFC 9000, Section 2.1.
    is_unidirectional ? read_unidirectional_stream(stream, input) : read_request_stream(stream, input);
    stream.input.erase(stream.input.begin(), stream.input.end() - std::ssize(input));
  }
  if (is_last && stream.state == Stream::State::kControl) close_reason_ = Http3Error::kClosedCriticalStream;
  if (is_last && stream_id == session_id_) close_reason_ = Http3Error::kNoError;
  // Only the client's SETTINGS say whether it supports datagrams.
  return has_settings_ && !close_reason_ ? answer_requests() : std::vector<StreamData>{};
}

void Http3Acceptor::read_unidirectional_stream(Stream& stream, ByteView& input) {
  if (stream.state == Stream::State::kNew) {
    const std::optional<std::uint64_t> type = take_quic_integer(input);
    if (!type) return;
    // Without a dynamic table, the QPACK streams carry nothing of use.
    stream.state = type == kControlStreamType ? Stream::State::kControl : Stream::State::kIgnored;
    if (stream.state == Stream::State::kIgnored) return;
    if (std::exchange(has_control_stream_, true)) close_reason_ = Http3Error::kStreamCreation;
  }
  while (!close_reason_) {
    const std::optional<Http3Frame> frame = take_frame(input);
    if (!frame) return;
    if (!has_settings_ && frame->type == kSettingsFrame) {
      read_settings(frame->payload);
    } else if (!has_settings_) {
      close_reason_ = Http3Error::kMissingSettings;
    } else if (frame->type == kDataFrame || frame->type == kHeadersFrame || frame->type == kSettingsFrame) {
      close_reason_ = Http3Error::kFrameUnexpected;
    }
  }
}

void Http3Acceptor::read_settings(ByteView payload) {
  has_settings_ = true;
  while (!payload.empty() && !close_reason_) {
    const std::optional<std::uint64_t> id = take_quic_integer(payload);
    const std::optional<std::uint64_t> value = take_quic_integer(payload);
    if (!id || !value) {
      close_reason_ = Http3Error::kFrame;
    } else if (id == kDatagramSetting) {
      allows_datagrams_ = *value == 1;
      if (*value > 1) close_reason_ = Http3Error::kSettings;
    }
  }
}

void Http3Acceptor::read_request_stream(Stream& stream, ByteView& input) {
  while (const std::optional<Http3Frame> frame = take_frame(input)) {
    if (frame->type == kDataFrame || frame->type == kSettingsFrame) {
      close_reason_ = Http3Error::kFrameUnexpected;
      return;
    }
    if (frame->type != kHeadersFrame) continue;  // RFC 9114, Section 9.
    std::optional<HttpFields> fields = decode_fields(frame->payload);
    if (!fields) {
      close_reason_ = Http3Error::kDecompressionFailed;
      return;
    }
    limits_coalescing_ = (*fields)[":path"] == kLimitedCoalescingPath;
    // Any origin may connect: a session has no ambient authority, because each message carries the token's MAC.
    stream.requests_session = (*fields)[":method"] == "CONNECT" && (*fields)[":protocol"] == "webtransport" &&
                              ((*fields)[":path"] == kWebTransportPath || limits_coalescing_);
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
