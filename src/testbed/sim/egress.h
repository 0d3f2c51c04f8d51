#pragma once

#include "testbed/link/link_direction.h"
#include "testbed/sim/shard_context.h"

namespace braidcast {

// The sending side of one host. It passes each packet of a burst through the uplink and the path, and posts those that
// remain to the receiver's shard.
class Egress {
 public:
  Egress(ShardContext& context, NodeIndex node);
  // The caller must apply the result to the trains that it has posted.
  DepartureShift set_condition(LinkTime now, const NodeCondition& condition);

  void send_burst(LinkTime now, std::uint16_t source_port, const Burst& burst);

  // Whether a fault drops the packets between this node and `peer`, in both directions.
  [[nodiscard]] bool is_blocked(NodeIndex peer) const {
    return peer < blocked_peer_end_ || (is_split_ && context_.world.is_server_of_other_site(node_, peer));
  }
  [[nodiscard]] const LinkCounters& get_counters() const { return uplink_.get_counters(); }

 private:
  // Returns the times at the receiver's downlink.
  Transit transmit_packet(LinkTime now, DataSize size, double path_loss_ratio, Duration delay);
  void add_packets(LinkTime now, const PacketSelection& selection, double path_loss_ratio, Duration delay,
                   PacketTrain& train);

  ShardContext& context_;
  NodeIndex node_;
  NodeIndex blocked_peer_end_ = 0;
  std::uint32_t next_sequence_ = 0;
  bool is_split_ = false;
  Duration link_rtt_;
  double corrupt_ratio_ = 0;
  Random random_;
  LinkDirection uplink_;
};

}  // namespace braidcast
