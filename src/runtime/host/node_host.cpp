#include "runtime/host/node_host.h"

#include "runtime/udp/receive_batch.h"
#include "runtime/udp/send_batch.h"

namespace braidcast {
namespace {

// Empties the largest receive buffer after a pause. A backlog that outlasts it is an overload, in which timeouts that
// waited for an empty socket would never run.
constexpr Duration kMaxCatchUpDuration = 100ms;
// A timeout that runs this long after the socket was polled may be for a datagram that has arrived since.
constexpr Duration kMaxPollAge = 5ms;
// The depth of PacedOutput's bucket. A batch that empties it shortens the interval. See journal/browser-cost.md.
constexpr Duration kMaxPollInterval = 8ms;

}  // namespace

struct NodeHost::Batches {
  ReceiveBatch receive;
  SendBatch send;
  NodeHost* sender = nullptr;  // Whose bursts `send` holds.
};

NodeHost::Batches& NodeHost::get_thread_batches() {
  thread_local Batches batches;
  return batches;
}

NodeHost::NodeHost(EventLoop& loop, NodeHostConfig config)
    : loop_(loop),
      config_(std::move(config)),
      socket_(config_.socket),
      watcher_(loop,
               [this] {
                 receive_datagrams();
                 finish_input();
               }),
      timer_(loop, [this] { process_timeouts(); }) {
  if (config_.make_decorator) decorator_ = config_.make_decorator(*this);
  if (config_.make_tunnel) attach_tunnel(config_.make_tunnel);
  if (!config_.has_receive_queues) return;
  for (const ReceiveQueueLimits& limits : std::span(kReceiveQueues).subspan(1))
    viewer_queues_.emplace_back(*this, *socket_, limits);
}

NodeHost::ViewerQueue::ViewerQueue(NodeHost& host, const UdpSocket& control_socket, const ReceiveQueueLimits& limits)
    : socket(control_socket.open_receive_queue(host.config_.socket, limits.buffer_size)),
      watcher(host.loop_, [this, &host, limits] {
        host.receive_datagrams(this, limits.max_read_count);
        host.finish_input();
      }) {}

NodeHost::~NodeHost() {
  // Bursts remain only if the node threw an exception, and their parts may be gone.
  if (Batches& batches = get_thread_batches(); batches.sender == this) {
    batches.send = SendBatch();
    batches.sender = nullptr;
  }
}

NodeOutput& NodeHost::get_node_output() {
  if (decorator_) return *decorator_;
  return *this;
}

void NodeHost::attach_node(Node& node) {
  if (config_.make_reliable_transport) {
    owned_transport_ = config_.make_reliable_transport(*this, node);
    reliable_transport_ = owned_transport_.get();
  }
  if (decorator_) decorator_->attach_node(node);
  node_ = decorator_ ? decorator_.get() : &node;
  if (socket_) watcher_.set_descriptor(socket_->get_descriptor());
  for (ViewerQueue& queue : viewer_queues_) queue.watcher.set_descriptor(queue.socket.get_descriptor());
  finish_input();
}

void NodeHost::attach_tunnel(const TunnelFactory& make_tunnel) {
  tunnel_ = std::make_unique<TunnelHost>(*this, make_tunnel, std::bind_front(&NodeHost::deliver_datagram, this));
}

HandshakeScheduler& NodeHost::get_handshake_scheduler() {
  if (!handshake_scheduler_) {
    handshake_scheduler_ = std::make_unique<HandshakeScheduler>(
        loop_, [this](TimePoint now) { return server_ ? server_->get_handshake_share(now) : 1; });
  }
  return *handshake_scheduler_;
}

Duration NodeHost::get_handshake_time() const {
  return (tunnel_ ? tunnel_->get_handshake_time() : Duration{}) +
         (handshake_scheduler_ ? handshake_scheduler_->get_total_time() : Duration{});
}

void NodeHost::set_server_hooks(ServerHooks hooks) {
  server_ = std::move(hooks);
  // An emulated link has exact timeouts of its own, and a small socket buffer cannot hold a long batch.
  adapts_poll_interval_ = !decorator_ && socket_->read_buffer_size() >= kServerBufferSize;
}

void NodeHost::call_node(const std::function<void(TimePoint)>& call) {
  call(read_clock());
  finish_input();
}

void NodeHost::begin_shutdown() {
  if (std::exchange(is_shutting_down_, true)) return;
  call_node([this](TimePoint now) { node_->begin_shutdown(now); });
}

void NodeHost::close_socket() {
  flush_bursts();
  watcher_.clear_descriptor();
  socket_.reset();
}

void NodeHost::rebind_socket() {
  if (config_.socket.local_endpoint.port != 0) close_socket();
  UdpSocket socket(config_.socket);
  close_socket();
  socket_ = std::move(socket);
  watcher_.set_descriptor(socket_->get_descriptor());
}

SocketStatistics NodeHost::get_socket_statistics() const {
  SocketStatistics statistics = statistics_;
  if (socket_) statistics.receive_drop_count = socket_->read_receive_drop_count();
  for (const ViewerQueue& queue : viewer_queues_)
    statistics.receive_drop_count += queue.socket.read_receive_drop_count();
  return statistics;
}

void NodeHost::send_burst(const Burst& burst) {
  if (burst.destination.is_reliable()) {
    if (reliable_transport_ != nullptr) reliable_transport_->send_burst(burst);
    return;
  }
  if (!socket_ || (tunnel_ && tunnel_->send_burst(burst))) return;
  Batches& batches = get_thread_batches();
  if (batches.sender != nullptr && (batches.sender != this || batches.send.is_full())) batches.sender->flush_bursts();
  batches.sender = this;
  batches.send.add_burst(*socket_, burst);
}

std::uint8_t* NodeHost::find_message_slot() {
  static_assert(kMaxSegmentedSize <= MessageSlots::kSlotSize);
  ZeroCopyArena* arena = socket_ ? socket_->get_zero_copy_arena() : nullptr;
  return arena != nullptr ? arena->find_message_slot() : nullptr;
}

void NodeHost::send_segments(const Endpoint& destination, ByteView datagrams, std::size_t segment_size) {
  if (socket_ && !send_segmented_message(*socket_, destination, datagrams, segment_size))
    ++statistics_.send_error_count;
}

void NodeHost::emit_event(Event event) {
  if (config_.handle_event) config_.handle_event(event);
}

void NodeHost::receive_datagrams(const ViewerQueue* queue, int max_count) {
  Batches& batches = get_thread_batches();
  // Its batch of requests and acknowledgements takes microseconds, so one clock reading suffices.
  const bool is_connection_queue = queue != nullptr && queue == &viewer_queues_.front();
  if (is_connection_queue) batches.receive.prefetch_slots(2 * connection_message_count_);
  for (int count = 0; count < max_count && socket_; count += ReceiveBatch::kMessageCapacity) {
    const TimePoint start_time = read_clock();
    const std::uint8_t* previous_end = nullptr;
    const auto datagrams = batches.receive.receive_datagrams(queue ? queue->socket : *socket_, max_count);
    if (is_connection_queue && count == 0) connection_message_count_ = batches.receive.get_message_count();
    if (server_) server_->prefetch_connections(datagrams);
    if (tunnel_) tunnel_->prefetch_sessions(datagrams);
    TimePoint now = read_clock();
    for (const Datagram& datagram : datagrams) {
      ++statistics_.received_datagram_count;
      // The datagrams of one coalesced message are adjacent, and arrived together.
      if (!is_connection_queue && previous_end != nullptr && datagram.payload.data() != previous_end)
        now = read_clock();
      previous_end = datagram.payload.data() + datagram.payload.size();
      if (!tunnel_ || !tunnel_->receive_packet(now, datagram)) deliver_datagram(now, datagram);
    }
    if (!batches.receive.is_full()) {
      if (queue != nullptr) return;
      drain_time_ = start_time;
      is_overloaded_ = false;
      return;
    }
  }
  loop_.skip_poll_interval();
}

void NodeHost::receive_handshake_datagrams() {
  if (viewer_queues_.empty()) return;
  receive_datagrams(&viewer_queues_.back(), kReceiveQueues.back().max_read_count);
  finish_input();
}

void NodeHost::deliver_datagram(TimePoint now, const Datagram& datagram) {
  node_->receive_datagram(now, datagram);
  // Parts are guaranteed to live only until the node's next call.
  if (get_thread_batches().send.references_parts()) flush_bursts();
}

void NodeHost::process_timeouts() {
  TimePoint now = read_clock();
  if (!is_overloaded_ && now - std::max(loop_.get_poll_time(), drain_time_) > kMaxPollAge) {
    const TimePoint end_time = now + kMaxCatchUpDuration;
    is_overloaded_ = socket_.has_value();
    for (; is_overloaded_ && now < end_time; now = read_clock()) receive_datagrams();
  }
  node_->process_timeouts(now);
  finish_input();
  // The node has interrupted its work only so that the sockets are read.
  if (node_->get_next_timeout() <= now + 1us) loop_.skip_poll_interval();
}

void NodeHost::finish_input() {
  flush_bursts();
  timer_.set_deadline(node_->get_next_timeout());
  if (!adapts_poll_interval_) return;
  loop_.set_poll_interval(
      std::clamp(server_->get_next_exact_timeout() - loop_.get_poll_time(), kBusyPollInterval, kMaxPollInterval));
}

void NodeHost::flush_bursts() {
  Batches& batches = get_thread_batches();
  if (batches.sender != this) return;
  batches.sender = nullptr;
  statistics_.send_error_count += batches.send.send_bursts(*socket_);
}

}  // namespace braidcast
