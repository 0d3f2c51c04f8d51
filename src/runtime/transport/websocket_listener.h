#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/session_rules.h"
#include "runtime/host/node_host.h"
#include "serve/flow_control.h"
#include "serve/tcp_account.h"
#include "websocket/tls_credentials.h"
#include "webtransport/connected_sessions.h"
#include "webtransport/handshake_classifier.h"

namespace braidcast {

class Server;

struct WebSocketListenerConfig {
  Endpoint local_endpoint;
  bool shares_port = false;    // See open_tcp_listener.
  TlsCredentials credentials;  // Null for no TLS.
  std::size_t max_session_count = 1024;
};

struct WebSocketStatistics {
  std::uint64_t session_count = 0;
  std::uint64_t opened_count = 0;
  std::uint64_t failed_handshake_count = 0;
  std::uint64_t dropped_count = 0;  // For lack of a session slot.
  std::uint64_t blocked_burst_count = 0;
  DataSize sent_size;

  void add_statistics(const WebSocketStatistics& other);
};

// Accepts the WebSocket viewers of one serving thread. To the server, a session is a viewer at its TCP address.
class WebSocketListener final : public ReliableTransport,
                                private FlowControl,
                                private SessionRegistry,
                                private HandshakeSource {
 public:
  // `server` is that of the node of `host`. Throws UserError.
  WebSocketListener(NodeHost& host, Server& server, const WebSocketListenerConfig& config);
  ~WebSocketListener() override;

  // Applies to later handshakes.
  void set_credentials(TlsCredentials credentials) { config_.credentials = std::move(credentials); }
  [[nodiscard]] Endpoint get_local_endpoint() const;
  [[nodiscard]] WebSocketStatistics get_statistics() const;

  void send_burst(const Burst& burst) override;

 private:
  class Session;

  bool poll_writable(const Endpoint& destination, ConnectionId id) override;
  DataRate reserve_overhead(const Endpoint& destination, ConnectionId id, DataRate committed_rate) override;
  void authenticate_session(TimePoint now, const Endpoint& peer, const SessionProof& proof) override;
  // Reads the sockets' states as far as the cap needs them, and closes the sessions that must yield.
  void refresh_send_queues(TimePoint now);
  // Precedes each check of a token's share, which bytes that have long been delivered must not decide.
  void refresh_congested_queues();
  void poll_send_queues();
  void accept_connections();
  // Returns whether a session from `peer` fits, which may take the slot of another.
  bool reserve_slot(TimePoint now, const Endpoint& peer);
  [[nodiscard]] bool has_waiting_handshake() const override { return !handshakes_.is_empty(); }
  bool run_handshake(TimePoint now, TrafficClass traffic_class) override;
  void process_timeouts();
  void update_timer() { timer_.set_deadline(timeouts_.get_first_time()); }

  NodeHost& host_;
  Server& server_;
  WebSocketListenerConfig config_;
  FileDescriptor socket_;
  ReadWatcher watcher_;
  Timer accept_timer_;
  Timer poll_timer_;
  Timer timer_;
  IndexedHeap send_queues_;  // The sessions with queued bytes, by when their state was last read.
  DataRate reserved_rate_;   // The sum over the sessions.
  IndexedHeap timeouts_;
  HandshakeOrder handshakes_;       // The sessions whose handshake has unread input.
  IndexedHeap throttled_sessions_;  // Those whose burst waits for the queues of its token.
  HandshakeClassifier handshake_classifier_;
  ConnectedSessions connected_sessions_;
  TcpLedger ledger_;
  EvictionOrder eviction_order_;
  EvictionOrder handshake_eviction_order_;
  int handshake_count_ = 0;
  WebSocketStatistics statistics_;
  absl::flat_hash_map<Endpoint, Session*> sessions_by_peer_;  // Those that are not closed.
  std::vector<std::uint32_t> free_indexes_;
  std::vector<std::unique_ptr<Session>> sessions_;
};

}  // namespace braidcast
