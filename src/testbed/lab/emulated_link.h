#pragma once

#include <deque>
#include <functional>
#include <queue>
#include <set>

#include "runtime/node_decorator.h"
#include "testbed/link/reno_flows.h"
#include "testbed/scenario/fault_schedule.h"

namespace braidcast {

struct EmulatedLinkConfig {
  NodeCondition condition;
  std::uint64_t seed = 0;
  Duration polling_delay{};  // The mean time by which the driver reads a socket or runs a timer late.
  // Calls the node at each timeout that passed while the driver slept, with that time as `now`. A seeder's pacing loses
  // rate if it is called over 2 ms late. Requires a node whose only inputs pass through the link.
  bool replays_timeouts = false;
  std::vector<Endpoint> publishers;          // For `condition.is_isolated_from_publisher`.
  std::vector<Endpoint> other_site_servers;  // For `condition.is_split`.
  // Optional. Only one end of a path may apply it: in a scenario, the viewer.
  std::function<PathProfile(const Endpoint& peer)> find_path;
  // Optional. Sees each datagram at the socket, with its IP size, before the link delays or drops it.
  std::function<void(TimePoint now, const Endpoint& source, DataSize size)> observe_arrival;
};

// Puts a node's access link, in both directions, between the node and its socket. It uses the simulator's link model
// and decides the fate of each packet alone, yet keeps a burst in one UDP_SEGMENT message and never copies sent media.
class EmulatedLink : public NodeDecorator {
 public:
  EmulatedLink(NodeOutput& output, EmulatedLinkConfig config);

  void set_condition(const NodeCondition& condition);
  void start_tcp_flows(TimePoint now, int flow_count);
  // 0 without TCP flows.
  [[nodiscard]] DataRate compute_tcp_flow_rate(TimePoint now);
  [[nodiscard]] DataSize get_sent_size() const { return sent_size_; }
  [[nodiscard]] const LinkCounters& get_uplink_counters() const { return uplink_.get_counters(); }

  void receive_datagram(TimePoint now, const Datagram& datagram) override;
  void process_timeouts(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_timeout() const override;
  void begin_shutdown(TimePoint now) override;
  void send_burst(const Burst& burst) override;
  void emit_event(Event event) override;

 private:
  struct InboundPacket {
    Endpoint source;
    std::uint16_t size = 0;
    Duration socket_delay{};  // How long it waited in the socket, if the driver knows that.
    ByteArray<kPacketSize> payload;
  };
  struct InboundStep {
    LinkTime time{};
    std::uint64_t sequence = 0;
    InboundPacket* packet = nullptr;
    int ip_bytes = 0;    // Here, because reading the packet is a cache miss.
    int copy_count = 0;  // 0 until the packet has passed the downlink.

    bool operator>(const InboundStep& other) const {
      return std::tie(time, sequence) > std::tie(other.time, other.sequence);
    }
  };
  struct OutboundBurst {
    Endpoint destination;
    std::vector<PacketSelection> selections;
    std::vector<PartPointer> parts;  // Keeps the selected parts alive.
    Bytes message;
  };
  class BurstSplitter;

  [[nodiscard]] bool is_blocked(const Endpoint& peer) const;
  [[nodiscard]] PathProfile get_path(const Endpoint& peer);
  void replay_timeouts(TimePoint now);
  void deliver_inbound_packets(TimePoint now);
  void send_due_bursts(LinkTime time);
  void send_to_socket(const Burst& burst);

  EmulatedLinkConfig config_;
  Random random_;
  LinkTime resolution_;  // At least the driver's poll interval.
  LinkDirection uplink_;
  LinkDirection downlink_;
  std::optional<RenoFlows> tcp_flows_;
  std::optional<std::pair<Endpoint, PathProfile>> last_path_;
  TimePoint node_time_ = kDistantPast;  // The latest that the node has seen.
  bool is_replaying_ = false;
  LinkTime last_downlink_time_ = -kLinkNever;
  std::uint64_t next_sequence_ = 0;
  std::priority_queue<InboundStep, std::vector<InboundStep>, std::greater<>> inbound_steps_;
  std::deque<InboundPacket> packet_storage_;
  std::vector<InboundPacket*> free_packets_;
  std::multimap<LinkTime, OutboundBurst> outbound_bursts_;
  std::set<LinkTime> probe_times_;       // The keys in `outbound_bursts_` of the UplinkProbes that a peer times.
  std::vector<PartPointer> sent_parts_;  // The driver sends them after the current call.
  std::optional<FinishedEvent> finished_event_;
  DataSize sent_size_;
};

}  // namespace braidcast
