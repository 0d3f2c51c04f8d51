#include "webtransport/webtransport_server.h"

#include "common/token_bucket.h"
#include "protocol/messages.h"
#include "protocol/wire.h"
#include "webtransport/quic_connection.h"

namespace braidcast {
namespace {

// A session ends this long after its start unless the seeder has accepted its token. Five lost flights fit.
constexpr Duration kAuthenticationTimeout = 10s;
// And this long after its last authenticated message, so that an expired token cannot hold it open.
constexpr Duration kIdleTimeout = 30s;
// With more unauthenticated sessions, a client must prove its address before it costs a TLS handshake.
constexpr std::size_t kMaxUnvalidatedCount = 128;
// A peer can provoke acknowledgements and path responses. Those beyond this rate, and beyond one for each burst, are
// TrafficClass::kExcess. That is more than one in 25 ms.
constexpr DataRate kOwnPacketRate = DataRate::from_kbps(32);
constexpr DataSize kOwnPacketBucketSize{8000};
constexpr DataSize kAckSize{100};
// Bounds a call to about 1 ms, so that the node's own timeouts are not delayed.
constexpr int kMaxTimeoutCount = 256;

DataSize compute_ip_size(const Endpoint& destination, std::size_t size, std::size_t segment_size) {
  const auto packet_count = static_cast<int>((size + segment_size - 1) / segment_size);
  return DataSize{static_cast<std::int64_t>(size)} + destination.get_header_size() * packet_count;
}

}  // namespace

class WebTransportServer::Session : private QuicObserver {
 public:
  Session(TimePoint now, WebTransportServer& server, std::uint32_t index, const Endpoint& peer,
          const InitialPacket& initial, const QuicConnectionId& initial_id, TrafficClass traffic_class)
      : server_(server),
        index_(index),
        peer_(peer),
        validated_peer_(peer),
        expiry_time_(now + kAuthenticationTimeout),
        traffic_class_(traffic_class),
        connection_(now, server.get_tls_context(), server.reset_secret_, peer, initial, *this) {
    Session::handle_connection_id(initial_id, true);
    ++server_.unauthenticated_count_;
    permit_eviction(now);
    own_packet_bucket_.set_rate(now, kOwnPacketRate, kOwnPacketBucketSize);
  }
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session() override {
    server_.unauthenticated_count_ -= is_authenticated() ? 0 : 1;
    forbid_eviction();
    server_.connected_sessions_.remove_session(index_);
    for (const QuicConnectionId& id : ids_) server_.sessions_by_id_.erase(id);
    const auto entry = server_.sessions_by_peer_.find(peer_);
    if (entry != server_.sessions_by_peer_.end() && entry->second == this) server_.sessions_by_peer_.erase(entry);
    server_.timeouts_.remove_index(index_);
  }

  void prefetch_receive_state() const {
    prefetch_own_state();
    connection_.prefetch_receive_state();
  }

  void receive_packet(TimePoint now, const Datagram& packet) {
    receive_time_ = now;
    arrival_time_ = packet.arrival_time;
    connection_.receive_packet(now, packet.source, packet.payload);
    if (const auto reason = http3_.get_close_reason()) connection_.close_connection(now, *reason);
    if (!is_accepted_) connection_.probe_peer();  // Its CONNECT request may be lost.
    update_timeout(now);
  }

  void send_burst(TimePoint now, const Burst& burst) {
    prefetch_own_state();
    connection_.prefetch_send_state();
    const std::span<const ByteView> frames = server_.framer_.list_frames(now, burst, get_quarter_stream_id());
    if (frames.empty()) return;
    if (!burst.selections.empty()) own_packet_bucket_.consume_tokens(now, DataSize{} - kAckSize);
    burst_size_ = {};
    connection_.send_datagrams(now, frames);
    // The server has charged the size of the same datagrams over UDP.
    DataSize udp_size =
        (peer_.get_header_size() - DataSize{DatagramFramer::kPrefixSize}) * static_cast<int>(frames.size());
    for (const ByteView frame : frames) udp_size += DataSize{std::ssize(frame)};
    server_.budget_.add_burst_overhead(std::max(burst_size_ - udp_size, DataSize{}));
    update_timeout(now);
  }

