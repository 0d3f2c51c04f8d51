#include "runtime/transport/websocket_listener.h"

#include <sys/socket.h>

#include "runtime/address/socket_address.h"
#include "runtime/transport/bbr_restart_policy.h"
#include "runtime/transport/tcp_socket.h"
#include "runtime/transport/websocket_connection.h"
#include "serve/server.h"

namespace braidcast {
namespace {

constexpr Duration kAuthenticationTimeout = 10s;
// After its last authenticated message, so that an expired token cannot hold a session open.
constexpr Duration kIdleTimeout = 30s;
// These two apply per iteration of the loop, so that neither one client nor a crowd of new ones delays the media.
constexpr std::size_t kMaxReadSize = 4096;
constexpr int kMaxAcceptCount = 32;
constexpr Duration kRetryInterval = 10ms;
// A handshake takes 20 times the memory of an open session. This many are a second of a thread's work.
constexpr int kMaxHandshakeCount = 2048;
// A burst waits until the socket has fewer unsent bytes. Until then it can be canceled, and others can pass it.
constexpr int kMaxUnsentSize = 8192;
constexpr Duration kPollInterval = 10ms;  // Of the send queues, near the upload cap.
// 96 kB above kMaxUnsentSize and one burst. Only a peer that asks for answers without reading them reaches it.
constexpr std::size_t kMaxUnreadSize = 182'000;
constexpr std::size_t kMaxControlFrameSize = 200;  // With its TLS, TCP and IP headers.

// Input costs CPU time and the kernel's acknowledgements, so a session that exceeds its limit is closed.
struct InputLimit {
  DataRate rate;
  DataSize burst_size;
};
constexpr InputLimit kHandshakeInputLimit{DataRate::from_kbps(16), {64'000}};
constexpr InputLimit kUnauthenticatedInputLimit{DataRate::from_kbps(16), {8000}};
// About ten times a viewer's requests at the highest bitrate, and their backlog after an outage.
constexpr InputLimit kAuthenticatedInputLimit{DataRate::from_mbps(2), {500'000}};
constexpr DataSize kReadCost{256};  // Added to the size of each read.
// After this much input without output, the acknowledgements are counted.
constexpr DataSize kMaxUncountedInputSize{8192};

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
        expiry_time_(entry.start_time + kAuthenticationTimeout),
        traffic_class_(listener.handshake_classifier_.classify_handshake(entry.start_time, entry.address_tag)),
        account_(get_output(), listener.ledger_) {
    set_input_limit(entry.start_time, kHandshakeInputLimit);
    listener_.sessions_by_peer_.emplace(peer, this);
    listener_.timeouts_.set_time(entry_.session_index, expiry_time_);
    ++listener_.handshake_count_;
    listener_.handshake_eviction_order_.add_session(entry_);
    set_evictable(true);
  }

  void authenticate_session(TimePoint now, const SessionProof& proof) {
    expiry_time_ = now + kIdleTimeout;
    account_.set_token(proof.token_id);
    if (!std::exchange(is_authenticated_, true)) set_input_limit(now, kAuthenticatedInputLimit);
    if (!proof.has_connection) return;
    protection_end_time_ = now + kConnectionIdleTimeout;
    if (!is_evictable_ && token_id_ == proof.token_id) return;
    token_id_ = proof.token_id;
    set_evictable(false);
    listener_.timeouts_.set_time(entry_.session_index, protection_end_time_);
    listener_.update_timer();
    const std::size_t max_count = listener_.config_.max_session_count;
    if (const auto index = listener_.connected_sessions_.add_session(
            now, entry_.session_index, token_id_, max_count - max_count / kHandshakeReserveDivisor)) {
      ++listener_.statistics_.dropped_count;
      listener_.sessions_[*index]->abort_connection();
    }
  }

  void send_burst(const Burst& burst) {
    if (!is_open() || (burst.selections.empty() && !admit_message())) return;
    int packet_count = 0;
    for (const PacketSelection& selection : burst.selections) packet_count += std::popcount(selection.packets);
    // For media, poll_writable has just read the state.
    if (packet_count > 0 &&
        restart_policy_.check_burst(read_clock(), account_.get_state(), kMaxIpPacketSize * packet_count))
      restart_bbr(get_descriptor(), account_.get_state().min_rtt);
    const std::size_t size = send_message(burst);
    if (is_closed()) return;
    // The server has charged the size of the same datagrams over UDP.
    record_output(size, compute_ip_size(burst, packet_count));
    get_output().pace_reliable_overhead(take_unpaced_size());
  }

  bool poll_writable(ConnectionId id) {
    if (waiting_connections_.empty()) {
      const bool is_writable = update_send_state();
      get_output().pace_reliable_overhead(take_unpaced_size());
      if (is_writable && account_.can_queue_burst()) return true;
      if (is_writable) {
        listener_.throttled_sessions_.set_time(entry_.session_index, TimePoint{});
      } else {
        set_unsent_limit(get_descriptor(), 2 * kMaxUnsentSize);
        watch_writability(true);
      }
    }
    ++listener_.statistics_.blocked_burst_count;
    if (std::ranges::count(waiting_connections_, id) == 0) waiting_connections_.push_back(id);
    return false;
  }

  void resume_connections() {
    listener_.throttled_sessions_.remove_index(entry_.session_index);
    for (const ConnectionId id : std::exchange(waiting_connections_, {}))
      listener_.server_.resume_connection(read_clock(), id);
  }

  [[nodiscard]] const TcpAccount& get_account() const { return account_; }

  // A session usually has one connection, and the close of an earlier one must not end its reservation.
  void reserve_overhead(ConnectionId id, DataRate committed_rate) {
    if (committed_rate == DataRate{} && id != granted_id_) return;
    granted_id_ = id;
    account_.set_committed_rate(committed_rate);
    // Sums of whole kbit/s are exact.
    const auto rate = DataRate::from_kbps(std::ceil(committed_rate.to_kbps() * account_.compute_overhead_ratio()));
    listener_.reserved_rate_ += rate - std::exchange(reserved_rate_, rate);
  }

  // Counts what TCP has added to the bursts so far, and returns whether the socket can take another.
  bool update_send_state() {
    if (is_closed()) return false;
    TcpSendState state = read_tcp_send_state(get_descriptor(), peer_.is_ipv4());
    state.unsent_size += get_backlog_size();
    const TimePoint now = read_clock();
    account_.update_state(now, state);
    uncounted_input_size_ = {};
    unsent_size_ = state.unsent_size;
    schedule_poll(now);
    return state.unsent_size < kMaxUnsentSize && get_backlog_size() == 0;
  }

  void advance_handshake() {
    listener_.handshakes_.remove_handshake(entry_.session_index);
    // The socket holds the ClientHello ahead of the end of the stream.
    if (has_peer_closed(get_descriptor())) return abort_connection();
    resume_events();
    read_input();
    update_send_state();
    const TimePoint now = read_clock();
    const DataSize size = take_unpaced_size();
    get_output().pace_reliable_size(now, size, traffic_class_);
    handshake_size_ += size;
    if (handshake_size_ > kMaxHandshakeSize) traffic_class_ = TrafficClass::kExcess;
    if (!is_open()) return;
    if (!is_authenticated_) set_input_limit(now, kUnauthenticatedInputLimit);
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
      // A client that prolongs its handshake beyond kMaxHandshakeSize is last.
      const bool is_prolonged = handshake_size_ > kMaxHandshakeSize;
      listener_.handshakes_.add_handshake(entry_.session_index, traffic_class_,
                                          is_prolonged ? TimePoint{} : entry_.start_time,
                                          handshake_size_ > DataSize{} && !is_prolonged);
      return listener_.host_.get_handshake_scheduler().schedule_source(listener_);
    }
    read_input();
    if (uncounted_input_size_ > kMaxUncountedInputSize) {
      update_send_state();
      get_output().pace_reliable_overhead(take_unpaced_size());
    }
    if (!waiting_connections_.empty() && !listener_.throttled_sessions_.has_index(entry_.session_index) &&
        update_send_state()) {
      set_unsent_limit(get_descriptor(), 0);
      watch_writability(false);
      resume_connections();
    }
    listener_.host_.finish_input();
  }

  bool admit_control_frame() override {
    const TimePoint now = read_clock();
    if (!get_output().has_budget(now, TrafficClass::kExcess) || !account_.can_queue_message()) return false;
    get_output().pace_reliable_size(now, DataSize{kMaxControlFrameSize}, TrafficClass::kExcess);
    record_output(kMaxControlFrameSize, DataSize{kMaxControlFrameSize});
    return true;
  }

  void handle_datagram(Datagram datagram) override {
    datagram.source = peer_;
    if (is_allowed_in_session(datagram.payload)) listener_.host_.deliver_datagram(read_clock(), datagram);
  }

  // Media that the kernel sent after the close would escape the cap.
  void prepare_close() override {
    update_send_state();
    if (!is_in_handshake_) get_output().pace_reliable_overhead(take_unpaced_size());
    if (account_.get_queued_size() > kMaxIpPacketSize) discard_unsent_bytes_at_close(get_descriptor());
  }

  void handle_close(std::string_view /*reason*/) override {
    reserve_overhead(granted_id_, {});
    account_.discard_queue();
    listener_.send_queues_.remove_index(entry_.session_index);
    if (is_in_handshake_) {
      ++listener_.statistics_.failed_handshake_count;
      end_handshake();
    }
    set_evictable(false);
    listener_.connected_sessions_.remove_session(entry_.session_index);
    listener_.sessions_by_peer_.erase(peer_);
    listener_.handshakes_.remove_handshake(entry_.session_index);
    listener_.throttled_sessions_.remove_index(entry_.session_index);
    listener_.timeouts_.set_time(entry_.session_index, kDistantPast);
    listener_.update_timer();
  }

  void end_handshake() {
    is_in_handshake_ = false;
    --listener_.handshake_count_;
    listener_.handshake_eviction_order_.remove_session(entry_);
  }

  void set_evictable(bool is_evictable) {
    if (std::exchange(is_evictable_, is_evictable) == is_evictable) return;
    if (is_evictable) listener_.connected_sessions_.remove_session(entry_.session_index);
    is_evictable ? listener_.eviction_order_.add_session(entry_) : listener_.eviction_order_.remove_session(entry_);
  }

  void set_input_limit(TimePoint now, const InputLimit& limit) {
    input_bucket_ = {};
    input_bucket_.set_rate(now, limit.rate, limit.burst_size);
  }

  void read_input() {
    const DataSize cost = DataSize{static_cast<std::int64_t>(transfer_bytes(kMaxReadSize))} + kReadCost;
    const TimePoint now = read_clock();
    uncounted_input_size_ += cost;
    input_bucket_.consume_tokens(now, cost);
    if (!is_closed() && !input_bucket_.has_tokens(now, {0})) abort_connection();
  }

  // The transport is reliable, so a message is dropped only if the peer has stopped reading.
  bool admit_message() {
    const auto fits_queue = [&] {
      return unsent_size_ <= kMaxUnreadSize &&
             (account_.get_queued_size() == DataSize{} || account_.can_queue_message());
    };
    if (fits_queue()) return true;
    update_send_state();
    if (unsent_size_ > kMaxUnreadSize) abort_connection();
    return fits_queue();
  }

  void record_output(std::size_t size, DataSize paced_size) {
    listener_.statistics_.sent_size += paced_size;
    account_.add_message(size, paced_size);
    unsent_size_ += size;
    if (!listener_.send_queues_.has_index(entry_.session_index)) schedule_poll(read_clock());
  }

  void schedule_poll(TimePoint now) {
    if (listener_.send_queues_.is_empty()) listener_.poll_timer_.set_deadline(now + kPollInterval);
    listener_.send_queues_.set_time(entry_.session_index, account_.get_queued_size() > DataSize{} ? now : kNever);
  }

  [[nodiscard]] PacedOutput& get_output() const { return listener_.server_.get_output(); }

  DataSize take_unpaced_size() {
    const DataSize size = account_.take_unpaced_size();
    listener_.statistics_.sent_size += size;
    return size;
  }

  WebSocketListener& listener_;
  Endpoint peer_;
  bool is_in_handshake_ = true;
  bool is_evictable_ = false;
  bool is_authenticated_ = false;
  EvictionOrder::Entry entry_;
  TimePoint expiry_time_;
  TimePoint protection_end_time_ = kDistantPast;  // Until then, it may carry a connection of the server.
  std::uint64_t token_id_ = 0;                    // Of that connection.
  TrafficClass traffic_class_;
  DataSize handshake_size_;
  TokenBucket input_bucket_;
  DataSize uncounted_input_size_;
  std::size_t unsent_size_ = 0;  // An upper bound.
  TcpAccount account_;
  BbrRestartPolicy restart_policy_;
  ConnectionId granted_id_ = 0;
  DataRate reserved_rate_;
  std::vector<ConnectionId> waiting_connections_;
};

WebSocketListener::WebSocketListener(NodeHost& host, Server& server, const WebSocketListenerConfig& config)
    : host_(host),
      server_(server),
      config_(config),
      socket_(open_tcp_listener(config.local_endpoint, config.shares_port)),
      watcher_(host.get_loop(), [this] { accept_connections(); }),
      accept_timer_(host.get_loop(), [this] { watcher_.set_descriptor(socket_.get()); }),
      poll_timer_(host.get_loop(), [this] { poll_send_queues(); }),
      timer_(host.get_loop(), [this] { process_timeouts(); }) {
  watcher_.set_descriptor(socket_.get());
  host_.set_reliable_transport(this);
  server_.set_flow_control(this);
  server_.set_session_registry(Transport::kWebSocket, this);
}

WebSocketListener::~WebSocketListener() {
  host_.get_handshake_scheduler().remove_source(*this);
  host_.set_reliable_transport(nullptr);
  server_.set_flow_control(nullptr);
  server_.set_session_registry(Transport::kWebSocket, nullptr);
}

Endpoint WebSocketListener::get_local_endpoint() const {
  SocketAddress address{};
  socklen_t address_size = sizeof address;
  check_system_call(getsockname(socket_.get(), &address.generic, &address_size), "getsockname");
  return to_endpoint(address);
}

WebSocketStatistics WebSocketListener::get_statistics() const {
  WebSocketStatistics statistics = statistics_;
  statistics.session_count = sessions_by_peer_.size();
  return statistics;
}

void WebSocketListener::send_burst(const Burst& burst) {
  if (burst.selections.empty()) refresh_congested_queues();
  if (const auto entry = sessions_by_peer_.find(burst.destination); entry != sessions_by_peer_.end())
    entry->second->send_burst(burst);
}

bool WebSocketListener::poll_writable(const Endpoint& destination, ConnectionId id) {
  refresh_congested_queues();
  const auto entry = sessions_by_peer_.find(destination);
  return entry != sessions_by_peer_.end() && entry->second->poll_writable(id);
}

DataRate WebSocketListener::reserve_overhead(const Endpoint& destination, ConnectionId id, DataRate committed_rate) {
  if (const auto entry = sessions_by_peer_.find(destination); entry != sessions_by_peer_.end())
    entry->second->reserve_overhead(id, committed_rate);
  return reserved_rate_;
}

void WebSocketListener::authenticate_session(TimePoint now, const Endpoint& peer, const SessionProof& proof) {
  if (const auto entry = sessions_by_peer_.find(peer); entry != sessions_by_peer_.end())
    entry->second->authenticate_session(now, proof);
}

// Far from the cap, outdated sizes do no harm: the headroom covers their transmission and a retransmission.
void WebSocketListener::refresh_send_queues(TimePoint now) {
  CapWindow& window = server_.get_output().get_window();
  window.advance_time(now);
  while (send_queues_.get_first_time() <= now - (window.is_congested() ? kPollInterval : kIdleTimeout)) {
    Session& session = *sessions_[send_queues_.get_first_index()];
    session.update_send_state();
    if (session.get_account().must_yield(now)) session.abort_connection();
  }
}

void WebSocketListener::refresh_congested_queues() {
  if (server_.get_output().get_window().is_congested()) refresh_send_queues(read_clock());
}

void WebSocketListener::poll_send_queues() {
  const TimePoint now = read_clock();
  refresh_send_queues(now);
  if (!throttled_sessions_.is_empty()) {
    const auto entries = throttled_sessions_.get_entries();
    for (const IndexedHeap::Entry& entry : std::vector(entries.begin(), entries.end())) {
      if (sessions_[entry.index]->get_account().can_queue_burst()) sessions_[entry.index]->resume_connections();
    }
    host_.finish_input();
  }
  if (!send_queues_.is_empty()) poll_timer_.set_deadline(now + kPollInterval);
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

bool WebSocketListener::run_handshake(TimePoint now, TrafficClass traffic_class) {
  const std::optional<std::uint32_t> index = handshakes_.find_first_index(traffic_class);
  if (!index) return false;
  refresh_congested_queues();
  Session& session = *sessions_[*index];
  if (session.is_closed()) return true;
  if (!server_.get_output().has_budget(now, traffic_class) ||
      (traffic_class == TrafficClass::kExcess && !session.get_account().can_queue_message()))
    return false;
  session.advance_handshake();
  return true;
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
