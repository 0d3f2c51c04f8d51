#include "runtime/transport/websocket_listener.h"

#include <sys/socket.h>

#include "protocol/session_rules.h"
#include "runtime/address/socket_address.h"
#include "runtime/transport/tcp_socket.h"
#include "runtime/transport/websocket_connection.h"
#include "serve/server.h"

namespace braidcast {
namespace {

constexpr Duration kAuthenticationTimeout = 10s;
// After the seeder's last authenticated message, so that an expired token cannot hold a session open.
constexpr Duration kIdleTimeout = 30s;
// These three apply per iteration of the loop, so that neither one client nor a crowd of new ones delays the media.
constexpr std::size_t kMaxReadSize = 4096;
constexpr int kMaxAcceptCount = 32;
constexpr Duration kMaxHandshakeWorkDuration = 2ms;
constexpr Duration kRetryInterval = 10ms;
// A handshake takes 20 times the memory of an open session. This many are a second of a thread's work.
constexpr int kMaxHandshakeCount = 2048;
// A burst waits until the socket has fewer unsent bytes. Until then it can be canceled, and others can pass it.
constexpr int kMaxUnsentSize = 8192;

}  // namespace

void WebSocketStatistics::add_statistics(const WebSocketStatistics& other) {
  session_count += other.session_count;
  opened_count += other.opened_count;
  failed_handshake_count += other.failed_handshake_count;
  dropped_count += other.dropped_count;
  blocked_burst_count += other.blocked_burst_count;
  sent_size += other.sent_size;
}

class WebSocketListener::Session final : public WebSocketConnection {
 public:
  Session(WebSocketListener& listener, FileDescriptor socket, const Endpoint& peer, const EvictionOrder::Entry& entry)
      : WebSocketConnection(listener.host_.get_loop(), std::move(socket), listener.config_.credentials),
        listener_(listener),
        peer_(peer),
        entry_(entry),
        expiry_time_(entry.start_time + kAuthenticationTimeout) {
    listener_.sessions_by_peer_.emplace(peer, this);
    listener_.timeouts_.set_time(entry_.session_index, expiry_time_);
    ++listener_.handshake_count_;
    listener_.handshake_eviction_order_.add_session(entry_);
    set_evictable(true);
  }

  void send_burst(const Burst& burst) {
    if (!is_open()) return;
    if (!burst.selections.empty() || proves_credential(burst.message)) {
      const TimePoint now = read_clock();
      expiry_time_ = now + kIdleTimeout;
      if (!has_message_type(burst.message, MessageType::kWelcome)) protect_from_eviction(now);
    }
    const std::size_t size = send_message(burst);
    // The server has charged the size of the same datagrams over UDP.
    int packet_count = 0;
    for (const PacketSelection& selection : burst.selections) packet_count += std::popcount(selection.packets);
    record_charge(compute_ip_size(burst, packet_count));
    ip_size_ += estimate_ip_size(size);
    get_budget().add_burst_overhead(take_uncharged_size());
  }

  bool poll_writable(ConnectionId id) {
    if (waiting_connections_.empty()) {
      const bool is_writable = update_send_state();
      get_budget().add_burst_overhead(take_uncharged_size());
      if (is_writable) return true;
      set_unsent_limit(get_descriptor(), 2 * kMaxUnsentSize);
      watch_writability(true);
    }
    ++listener_.statistics_.blocked_burst_count;
    if (std::ranges::count(waiting_connections_, id) == 0) waiting_connections_.push_back(id);
    return false;
  }

  void advance_handshake() {
    resume_events();
    transfer_bytes(kMaxReadSize);
    update_send_state();
    get_budget().consume_budget(read_clock(), take_uncharged_size(), TrafficClass::kUnauthenticated);
    if (!is_open()) return;
    ++listener_.statistics_.opened_count;
    end_handshake();
  }

  // Returns the next timeout. Messages only move the times later, so they need not update the timer.
  TimePoint process_timeout(TimePoint now) {
    if (now >= expiry_time_) abort_connection();
    if (is_closed()) return now;
    set_evictable(now >= protection_end_time_);
    return is_evictable_ ? expiry_time_ : protection_end_time_;
  }

