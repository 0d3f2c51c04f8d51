// A seeder that starts to lie.
#pragma once

#include <fmt/core.h>

#include <bit>
#include <map>

#include "protocol/messages.h"
#include "sim/support/simulation_fixture.h"

namespace braidcast {

inline constexpr TrueTime kLieTime = 15s;
inline constexpr Duration kPeriod = 5s;  // Of the traffic measurements, and the time that viewers have to react.
inline constexpr std::int64_t kLiePeriodIndex = kLieTime / kPeriod;

// What a seeder does from kLieTime on.
struct Lie {
  std::string name;
  std::string fault_keys;
  PacketMask withheld_packets = 0;
  int media_packet_rate = 0;  // Per second, behind a queue of 100 ms that its other messages bypass. 0 for no limit.
  bool replays_old_segments = false;
  Duration clock_error{};
  bool overstates_capacity = false;  // It also conceals its viewers' reports of loss and corruption.
  bool claims_backlog = false;       // As the reason for sending no media.
  bool announces_future_parts = false;
  bool resets_connections = false;
  SegmentNumber edge_lead = 0;     // Added to the edge that viewers are told.
  bool claims_corruption = false;  // As after false reports.
  CorruptionFlags false_corruption_flags;
  Duration live_delay = 4s;  // At 2 s, viewers fetch early and have little slack.
};

inline void PrintTo(const Lie& lie, std::ostream* stream) { *stream << lie.name; }

inline std::string format_faults(const Lie& lie) {
  if (lie.fault_keys.empty()) return "";
  return fmt::format("faults = [{{at_s = {}, target = 'liar', {}}}]", kLieTime / 1s, lie.fault_keys);
}

struct Observations {
  std::map<std::int64_t, std::int64_t> packet_counts;  // What viewers fetched from the liar, by period index.
  std::map<std::pair<SegmentNumber, int>, PartPointer> first_sent_parts;  // The publisher sends each part first.
  int spread_part_count = 0;
  Duration max_honest_clock_error{};
};

// Rewrites the output of a production seeder, with the keys that every seeder has.
class LyingSeeder : public WrappedNode {
 public:
  LyingSeeder(const NodeContext& context, NodeOutput& output, Lie lie, Observations* observations)
      : WrappedNode(context, output), lie_(std::move(lie)), observations_(*observations) {}

  void receive_datagram(TimePoint now, const Datagram& datagram) override {
    if (const std::optional<Hello> hello = decode_message<Hello>(datagram.payload)) {
      clients_[datagram.source].handshake_key = derive_handshake_key(derive_credential(key_, hello->claims));
    } else if (const std::optional<Request> request = decode_message<Request>(datagram.payload)) {
      if (lie_.resets_connections && get_true_time() >= kLieTime) {
        MessageBuffer buffer;
        return WrappedNode::send_burst({datagram.source, {}, encode_message(Reset{request->connection_id}, buffer)});
      }
      Client& client = clients_[datagram.source];
      client.desired_rate = request->desired_rate;
      if (const std::optional<ConnectionOpening>& opening = request->opening) {
        client.connection_key =
            derive_connection_key(derive_credential(key_, opening->claims), opening->nonce, request->connection_id);
      }
    }
    WrappedNode::receive_datagram(now, datagram);
  }

  void send_burst(const Burst& burst) override {
    std::vector<PacketSelection> selections(burst.selections.begin(), burst.selections.end());
    for (const PacketSelection& selection : selections) record_selection(burst.destination, selection);
    if (get_true_time() < kLieTime) return WrappedNode::send_burst(burst);
    for (PacketSelection& selection : selections) {
      selection.packets &= ~lie_.withheld_packets;
      if (lie_.media_packet_rate > 0) selection.packets = limit_packets(selection.packets);
      if (lie_.replays_old_segments) selection.part = old_part_.get();
    }
    MessageBuffer buffer;
    WrappedNode::send_burst({burst.destination, selections, falsify_message(burst, buffer)});
  }

 private:
  struct Client {
    MessageKey handshake_key{};
    MessageKey connection_key{};
    DataRate desired_rate;
  };

  void record_selection(const Endpoint& destination, const PacketSelection& selection) {
    if (!old_part_ && selection.part->get_packet_count() == kPacketsPerPart) {
      old_part_ = selection.part->shared_from_this();
    }
    if (!get_context().world.get_viewers().contains_node(find_simulated_node(destination))) return;
    observations_.packet_counts[get_true_time() / kPeriod] += std::popcount(selection.packets);
  }

  PacketMask limit_packets(PacketMask packets) {
    PacketMask remaining = packets;
    for (; remaining != 0 && link_idle_time_ <= get_true_time() + 100ms; remaining &= remaining - 1)
      link_idle_time_ = std::max(link_idle_time_, get_true_time()) + Duration{1s} / lie_.media_packet_rate;
    return packets & ~remaining;
  }

  ByteView falsify_message(const Burst& burst, MessageBuffer& buffer) {
    const Client& client = clients_[burst.destination];
    const DataRate upload_cap = get_context().world.get_node(get_context().index).upload_cap;
    if (std::optional<Status> status = decode_message<Status>(burst.message)) {
      status->clock.time += lie_.clock_error;
      if (lie_.overstates_capacity) {
        status->load = {};
        status->corruption_flags.clear();
        status->committed_rate = client.desired_rate;
        status->burst_rate = upload_cap;
      }
      status->load.is_corrupting |= lie_.claims_corruption;
      if (!lie_.false_corruption_flags.empty()) status->corruption_flags = lie_.false_corruption_flags;
      if (lie_.claims_backlog) {
        status->load = {.utilization = 0.9F, .is_saturated = true};
        status->backlog = 100ms;
        status->burst_packet_count = status->burst_job_count = 0;
        status->sent_jobs.clear();
      }
      if (lie_.edge_lead > 0 && !status->omits_edge &&
          get_context().world.get_viewers().contains_node(find_simulated_node(burst.destination))) {
        status->edge.segment += lie_.edge_lead;
        if (status->ingest_record) status->ingest_record->descriptor.segment += lie_.edge_lead;
      }
      if (lie_.announces_future_parts) {
        status->holdings.emplace().partial = {{status->edge.segment, ~PacketMask{0}},
                                              {status->edge.segment + 1, ~PacketMask{0}}};
      }
      return encode_message(*status, client.connection_key, buffer);
    }
    if (std::optional<Welcome> welcome = decode_message<Welcome>(burst.message)) {
      welcome->clock.time += lie_.clock_error;
      welcome->load.is_corrupting |= lie_.claims_corruption;
      if (lie_.overstates_capacity) {
        welcome->load = {};
        welcome->corruption_flags.clear();
        welcome->available_rate = upload_cap;
      }
      return encode_message(*welcome, client.handshake_key, buffer);
    }
    return burst.message;
  }

  Lie lie_;
  Observations& observations_;
  SeederKey key_ = derive_seeder_key(get_context().world.derive_publisher_key());
  std::map<Endpoint, Client> clients_;
  PartPointer old_part_;
  TrueTime link_idle_time_{};
};

}  // namespace braidcast
