#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "common/indexed_heap.h"
#include "protocol/session_rules.h"
#include "webtransport/connected_sessions.h"
#include "webtransport/datagram_framer.h"
#include "webtransport/handshake_classifier.h"
#include "webtransport/initial_queue.h"
#include "webtransport/tls_context.h"
#include "webtransport/tunnel.h"

namespace braidcast {

struct WebTransportConfig {
  Secret pool_secret{};
  // Differs between seeders and survives a restart, after which a stateless reset ends each old session at once.
  std::string server_name;
  // Selects the certificate. It is read for each handshake, because a machine's date may be corrected after the start.
  std::function<Duration()> read_unix_time;
  std::function<std::size_t()> get_max_session_count = [] { return 1024; };
};

// Accepts browsers on a seeder's port. To the seeder, a session is a viewer at the address from which it was opened,
// until it has migrated and another client uses that address.
class WebTransportServer : public Tunnel, public SessionRegistry {
 public:
  WebTransportServer(const WebTransportConfig& config, TunnelOutput& output, TransportBudget& budget);
  ~WebTransportServer() override;

  void prefetch_sessions(std::span<const Datagram> packets) const override;
  void receive_packet(TimePoint now, const Datagram& packet) override;
  [[nodiscard]] bool has_peer(const Endpoint& destination) const override {
    return !sessions_by_peer_.empty() && sessions_by_peer_.contains(destination);
  }
  void release_peer(TimePoint now, const Endpoint& source) override;
  void send_burst(TimePoint now, const Burst& burst) override;
  void process_timeouts(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_timeout() const override { return timeouts_.get_first_time(); }
  [[nodiscard]] bool has_waiting_handshake() const override { return initial_queue_.get_entry_count() > 0; }
  bool run_handshake(TimePoint now, TrafficClass traffic_class) override;
  void authenticate_session(TimePoint now, const Endpoint& peer, const SessionProof& proof) override;

  // Includes those that are in their handshake.
  [[nodiscard]] std::size_t get_session_count() const { return sessions_.size() - free_indexes_.size(); }

 private:
  class Session;

  // Queues `packet` for run_handshake, if it starts a connection.
  void accept_connection(TimePoint now, const Datagram& packet, const QuicConnectionId& id);
  [[nodiscard]] bool is_full() const;
  void send_stateless_reply(TimePoint now, const Endpoint& destination, ByteView packet, TrafficClass traffic_class);
  void remove_session(std::uint32_t index);
  const TlsContext& get_tls_context();

  WebTransportConfig config_;
  TunnelOutput& output_;
  TransportBudget& budget_;
  Secret reset_secret_;
  Secret token_secret_ = generate_secret();
  std::optional<TlsContext> tls_;
  std::int64_t certificate_period_index_ = -1;
  std::size_t unauthenticated_count_ = 0;
  absl::flat_hash_map<QuicConnectionId, Session*> sessions_by_id_;
  absl::flat_hash_map<Endpoint, Session*> sessions_by_peer_;
  DatagramFramer framer_;
  IndexedHeap timeouts_;
  EvictionOrder eviction_order_;
  ConnectedSessions connected_sessions_;
  HandshakeClassifier handshake_classifier_;
  InitialQueue initial_queue_;
  std::vector<std::uint32_t> free_indexes_;
  std::vector<std::unique_ptr<Session>> sessions_;  // Last, because a session removes itself from the maps.
};

}  // namespace braidcast