  void abort_connection() {
    discard_unsent_bytes_at_close(get_descriptor());
    close_connection("");
  }

 private:
  void handle_readiness() override {
    if (is_in_handshake_) {
      pause_events();
      if (listener_.handshakes_.is_empty()) listener_.handshake_timer_.set_deadline(kDistantPast);
      return listener_.handshakes_.set_time(entry_.session_index, entry_.start_time);
    }
    transfer_bytes(kMaxReadSize);
    if (!waiting_connections_.empty() && update_send_state()) {
      set_unsent_limit(get_descriptor(), 0);
      watch_writability(false);
      for (const ConnectionId id : std::exchange(waiting_connections_, {}))
        listener_.server_.resume_connection(read_clock(), id);
    }
    listener_.host_.finish_input();
  }

  void handle_datagram(Datagram datagram) override {
    datagram.source = peer_;
    if (is_allowed_in_session(datagram.payload)) listener_.host_.deliver_datagram(read_clock(), datagram);
  }

  void handle_close(std::string_view /*reason*/) override {
    if (is_in_handshake_) {
      ++listener_.statistics_.failed_handshake_count;
      end_handshake();
    }
    set_evictable(false);
    listener_.sessions_by_peer_.erase(peer_);
    listener_.handshakes_.remove_index(entry_.session_index);
    listener_.timeouts_.set_time(entry_.session_index, kDistantPast);
    listener_.update_timer();
  }

  void end_handshake() {
    is_in_handshake_ = false;
    --listener_.handshake_count_;
    listener_.handshake_eviction_order_.remove_session(entry_);
  }

  void protect_from_eviction(TimePoint now) {
    protection_end_time_ = now + kConnectionIdleTimeout;
    if (!is_evictable_) return;
    set_evictable(false);
    listener_.timeouts_.set_time(entry_.session_index, protection_end_time_);
    listener_.update_timer();
  }

  void set_evictable(bool is_evictable) {
    if (std::exchange(is_evictable_, is_evictable) == is_evictable) return;
    is_evictable ? listener_.eviction_order_.add_session(entry_) : listener_.eviction_order_.remove_session(entry_);
  }

  // Counts what TCP has added to the bursts so far, and returns whether the socket can take another.
  bool update_send_state() {
    if (is_closed()) return false;
    const TcpSendState state = read_tcp_send_state(get_descriptor(), peer_.is_ipv4());
    ip_size_ratio_ = state.ip_size_ratio;
    ip_size_ = state.ip_size + estimate_ip_size(get_backlog_size());
    return state.unsent_size < kMaxUnsentSize && get_backlog_size() == 0;
  }

  [[nodiscard]] DataSize estimate_ip_size(std::size_t payload_size) const {
    return {static_cast<std::int64_t>(static_cast<double>(payload_size) * ip_size_ratio_)};
  }

  [[nodiscard]] TransportBudget& get_budget() const { return listener_.server_.get_output(); }

  DataSize take_uncharged_size() {
    const DataSize size = std::max(ip_size_ - charged_size_, DataSize{});
    record_charge(size);
    return size;
  }

  void record_charge(DataSize size) {
    charged_size_ += size;
    listener_.statistics_.sent_size += size;
  }