  void authenticate_session(TimePoint now, const SessionProof& proof) {
    if (now >= expiry_time_) return;
    server_.unauthenticated_count_ -= is_authenticated() ? 0 : 1;
    traffic_class_ = TrafficClass::kAuthenticated;
    expiry_time_ = now + kIdleTimeout;
    if (!proof.has_connection) return;
    protection_end_time_ = now + kConnectionIdleTimeout;
    if (!eviction_entry_ && token_id_ == proof.token_id) return;
    token_id_ = proof.token_id;
    forbid_eviction();
    update_timeout(now);
    const std::size_t max_count = server_.config_.get_max_session_count();
    if (const auto index = server_.connected_sessions_.add_session(now, index_, token_id_, max_count))
      server_.sessions_[*index]->expire_session(now);
  }

  // Returns whether the session is still open.
  bool process_timeouts(TimePoint now) {
    if (now >= expiry_time_) close_session(now);
    if (now >= protection_end_time_) permit_eviction(now);
    connection_.process_timeouts(now);
    scheduled_time_ = kNever;
    update_timeout(now + 1ms);
    return !connection_.is_closed();
  }

  void close_session(TimePoint now) {
    connection_.close_connection(now, Http3Error::kNoError);
    update_timeout(now);
  }

  // The seeder then moves the viewer's connection with a Challenge, as it does over UDP.
  void release_former_address(TimePoint now) {
    if (peer_ == validated_peer_) return;
    server_.sessions_by_peer_.erase(std::exchange(peer_, validated_peer_));
    // Another session is known by that address too. The browser reconnects at once.
    if (!server_.sessions_by_peer_.emplace(peer_, this).second) close_session(now);
  }

 private:
  [[nodiscard]] bool is_authenticated() const { return traffic_class_ == TrafficClass::kAuthenticated; }

  void prefetch_own_state() const {
    prefetch_memory(this, reinterpret_cast<const char*>(&connection_) - reinterpret_cast<const char*>(this));
  }

  void permit_eviction(TimePoint now) {
    if (eviction_entry_) return;
    server_.connected_sessions_.remove_session(index_);
    eviction_entry_ = {now, index_, compute_reporter_tag(peer_)};
    server_.eviction_order_.add_session(*eviction_entry_);
  }

  // Unlike close_session, it sends nothing, so it may be called while the seeder handles a message.
  void expire_session(TimePoint now) {
    expiry_time_ = kDistantPast;
    permit_eviction(now);
    update_timeout(now);
  }

  void forbid_eviction() {
    if (const auto entry = std::exchange(eviction_entry_, {})) server_.eviction_order_.remove_session(*entry);
  }

  // Each packet postpones the idle timeout. An early call of process_timeouts costs less than moving it in the heap.
  void update_timeout(TimePoint earliest_time) {
    const TimePoint time = std::max(
        earliest_time,
        std::min({expiry_time_, eviction_entry_ ? kNever : protection_end_time_, connection_.get_next_timeout()}));
    if (time < scheduled_time_) server_.timeouts_.set_time(index_, scheduled_time_ = time);
  }

  // SETTINGS leave with the server's first flight, which saves a round trip.
  void handle_application_keys() override {
    if (const auto id = connection_.open_unidirectional_stream())
      connection_.write_stream({*id, encode_control_stream()});
  }

  void handle_stream_data(std::int64_t stream_id, ByteView bytes, bool is_last) override {
    for (const StreamData& response : http3_.receive_stream_data(stream_id, bytes, is_last)) {
      connection_.write_stream(response);
    }
    if (!http3_.get_session_id() || std::exchange(is_accepted_, true)) return;
    if (http3_.limits_coalescing()) connection_.limit_coalescing();
    server_.release_peer(receive_time_, peer_);
    // A session that has lost its address would get no reply, so its browser must reconnect.
    if (Session* replaced = std::exchange(server_.sessions_by_peer_[peer_], this))
      replaced->close_session(receive_time_);
  }

  void handle_connection_id(QuicConnectionId id, bool is_added) override {
    if (is_added && server_.sessions_by_id_.emplace(id, this).second) ids_.push_back(id);
    if (!is_added && std::erase(ids_, id) > 0) server_.sessions_by_id_.erase(id);
  }

  void handle_migration(const Endpoint& peer) override { validated_peer_ = peer; }

  void handle_datagram(ByteView datagram) override {
    const std::optional<ByteView> payload = http3_.receive_datagram(datagram);
    if (!payload || payload->size() > kMaxMessageSize || !is_allowed_in_session(*payload)) return;
    server_.output_.deliver_datagram({.source = peer_, .payload = *payload, .arrival_time = arrival_time_});
  }

  std::uint8_t* get_send_buffer() override { return server_.output_.get_send_buffer(); }

