// One side of a WebSocket connection that carries datagrams, with or without TLS. Performs no I/O.
#pragma once

#include <absl/functional/function_ref.h>

#include "protocol/websocket_url.h"
#include "websocket/tls_stream.h"
#include "websocket/websocket_frames.h"

namespace braidcast {

// Each call appends the bytes for the peer to `output`. After a StreamError, those are the last to send.
class WebSocketStream {
 public:
  using DatagramHandler = absl::FunctionRef<void(ByteView)>;

  // A server. It uses no TLS if `credentials` is null.
  explicit WebSocketStream(const TlsCredentials& credentials);
  // A client of `url`.
  WebSocketStream(const TlsCredentials& credentials, const WebSocketUrl& url, OutputBuffer& output);

  [[nodiscard]] bool is_open() const { return upgrade_ == nullptr; }

  // Overwrites `input`. The handler may call send_datagrams. Once the stream is open, it appends nothing to `output`.
  void receive_bytes(MutableByteView input, OutputBuffer& output, DatagramHandler handle_datagram);
  // Sends them as one message. Requires is_open.
  void send_datagrams(std::span<const ByteView> datagrams, OutputBuffer& output);
  // The answer to the latest ping, or after a StreamError a Close frame, waits until the caller has budget for it.
  [[nodiscard]] bool has_control_frame() const { return control_frame_ != nullptr; }
  // Requires has_control_frame.
  void send_control_frame(OutputBuffer& output);

 private:
  struct ControlFrame {
    Opcode opcode = Opcode::kPong;
    Bytes payload;
  };
  struct Upgrade {
    std::string key;             // Only in a client.
    std::string unsent_request;  // The same.
    std::string received_header;
  };

  std::optional<FrameItem> read_frame_item(MutableByteView& data);
  void receive_control_frame(const FrameItem& item);
  void queue_close_frame(std::uint16_t status_code);
  void send_upgrade_request(OutputBuffer& output);
  void receive_upgrade(MutableByteView& data, OutputBuffer& output);
  // The first of `pieces` is empty, and the others are the payload.
  void send_frame(Opcode opcode, std::span<ByteView> pieces, OutputBuffer& output);
  void write_data(std::span<const ByteView> pieces, OutputBuffer& output);

  bool is_client_;
  int ping_count_ = 0;  // Less one for each later message.
  std::unique_ptr<ControlFrame> control_frame_;
  std::unique_ptr<Upgrade> upgrade_ = std::make_unique<Upgrade>();
  FrameReader frame_reader_{!is_client_};
  std::optional<TlsStream> tls_;
};

}  // namespace braidcast
