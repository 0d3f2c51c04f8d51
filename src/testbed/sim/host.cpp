#include "testbed/sim/host.h"

#include <fmt/core.h>

#include <stdexcept>

namespace braidcast {
namespace {

// Later timeouts are beyond any run, and would overflow LinkTime.
constexpr Duration kMaxTimeoutOffset = 24h * 30;

NodeClockModel draw_clock(const World& world, NodeIndex index) {
  const NodeProfile& profile = world.get_node(index);
  Random random(world.derive_seed(RandomPurpose::kClock, index));
  const Duration uptime = random.draw_between(Duration{1min}, Duration{24h * 365});
  return {TimePoint{uptime + abs(profile.clock_offset)}, profile.clock_drift_ppm};
}

// Stands for QUIC's stateless reset or TCP's RST, with which a restarted seeder ends a session of its predecessor.
constexpr ByteArray<1> kSessionReset{0xFF};

}  // namespace

Host::Host(ShardContext& context, NodeIndex index, TrueTime start_time)
    : context_(context),
      index_(index),
      now_(-kWarmUpDuration),
      action_time_(start_time),
      clock_(draw_clock(context.world, index)),
      ingress_(context.world, index),
      egress_(context, index) {
  if (const CpuProfile& cpu = get_profile().cpu; cpu.core_count > 0) {
    const auto find_peer = [&context](const Endpoint& peer) -> PeerTransport {
      const NodeIndex node = find_simulated_node(peer);
      const Network::Route* route = context.network.find_route(node);
      if (route == nullptr || !context.world.get_viewers().contains_node(node)) return {};
      const ViewerTransport transport = context.world.get_scenario().viewers[route->peer_group].transport;
      // A node's profile is rarely in the cache.
      if (transport == ViewerTransport::kNative) return {};
      return {transport, context.world.get_node(node).link.loss_ratio, Duration{route->rtt_us}};
    };
    loop_ = std::make_unique<ServerLoop>(cpu, context.world.get_scenario().cpu_costs, now_,
                                         context.world.derive_seed(RandomPurpose::kCpu, index, 1), find_peer);
  }
}

void Host::run_until(LinkTime horizon) {
  while (const Delivery* delivery = ingress_.peek_delivery(horizon)) {
    while (get_next_timer_time() <= delivery->time) run_next_timer();
    now_ = std::max(now_, delivery->time);
    if (node_) deliver_datagram(*delivery);
    ingress_.pop_delivery();
  }
  while (get_next_timer_time() < horizon) run_next_timer();
}

void Host::run_next_timer() {
  now_ = std::max(now_, get_next_timer_time());
  if (loop_) return run_loop_step();
  if (action_time_ <= now_) return run_due_action();
  run_due_timeouts();
}

void Host::run_loop_step() {
  const ServerLoop::Step step = loop_->begin_step(now_);
  if (step == ServerLoop::Step::kReadDatagram) {
    SocketBuffer::Entry entry = loop_->read_datagram(now_, read_clock());
    using enum TransportCostModel::Staleness;
    const auto staleness =
        loop_->get_transports().check_staleness(read_clock(), entry.header.source, entry.header.arrival_time);
    if (staleness == kNeedsReset) {
      const Burst reset{entry.header.source, {}, kSessionReset};
      egress_.send_burst(loop_->charge_burst(now_, reset), port_, reset);
    } else if (staleness == kNone && !loop_->defer_datagram(now_, entry)) {
      pass_datagram(entry.get_datagram());
    }
  }
  if (step != ServerLoop::Step::kRunTimers) return;
  while (action_time_ <= now_) run_due_action();
  if (timeout_time_ <= now_) run_due_timeouts();
  if (loop_->has_waiting_handshake()) loop_->run_handshakes(now_, read_clock(), get_handshake_share());
}

void Host::run_due_action() {
  action_time_ = kLinkNever;
  if (!node_) return start_process();
  run_action();
  update_process_state();
}

void Host::run_due_timeouts() {
  const TimePoint now = read_clock();
  node_->process_timeouts(now);
  update_process_state();
  if (timeout_ <= now) {
    throw std::logic_error(fmt::format("{}: after process_timeouts at {} s, get_next_timeout is {} us from now",
                                       context_.world.format_node(index_), to_seconds(get_true_time()),
                                       (timeout_ - now).count()));
  }
}

[[gnu::always_inline]] inline void Host::deliver_datagram(const Delivery& delivery) {
  const PacketTrain& train = ingress_.get_train(delivery);
  if (train.destination_port != port_ || egress_.is_blocked(train.source)) return;
  const Endpoint source = make_simulated_endpoint(train.source, train.source_port);
  if (delivery.packet_index == Delivery::kMessageIndex)
    return receive_datagram({source, ingress_.get_message(delivery)});
  const ByteView packet = train.part->get_packets(delivery.packet_index);
  if ((train.corrupt_packets >> delivery.packet_index & 1) == 0) return receive_datagram({source, packet, train.part});
  Bytes copy(packet.begin(), packet.end());
  Random random(context_.world.derive_seed(RandomPurpose::kPacket, train.source,
                                           std::uint64_t{train.sequence} * kPacketsPerPart + delivery.packet_index));
  flip_random_bit(copy, random);
  receive_datagram({source, copy});
}

void Host::receive_datagram(const Datagram& datagram) {
  if (loop_ || is_paused_) return enqueue_datagram(datagram);
  pass_datagram(datagram);
}

void Host::enqueue_datagram(Datagram datagram) {
  if (get_profile().role != NodeRole::kViewer) datagram.arrival_time = read_clock();
  if (loop_) return loop_->enqueue_datagram(datagram);
  if (pause_buffer_->get_datagram_count() < get_profile().cpu.receive_buffer_datagram_count) {
    pause_buffer_->push_datagram(datagram);
  }
}

void Host::pass_datagram(const Datagram& datagram) {
  if (get_profile().role == NodeRole::kViewer && std::ranges::equal(datagram.payload, kSessionReset)) {
    node_->receive_datagram(read_clock(), {.source = datagram.source});
  } else {
    record_received(datagram);
    node_->receive_datagram(read_clock(), datagram);
  }
  update_process_state();
}

void Host::update_process_state() {
  if (has_finished_) [[unlikely]] {
    return end_process(context_.end_time);
  }
  const TimePoint timeout = node_->get_next_timeout();
  if (timeout == timeout_) return;
  timeout_ = timeout;
  const Duration offset = timeout - clock_.get_origin();
  if (abs(offset) < kMaxTimeoutOffset) {
    timeout_time_ = clock_.find_true_time(timeout);
  } else {
    timeout_time_ = offset > 0us ? kLinkNever : -kLinkNever;
  }
}

void Host::send_burst(const Burst& burst) {
  record_sent(burst);
  egress_.send_burst(loop_ ? loop_->charge_burst(now_, burst) : now_, port_, burst);
}

void Host::emit_event(Event event) {
  record_event(event);
  played_count_ += std::holds_alternative<PlayedEvent>(event);
  has_finished_ |= std::holds_alternative<FinishedEvent>(event);
  if (context_.options.handle_event) context_.events.push_back({get_true_time(), index_, std::move(event)});
}

std::unique_ptr<Node> Host::wrap_node(const NodeFactory& create_node, NodeOutput& output) const {
  if (!context_.options.wrap_node) return create_node(output);
  return context_.options.wrap_node({context_.world, index_, clock_}, create_node, output);
}

void Host::start_process() {
  node_ = start_node(context_.world.derive_entropy(index_, start_count_++));
  if (node_) update_process_state();
}

void Host::end_process(TrueTime planned_end_time) {
  if (!node_) return;
  action_time_ = kLinkNever;
  finish_record(planned_end_time);
  node_.reset();
  if (loop_) loop_->discard_datagrams();
  has_finished_ = false;
  timeout_ = kNever;
  timeout_time_ = kLinkNever;
}

void Host::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  if (loop_) return loop_->get_cpu().set_paused(now_, is_paused);
  const auto buffer = std::exchange(pause_buffer_, is_paused ? std::make_unique<SocketBuffer>() : nullptr);
  while (buffer && buffer->get_datagram_count() > 0 && node_) pass_datagram(buffer->pop_datagram().get_datagram());
}

DepartureShift Host::apply_fault(const FaultChange& change) {
  now_ = change.time;
  const NodeCondition condition = context_.faults.get_condition(index_);
  ingress_.set_profile(now_, condition.link);
  const DepartureShift shift = egress_.set_condition(now_, condition);
  context_.network.set_link_rtt(index_, condition.link.rtt);
  if (loop_) loop_->get_cpu().set_profile(now_, context_.faults.get_cpu_profile(index_));

  if (ends_process(change.action) && change.is_undo) {
    end_process(change.time);
    start_process();
  } else if (change.action == FaultAction::kKill) {
    const std::optional<double> duration_s = context_.world.get_scenario().faults[change.fault_index].duration_s;
    end_process(duration_s ? std::min(change.time + from_seconds(*duration_s), context_.end_time) : context_.end_time);
  } else if (change.action == FaultAction::kStop && node_) {
    begin_shutdown();
    update_process_state();
  } else if (change.action == FaultAction::kPause) {
    set_paused(!change.is_undo);
  } else if (change.action == FaultAction::kRebind) {
    change_port();
  }
  return shift;
}

void Host::finish_run() {
  now_ = context_.end_time;
  end_process(context_.end_time);
}

}  // namespace braidcast
