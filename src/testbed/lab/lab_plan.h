// What all machines of a run agree on without talking to each other: which nodes each one hosts, and their addresses.
#pragma once

#include "runtime/address/socket_address.h"
#include "testbed/check/check_config.h"
#include "testbed/check/records.h"
#include "testbed/scenario/world.h"

namespace braidcast {

struct LabPlan {
  std::string scenario_name;  // For a scenario that has none.
  std::string scenario_text;
  std::map<std::string, std::string> trace_texts;  // By the file names in the scenario.
  ScenarioOverrides overrides;
  std::vector<Endpoint> hosts;  // With port 0. Empty in a records file, which needs only their count.
  int host_count = 1;
  int host_index = 0;
  std::uint16_t base_port = 0;
  bool has_dedicated_publisher = false;  // The publishers' hosts run no seeder and no viewer.
  Duration start_unix_time{};            // Of the stream.
  Duration clock_tolerance{};
  Duration poll_interval = 1ms;     // Of the workers' event loops.
  int packets_per_datagram = 1;     // Of this host's sockets. See SocketConfig.
  bool hashes_all_packets = false;  // Viewers do not share a VerifiedPartCache.
  bool is_verbose = false;
};

// The burst size that, with its Status, fills a whole number of datagrams of `packets_per_datagram` packets.
int select_burst_packet_count(int packets_per_datagram);

// Deals the seeders and the viewers out to the hosts in turn, so that each host has a sample of every group.
class LabLayout {
 public:
  // Throws UserError.
  explicit LabLayout(LabPlan plan);

  [[nodiscard]] const LabPlan& get_plan() const { return plan_; }
  [[nodiscard]] const World& get_world() const { return world_; }
  [[nodiscard]] std::vector<CheckConfig> list_check_configs() const;
  // After the last deadline, viewers have time to report a skip.
  [[nodiscard]] TrueTime get_end_time() const { return world_.compute_end_time(); }
  // What read_clock() returns on this machine at true time 0.
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }

  [[nodiscard]] int get_host_index(NodeIndex node) const;
  [[nodiscard]] std::vector<NodeIndex> list_nodes(NodeRange range, int host_index) const;
  [[nodiscard]] int get_port_count() const;  // Of the servers.
  [[nodiscard]] std::uint16_t get_ping_port() const {
    return static_cast<std::uint16_t>(plan_.base_port + get_port_count());
  }

  // The rest requires the plan's `hosts`.
  [[nodiscard]] Endpoint get_server_endpoint(NodeIndex server) const;
  [[nodiscard]] std::vector<Endpoint> list_endpoints(std::span<const NodeIndex> servers) const;
  // The address to bind. A loopback address stands for a machine of its own; otherwise it is the wildcard, because
  // the address that other machines use may belong to a NAT.
  [[nodiscard]] Endpoint get_local_endpoint(std::uint16_t port) const;
  // The same for a viewer. In a run on IPv4 loopback alone, each has its own address, as in a real audience.
  [[nodiscard]] Endpoint get_viewer_endpoint(NodeIndex node) const;

 private:
  [[nodiscard]] int get_dedicated_host_count() const {
    return plan_.has_dedicated_publisher ? std::min(static_cast<int>(world_.get_publishers().end), 2) : 0;
  }
  // The publishers' ports come first.
  [[nodiscard]] int get_seeder_port_offset() const {
    return std::max(static_cast<int>(world_.get_publishers().end), 2);
  }
  [[nodiscard]] int get_shared_host_count() const { return plan_.host_count - get_dedicated_host_count(); }

  LabPlan plan_;
  World world_;
  TimePoint start_time_;
};

}  // namespace braidcast
