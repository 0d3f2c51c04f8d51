#include "runtime/transport/websocket_dialer.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include <set>

#include "runtime/address/socket_address.h"
#include "runtime/loop/detached_task.h"
#include "runtime/transport/tcp_socket.h"
#include "runtime/transport/websocket_connection.h"
#include "viewer/viewer.h"

namespace braidcast {
namespace {

constexpr std::size_t kMaxReadSize = 262'144;
constexpr Duration kAddressLifetime = 10s;
constexpr Duration kLookupPollInterval = 5ms;
// The viewer's next datagram after this time starts another connection.
constexpr Duration kHandshakeTimeout = 5s;
constexpr Duration kFailureReportDelay = 3s;

// Resolves a name once for all viewers of a process.
class AddressCache {
 public:
  // Returns nothing while the lookup runs. Throws UserError.
  std::optional<Endpoint> poll_address(TimePoint now, const WebSocketUrl& url) {
    if (const auto address = parse_ip_address(url.host)) return Endpoint{*address, url.port};
    const std::string authority = format_authority(url);
    const std::lock_guard lock(mutex_);
    auto& [result, expiry_time] = lookups_[authority];
    if (!result.valid() || now >= expiry_time) {
      result = start_detached_task([authority] { return resolve_endpoint("the host", authority); });
      expiry_time = kNever;
    }
    if (!result.valid() || result.wait_for(0s) != std::future_status::ready) return std::nullopt;
    expiry_time = std::min(expiry_time, now + kAddressLifetime);
    return result.get();
  }

 private:
  std::mutex mutex_;
  absl::flat_hash_map<std::string, std::pair<std::shared_future<Endpoint>, TimePoint>> lookups_;
};

struct SharedState {
  TlsCredentials credentials = load_client_credentials();
  AddressCache addresses;
};

// Keeps one connection for each seeder that its viewer sends to.
class WebSocketDialer final : public ReliableTransport {
 public:
  WebSocketDialer(NodeHost& host, Viewer& viewer, std::shared_ptr<SharedState> shared)
      : host_(host),
        viewer_(viewer),
        shared_(std::move(shared)),
        timer_(host.get_loop(), [this] { update_connections(); }) {}

  void send_burst(const Burst& burst) override {
    const std::unique_ptr<Connection>& connection = connections_[burst.destination];
    connection ? connection->send_burst(burst) : timer_.set_deadline(kDistantPast);
  }

 private:
  class Connection final : public WebSocketConnection {
   public:
    Connection(WebSocketDialer& dialer, FileDescriptor socket, const WebSocketUrl& url)
        : WebSocketConnection(dialer.host_.get_loop(), std::move(socket), dialer.shared_->credentials, url),
          dialer_(dialer),
          seeder_(make_websocket_endpoint(url)) {}

    // Queuing it during the handshake would make the viewer take that for a round trip.
    void send_burst(const Burst& burst) {
      if (is_open()) {
        send_message(burst);
      } else if (read_clock() - read_time_ > kHandshakeTimeout) {
        close_connection("the handshake has timed out");
      }
    }

   private:
    void handle_readiness() override {
      read_time_ = read_clock();
      transfer_bytes(kMaxReadSize);
      if (is_open() && !std::exchange(has_opened_, true)) dialer_.viewer_.probe_seeder(read_clock(), seeder_);
      dialer_.host_.finish_input();
    }

    void handle_datagram(Datagram datagram) override {
      datagram.source = seeder_;
      dialer_.host_.deliver_datagram(read_time_, datagram);
    }

    void handle_close(std::string_view reason) override {
      if (!has_opened_) dialer_.report_failure(seeder_, reason);
      dialer_.timer_.set_deadline(kDistantPast);
    }

    WebSocketDialer& dialer_;
    Endpoint seeder_;
    TimePoint read_time_ = read_clock();
    bool has_opened_ = false;
  };

  void update_connections() {
    for (auto entry = connections_.begin(); entry != connections_.end();) {
      auto& [seeder, connection] = *entry;
      const bool is_alive = connection ? !connection->is_closed() : start_connection(seeder, connection);
      if (const auto current = entry++; !is_alive) connections_.erase(current);
    }
  }

  // Leaves `connection` null while the name is being resolved. Returns false after a failure.
  bool start_connection(const Endpoint& seeder, std::unique_ptr<Connection>& connection) try {
    const WebSocketUrl* url = viewer_.find_websocket_url(seeder);
    if (url == nullptr || host_.get_socket() == nullptr) return false;
    if (const auto address = shared_->addresses.poll_address(read_clock(), *url)) {
      connection = std::make_unique<Connection>(
          *this, connect_tcp_socket(host_.get_socket()->get_local_endpoint(), *address), *url);
    } else {
      timer_.set_deadline(read_clock() + kLookupPollInterval);
    }
    return true;
  } catch (const std::runtime_error& error) {
    report_failure(seeder, error.what());
    return false;
  }

  // A failed seeder is no news while others answer.
  void report_failure(const Endpoint& seeder, std::string_view reason) {
    if (read_clock() - start_time_ < kFailureReportDelay || !viewer_.is_isolated(read_clock()) ||
        !reported_reasons_.emplace(reason).second)
      return;
    host_.emit_event(LogEvent{LogEvent::Level::kWarning,
                              fmt::format("cannot connect to {}: {}", viewer_.format_address(seeder), reason)});
  }

  NodeHost& host_;
  Viewer& viewer_;
  std::shared_ptr<SharedState> shared_;
  Timer timer_;
  TimePoint start_time_ = read_clock();
  std::set<std::string> reported_reasons_;
  absl::flat_hash_map<Endpoint, std::unique_ptr<Connection>> connections_;  // Null until it has been started.
};

}  // namespace

ReliableTransportFactory make_websocket_dialer_factory() {
  return [shared = std::make_shared<SharedState>()](NodeHost& host, Node& node) {
    return std::make_unique<WebSocketDialer>(host, dynamic_cast<Viewer&>(node), shared);
  };
}

}  // namespace braidcast
