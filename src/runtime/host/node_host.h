// Drives a sans-I/O node with a UDP socket, a timer and the real clock. All calls belong on the loop's thread.
#pragma once

#include <list>
#include <optional>

#include "protocol/receive_queue.h"
#include "runtime/host/handshake_scheduler.h"
#include "runtime/host/node_decorator.h"
#include "runtime/host/reliable_transport.h"
#include "runtime/host/tunnel_host.h"
#include "runtime/loop/event_loop.h"
#include "runtime/udp/udp_socket.h"

namespace braidcast {

class NodeHost;

// Called from within the node, so it must not call or destroy the node; it may post a task that does.
using EventHandler = std::function<void(const Event&)>;
// The host is the decorator's output.
using DecoratorFactory = std::function<std::unique_ptr<NodeDecorator>(NodeHost&)>;
using ReliableTransportFactory = std::function<std::unique_ptr<ReliableTransport>(NodeHost&, Node&)>;

struct NodeHostConfig {
  SocketConfig socket;
  EventHandler handle_event;        // Optional.
  DecoratorFactory make_decorator;  // Optional.
  // Binds one socket per ReceiveQueue, for attach_steering_program. The socket must then not be closed or rebound.
  bool has_receive_queues = false;
  TunnelFactory make_tunnel;                         // Optional.
  ReliableTransportFactory make_reliable_transport;  // Optional.
};

struct SocketStatistics {
  std::uint64_t received_datagram_count = 0;
  std::uint64_t receive_drop_count = 0;  // The receive buffer was full.
  std::uint64_t send_error_count = 0;    // Bursts that the kernel refused.
};

class NodeHost : public NodeOutput {
 public:
  // Binds the socket. Throws UserError.
  NodeHost(EventLoop& loop, NodeHostConfig config);
  ~NodeHost() override;

  // Construct the node with this output, then attach it.
  NodeOutput& get_node_output();
  void attach_node(Node& node);
  // The tunnel gets the QUIC packets that arrive, and the bursts for its peers.
  void attach_tunnel(const TunnelFactory& make_tunnel);
  HandshakeScheduler& get_handshake_scheduler();
  // The processor time of the handshakes of all transports.
  [[nodiscard]] Duration get_handshake_time() const;
  // For one that the configuration does not make. Null detaches it.
  void set_reliable_transport(ReliableTransport* transport) { reliable_transport_ = transport; }
  // `server` is that of the node. It gets to prefetch, sets the poll interval of the loop, and defers handshakes.
  template <typename Server>
  void attach_server(const Server& server) {
    set_server_hooks({std::bind_front(&Server::prefetch_connections, &server),
                      std::bind_front(&Server::get_next_exact_timeout, &server),
                      std::bind_front(&Server::get_handshake_share, &server)});
  }

  // Runs `call`, which gives the node an input other than a datagram, then sends its output and updates its timer.
  void call_node(const std::function<void(TimePoint now)>& call);
  // For a transport with its own sockets. finish_input must follow, and sends the node's output and updates its timer.
  void deliver_datagram(TimePoint now, const Datagram& datagram);
  void finish_input();
  // Reads one batch of ReceiveQueue::kHandshake, in addition to that of each iteration.
  void receive_handshake_datagrams();
  // Only the first call has an effect.
  void begin_shutdown();

  // Both may be called from within the decorator. While the socket is closed, output is discarded.
  void close_socket();
  // Replaces the socket. With a configured port of 0, the new one has another port.
  void rebind_socket();

  [[nodiscard]] EventLoop& get_loop() const { return loop_; }
  // Null while it is closed.
  [[nodiscard]] const UdpSocket* get_socket() const { return socket_ ? &*socket_ : nullptr; }
  [[nodiscard]] SocketStatistics get_socket_statistics() const;

  void send_burst(const Burst& burst) override;
  void emit_event(Event event) override;
  // Returns memory from which the kernel can send the next message without a copy, or null.
  std::uint8_t* find_message_slot();
  // As in TunnelOutput.
  void send_segments(const Endpoint& destination, ByteView datagrams, std::size_t segment_size);

 private:
  struct Batches;
  static Batches& get_thread_batches();

  // Indirect, so that a viewer links no server.
  struct ServerHooks {
    std::function<void(std::span<const Datagram>)> prefetch_connections;
    std::function<TimePoint()> get_next_exact_timeout;
    std::function<double(TimePoint)> get_handshake_share;
  };
  void set_server_hooks(ServerHooks hooks);

  // A receive queue other than `socket_`, which is the control queue.
  struct ViewerQueue {
    ViewerQueue(NodeHost& host, const UdpSocket& control_socket, const ReceiveQueueLimits& limits);

    UdpSocket socket;
    ReadWatcher watcher;
  };

  // Reads `queue`, or without one `socket_`.
  void receive_datagrams(const ViewerQueue* queue = nullptr, int max_count = kReceiveQueues.front().max_read_count);
  void process_timeouts();
  void flush_bursts();

  EventLoop& loop_;
  NodeHostConfig config_;
  std::optional<UdpSocket> socket_;
  ReadWatcher watcher_;
  std::list<ViewerQueue> viewer_queues_;
  Timer timer_;
  std::unique_ptr<HandshakeScheduler> handshake_scheduler_;  // Null until the first handshake.
  std::unique_ptr<TunnelHost> tunnel_;
  std::unique_ptr<ReliableTransport> owned_transport_;
  ReliableTransport* reliable_transport_ = nullptr;
  std::unique_ptr<NodeDecorator> decorator_;
  Node* node_ = nullptr;  // The decorator, if there is one.
  std::optional<ServerHooks> server_;
  bool adapts_poll_interval_ = false;
  bool is_shutting_down_ = false;
  TimePoint drain_time_ = kDistantPast;  // When the socket was last read until it was empty.
  bool is_overloaded_ = false;           // The socket has not been empty since the last attempt to catch up.
  int connection_message_count_ = 0;     // Of the first batch in the last read of ReceiveQueue::kViewer.
  SocketStatistics statistics_;
};

// A node of class `Role` with its host.
template <typename Role>
class HostedNode : public NodeHost {
 public:
  template <typename RoleConfig>
  HostedNode(EventLoop& loop, NodeHostConfig host_config, const RoleConfig& role_config)
      : NodeHost(loop, std::move(host_config)), role_(role_config, get_node_output()) {
    attach_node(role_);
  }

  // Call its non-const members only within call_node.
  Role& get_node() { return role_; }

 private:
  Role role_;
};

}  // namespace braidcast
