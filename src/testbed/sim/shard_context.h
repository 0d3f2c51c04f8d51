#pragma once

#include <absl/container/flat_hash_map.h>

#include "testbed/check/record_collector.h"
#include "testbed/scenario/check_inputs.h"
#include "testbed/sim/network.h"
#include "testbed/sim/simulation.h"

namespace braidcast {

// What all shards share. It changes only while no shard runs, apart from the network's mailboxes.
struct SharedContext {
  const World& world;
  const SimulationOptions& options;
  const FaultSchedule& faults;
  Network& network;
  std::vector<ViewerToken> viewer_tokens;  // These two are by stream index.
  std::vector<SeederKey> seeder_keys;
  TrueTime end_time{};
};

// Sums over viewers, and over the bursts that seeders sent to them.
struct TrafficTotals {
  Duration watch_duration{};
  std::uint64_t request_count = 0;
  std::uint64_t hello_count = 0;
  std::uint64_t seeder_message_count = 0;  // To viewers: bursts, and messages without media.
  std::uint64_t received_packet_count = 0;
  std::uint64_t duplicate_packet_count = 0;
  std::uint64_t media_burst_count = 0;
  std::uint64_t media_packet_count = 0;
};

// What the hosts of one shard share. One thread at a time runs a shard, so nothing here is synchronized.
struct ShardContext : SharedContext {
  struct RetainedPart {
    PartPointer part;
    LinkTime last_arrival_time = -kLinkNever;
  };

  int shard_index = 0;
  RecordCollector collector;
  std::int64_t window_step = 0;
  std::int64_t server_step = 0;
  TrafficTotals totals;
  SignatureCache signature_cache;
  // Trains hold plain pointers to these, because a reference count would be one cache line that all threads write.
  absl::flat_hash_map<const Part*, RetainedPart> retained_parts;
  std::vector<NodeEvent> events;  // Only with SimulationOptions::handle_event.

  Mailbox& get_outgoing_mailbox(int destination_shard) {
    const bool joins_servers = std::max(shard_index, destination_shard) < network.get_server_shard_count();
    return network.get_mailbox(shard_index, destination_shard, joins_servers ? server_step : window_step);
  }
};

}  // namespace braidcast
