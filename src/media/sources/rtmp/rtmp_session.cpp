// Section numbers are those of the RTMP Specification 1.0.
#include "media/sources/rtmp/rtmp_session.h"

#include <algorithm>
#include <bit>

#include "media/ts/packet.h"

namespace braidcast {
namespace {

constexpr std::uint8_t kVersion = 3;
constexpr std::size_t kHandshakeSize = 1536;
constexpr std::uint8_t kMediaStreamId = 1;
constexpr std::uint32_t kWindowSize = 2'500'000;
constexpr std::uint64_t kDynamicLimitType = 2;
// This bounds the memory of a client without the key. An encoder sends about 4 kB until `publish`.
constexpr std::uint64_t kMaxUnauthorizedSize = 64 << 10;

// Section 7.1.7.
constexpr std::uint64_t kStreamBeginEvent = 0;
constexpr std::uint64_t kPingRequestEvent = 6;
constexpr std::uint64_t kPingResponseEvent = 7;

// Digests are compared, so that the time reveals no prefix of the key.
Sha256Digest hash_path(const std::string& path) { return compute_sha256(Bytes(path.begin(), path.end())); }

AmfObject make_status(const std::string& level, const std::string& code) {
  return {{"level", level}, {"code", code}, {"description", code}};
}

bool is_tag(RtmpType type) { return type == RtmpType::kAudio || type == RtmpType::kVideo || type == RtmpType::kData; }

// Section 7.1.6: the body is FLV tags, whose timestamps count from the first.
void split_aggregate(const RtmpMessage& aggregate, const RtmpSession::TagHandler& handle_tag) {
  std::optional<std::uint32_t> first_timestamp_ms;
  for (ByteReader reader(aggregate.body); !reader.is_empty(); reader.read_bytes(4)) {
    const auto type = static_cast<RtmpType>(reader.read_integer(1));
    const std::size_t size = reader.read_integer(3);
    const std::uint32_t timestamp_ms = std::rotr(reader.read_integer(4), 8);
    if (!first_timestamp_ms) first_timestamp_ms = timestamp_ms;
    reader.read_bytes(3);
    const ByteView body = reader.read_bytes(size);
    if (is_tag(type))
      handle_tag({type, aggregate.timestamp_ms + timestamp_ms - *first_timestamp_ms, {body.begin(), body.end()}});
  }
}

}  // namespace

RtmpSession::RtmpSession(const std::string& path) : path_digest_(hash_path(path)), window_size_(kWindowSize) {}

void RtmpSession::receive_data(ByteView data, const TagHandler& handle_tag) {
  received_size_ += data.size();
  chunk_reader_.append_data(read_handshake(data));
  while (const std::optional<RtmpMessage> message = chunk_reader_.take_message()) handle_message(*message, handle_tag);
  if (state_ != State::kPublishing && received_size_ > kMaxUnauthorizedSize)
    throw MalformedInputError("it sent over {} bytes without the command publish", kMaxUnauthorizedSize);
  if (received_size_ - acknowledged_size_ >= window_size_) {
    acknowledged_size_ = received_size_;
    send_control(RtmpType::kAcknowledgement, 4, received_size_);
  }
}

// Section 5.2. The zeros of S1 tell a client not to expect the digests of Adobe's server.
ByteView RtmpSession::read_handshake(ByteView data) {
  if (state_ > State::kAwaitingEcho || data.empty()) return data;
  const std::size_t size = std::min(data.size(), 1 + 2 * kHandshakeSize - handshake_.size());
  append_bytes(handshake_, data.first(size));
  if (handshake_[0] != kVersion) {
    throw MalformedInputError("its first byte is {}; expected {} for plain RTMP, without TLS or RTMPE", handshake_[0],
                              kVersion);
  }
  if (state_ == State::kAwaitingHandshake && handshake_.size() > kHandshakeSize) {
    state_ = State::kAwaitingEcho;
    output_.assign(1 + kHandshakeSize, 0);
    output_[0] = kVersion;
    append_bytes(output_, ByteView(handshake_).subspan(1, kHandshakeSize));
  }
  if (handshake_.size() > 2 * kHandshakeSize) state_ = State::kAwaitingPublish;
  return data.subspan(size);
}

void RtmpSession::handle_message(const RtmpMessage& message, const TagHandler& handle_tag) {
  ByteReader reader(message.body);
  if (message.type == RtmpType::kCommand || message.type == RtmpType::kAmf3Command) {
    if (message.type == RtmpType::kAmf3Command) reader.read_bytes(1);  // AMF 0 follows its format selector.
    handle_command(reader);
  } else if (message.type == RtmpType::kWindowSize) {
    window_size_ = std::clamp(reader.read_integer(4), 1U, kWindowSize);
  } else if (message.type == RtmpType::kUserControl) {
    if (reader.read_integer(2) == kPingRequestEvent)
      send_control(RtmpType::kUserControl, 6, kPingResponseEvent << 32 | reader.read_integer(4));
  } else if (state_ == State::kPublishing) {
    if (is_tag(message.type)) handle_tag(message);
    if (message.type == RtmpType::kAggregate) split_aggregate(message, handle_tag);
  }
}

// Section 7.2.
void RtmpSession::handle_command(ByteReader reader) {
  const auto name = get_amf_scalar<std::string>(read_amf_value(reader));
  const double transaction_id = reader.is_empty() ? 0 : get_amf_scalar<double>(read_amf_value(reader));
  if (name == "connect") {
    application_ = get_amf_scalar<std::string>(find_amf_property(read_amf_value(reader), "app"));
    send_control(RtmpType::kWindowSize, 4, kWindowSize);
    send_control(RtmpType::kPeerBandwidth, 5, std::uint64_t{kWindowSize} << 8 | kDynamicLimitType);
    AmfObject status = make_status("status", "NetConnection.Connect.Success");
    status["objectEncoding"] = 0.0;
    send_command(0,
                 {"_result", transaction_id, AmfObject{{"fmsVer", "FMS/3,0,1,123"}, {"capabilities", 31.0}}, status});
  } else if (name == "createStream") {
    send_command(0, {"_result", transaction_id, AmfScalar{}, double{kMediaStreamId}});
  } else if (name == "publish") {
    read_amf_value(reader);
    start_publishing(get_amf_scalar<std::string>(read_amf_value(reader)));
  } else if (name == "play") {
    throw MalformedInputError("it sent the command play; expected publish");
  } else if (state_ != State::kPublishing) {
    // Later commands end the stream. A reply to a closed socket would reset the connection and discard its last media.
    if (name == "FCPublish")
      send_command(0, {"onFCPublish", 0.0, AmfScalar{}, make_status("status", "NetStream.Publish.Start")});
    if (transaction_id != 0) send_command(0, {"_result", transaction_id, AmfScalar{}, AmfScalar{}});
  }
}

void RtmpSession::start_publishing(const std::string& stream_key) {
  const bool is_authorized =
      hash_path(application_ + (application_.ends_with('/') ? "" : "/") + stream_key) == path_digest_;
  if (is_authorized) send_control(RtmpType::kUserControl, 6, kStreamBeginEvent << 32 | kMediaStreamId);
  const AmfObject status = is_authorized ? make_status("status", "NetStream.Publish.Start")
                                         : make_status("error", "NetStream.Publish.BadName");
  send_command(kMediaStreamId, {"onStatus", 0.0, AmfScalar{}, status});
  if (!is_authorized) throw StreamKeyError("its application or stream key differs");
  state_ = State::kPublishing;
}

void RtmpSession::send_control(RtmpType type, std::size_t size, std::uint64_t value) {
  Bytes body;
  append_integer(body, size, value);
  append_chunks(output_, type, 0, body);
}

void RtmpSession::send_command(std::uint8_t stream_id, const std::vector<AmfValue>& values) {
  append_chunks(output_, RtmpType::kCommand, stream_id, encode_amf_values(values));
}

}  // namespace braidcast
