#include "testbed/lab/lab_plan.h"

#include "common/error.h"
#include "protocol/node.h"
#include "runtime/loop/clock.h"
#include "testbed/scenario/check_inputs.h"
#include "testbed/scenario/trace_files.h"

namespace braidcast {
namespace {

Scenario parse_planned_scenario(const LabPlan& plan) {
  Scenario scenario = parse_scenario(plan.scenario_text, plan.scenario_name);
  scenario.traces = parse_trace_files(plan.trace_texts);
  return apply_overrides(std::move(scenario), plan.overrides);
}

}  // namespace

int select_burst_packet_count(int packets_per_datagram) {
  const int datagram_count = (kMaxBurstPacketCount + 1) / packets_per_datagram;
  // Much shorter bursts would need more requests than they save datagrams.
  const int packet_count = datagram_count * packets_per_datagram - 1;
  return packet_count >= kMaxBurstPacketCount * 7 / 8 ? packet_count : kMaxBurstPacketCount;
}

LabLayout::LabLayout(LabPlan plan)
    : plan_(std::move(plan)),
      world_(parse_planned_scenario(plan_)),
      start_time_(plan_.start_unix_time - read_unix_time_offset()) {
  if (get_shared_host_count() < 1) {
    throw UserError("--dedicated-publisher is set; expected at least {} entries in --hosts",
                    get_dedicated_host_count() + 1);
  }
  if (plan_.base_port + get_port_count() > UINT16_MAX) {
    throw UserError("--base-port is {}; expected room for {} ports above it", plan_.base_port, get_port_count());
  }
}

std::vector<CheckConfig> LabLayout::list_check_configs() const {
  std::vector<CheckConfig> configs = make_check_configs(world_, StreamTime{plan_.start_unix_time});
  for (CheckConfig& config : configs) config.clock_tolerance = plan_.clock_tolerance;
  return configs;
}

int LabLayout::get_host_index(NodeIndex node) const {
  if (world_.get_publishers().contains_node(node))
    return static_cast<int>(node) % (plan_.has_dedicated_publisher ? get_dedicated_host_count() : plan_.host_count);
  const NodeRange range = world_.get_seeders().contains_node(node) ? world_.get_seeders() : world_.get_viewers();
  return get_dedicated_host_count() + static_cast<int>(node - range.begin) % get_shared_host_count();
}

std::vector<NodeIndex> LabLayout::list_nodes(NodeRange range, int host_index) const {
  std::vector<NodeIndex> nodes;
  for (NodeIndex node = range.begin; node < range.end; ++node) {
    if (get_host_index(node) == host_index) nodes.push_back(node);
  }
  return nodes;
}

int LabLayout::get_port_count() const {
  return get_seeder_port_offset() + (static_cast<int>(world_.get_seeders().get_size()) - 1) / get_shared_host_count() +
         1;
}

Endpoint LabLayout::get_server_endpoint(NodeIndex server) const {
  const NodeRange seeders = world_.get_seeders();
  const NodeIndex port_offset =
      server < seeders.begin ? server : get_seeder_port_offset() + (server - seeders.begin) / get_shared_host_count();
  return {plan_.hosts.at(get_host_index(server)).address, static_cast<std::uint16_t>(plan_.base_port + port_offset)};
}

std::vector<Endpoint> LabLayout::list_endpoints(std::span<const NodeIndex> servers) const {
  std::vector<Endpoint> endpoints;
  for (const NodeIndex node : servers) endpoints.push_back(get_server_endpoint(node));
  return endpoints;
}

Endpoint LabLayout::get_local_endpoint(std::uint16_t port) const {
  const Endpoint& host = plan_.hosts.at(plan_.host_index);
  if (is_loopback_address(host)) return {host.address, port};
  return host.is_ipv4() ? Endpoint::from_ipv4(0, port) : Endpoint{.port = port};
}

Endpoint LabLayout::get_viewer_endpoint(NodeIndex node) const {
  constexpr std::uint32_t kFirstViewerAddress = 0x7F010000;
  const Endpoint endpoint = get_local_endpoint(0);
  const bool is_local_run = plan_.hosts.size() == 1 && endpoint.is_ipv4() && is_loopback_address(endpoint);
  return is_local_run ? Endpoint::from_ipv4(kFirstViewerAddress + node, 0) : endpoint;
}

}  // namespace braidcast
