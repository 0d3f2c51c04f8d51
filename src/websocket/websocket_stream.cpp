#include "websocket/websocket_stream.h"

#include <openssl/rand.h>

#include "protocol/node.h"
#include "protocol/wire.h"
#include "websocket/websocket_upgrade.h"

namespace braidcast {
namespace {

// A browser adds the cookies of the seeder's parent domain.
constexpr std::size_t kMaxHeaderSize = 32'768;
constexpr int kMaxPingCount = 64;
constexpr std::size_t kInlinedDatagramCount = kPacketsPerPart + 1;
// A browser delivers only whole messages, so each is one TLS record, with its frame's header. A viewer then gets the
// packets that precede a loss, and their arrival time.
constexpr std::size_t kMaxSentMessageSize = kMaxTlsContentSize - 4;

// RFC 6455, Section 7.4.
constexpr std::uint16_t kNormalClosureCode = 1000;
constexpr std::uint16_t kProtocolErrorCode = 1002;
constexpr std::uint16_t kPolicyViolationCode = 1008;

// `payload` is that of the peer's Close frame.
std::uint16_t select_reply_code(ByteView payload) {
  if (payload.size() < sizeof(std::uint16_t)) return payload.empty() ? kNormalClosureCode : kProtocolErrorCode;
  const auto code = static_cast<std::uint16_t>(read_big_endian(payload.first(sizeof(std::uint16_t))));
  const bool is_valid =
      (code >= 1000 && code <= 1003) || (code >= 1007 && code <= 1014) || (code >= 3000 && code <= 4999);
  return is_valid ? code : kProtocolErrorCode;
}

}  // namespace

WebSocketStream::WebSocketStream(const TlsCredentials& credentials) : is_client_(false) {
  if (credentials) tls_.emplace(credentials);
}

WebSocketStream::WebSocketStream(const TlsCredentials& credentials, const WebSocketUrl& url, OutputBuffer& output)
    : is_client_(true) {
  upgrade_->key = generate_upgrade_key();
  upgrade_->unsent_request = format_upgrade_request(url, upgrade_->key);
  if (url.has_tls) tls_.emplace(credentials).start_client(url.host, output);
  send_upgrade_request(output);
}

void WebSocketStream::receive_bytes(MutableByteView input, OutputBuffer& output, DatagramHandler handle_datagram) {
  while (!input.empty()) {
    MutableByteView data = tls_ ? tls_->read_data(input, output) : std::exchange(input, {});
    if (!is_open()) receive_upgrade(data, output);
    while (const auto item = read_frame_item(data))
      item->opcode == Opcode::kBinary ? handle_datagram(item->payload) : receive_control_frame(*item);
  }
}

std::optional<FrameItem> WebSocketStream::read_frame_item(MutableByteView& data) try {
  return frame_reader_.read_item(data);
} catch (const StreamError&) {
  queue_close_frame(kProtocolErrorCode);
  throw;
}

void WebSocketStream::receive_control_frame(const FrameItem& item) {
  if (item.opcode == Opcode::kClose) {
    queue_close_frame(select_reply_code(item.payload));
    throw StreamError("the peer has closed the WebSocket");
  }
  if (item.opcode != Opcode::kPing) return;
  if (++ping_count_ > kMaxPingCount) {
    queue_close_frame(kPolicyViolationCode);
    throw StreamError("the peer sends too many pings");
  }
  // RFC 6455, Section 5.5.3.
  control_frame_ =
      std::make_unique<ControlFrame>(ControlFrame{Opcode::kPong, {item.payload.begin(), item.payload.end()}});
}

void WebSocketStream::queue_close_frame(std::uint16_t status_code) {
  control_frame_ = std::make_unique<ControlFrame>(ControlFrame{Opcode::kClose, Bytes(sizeof status_code)});
  write_big_endian(status_code, control_frame_->payload);
}

void WebSocketStream::send_control_frame(OutputBuffer& output) {
  const std::unique_ptr<ControlFrame> frame = std::move(control_frame_);
  std::array pieces{ByteView(), ByteView(frame->payload)};
  send_frame(frame->opcode, pieces, output);
}

void WebSocketStream::send_upgrade_request(OutputBuffer& output) {
  if (upgrade_->unsent_request.empty() || (tls_ && !tls_->is_established())) return;
  write_data(std::array{view_bytes(std::exchange(upgrade_->unsent_request, {}))}, output);
}

void WebSocketStream::receive_upgrade(MutableByteView& data, OutputBuffer& output) {
  send_upgrade_request(output);
  std::string& header = upgrade_->received_header;
  while (!header.ends_with("\r\n\r\n")) {
    if (data.empty()) return;
    if (header.size() == kMaxHeaderSize) throw StreamError("the HTTP header is too long");
    header.push_back(static_cast<char>(take_prefix(data, 1).front()));
  }
  if (is_client_) {
    check_upgrade_response(header, upgrade_->key);
  } else {
    const UpgradeResponse response = answer_upgrade_request(header);
    write_data(std::array{view_bytes(response.text)}, output);
    if (!response.is_accepted) throw StreamError("the HTTP request is no WebSocket upgrade");
  }
  upgrade_.reset();
}

void WebSocketStream::send_datagrams(std::span<const ByteView> datagrams, OutputBuffer& output) {
  absl::InlinedVector<ByteArray<kDatagramPrefixSize>, kInlinedDatagramCount> prefixes(datagrams.size());
  absl::InlinedVector<ByteView, 2 * kInlinedDatagramCount + 1> pieces(1);
  std::size_t message_size = 0;
  for (std::size_t index = 0; index < datagrams.size(); ++index) {
    const std::size_t size = kDatagramPrefixSize + datagrams[index].size();
    if (message_size > 0 && message_size + size > kMaxSentMessageSize) {
      send_frame(Opcode::kBinary, pieces, output);
      pieces.assign(1, ByteView{});
      message_size = 0;
    }
    message_size += size;
    write_big_endian(datagrams[index].size(), prefixes[index]);
    pieces.push_back(prefixes[index]);
    pieces.push_back(datagrams[index]);
  }
  ping_count_ = std::max(ping_count_ - 1, 0);
  send_frame(Opcode::kBinary, pieces, output);
}

void WebSocketStream::send_frame(Opcode opcode, std::span<ByteView> pieces, OutputBuffer& output) {
  if (!is_client_) {
    std::size_t size = 0;
    for (const ByteView piece : pieces) size += piece.size();
    const FrameHeader header = encode_frame_header(opcode, size, std::nullopt);
    pieces.front() = header;
    return write_data(pieces, output);
  }
  Bytes payload;
  for (const ByteView piece : pieces) payload.insert(payload.end(), piece.begin(), piece.end());
  MaskingKey masking_key{};
  check_openssl_status(RAND_bytes(masking_key.data(), sizeof masking_key));
  const FrameHeader header = encode_frame_header(opcode, payload.size(), masking_key);
  apply_mask(payload, masking_key);
  write_data(std::array<ByteView, 2>{header, payload}, output);
}

void WebSocketStream::write_data(std::span<const ByteView> pieces, OutputBuffer& output) {
  if (tls_) return tls_->write_data(pieces, output);
  for (const ByteView piece : pieces) output.append_bytes(piece);
}

}  // namespace braidcast
