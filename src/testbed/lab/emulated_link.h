#pragma once

#include <deque>
#include <functional>
#include <set>

#include "runtime/host/node_decorator.h"
#include "testbed/lab/verified_part_cache.h"
#include "testbed/link/reno_flows.h"
#include "testbed/scenario/fault_schedule.h"

namespace braidcast {

struct EmulatedLinkConfig {
  NodeCondition condition;
  TracedLink downlink_trace;  // Its `start_time` is on the clock of read_clock().
  std::uint64_t seed = 0;
  Duration polling_delay{};  // The mean time by which the driver reads a socket or runs a timer late.
  // Calls the node at each timeout that passed while the driver slept, with that time as `now`. A seeder's pacing loses
  // rate if it is called over 2 ms late. Requires a node whose only inputs pass through the link.
  bool replays_timeouts = false;
  std::vector<Endpoint> publishers;          // For `condition.is_isolated_from_publisher`.
  std::vector<Endpoint> other_site_servers;  // For `condition.is_split`.
  VerifiedPartCache* part_cache = nullptr;   // Optional. The link then queues references to its packets, not copies.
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

  void receive_datagram(TimePoint now, const Datagram& received_datagram) override;
  void process_timeouts(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_timeout() const override;
  void begin_shutdown(TimePoint now) override;
  void send_burst(const Burst& burst) override;
  void emit_event(Event event) override;

 private:
  // Packets of `part` that arrived together by reference, or else one copied datagram.
  struct InboundRun {
    Endpoint source;
    int pending_count = 0;    // Its entries in `deliveries_`.
    Duration socket_delay{};  // How long it waited in the socket, if the driver knows that.
    PartPointer part;
    PacketMask packets = 0;
    Bytes payload;
  };
  struct InboundStep {
    LinkTime time{};
    InboundRun* run = nullptr;
    int packet_index = 0;
  };
  struct OutboundBurst {
    Endpoint destination;
    std::vector<PacketSelection> selections;
    std::vector<PartPointer> parts;  // Keeps the selected parts alive.
    Bytes message;
    Duration path_delay{};  // From the uplink to the socket.
  };
  class BurstSplitter;

  [[nodiscard]] bool is_blocked(const Endpoint& peer) const;
  [[nodiscard]] PathProfile get_path(const Endpoint& peer);
  [[nodiscard]] Duration compute_outbound_delay(const PathProfile& path) const;
  [[nodiscard]] TimePoint compute_downlink_time(TimePoint now, const PathProfile& path) const;
  [[nodiscard]] Datagram share_packet(const Datagram& datagram) const;
  void replay_timeouts(TimePoint now);
  static void insert_step(std::deque<InboundStep>& steps, const InboundStep& step);
  void transmit_run(LinkTime time, InboundRun& run);
  void release_run(InboundRun& run);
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
  // Both are ordered by time.
  std::deque<InboundStep> arrivals_;    // Of runs at the downlink.
  std::deque<InboundStep> deliveries_;  // Of single packets to the node.
  std::deque<InboundRun> run_storage_;
  std::vector<InboundRun*> free_runs_;
  std::multimap<LinkTime, OutboundBurst> outbound_bursts_;
  std::set<LinkTime> probe_times_;       // The keys in `outbound_bursts_` of the UplinkProbes that a peer times.
  std::vector<PartPointer> sent_parts_;  // The driver sends them after the current call.
  std::optional<FinishedEvent> finished_event_;
  DataSize sent_size_;
};

}  // namespace braidcast
