#include "testbed/sim/seeder_host.h"

#include <bit>

#include "testbed/check/audited_seeder.h"

namespace braidcast {
namespace {

constexpr Duration kCpuReadingInterval = 100ms;

}  // namespace

std::unique_ptr<Node> SeederHost::start_node(const Secret& entropy) {
  ShardContext& context = get_context();
  SeederConfig config{.key = derive_seeder_key(context.world.derive_publisher_key()),
                      .entropy = entropy,
                      .advertised_endpoint = make_simulated_endpoint(get_index()),
                      .upload_cap = get_profile().upload_cap,
                      .unix_time_offset = get_clock().get_unix_time_offset(),
                      .signature_cache = &context.signature_cache,
                      .site = compute_site_id(context.world.get_configured_site(get_index()))};
  config.publishers = make_simulated_endpoints(context.world.list_default_publishers());
  config.peers = make_simulated_endpoints(context.world.list_peer_seeders());
  recorder_.emplace(context.collector, make_seeder_profile(context.world, get_index(), config.advertised_endpoint),
                    get_true_time());
  const NodeFactory create_seeder = [&](NodeOutput& output) {
    auto seeder = std::make_unique<Seeder>(config, output);
    seeder_ = seeder.get();
    if (get_loop() != nullptr) set_action_time(get_true_time() + kCpuReadingInterval);
    return seeder;
  };
  NodeOutput& host_output = *this;
  return std::make_unique<AuditedSeeder>([&](NodeOutput& output) { return wrap_node(create_seeder, output); },
                                         context.seeder_keys, *recorder_, host_output);
}

void SeederHost::run_action() {
  const CpuTimes times = get_loop()->get_cpu().get_times(get_true_time());
  seeder_->get_server().record_thread_times(read_clock(),
                                            {.running = to_true_time(times.running),
                                             .idle = to_true_time(times.idle),
                                             .all_cores_busy = get_true_time() - to_true_time(times.spare),
                                             .handshakes = to_true_time(get_loop()->get_counters().handshake_time)});
  set_action_time(get_true_time() + kCpuReadingInterval);
}

void SeederHost::record_received(const Datagram& datagram) {
  recorder_->record_received(
      datagram, get_context().world.is_server_of_other_site(get_index(), find_simulated_node(datagram.source)));
}

void SeederHost::record_sent(const Burst& burst) {
  ShardContext& context = get_context();
  const Network::Route* route = context.network.find_route(find_simulated_node(burst.destination));
  const int peer_group = route != nullptr ? route->peer_group : kServerPeerGroup;
  recorder_->record_sent(get_true_time(), burst, peer_group);
  if (peer_group == kServerPeerGroup) return;
  ++context.totals.seeder_message_count;
  if (burst.selections.empty()) return;
  ++context.totals.media_burst_count;
  for (const PacketSelection& selection : burst.selections) {
    context.totals.media_packet_count += std::popcount(selection.packets);
  }
}

}  // namespace braidcast
