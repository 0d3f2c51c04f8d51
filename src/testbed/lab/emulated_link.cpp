#include "testbed/lab/emulated_link.h"

#include <algorithm>
#include <bit>
#include <thread>

#include "protocol/control_messages.h"
#include "runtime/loop/clock.h"
#include "testbed/check/server_recorders.h"

namespace braidcast {
namespace {

// Packets that leave the uplink this close together share one message, and a shorter delay is not applied. A finer
// resolution would cost a timer and a system call per packet.
constexpr LinkTime kTimeResolution = 1ms;
// The driver's sleep may last this much longer than its poll interval.
constexpr LinkTime kWakeupMargin = 250us;

LinkTime to_link_time(TimePoint time) { return time.time_since_epoch(); }
TimePoint to_time_point(LinkTime time) { return TimePoint{std::chrono::ceil<Duration>(time)}; }

DataSize compute_ip_size(const Endpoint& peer, std::size_t payload_size) {
  return DataSize{static_cast<std::int64_t>(payload_size)} + peer.get_header_size();
}

bool is_timed_probe(ByteView message) {
  const auto probe = is_control_message(message) ? decode_control_message<UplinkProbe>(message) : std::nullopt;
  return probe && probe->kind == UplinkProbe::Kind::kRequest;
}

}  // namespace

// Passes the packets of one burst through the uplink, and groups the survivors by the time at which they leave.
class EmulatedLink::BurstSplitter {
 public:
  BurstSplitter(EmulatedLink& link, const Endpoint& destination)
      : link_(link), destination_(destination), path_(link.get_path(destination)) {}

  void add_packet(const Part& part, int packet_index) {
    const double corrupt_ratio = link_.config_.condition.corrupt_ratio;
    if (corrupt_ratio > 0 && link_.random_.draw_bernoulli(corrupt_ratio)) {
      ByteArray<kPacketSize> copy;
      std::ranges::copy(part.get_packets(packet_index), copy.begin());
      flip_random_bit(copy, link_.random_);
      return add_message(copy);
    }
    for (int copy_count = transmit_packet(kPacketSize); copy_count > 0; --copy_count) {
      if (selections_.empty() || selections_.back().part != &part) selections_.push_back({&part});
      selections_.back().packets |= PacketMask{1} << packet_index;
      if (copy_count > 1) flush_group({});
    }
  }

  void add_message(ByteView message) {
    for (int copy_count = transmit_packet(message.size()); copy_count > 0; --copy_count) flush_group(message);
  }

  void flush_group(ByteView message) {
    if (selections_.empty() && message.empty()) return;
    const Duration delay = link_.compute_outbound_delay(path_);
    const LinkTime send_time = last_exit_time_ + delay;
    const auto& queue = link_.outbound_bursts_;
    const bool is_timed = is_timed_probe(message);
    if (is_timed) link_.probe_times_.insert(send_time);
    if (!is_timed && !link_.is_replaying_ && send_time - now_ < link_.resolution_ &&
        (queue.empty() || queue.begin()->first > send_time)) {
      link_.send_to_socket({destination_, selections_, message});
    } else {
      OutboundBurst burst{
          destination_, {selections_.begin(), selections_.end()}, {}, {message.begin(), message.end()}, delay};
      for (const PacketSelection& selection : selections_) burst.parts.push_back(selection.part->shared_from_this());
      link_.outbound_bursts_.emplace(send_time, std::move(burst));
    }
    selections_.clear();
  }

 private:
  // Returns the number of copies that leave.
  int transmit_packet(std::size_t payload_size) {
    const Transit transit = link_.uplink_.transmit_packet(now_, compute_ip_size(destination_, payload_size));
    if (transit.copy_count == 0 || (path_.loss_ratio > 0 && link_.random_.draw_bernoulli(path_.loss_ratio))) return 0;
    if (std::chrono::abs(transit.exit_time - first_exit_time_) > 2 * link_.resolution_) flush_group({});
    if (selections_.empty()) first_exit_time_ = transit.exit_time;
    last_exit_time_ = transit.exit_time;
    return transit.copy_count;
  }

