#include "websocket/websocket_stream.h"

#include <openssl/rand.h>

#include "protocol/node.h"
#include "protocol/wire.h"
#include "websocket/websocket_upgrade.h"

namespace braidcast {
namespace {

// A browser adds the cookies of the seeder's parent domain.
constexpr std::size_t kMaxHeaderSize = 32'768;
constexpr int kMaxPongCount = 64;
constexpr std::size_t kInlinedDatagramCount = kPacketsPerPart + 1;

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
    while (const auto item = frame_reader_.read_item(data)) {
      if (item->opcode == Opcode::kBinary) {
        handle_datagram(item->payload);
      } else if (item->opcode != Opcode::kPong) {
        // Pongs bypass the upload cap, so a peer cannot have many more of them than of messages.
        if (++pong_count_ > kMaxPongCount) throw StreamError("the peer sends too many pings");
        std::array pieces{ByteView(), item->payload};
        send_frame(item->opcode == Opcode::kPing ? Opcode::kPong : Opcode::kClose, pieces, output);
        if (item->opcode == Opcode::kClose) throw StreamError("the peer has closed the WebSocket");
      }
    }
  }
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
  for (std::size_t index = 0; index < datagrams.size(); ++index) {
    write_big_endian(datagrams[index].size(), prefixes[index]);
    pieces.push_back(prefixes[index]);
    pieces.push_back(datagrams[index]);
  }
  pong_count_ = std::max(pong_count_ - 1, 0);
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