  void send_packets(TimePoint now, const Endpoint& destination, ByteView packets, std::size_t segment_size,
                    bool has_datagrams) override {
    const DataSize size = compute_ip_size(destination, packets.size(), segment_size);
    if (has_datagrams) {
      burst_size_ += size;
    } else if (const TrafficClass traffic_class = classify_own_packet(now);
               server_.budget_.has_budget(now, traffic_class)) {
      server_.budget_.consume_budget(now, size, traffic_class);
      if (traffic_class == TrafficClass::kAuthenticated) own_packet_bucket_.consume_tokens(now, size);
      handshake_size_ += size;
      if (!is_authenticated() && handshake_size_ > kMaxHandshakeSize) traffic_class_ = TrafficClass::kExcess;
    } else {
      return;
    }
    server_.output_.send_segments(destination, packets, segment_size);
  }

  [[nodiscard]] TrafficClass classify_own_packet(TimePoint now) const {
    return own_packet_bucket_.has_tokens(now, {0}) ? traffic_class_ : TrafficClass::kExcess;
  }

  // RFC 9297, Section 2.1.
  [[nodiscard]] std::uint8_t get_quarter_stream_id() const {
    static_assert(kMaxPeerStreamCount <= 64, "it is encoded as one byte");
    return *http3_.get_session_id() / 4;
  }

