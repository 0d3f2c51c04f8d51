#include "media/sources/rtmp_source.h"

#include <netinet/tcp.h>

#include <deque>
#include <tuple>

#include "common/file_descriptor.h"
#include "media/descriptor_wait.h"
#include "media/sources/network_source.h"
#include "media/sources/rtmp/flv_remuxer.h"
#include "media/sources/rtmp/rtmp_session.h"
#include "runtime/address/socket_address.h"

namespace braidcast {
namespace {

constexpr Duration kPublishTimeout = 10s;  // From the start of a connection.
constexpr Duration kIdleTimeout = 15s;     // Above the interval of a slide show.
// A further connection replaces one of its own kind, so clients without the key never displace an encoder that has it.
constexpr std::size_t kMaxPendingCount = 256;
constexpr std::size_t kMaxEncoderCount = 8;
// These two apply to each pass over the sockets, so that no client delays the media of another.
constexpr int kMaxAcceptCount = 16;
constexpr std::size_t kMaxReadSize = 64 << 10;
constexpr Duration kAcceptRetryInterval = 100ms;

FileDescriptor open_listener(const InputUrl& url) {
  const ResolvedAddress address = url.resolve_address();
  FileDescriptor listener(socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int is_enabled = 1;
  // Accepted sockets inherit TCP_NODELAY.
  if (!listener.is_open() ||
      setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled)) != 0 ||
      setsockopt(listener.get(), IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(is_enabled)) != 0 ||
      bind(listener.get(), address.get_pointer(), address.size) != 0 || listen(listener.get(), SOMAXCONN) != 0) {
    throw UserError("cannot listen on input {}: {}", url.display_name, format_errno());
  }
  return listener;
}

// An IPv4 address, or the first 64 bits of an IPv6 address, all of which one client may have.
ByteArray<16> get_client_prefix(const Endpoint& peer) {
  ByteArray<16> prefix = peer.address;
  if (!peer.is_ipv4()) std::fill(prefix.begin() + 8, prefix.end(), 0);
  return prefix;
}

class RtmpSource : public NetworkSource {
 public:
  RtmpSource(InputUrl url, SourceContext context)
      : NetworkSource(std::move(context)), url_(std::move(url)), listener_(open_listener(url_)) {}

 private:
  struct Connection {
    FileDescriptor socket;
    ByteArray<16> client_prefix{};
    TimePoint expiry_time{};
    RtmpSession session;
    FlvRemuxer remuxer;
    std::string sender;  // Empty until it has sent the key.
    bool has_media = false;

    [[nodiscard]] bool is_encoder() const { return !sender.empty(); }
  };

  std::optional<SenderMessage> receive_message(Duration timeout) override {
    const TimePoint end_time = get_context().read_clock() + timeout;
    while (messages_.empty()) {
      poll_sockets(end_time);
      if (messages_.empty() && get_context().read_clock() >= end_time) return std::nullopt;
    }
    SenderMessage message = std::move(messages_.front());
    messages_.pop_front();
    message.arrival_time = get_context().read_clock();
    return message;
  }

  void poll_sockets(TimePoint end_time) {
    const TimePoint start_time = get_context().read_clock();
    std::vector<pollfd> requests{{.fd = start_time >= accept_time_ ? listener_.get() : -1, .events = POLLIN}};
    for (const Connection& connection : connections_) requests.push_back({connection.socket.get(), POLLIN});
    if (poll(requests.data(), requests.size(), to_poll_timeout_ms(end_time - start_time)) < 0) return;
    auto request = requests.begin();
    for (Connection& connection : connections_) {
      if ((++request)->revents != 0) read_connection(connection);
      // After a pause of the process, an encoder's waiting data has renewed its time by now.
      if (connection.socket.is_open() && start_time >= connection.expiry_time)
        close_connection(connection, fmt::format("closed after {:.0f} s without data", to_seconds(kIdleTimeout)));
    }
    remove_excess_connections();
    if (requests.front().revents != 0) accept_connections();
  }