  EmulatedLink& link_;
  Endpoint destination_;
  PathProfile path_;
  LinkTime now_ = to_link_time(link_.is_replaying_ ? link_.node_time_ : read_clock());
  LinkTime first_exit_time_{};
  LinkTime last_exit_time_{};
  absl::InlinedVector<PacketSelection, 4> selections_;
};

EmulatedLink::EmulatedLink(NodeOutput& output, EmulatedLinkConfig config)
    : NodeDecorator(output),
      config_(std::move(config)),
      random_(config_.seed),
      resolution_(std::max<LinkTime>(kTimeResolution, 2 * config_.polling_delay)),
      uplink_(LinkDirection::Kind::kUplink, config_.condition.link, random_.draw_bits()),
      downlink_(LinkDirection::Kind::kDownlink, config_.condition.link, random_.draw_bits()) {
  downlink_.set_trace(config_.downlink_trace);
}

void EmulatedLink::set_condition(const NodeCondition& condition) {
  config_.condition = condition;
  const DepartureShift uplink_shift = uplink_.change_profile(to_link_time(read_clock()), condition.link);
  if (uplink_shift.moves_packets()) {
    probe_times_.clear();
    for (auto& [time, burst] : std::exchange(outbound_bursts_, {})) {
      const LinkTime send_time = uplink_shift.shift_time(time - burst.path_delay) + burst.path_delay;
      if (is_timed_probe(burst.message)) probe_times_.insert(send_time);
      outbound_bursts_.emplace(send_time, std::move(burst));
    }
  }
  const DepartureShift shift = downlink_.change_profile(to_link_time(read_clock()), condition.link);
  for (InboundStep& delivery : deliveries_) delivery.time = shift.shift_time(delivery.time);
  if (!tcp_flows_) return;
  tcp_flows_->shift_acknowledgments(shift);
  tcp_flows_->set_rtt(condition.link.rtt);
}

void EmulatedLink::start_tcp_flows(TimePoint now, int flow_count) {
  tcp_flows_.emplace(flow_count, to_link_time(now), kLinkNever, config_.condition.link.rtt, random_.draw_bits());
}

DataRate EmulatedLink::compute_tcp_flow_rate(TimePoint now) {
  if (!tcp_flows_) return {};
  last_downlink_time_ = std::max(last_downlink_time_, to_link_time(now));
  tcp_flows_->advance_to(last_downlink_time_, downlink_);
  return tcp_flows_->compute_mean_rate(last_downlink_time_);
}

bool EmulatedLink::is_blocked(const Endpoint& peer) const {
  return config_.condition.is_partitioned ||
         (config_.condition.is_isolated_from_publisher && std::ranges::count(config_.publishers, peer) > 0) ||
         (config_.condition.is_split && std::ranges::count(config_.other_site_servers, peer) > 0);
}

PathProfile EmulatedLink::get_path(const Endpoint& peer) {
  if (!config_.find_path) return {};
  if (!last_path_ || last_path_->first != peer) last_path_.emplace(peer, config_.find_path(peer));
  return last_path_->second;
}

Duration EmulatedLink::compute_outbound_delay(const PathProfile& path) const {
  return std::max((config_.condition.link.rtt + path.rtt) / 2 - config_.polling_delay, Duration{0});
}

TimePoint EmulatedLink::compute_downlink_time(TimePoint now, const PathProfile& path) const {
  // The driver was late to read the packet, and will be late to deliver it.
  return now + std::max((config_.condition.link.rtt + path.rtt) / 2 - 2 * config_.polling_delay, Duration{0});
}

Datagram EmulatedLink::share_packet(const Datagram& datagram) const {
  return config_.part_cache != nullptr ? config_.part_cache->share_packet(datagram) : datagram;
}

void EmulatedLink::receive_datagram(TimePoint now, const Datagram& received_datagram) {
  const Datagram datagram = share_packet(received_datagram);
  const DataSize ip_size = compute_ip_size(datagram.source, datagram.payload.size());
  if (config_.observe_arrival) config_.observe_arrival(now, datagram.source, ip_size);
  replay_timeouts(now);
  const PathProfile path = get_path(datagram.source);
  if (is_blocked(datagram.source) || datagram.payload.size() > kMaxMessageSize ||
      (path.loss_ratio > 0 && random_.draw_bernoulli(path.loss_ratio))) {
    return;
  }
  const LinkTime time = to_link_time(compute_downlink_time(now, path));
  const Part* part = datagram.origin;
  const PacketMask packet = PacketMask{1}
                            << (part ? (datagram.payload.data() - part->get_packets(0).data()) / kPacketSize : 0);
  if (part != nullptr && !arrivals_.empty() && arrivals_.back().time == time) {
    InboundRun& run = *arrivals_.back().run;
    if (run.part.get() == part && run.source == datagram.source && run.packets < packet) {
      run.packets |= packet;
      return;
    }
  }
  if (free_runs_.empty()) free_runs_.push_back(&run_storage_.emplace_back());
  InboundRun& run = *free_runs_.back();
  free_runs_.pop_back();
  run.source = datagram.source;
  run.socket_delay = now - std::min(datagram.arrival_time, now);
  run.packets = packet;
  if (part != nullptr) {
    run.part = part->shared_from_this();
  } else {
    run.payload.assign(datagram.payload.begin(), datagram.payload.end());
  }
  insert_step(arrivals_, {time, &run});
  if (time == to_link_time(now)) deliver_inbound_packets(now);
}

// Reaches back one poll interval at most, so that a real pause or overload still shows.
void EmulatedLink::replay_timeouts(TimePoint now) {
  constexpr auto kStep = std::chrono::duration_cast<Duration>(kTimeResolution);
  is_replaying_ = config_.replays_timeouts;
  while (is_replaying_) {
    node_time_ = std::max({NodeDecorator::get_next_timeout(), node_time_ + kStep, now - 2 * config_.polling_delay});
    if (node_time_ >= now) break;
    NodeDecorator::process_timeouts(node_time_);
  }
  is_replaying_ = false;
  node_time_ = now;
}

void EmulatedLink::insert_step(std::deque<InboundStep>& steps, const InboundStep& step) {
  if (steps.empty() || steps.back().time <= step.time) return steps.push_back(step);
  steps.insert(std::ranges::upper_bound(steps, step.time, {}, &InboundStep::time), step);
}

void EmulatedLink::transmit_run(LinkTime time, InboundRun& run) {
  last_downlink_time_ = std::max(last_downlink_time_, time);
  if (tcp_flows_) tcp_flows_->advance_to(last_downlink_time_, downlink_);
  const DataSize ip_size = compute_ip_size(run.source, run.part ? kPacketSize : run.payload.size());
  for (PacketMask packets = run.packets; packets != 0; packets &= packets - 1) {
    const Transit transit = downlink_.transmit_packet(last_downlink_time_, ip_size);
    for (int count = 0; count < transit.copy_count; ++count, ++run.pending_count) {
      insert_step(deliveries_, {transit.exit_time, &run, std::countr_zero(packets)});
    }
  }
  if (run.pending_count == 0) release_run(run);
}

void EmulatedLink::release_run(InboundRun& run) {
  run.part.reset();
  free_runs_.push_back(&run);
}

void EmulatedLink::deliver_inbound_packets(TimePoint now) {
  for (; !arrivals_.empty() && arrivals_.front().time <= to_link_time(now); arrivals_.pop_front()) {
    transmit_run(arrivals_.front().time, *arrivals_.front().run);
  }
  while (!deliveries_.empty() && deliveries_.front().time <= to_link_time(now)) {
    const auto [time, run, packet_index] = deliveries_.front();
    deliveries_.pop_front();
    if (!is_blocked(run->source)) {
      // The part of a copied packet may have become complete during its delay.
      NodeDecorator::receive_datagram(
          now, share_packet({run->source, run->part ? run->part->get_packets(packet_index) : run->payload,
                             run->part.get(), to_time_point(time) - run->socket_delay}));
    }
    if (--run->pending_count == 0) release_run(*run);
  }
}

void EmulatedLink::process_timeouts(TimePoint now) {
  sent_parts_.clear();
  replay_timeouts(now);
  deliver_inbound_packets(now);
  send_due_bursts(to_link_time(now));
  if (NodeDecorator::get_next_timeout() <= now) NodeDecorator::process_timeouts(now);
  // The gap between two probes measures this link, so one that is due before the driver's next poll is awaited here.
  if (!probe_times_.empty() && *probe_times_.begin() - resolution_ - kWakeupMargin <= to_link_time(now)) {
    std::this_thread::sleep_for(*probe_times_.begin() - to_link_time(read_clock()));
    send_due_bursts(*probe_times_.begin());
  }
  if (finished_event_ && outbound_bursts_.empty()) NodeDecorator::emit_event(*std::exchange(finished_event_, {}));
}

void EmulatedLink::send_due_bursts(LinkTime time) {
  probe_times_.erase(probe_times_.begin(), probe_times_.upper_bound(time));
  while (!outbound_bursts_.empty() && outbound_bursts_.begin()->first <= time) {
    OutboundBurst burst = std::move(outbound_bursts_.extract(outbound_bursts_.begin()).mapped());
    send_to_socket({burst.destination, burst.selections, burst.message});
    std::ranges::move(burst.parts, std::back_inserter(sent_parts_));
  }
}

TimePoint EmulatedLink::get_next_timeout() const {
  TimePoint timeout = NodeDecorator::get_next_timeout();
  for (const auto* steps : {&arrivals_, &deliveries_}) {
    if (!steps->empty()) timeout = std::min(timeout, to_time_point(steps->front().time));
  }
  if (!outbound_bursts_.empty()) timeout = std::min(timeout, to_time_point(outbound_bursts_.begin()->first));
  if (!probe_times_.empty())
    timeout = std::min(timeout, to_time_point(*probe_times_.begin() - resolution_ - kWakeupMargin));
  return timeout;
}

void EmulatedLink::begin_shutdown(TimePoint now) { NodeDecorator::begin_shutdown(node_time_ = now); }

void EmulatedLink::send_burst(const Burst& burst) {
  if (is_blocked(burst.destination) || finished_event_) return;
  BurstSplitter splitter(*this, burst.destination);
  for (const PacketSelection& selection : burst.selections) {
    for (PacketMask remaining = selection.packets; remaining != 0; remaining &= remaining - 1) {
      splitter.add_packet(*selection.part, std::countr_zero(remaining));
    }
  }
  if (!burst.message.empty()) splitter.add_message(burst.message);
  splitter.flush_group({});
}

// The driver ends a node that has finished, but its last packets are already on a real link by then.
void EmulatedLink::emit_event(Event event) {
  if (auto* finished = std::get_if<FinishedEvent>(&event); finished != nullptr && !outbound_bursts_.empty()) {
    finished_event_ = std::move(*finished);
  } else {
    NodeDecorator::emit_event(std::move(event));
  }
}

void EmulatedLink::send_to_socket(const Burst& burst) {
  sent_size_ += compute_burst_ip_size(burst);
  NodeDecorator::send_burst(burst);
}

}  // namespace braidcast
