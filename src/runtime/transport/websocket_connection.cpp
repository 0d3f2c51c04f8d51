#include "runtime/transport/websocket_connection.h"

#include <sys/socket.h>

#include "runtime/transport/tcp_socket.h"
#include "webtransport/tunnel.h"

namespace braidcast {
namespace {

// Above one burst. Media waits for an empty backlog, so only a peer that does not read reaches it.
constexpr std::size_t kMaxBacklogSize = 96'000;

// Empty whenever a connection passes control to a node, so all connections of a thread share it.
OutputBuffer& get_output() {
  thread_local OutputBuffer output;
  return output;
}

}  // namespace

WebSocketConnection::WebSocketConnection(EventLoop& loop, FileDescriptor socket, const TlsCredentials& credentials)
    : socket_(std::move(socket)), watcher_(loop, [this] { handle_readiness(); }), stream_(credentials) {
  resume_events();
}

WebSocketConnection::WebSocketConnection(EventLoop& loop, FileDescriptor socket, const TlsCredentials& credentials,
                                         const WebSocketUrl& url)
    : socket_(std::move(socket)),
      watcher_(loop, [this] { handle_readiness(); }),
      stream_(credentials, url, get_output()) {
  const ByteView first_flight = get_output().take_bytes();
  backlog_.assign(first_flight.begin(), first_flight.end());
  resume_events();
}

void WebSocketConnection::close_connection(std::string_view reason) {
  if (is_closed()) return;
  prepare_close();
  watcher_.clear_descriptor();
  socket_ = FileDescriptor();
  handle_close(reason);
}

void WebSocketConnection::resume_events() {
  if (is_closed()) return;
  watcher_.set_descriptor(socket_.get());
  update_watcher();
}

void WebSocketConnection::watch_writability(bool is_watched) {
  is_writability_watched_ = is_watched;
  update_watcher();
}

std::size_t WebSocketConnection::transfer_bytes(std::size_t max_read_size) {
  if (!backlog_.empty()) {
    const ByteView remainder = ByteView(backlog_).subspan(send_bytes(backlog_));
    backlog_ = Bytes(remainder.begin(), remainder.end());
    update_watcher();
  }
  if (is_closed()) return 0;

  thread_local Bytes input;
  input.resize(std::max(input.size(), max_read_size));
  const ssize_t size = recv(socket_.get(), input.data(), max_read_size, 0);
  if (size <= 0) {
    if (size == 0 || errno != EAGAIN)
      close_connection(size == 0 ? "the peer has closed the connection" : format_errno());
    return 0;
  }
  try {
    // The datagrams have no arrival time. TCP's timestamp includes the wait behind a lost segment, which a server would
    // take for a backlog of its thread.
    stream_.receive_bytes(MutableByteView(input).first(size), get_output(), [&](ByteView payload) {
      flush_output();
      if (!is_closed()) handle_datagram({.payload = payload});
    });
    flush_output();
    send_control_frame();
  } catch (const StreamError& error) {
    flush_output();
    send_control_frame();
    close_connection(error.what());
  }
  return size;
}

std::size_t WebSocketConnection::send_message(const Burst& burst) try {
  stream_.send_datagrams(list_datagrams(burst), get_output());
  const std::size_t size = flush_output();
  send_control_frame();
  return size;
} catch (const StreamError& error) {
  close_connection(error.what());
  return 0;
}

void WebSocketConnection::send_control_frame() try {
  if (!stream_.has_control_frame() || is_closed() || !admit_control_frame()) return;
  stream_.send_control_frame(get_output());
  flush_output();
} catch (const StreamError& error) {
  close_connection(error.what());
}

std::size_t WebSocketConnection::flush_output() {
  const ByteView bytes = get_output().take_bytes();
  if (bytes.empty() || is_closed()) return 0;
  const ByteView remainder = backlog_.empty() ? bytes.subspan(send_bytes(bytes)) : bytes;
  if (remainder.empty()) return bytes.size();
  backlog_.insert(backlog_.end(), remainder.begin(), remainder.end());
  update_watcher();
  if (backlog_.size() > kMaxBacklogSize) {
    discard_unsent_bytes_at_close(socket_.get());
    close_connection("the peer does not read");
  }
  return bytes.size();
}

std::size_t WebSocketConnection::send_bytes(ByteView bytes) {
  const ssize_t size = send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (size < 0 && errno != EAGAIN) close_connection(format_errno());
  return std::max<ssize_t>(size, 0);
}

}  // namespace braidcast