  void accept_connections() {
    const TimePoint now = get_context().read_clock();
    for (int count = 0; count < kMaxAcceptCount; ++count) {
      SocketAddress address{};
      socklen_t size = sizeof(address);
      FileDescriptor socket(accept4(listener_.get(), &address.generic, &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!socket.is_open()) {
        // Without descriptors or memory, the listener stays readable.
        if (errno != EAGAIN && errno != ECONNABORTED) accept_time_ = now + kAcceptRetryInterval;
        return;
      }
      connections_.push_back(
          {std::move(socket), get_client_prefix(to_endpoint(address)), now + kPublishTimeout, RtmpSession(url_.path)});
    }
  }

  void remove_excess_connections() {
    const auto count_encoders = [&] { return std::ranges::count_if(connections_, &Connection::is_encoder); };
    connections_.remove_if([](const Connection& connection) { return !connection.socket.is_open(); });
    while (std::cmp_greater(count_encoders(), kMaxEncoderCount)) {
      const auto stalest = std::ranges::min_element(
          connections_, {}, [](const Connection& each) { return each.is_encoder() ? each.expiry_time : kNever; });
      close_connection(*stalest, fmt::format("closed: over {} encoders are connected", kMaxEncoderCount));
      connections_.erase(stalest);
    }
    while (connections_.size() - count_encoders() > kMaxPendingCount) connections_.erase(select_pending_victim());
  }

  // The oldest of the client that has the most connections without the key.
  std::list<Connection>::iterator select_pending_victim() {
    std::map<ByteArray<16>, int> counts;
    for (const Connection& connection : connections_)
      counts[connection.client_prefix] += connection.is_encoder() ? 0 : 1;
    return std::ranges::min_element(connections_, {}, [&](const Connection& each) {
      return std::tuple(each.is_encoder(), -counts[each.client_prefix]);
    });
  }

  void read_connection(Connection& connection) {
    const ssize_t size = recv(connection.socket.get(), buffer_.data(), buffer_.size(), 0);
    if (size < 0 && (errno == EAGAIN || errno == EINTR)) return;
    if (size <= 0) return close_connection(connection, size == 0 ? "closed" : "closed: " + format_errno());
    try {
      connection.session.receive_data(ByteView(buffer_).first(size),
                                      [&](const RtmpMessage& tag) { remux_tag(connection, tag); });
    } catch (const UserError& error) {
      send_replies(connection);
      const bool has_wrong_key = dynamic_cast<const StreamKeyError*>(&error) != nullptr;
      // Separate kinds of problem keep a port scan from suppressing the warning about an encoder.
      const Problem problem = has_wrong_key             ? Problem::kStreamId
                              : connection.is_encoder() ? Problem::kFormat
                                                        : Problem::kSocket;
      report_problem(problem, fmt::format("input {} refused an encoder: {}", url_.display_name, error.what()));
      connection.socket = FileDescriptor();
      return;
    }
    if (connection.session.is_publishing()) record_activity(connection);
    if (!send_replies(connection)) close_connection(connection, "closed: it does not read the replies");
  }

  void record_activity(Connection& connection) {
    if (!connection.is_encoder()) connection.sender = fmt::format("RTMP connection {}", ++encoder_count_);
    connection.expiry_time = get_context().read_clock() + kIdleTimeout;
  }

  // Returns false if the socket's buffer is full. After any other failure, the received media is still read.
  static bool send_replies(Connection& connection) {
    const Bytes replies = connection.session.take_output();
    if (replies.empty()) return true;
    const ssize_t size = send(connection.socket.get(), replies.data(), replies.size(), MSG_NOSIGNAL);
    return size < 0 ? errno != EAGAIN : size == std::ssize(replies);
  }

  void remux_tag(Connection& connection, const RtmpMessage& tag) {
    record_activity(connection);
    if (const std::optional<std::string> damage = connection.remuxer.append_tag(tag))
      report_problem(Problem::kDamage,
                     fmt::format("discarding media of {}, which sent {}", connection.sender, *damage));
    queue_runs(connection);
  }

  void queue_runs(Connection& connection) {
    while (std::optional<FlvRemuxer::Run> run = connection.remuxer.take_run()) {
      connection.has_media = true;
      messages_.push_back({.sender = connection.sender,
                           .bytes = std::move(run->packets),
                           .continuity = run->follows_loss ? Continuity::kAfterLoss : Continuity::kContinuous,
                           .is_numbered = true,
                           .is_remuxed = true});
    }
  }

  // `description` follows the sender's name in the log.
  void close_connection(Connection& connection, const std::string& description) {
    connection.socket = FileDescriptor();
    if (!connection.is_encoder()) return;
    connection.remuxer.finish_stream();
    queue_runs(connection);
    get_context().log_warning(
        fmt::format("{} {}{}", connection.sender, description, connection.has_media ? "" : "; it sent no media"));
  }

  InputUrl url_;
  FileDescriptor listener_;
  TimePoint accept_time_ = kDistantPast;  // The earliest for the next attempt.
  std::list<Connection> connections_;     // The oldest is first.
  int encoder_count_ = 0;
  std::deque<SenderMessage> messages_;
  Bytes buffer_ = Bytes(kMaxReadSize);
};

}  // namespace

std::unique_ptr<Source> open_rtmp_source(const InputUrl& url, SourceContext context) {
  return std::make_unique<RtmpSource>(url, std::move(context));
}

}  // namespace braidcast