  WebSocketListener& listener_;
  Endpoint peer_;
  bool is_in_handshake_ = true;
  bool is_evictable_ = false;
  EvictionOrder::Entry entry_;
  TimePoint expiry_time_;
  TimePoint protection_end_time_ = kDistantPast;  // Until then, it may carry a connection of the server.
  DataSize ip_size_;                              // Of all that was sent or is queued.
  DataSize charged_size_;
  double ip_size_ratio_ = 1;
  absl::InlinedVector<ConnectionId, 1> waiting_connections_;
};

WebSocketListener::WebSocketListener(NodeHost& host, Server& server, const WebSocketListenerConfig& config)
    : host_(host),
      server_(server),
      config_(config),
      socket_(open_tcp_listener(config.local_endpoint, config.shares_port)),
      watcher_(host.get_loop(), [this] { accept_connections(); }),
      accept_timer_(host.get_loop(), [this] { watcher_.set_descriptor(socket_.get()); }),
      handshake_timer_(host.get_loop(), [this] { advance_handshakes(); }),
      timer_(host.get_loop(), [this] { process_timeouts(); }) {
  watcher_.set_descriptor(socket_.get());
  host_.set_reliable_transport(this);
  server_.set_flow_control(this);
}

WebSocketListener::~WebSocketListener() {
  host_.set_reliable_transport(nullptr);
  server_.set_flow_control(nullptr);
}

WebSocketStatistics WebSocketListener::get_statistics() const {
  WebSocketStatistics statistics = statistics_;
  statistics.session_count = sessions_by_peer_.size();
  return statistics;
}

void WebSocketListener::send_burst(const Burst& burst) {
  if (const auto entry = sessions_by_peer_.find(burst.destination); entry != sessions_by_peer_.end())
    entry->second->send_burst(burst);
}

bool WebSocketListener::poll_writable(const Endpoint& destination, ConnectionId id) {
  const auto entry = sessions_by_peer_.find(destination);
  return entry != sessions_by_peer_.end() && entry->second->poll_writable(id);
}

void WebSocketListener::accept_connections() {
  const TimePoint now = read_clock();
  for (int count = 0; count < kMaxAcceptCount; ++count) {
    SocketAddress address{};
    socklen_t address_size = sizeof address;
    FileDescriptor socket(accept4(socket_.get(), &address.generic, &address_size, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket.is_open()) {
      // Without descriptors or memory, the listener stays readable.
      if (errno != EAGAIN) {
        watcher_.clear_descriptor();
        accept_timer_.set_deadline(now + kRetryInterval);
      }
      break;
    }
    Endpoint peer = to_endpoint(address);
    peer.transport = Transport::kWebSocket;
    if (!reserve_slot(now, peer)) continue;
    if (free_indexes_.empty()) {
      free_indexes_.push_back(static_cast<std::uint32_t>(sessions_.size()));
      sessions_.emplace_back();
    }
    const EvictionOrder::Entry entry{now, free_indexes_.back(), compute_reporter_tag(peer)};
    free_indexes_.pop_back();
    sessions_[entry.session_index] = std::make_unique<Session>(*this, std::move(socket), peer, entry);
  }
  update_timer();
}

bool WebSocketListener::reserve_slot(TimePoint now, const Endpoint& peer) {
  // The old connection's end is still unread, or it leads to another address of this machine.
  if (const auto entry = sessions_by_peer_.find(peer); entry != sessions_by_peer_.end())
    entry->second->abort_connection();
  const bool has_handshake_slot = handshake_count_ < kMaxHandshakeCount;
  if (has_handshake_slot && sessions_by_peer_.size() < config_.max_session_count) return true;
  ++statistics_.dropped_count;
  const auto victim_index =
      (has_handshake_slot ? eviction_order_ : handshake_eviction_order_).find_victim(now, compute_reporter_tag(peer));
  if (victim_index) sessions_[*victim_index]->abort_connection();
  return victim_index.has_value();
}

void WebSocketListener::advance_handshakes() {
  TimePoint now = read_clock();
  for (const TimePoint end_time = now + kMaxHandshakeWorkDuration; !handshakes_.is_empty(); now = read_clock()) {
    if (now >= end_time) return handshake_timer_.set_deadline(now);
    if (!server_.get_output().has_budget(now, TrafficClass::kUnauthenticated))
      return handshake_timer_.set_deadline(now + kRetryInterval);
    const std::uint32_t index = handshakes_.get_first_index();
    handshakes_.remove_index(index);
    sessions_[index]->advance_handshake();
  }
}

void WebSocketListener::process_timeouts() {
  const TimePoint now = read_clock();
  while (timeouts_.get_first_time() <= now) {
    const std::uint32_t index = timeouts_.get_first_index();
    if (sessions_[index]->is_closed()) {
      timeouts_.remove_index(index);
      sessions_[index].reset();
      free_indexes_.push_back(index);
    } else {
      timeouts_.set_time(index, sessions_[index]->process_timeout(now));
    }
  }
  update_timer();
}

}  // namespace braidcast
