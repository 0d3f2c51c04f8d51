#include "testbed/sim/ingress.h"

#include <bit>

namespace braidcast {
namespace {

template <typename Element>
void prefetch_memory(std::span<Element> elements) {
  constexpr std::size_t kCacheLineSize = 64;
  const std::span<const std::byte> bytes = std::as_bytes(elements);
  for (std::size_t offset = 0; offset < bytes.size(); offset += kCacheLineSize) __builtin_prefetch(&bytes[offset]);
}

}  // namespace

Ingress::Ingress(const World& world, NodeIndex node)
    : reorders_packets_(world.get_node(node).link.reorder_ratio > 0),
      downlink_(LinkDirection::Kind::kDownlink, world.get_node(node).link,
                world.derive_seed(RandomPurpose::kDownlink, node)) {
  const NodeProfile& profile = world.get_node(node);
  if (profile.role != NodeRole::kViewer) return;
  downlink_.set_trace(world.get_traced_link(node));
  const int flow_count = world.get_scenario().viewers[profile.group_index].tcp_flows;
  if (flow_count == 0) return;
  const Duration end_time = std::min(profile.exit_time, world.get_stream_duration() + world.get_live_delay());
  tcp_flows_ = std::make_unique<RenoFlows>(flow_count, profile.join_time, end_time, profile.link.rtt,
                                           world.derive_seed(RandomPurpose::kTcp, node));
}

void Ingress::set_profile(LinkTime now, const LinkProfile& profile) {
  const DepartureShift shift = downlink_.change_profile(now, profile);
  for (Delivery& delivery : std::span(deliveries_).subspan(next_delivery_index_)) {
    delivery.time = shift.shift_time(delivery.time);
    if (delivery.packet_index != Delivery::kMessageIndex) slots_[delivery.slot_index].retain_part();
  }
  if (!tcp_flows_) return;
  tcp_flows_->shift_acknowledgments(shift);
  tcp_flows_->set_rtt(profile.rtt);
}

void Ingress::shift_trains(NodeIndex source, const DepartureShift& shift) {
  for (auto arrivals = std::exchange(arrivals_, {}); !arrivals.empty(); arrivals.pop()) {
    Arrival arrival = arrivals.top();
    if (PacketTrain& train = slots_[arrival.slot_index].train; train.source == source) {
      train.shift_departures(shift);
      arrival.time = train.get_next_time();
    }
    arrivals_.push(arrival);
  }
}

void Ingress::prefetch_free_slot() const {
  if (!arrivals_.empty()) __builtin_prefetch(&arrivals_.top() + arrivals_.size() - 1);
  if (first_free_index_ != kNoSlot) prefetch_memory(std::span(&slots_[first_free_index_], 1));
}

void Ingress::prefetch_trains() const {
  if (arrivals_.empty()) return;
  const std::span arrivals(&arrivals_.top(), arrivals_.size());
  prefetch_memory(arrivals);
  for (const Arrival& arrival : arrivals) prefetch_memory(std::span(&slots_[arrival.slot_index], 1));
}

void Ingress::add_train(const PacketTrain& train, ByteView message) {
  if (first_free_index_ == kNoSlot) {
    first_free_index_ = slots_.size();
    slots_.emplace_back();
  }
  Slot& slot = slots_[first_free_index_];
  arrivals_.push({train.get_next_time(), std::uint64_t{train.source} << 32 | train.sequence, first_free_index_});
  first_free_index_ = slot.next_free_index;
  slot.train = train;
  slot.reference_count = 1;
  if (slot.message.size() < message.size()) slot.message.resize(message.size());
  std::copy_n(message.data(), message.size(), slot.message.data());
}

const Delivery* Ingress::admit_arrivals(LinkTime horizon) {
  if (next_delivery_index_ * 2 >= deliveries_.size()) {
    deliveries_.erase(deliveries_.begin(), deliveries_.begin() + next_delivery_index_);
    next_delivery_index_ = 0;
  }
  while (true) {
    const Delivery* delivery = next_delivery_index_ < deliveries_.size() ? &deliveries_[next_delivery_index_] : nullptr;
    if (delivery != nullptr && delivery->time >= horizon) delivery = nullptr;
    if (!arrivals_.empty() && arrivals_.top().time < (delivery != nullptr ? delivery->time : horizon)) {
      admit_next_train(horizon);
      continue;
    }
    if (delivery == nullptr && tcp_flows_) tcp_flows_->advance_to(horizon, downlink_);
    return delivery;
  }
}

// Admits the first train's datagrams until one of another train is due.
void Ingress::admit_next_train(LinkTime horizon) {
  Arrival arrival = arrivals_.top();
  arrivals_.pop();
  const LinkTime end_time = arrivals_.empty() ? horizon : std::min(horizon, arrivals_.top().time);
  Slot& slot = slots_[arrival.slot_index];
  PacketTrain& train = slot.train;
  do {
    if (train.packets == 0) {
      admit_datagram({train.message_time, arrival.slot_index, Delivery::kMessageIndex}, {train.message_size}, slot);
      release_slot(arrival.slot_index);
      return;
    }
    admit_datagram({train.packet_time, arrival.slot_index, std::countr_zero(train.packets)}, {kPacketSize}, slot);
    do {
      train.packets &= train.packets - 1;
      train.packet_time += train.packet_spacing;
    } while ((train.packets & -train.packets & train.lost_packets) != 0);
    if (train.packets == 0 && train.message_size == 0) {
      release_slot(arrival.slot_index);
      return;
    }
    arrival.time = train.get_next_time();
  } while (arrival.time < end_time);
  arrivals_.push(arrival);
}

[[gnu::always_inline]] inline void Ingress::admit_datagram(Delivery delivery, DataSize size, Slot& slot) {
  if (tcp_flows_) tcp_flows_->advance_to(delivery.time, downlink_);
  const Transit transit = downlink_.transmit_packet(delivery.time, size + kSimulatedHeaderSize);
  if (transit.exit_time - delivery.time >= kPartRetentionDuration && delivery.packet_index != Delivery::kMessageIndex)
    slot.retain_part();
  delivery.time = transit.exit_time;
  slot.reference_count += transit.copy_count;
  for (int copy = 0; copy < transit.copy_count; ++copy) {
    deliveries_.push_back(delivery);
    if (!reorders_packets_) continue;
    for (auto index = deliveries_.size() - 1; index > next_delivery_index_; --index) {
      if (deliveries_[index - 1].time <= delivery.time) break;
      std::swap(deliveries_[index - 1], deliveries_[index]);
    }
  }
}

LinkTime Ingress::get_next_time() const {
  const LinkTime arrival_time = arrivals_.empty() ? kLinkNever : arrivals_.top().time;
  if (next_delivery_index_ == deliveries_.size()) return arrival_time;
  return std::min(arrival_time, deliveries_[next_delivery_index_].time);
}

}  // namespace braidcast
