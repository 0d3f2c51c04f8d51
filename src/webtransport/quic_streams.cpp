#include "webtransport/quic_streams.h"

#include <algorithm>
#include <utility>

namespace braidcast {
namespace {

// RFC 9000, Section 2.1.
constexpr std::uint64_t kServerBit = 1;
constexpr std::uint64_t kUnidirectionalBit = 2;

}  // namespace

QuicError QuicStreams::check_stream_id(std::uint64_t stream_id, bool is_peer_direction) const {
  const bool is_unidirectional = (stream_id & kUnidirectionalBit) != 0;
  if ((stream_id & kServerBit) != 0) {
    const bool is_open = is_unidirectional && stream_id / 4 < opened_count_;
    return is_open && !is_peer_direction ? QuicError::kNone : QuicError::kStreamState;
  }
  if (is_unidirectional && !is_peer_direction) return QuicError::kStreamState;
  return stream_id / 4 < kMaxPeerStreamCount ? QuicError::kNone : QuicError::kStreamLimit;
}

QuicError QuicStreams::receive_data(const StreamFrame& frame, std::optional<StreamData>& delivery) {
  if (const QuicError error = check_stream_id(frame.stream_id, true); error != QuicError::kNone) return error;
  Stream& stream = streams_[frame.stream_id];
  const std::uint64_t end_offset = frame.offset + frame.data.size();
  if ((stream.has_final_size && end_offset > stream.received_size) ||
      (frame.is_last && end_offset < stream.received_size)) {
    return QuicError::kFinalSize;
  }
  if (end_offset > stream.received_size) received_size_ += end_offset - std::exchange(stream.received_size, end_offset);
  if (received_size_ > kMaxStreamDataSize) return QuicError::kFlowControl;
  stream.has_final_size |= frame.is_last;
  if (stream.has_input_ended) return QuicError::kNone;
  Bytes bytes = stream.input.add_data(frame.offset, frame.data);
  stream.has_input_ended =
      frame.is_reset || (stream.has_final_size && stream.input.get_delivered_size() == stream.received_size);
  if (!bytes.empty() || stream.has_input_ended)
    delivery = {static_cast<std::int64_t>(frame.stream_id), std::move(bytes), stream.has_input_ended};
  return QuicError::kNone;
}

QuicError QuicStreams::receive_control_frame(const StreamControlFrame& frame) {
  const auto raise_limit = [&](std::uint64_t& limit) { limit = std::max(limit, frame.value); };
  if (frame.type == QuicFrameType::kMaxData) raise_limit(limits_.max_data_size);
  if (frame.type == QuicFrameType::kMaxUnidirectionalStreams) raise_limit(limits_.max_unidirectional_stream_count);
  if (frame.type == QuicFrameType::kStreamDataBlocked) return check_stream_id(frame.stream_id, true);
  if (frame.type != QuicFrameType::kMaxStreamData && frame.type != QuicFrameType::kStopSending) return QuicError::kNone;
  if (const QuicError error = check_stream_id(frame.stream_id, false); error != QuicError::kNone) return error;
  Stream& stream = streams_[frame.stream_id];
  if (frame.type == QuicFrameType::kMaxStreamData) {
    raise_limit(stream.max_sent_size);
  } else if (!std::exchange(stream.has_output_ended, true)) {
    output_.add_frame(encode_quic_frame({QuicFrameType::kResetStream, frame.stream_id, frame.value, stream.sent_size}));
  }
  return QuicError::kNone;
}

std::optional<std::int64_t> QuicStreams::open_unidirectional_stream() {
  if (opened_count_ >= limits_.max_unidirectional_stream_count) return std::nullopt;
  return 4 * opened_count_++ | kServerBit | kUnidirectionalBit;
}

bool QuicStreams::write_data(const StreamData& data) {
  const auto stream_id = static_cast<std::uint64_t>(data.stream_id);
  Stream& stream = streams_[stream_id];
  if (stream.has_output_ended) return true;
  const std::uint64_t initial_limit =
      (stream_id & kServerBit) != 0 ? limits_.max_unidirectional_stream_size : limits_.max_request_stream_size;
  if (sent_size_ + data.bytes.size() > limits_.max_data_size ||
      stream.sent_size + data.bytes.size() > std::max(initial_limit, stream.max_sent_size)) {
    return false;
  }
  const std::uint64_t type =
      QuicFrameType::kStream | kStreamOffsetBit | kStreamLengthBit | (data.is_last ? kStreamFinBit : 0);
  output_.add_frame(encode_quic_frame({type, stream_id, stream.sent_size, data.bytes.size()}, data.bytes));
  sent_size_ += data.bytes.size();
  stream.sent_size += data.bytes.size();
  stream.has_output_ended = data.is_last;
  return true;
}

}  // namespace braidcast
