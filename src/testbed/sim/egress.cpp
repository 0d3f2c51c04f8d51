#include "testbed/sim/egress.h"

namespace braidcast {
namespace {

constexpr DataSize kMediaIpSize = DataSize{kPacketSize} + kSimulatedHeaderSize;

}  // namespace

Egress::Egress(ShardContext& context, NodeIndex node)
    : context_(context),
      node_(node),
      link_rtt_(context.world.get_node(node).link.rtt),
      random_(context.world.derive_seed(RandomPurpose::kPacket, node)),
      uplink_(LinkDirection::Kind::kUplink, context.world.get_node(node).link,
              context.world.derive_seed(RandomPurpose::kUplink, node)) {}

DepartureShift Egress::set_condition(LinkTime now, const NodeCondition& condition) {
  link_rtt_ = condition.link.rtt;
  corrupt_ratio_ = condition.corrupt_ratio;
  is_split_ = condition.is_split;
  blocked_peer_end_ = condition.is_isolated_from_publisher ? context_.world.get_publishers().end : 0;
  if (condition.is_partitioned) blocked_peer_end_ = UINT32_MAX;
  const DepartureShift shift = uplink_.change_profile(now, condition.link);
  if (const LinkTime end_time = now + shift.backlog; shift.duration_ratio > 1) {
    for (auto& [part, retained] : context_.retained_parts)
      retained.last_arrival_time += shift.shift_time(end_time) - end_time;
  }
  return shift;
}

[[gnu::always_inline]] inline Transit Egress::transmit_packet(LinkTime now, DataSize size, double path_loss_ratio,
                                                              Duration delay) {
  const Transit transit = uplink_.transmit_packet(now, size);
  if (path_loss_ratio > 0 && random_.draw_bernoulli(path_loss_ratio)) return {};
  return {transit.copy_count, transit.exit_time + delay};
}

// Media leaves only through a server's uplink, which has no jitter and drops only the tail of a burst from its queue.
// The packets' times are therefore evenly spaced.
void Egress::add_packets(LinkTime now, const PacketSelection& selection, double path_loss_ratio, Duration delay,
                         PacketTrain& train) {
  PacketMask recent_lost_packets = 0;
  LinkTime last_arrival_time{};
  for (PacketMask remaining = selection.packets; remaining != 0; remaining &= remaining - 1) {
    const PacketMask packet = remaining & -remaining;
    const Transit transit = transmit_packet(now, kMediaIpSize, path_loss_ratio, delay);
    if (transit.copy_count == 0) {
      if (train.packets != 0) recent_lost_packets |= packet;
      continue;
    }
    if (train.packets == 0) train.packet_time = transit.exit_time;
    last_arrival_time = transit.exit_time;
    train.lost_packets = recent_lost_packets;
    train.packets |= packet | recent_lost_packets;
    if (corrupt_ratio_ > 0 && random_.draw_bernoulli(corrupt_ratio_)) train.corrupt_packets |= packet;
  }
  if (train.packets == 0) return;
  train.part = selection.part;
  train.packet_spacing = uplink_.get_bottleneck().compute_serialization_time(kMediaIpSize);
  ShardContext::RetainedPart& retained = context_.retained_parts[selection.part];
  if (!retained.part) retained.part = selection.part->shared_from_this();
  retained.last_arrival_time = std::max(retained.last_arrival_time, last_arrival_time);
}

void Egress::send_burst(LinkTime now, std::uint16_t source_port, const Burst& burst) {
  const NodeIndex destination = find_simulated_node(burst.destination);
  const Network::Route* route = context_.network.find_route(destination);
  const NodeIndex first_viewer = context_.world.get_viewers().begin;
  // Viewers are behind NATs, so they cannot reach each other.
  if (route == nullptr || is_blocked(destination) || std::min(node_, destination) >= first_viewer) return;
  const PathProfile path = context_.world.get_path(node_, destination);
  const Duration delay = std::max(kMinOneWayDelay, (link_rtt_ + path.rtt + Duration{route->rtt_us}) / 2);

  Mailbox& mailbox = context_.get_outgoing_mailbox(route->shard_index);
  std::vector<PacketTrain>& trains = mailbox.trains;
  const auto add_train = [&]() -> PacketTrain& {
    PacketTrain& train = trains.emplace_back();
    train.source = node_;
    train.destination = destination;
    train.source_port = source_port;
    train.destination_port = burst.destination.port;
    train.sequence = next_sequence_++;
    train.path_delay_us = static_cast<std::uint32_t>(delay.count());
    return train;
  };
  const std::size_t old_train_count = trains.size();
  for (const PacketSelection& selection : burst.selections) {
    add_packets(now, selection, path.loss_ratio, delay, add_train());
    if (trains.back().packets == 0) trains.pop_back();
  }
  if (burst.message.empty()) return;
  const DataSize size = DataSize{static_cast<std::int64_t>(burst.message.size())} + kSimulatedHeaderSize;
  const Transit transit = transmit_packet(now, size, path.loss_ratio, delay);
  for (int copy = 0; copy < transit.copy_count; ++copy) {
    PacketTrain& train = copy == 0 && trains.size() > old_train_count ? trains.back() : add_train();
    train.message_time = transit.exit_time;
    train.message_size = burst.message.size();
    mailbox.messages.insert(mailbox.messages.end(), burst.message.begin(), burst.message.end());
  }
}

}  // namespace braidcast
