#pragma once

#include "protocol/node.h"
#include "runtime/loop/event_loop.h"
#include "websocket/websocket_stream.h"

namespace braidcast {

// A WebSocketStream on a TCP socket: what a seeder's and a viewer's side have in common.
class WebSocketConnection {
 public:
  WebSocketConnection(const WebSocketConnection&) = delete;
  WebSocketConnection& operator=(const WebSocketConnection&) = delete;
  virtual ~WebSocketConnection() = default;

  [[nodiscard]] bool is_open() const { return !is_closed() && stream_.is_open(); }
  [[nodiscard]] bool is_closed() const { return !socket_.is_open(); }
  void close_connection(std::string_view reason);

 protected:
  // The arguments after `socket` are those of WebSocketStream.
  WebSocketConnection(EventLoop& loop, FileDescriptor socket, const TlsCredentials& credentials);
  WebSocketConnection(EventLoop& loop, FileDescriptor socket, const TlsCredentials& credentials,
                      const WebSocketUrl& url);

  // The socket is readable, or is writable after watch_writability or with a backlog.
  virtual void handle_readiness() = 0;
  // Has no source.
  virtual void handle_datagram(Datagram datagram) = 0;
  // Whether a pong or a Close frame is sent now. Otherwise it waits for the next input or message.
  virtual bool admit_control_frame() { return true; }
  // The socket is still open.
  virtual void prepare_close() {}
  // Must not destroy the connection.
  virtual void handle_close(std::string_view reason) = 0;

  // Sends what it can of the backlog, and reads up to `max_read_size` bytes. Returns how many it has read.
  std::size_t transfer_bytes(std::size_t max_read_size);
  // Requires is_open. Returns the size of the TCP payload.
  std::size_t send_message(const Burst& burst);
  void watch_writability(bool is_watched);
  void pause_events() { watcher_.clear_descriptor(); }
  void resume_events();

  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  // The bytes that the socket has not accepted yet.
  [[nodiscard]] std::size_t get_backlog_size() const { return backlog_.size(); }

 private:
  void send_control_frame();
  std::size_t flush_output();
  // Returns how many of `bytes` the socket has accepted.
  std::size_t send_bytes(ByteView bytes);
  void update_watcher() { watcher_.watch_writability(is_writability_watched_ || !backlog_.empty()); }

  FileDescriptor socket_;
  bool is_writability_watched_ = false;
  ReadWatcher watcher_;
  Bytes backlog_;
  WebSocketStream stream_;
};

}  // namespace braidcast