  WebTransportServer& server_;
  std::uint32_t index_;
  Endpoint peer_;            // By which the seeder knows it.
  Endpoint validated_peer_;  // At which it receives.
  TimePoint expiry_time_;
  TimePoint scheduled_time_ = kNever;
  TimePoint receive_time_;
  TimePoint arrival_time_ = kNever;  // Both of the packet that is being received.
  DataSize burst_size_;              // Of the burst that is being sent.
  DataSize handshake_size_;
  TrafficClass traffic_class_;
  TokenBucket own_packet_bucket_;
  TimePoint protection_end_time_ = kDistantPast;  // Until then, it may carry a connection of the seeder.
  std::uint64_t token_id_ = 0;                    // Of that connection.
  std::optional<EvictionOrder::Entry> eviction_entry_;
  std::vector<QuicConnectionId> ids_;
  Http3Acceptor http3_;
  bool is_accepted_ = false;
  QuicConnection connection_;
};

WebTransportServer::WebTransportServer(const WebTransportConfig& config, TunnelOutput& output, TransportBudget& budget)
    : config_(config),
      output_(output),
      budget_(budget),
      reset_secret_(derive_secret(config.pool_secret, "stateless reset", view_bytes(config.server_name))) {}

WebTransportServer::~WebTransportServer() = default;

void WebTransportServer::prefetch_sessions(std::span<const Datagram> packets) const {
  absl::InlinedVector<QuicConnectionId, 64> ids;
  for (const Datagram& packet : packets) {
    const auto id = is_quic_packet(packet.payload) ? parse_destination_id(packet.payload) : std::nullopt;
    if (id && (ids.empty() || *id != ids.back())) sessions_by_id_.prefetch(ids.emplace_back(*id));
  }
  for (const QuicConnectionId& id : ids) {
    if (const auto entry = sessions_by_id_.find(id); entry != sessions_by_id_.end())
      entry->second->prefetch_receive_state();
  }
}

void WebTransportServer::receive_packet(TimePoint now, const Datagram& packet) {
  if (has_unsupported_version(packet.payload)) {
    if (!budget_.has_budget(now, TrafficClass::kExcess)) return;
    return send_stateless_reply(now, packet.source, encode_version_negotiation(packet.payload), TrafficClass::kExcess);
  }
  const std::optional<QuicConnectionId> id = parse_destination_id(packet.payload);
  if (!id) return;
  const auto entry = sessions_by_id_.find(*id);
  entry != sessions_by_id_.end() ? entry->second->receive_packet(now, packet) : accept_connection(now, packet, *id);
}

void WebTransportServer::accept_connection(TimePoint now, const Datagram& packet, const QuicConnectionId& id) {
  if (!has_long_header(packet.payload)) {
    if (budget_.has_budget(now, TrafficClass::kExcess)) {
      send_stateless_reply(now, packet.source, encode_stateless_reset(reset_secret_, id, packet.payload.size()),
                           TrafficClass::kExcess);
    }
    return;
  }
  if (packet.payload.size() > kMaxReceivedDatagramSize) return;
  initial_queue_.remove_expired_entries(now);
  if (initial_queue_.add_datagram(id, packet.source, packet.payload)) return;
  const std::uint32_t address_tag = compute_reporter_tag(packet.source);
  const TrafficClass traffic_class = handshake_classifier_.classify_handshake(now, address_tag);
  if (!budget_.has_budget(now, traffic_class)) return;
  if (is_full() && !eviction_order_.find_victim(now, address_tag)) return;
  std::optional<InitialPacket> initial = parse_initial_packet(now, token_secret_, packet.source, packet.payload);
  if (!initial) return;
  const bool needs_validation =
      is_full() || unauthenticated_count_ + initial_queue_.get_entry_count() >= kMaxUnvalidatedCount;
  if (needs_validation && initial->original_destination_id.empty()) {
    send_stateless_reply(now, packet.source, encode_retry(now, token_secret_, packet.source, *initial), traffic_class);
    return;
  }
  initial_queue_.add_entry({.id = id,
                            .source = packet.source,
                            .initial = std::move(*initial),
                            .traffic_class = traffic_class,
                            .arrival_time = std::min(packet.arrival_time, now),
                            .datagrams = {Bytes(packet.payload.begin(), packet.payload.end())}});
}

bool WebTransportServer::is_full() const {
  const std::size_t max_count = config_.get_max_session_count();
  return get_session_count() >=
         std::max(max_count, connected_sessions_.get_count() + max_count / kHandshakeReserveDivisor);
}

bool WebTransportServer::run_handshake(TimePoint now, TrafficClass traffic_class) {
  initial_queue_.remove_expired_entries(now);
  if (!budget_.has_budget(now, traffic_class)) return false;
  const std::optional<InitialQueue::Entry> entry = initial_queue_.take_entry(traffic_class);
  if (!entry) return false;
  if (is_full()) {
    const auto victim_index = eviction_order_.find_victim(now, compute_reporter_tag(entry->source));
    if (!victim_index) return true;
    // The last slot was taken while it waited.
    if (entry->initial.original_destination_id.empty()) {
      send_stateless_reply(now, entry->source, encode_retry(now, token_secret_, entry->source, entry->initial),
                           traffic_class);
      return true;
    }
    sessions_[*victim_index]->close_session(now);
    remove_session(*victim_index);
  }
  if (free_indexes_.empty()) {
    free_indexes_.push_back(sessions_.size());
    sessions_.emplace_back();
  }
  const std::uint32_t index = free_indexes_.back();
  free_indexes_.pop_back();
  sessions_[index] =
      std::make_unique<Session>(now, *this, index, entry->source, entry->initial, entry->id, traffic_class);
  // The newest datagram is first, so a client that has closed the connection costs no TLS handshake.
  for (const Bytes& datagram : entry->datagrams) sessions_[index]->receive_packet(now, {entry->source, datagram});
  if (!sessions_[index]->process_timeouts(now)) remove_session(index);
  return true;
}

void WebTransportServer::authenticate_session(TimePoint now, const Endpoint& peer, const SessionProof& proof) {
  if (sessions_by_peer_.empty()) return;
  if (const auto entry = sessions_by_peer_.find(peer); entry != sessions_by_peer_.end())
    entry->second->authenticate_session(now, proof);
}

void WebTransportServer::remove_session(std::uint32_t index) {
  sessions_[index].reset();
  free_indexes_.push_back(index);
}

void WebTransportServer::send_stateless_reply(TimePoint now, const Endpoint& destination, ByteView packet,
                                              TrafficClass traffic_class) {
  if (packet.empty()) return;
  budget_.consume_budget(now, compute_ip_size(destination, packet.size(), packet.size()), traffic_class);
  output_.send_segments(destination, packet, packet.size());
}

const TlsContext& WebTransportServer::get_tls_context() {
  const std::int64_t period_index = config_.read_unix_time() / kCertificatePeriod;
  if (std::exchange(certificate_period_index_, period_index) != period_index) {
    tls_.emplace(derive_certificate(config_.pool_secret, period_index));
  }
  return *tls_;
}

void WebTransportServer::release_peer(TimePoint now, const Endpoint& source) {
  if (const auto entry = sessions_by_peer_.find(source); entry != sessions_by_peer_.end())
    entry->second->release_former_address(now);
}

void WebTransportServer::send_burst(TimePoint now, const Burst& burst) {
  sessions_by_peer_.at(burst.destination)->send_burst(now, burst);
}

void WebTransportServer::process_timeouts(TimePoint now) {
  for (int count = 0; count < kMaxTimeoutCount && timeouts_.get_first_time() <= now; ++count) {
    const std::uint32_t index = timeouts_.get_first_index();
    if (!sessions_[index]->process_timeouts(now)) remove_session(index);
  }
}

}  // namespace braidcast
