// A seeder that starts to lie gets no wrong byte played, spreads nothing, and loses 90% of its traffic within 5 s.
#include <fmt/core.h>

#include <bit>
#include <map>

#include "protocol/messages.h"
#include "sim/simulation_fixture.h"

namespace braidcast {
namespace {

constexpr TrueTime kLieTime = 15s;
constexpr Duration kPeriod = 5s;  // Of the traffic measurements, and the time that viewers have to react.
constexpr std::int64_t kLiePeriodIndex = kLieTime / kPeriod;

// What a seeder does from kLieTime on.
struct Lie {
  std::string name;
  std::string fault_keys;
  PacketMask withheld_packets = 0;
  bool replays_old_segments = false;
  Duration clock_error{};
  bool overstates_capacity = false;  // It also conceals its viewers' reports of loss and corruption.
  bool claims_backlog = false;       // As the reason for sending no media.
  bool announces_future_parts = false;
  bool resets_connections = false;
  SegmentNumber edge_lead = 0;     // Added to the edge that viewers are told.
  bool claims_corruption = false;  // As after false reports.
  Duration live_delay = 4s;        // At 2 s, viewers fetch early and have little slack.
};

void PrintTo(const Lie& lie, std::ostream* stream) { *stream << lie.name; }

std::string format_faults(const Lie& lie) {
  if (lie.fault_keys.empty()) return "";
  return fmt::format("faults = [{{at_s = {}, target = 'liar', {}}}]", kLieTime / 1s, lie.fault_keys);
}

struct Observations {
  std::map<std::int64_t, std::int64_t> packet_counts;  // What viewers fetched from the liar, by period index.
  std::map<std::pair<SegmentNumber, int>, PartPointer> first_sent_parts;  // The publisher sends each part first.
  int spread_part_count = 0;
  Duration max_honest_clock_error{};
};

// Records what a publisher or an honest seeder passes on.
class HonestServer : public WrappedNode {
 public:
  HonestServer(const NodeContext& context, NodeOutput& output, Observations* observations)
      : WrappedNode(context, output), observations_(*observations) {}

  void send_burst(const Burst& burst) override {
    for (const PacketSelection& selection : burst.selections) {
      const Part& part = *selection.part;
      const PacketHeader& header = part.get_manifest().header;
      const Part& first =
          *observations_.first_sent_parts.try_emplace({header.segment, header.part_index}, part.shared_from_this())
               .first->second;
      observations_.spread_part_count +=
          &first != &part && !std::ranges::equal(first.get_packets(0, first.get_packet_count()),
                                                 part.get_packets(0, part.get_packet_count()));
    }
    const std::optional<Status> status = decode_message<Status>(burst.message);
    if (status && status->clock.epoch != 0 && get_context().index != 0) {
      const Duration error = status->clock.time.time_since_epoch() - kStreamStartUnixTime - get_true_time();
      observations_.max_honest_clock_error = std::max(observations_.max_honest_clock_error, abs(error));
    }
    WrappedNode::send_burst(burst);
  }

 private:
  Observations& observations_;
};

// Rewrites the output of a production seeder, with the keys that every seeder has.
class LyingSeeder : public WrappedNode {
 public:
  LyingSeeder(const NodeContext& context, NodeOutput& output, Lie lie, Observations* observations)
      : WrappedNode(context, output), lie_(std::move(lie)), observations_(*observations) {}

  void receive_datagram(TimePoint now, const Datagram& datagram) override {
    if (const std::optional<Hello> hello = decode_message<Hello>(datagram.payload)) {
      clients_[datagram.source].handshake_key = derive_handshake_key(derive_credential(key_, hello->claims).secret);
    } else if (const std::optional<Request> request = decode_message<Request>(datagram.payload)) {
      if (lie_.resets_connections && get_true_time() >= kLieTime) {
        MessageBuffer buffer;
        return WrappedNode::send_burst({datagram.source, {}, encode_message(Reset{request->connection_id}, buffer)});
      }
      Client& client = clients_[datagram.source];
      client.desired_rate = request->desired_rate;
      if (const std::optional<ConnectionOpening>& opening = request->opening) {
        client.connection_key = derive_connection_key(derive_credential(key_, opening->claims).secret, opening->nonce,
                                                      request->connection_id);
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
      if (lie_.replays_old_segments) selection.part = old_part_.get();
    }
    MessageBuffer buffer;
    WrappedNode::send_burst({burst.destination, selections, falsify_message(burst, buffer)});
  }

 private:
  struct Client {
    MacKey handshake_key{};
    MacKey connection_key{};
    DataRate desired_rate;
  };

  void record_selection(const Endpoint& destination, const PacketSelection& selection) {
    if (!old_part_ && selection.part->get_packet_count() == kPacketsPerPart) {
      old_part_ = selection.part->shared_from_this();
    }
    if (!get_context().world.get_viewers().contains_node(find_simulated_node(destination))) return;
    observations_.packet_counts[get_true_time() / kPeriod] += std::popcount(selection.packets);
  }

  ByteView falsify_message(const Burst& burst, MessageBuffer& buffer) {
    const Client& client = clients_[burst.destination];
    const DataRate upload_cap = get_context().world.get_node(get_context().index).upload_cap;
    if (std::optional<Status> status = decode_message<Status>(burst.message)) {
      status->clock.time += lie_.clock_error;
      if (lie_.overstates_capacity) {
        status->load = {};
        status->committed_rate = client.desired_rate;
        status->burst_rate = upload_cap;
      }
      status->load.is_corrupting |= lie_.claims_corruption;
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
};

TEST(FalseEdgeTest, CausesNoFalseReportAndNoSkipWhileThePublisherIsPaused) {
  const auto simulate_lead = [](SegmentNumber edge_lead) {
    Observations observations;
    return simulate_scenario(
               R"(duration_s = 35
                  seeders = [{name = "liar", count = 1, upload_cap_mbps = 100},
                             {name = "honest", count = 9, upload_cap_mbps = 50, rtt_ms = [5, 20]}]
                  viewers = [{name = "home", count = 30, join_s = [0, 5], loss_percent = [0, 3], rtt_ms = [20, 200]}]
                  faults = [{at_s = 16, target = "publisher", action = "pause", duration_s = 6}])",
               {.wrap_node = wrap_group<LyingSeeder>("liar", Lie{.edge_lead = edge_lead}, &observations)})
        .report;
  };
  const auto honest_skip_count = simulate_lead(0).total.skipped_segments;
  for (const SegmentNumber edge_lead : {1, 5, 100}) {
    const Report report = simulate_lead(edge_lead);
    EXPECT_TRUE(check_report(report)) << "edge_lead " << edge_lead;
    EXPECT_LE(report.total.skipped_segments, honest_skip_count) << "edge_lead " << edge_lead;
  }
}

TEST(FalseEdgeTest, CausesNoFalseReportWhileOnlyTheLiarIsHeard) {
  Observations observations;
  const Report report = simulate_scenario(
                            R"(duration_s = 35
         seeders = [{name = "liar", count = 1, upload_cap_mbps = 100}, {name = "honest", count = 3, upload_cap_mbps = 100}]
         viewers = [{name = "home", count = 10, join_s = [0, 5], rtt_ms = [20, 200]}]
         faults = [{at_s = 11, target = "honest", count = 3, action = "pause", duration_s = 12},
                   {at_s = 11, target = "publisher", action = "pause", duration_s = 12}])",
                            {.wrap_node = wrap_group<LyingSeeder>("liar", Lie{.edge_lead = 100}, &observations)})
                            .report;
  EXPECT_EQ(report.violations.counts[static_cast<std::size_t>(Promise::kDeadline)], 0) << format_report_summary(report);
}

class LyingSeederTest : public testing::TestWithParam<Lie> {};

TEST_P(LyingSeederTest, CausesNoSkipSpreadsNothingAndLosesItsTraffic) {
  const Lie& lie = GetParam();
  // The liar has the shortest round trip, so that seeders and viewers prefer it.
  const std::string toml_text = fmt::format(
      R"(duration_s = 26
         stream = {{live_delay_ms = {}}}
         seeders = [{{name = "liar", count = 1, upload_cap_mbps = 100}},
                    {{name = "honest", count = 39, upload_cap_mbps = 25, rtt_ms = [5, 20]}}]
         viewers = [{{name = "home", count = 80, join_s = [0, 5], loss_percent = [0, 3], rtt_ms = [20, 200]}}]
         {})",
      lie.live_delay / 1ms, format_faults(lie));
  Observations observations;
  const auto wrap_node = [&](const NodeContext& context, const NodeFactory& create_node, NodeOutput& output) {
    if (context.index == 0) return wrap_group<HonestServer>("publisher", &observations)(context, create_node, output);
    if (context.index == 1) return wrap_group<LyingSeeder>("liar", lie, &observations)(context, create_node, output);
    return wrap_group<HonestServer>("honest", &observations)(context, create_node, output);
  };
  const Report report = simulate_scenario(toml_text, {.wrap_node = wrap_node}).report;

  EXPECT_TRUE(check_report(report));
  EXPECT_GT(report.total.viewer_segments, 1500);
  EXPECT_EQ(report.total.skipped_segments, 0);
  EXPECT_EQ(observations.spread_part_count, 0);
  EXPECT_LT(observations.max_honest_clock_error, 200ms);
  EXPECT_GT(observations.packet_counts[kLiePeriodIndex - 1], 2000);
  // Viewers ignore holdings, so for them that seeder is as good as any.
  if (lie.announces_future_parts) return;
  EXPECT_LE(observations.packet_counts[kLiePeriodIndex + 1], observations.packet_counts[kLiePeriodIndex - 1] / 10);
}

INSTANTIATE_TEST_SUITE_P(
    Lies, LyingSeederTest,
    testing::Values(
        Lie{.name = "CorruptsAll", .fault_keys = "action = 'corrupt', corrupt_percent = 100"},
        Lie{.name = "CorruptsSome", .fault_keys = "action = 'corrupt', corrupt_percent = 5"},
        Lie{.name = "WithholdsAll", .withheld_packets = ~PacketMask{0}},
        Lie{.name = "WithholdsHalf", .withheld_packets = 0x5555'5555'5555'5555},
        Lie{.name = "WithholdsAndClaimsABacklog", .withheld_packets = ~PacketMask{0}, .claims_backlog = true},
        Lie{.name = "ReplaysOldSegments", .replays_old_segments = true},
        Lie{.name = "ClaimsALaterTime", .clock_error = 60s}, Lie{.name = "ClaimsAnEarlierTime", .clock_error = -3s},
        Lie{.name = "AnnouncesAFalseEdge", .edge_lead = 1},
        Lie{.name = "AnnouncesFutureParts", .announces_future_parts = true, .live_delay = 2s},
        Lie{.name = "ResetsEveryConnection", .resets_connections = true, .live_delay = 2s},
        Lie{.name = "DelaysEveryMessage", .fault_keys = "action = 'set_link', rtt_ms = 1500", .live_delay = 2s},
        Lie{.name = "OverstatesCapacity",
            .fault_keys = "action = 'set_link', uplink_mbps = 1",
            .overstates_capacity = true}),
    testing::PrintToStringParamName());

class PersistentLieTest : public testing::TestWithParam<Lie> {};

// Four in five viewers have not used the liar, and its low utilization attracts them once the others have left it.
TEST_P(PersistentLieTest, RegainsNoTrafficFromViewersThatTryIt) {
  constexpr Duration kDuration = 45s;
  const Lie& lie = GetParam();
  Observations observations;
  const Report report = simulate_scenario(fmt::format(R"(duration_s = {}
         seeders = [{{name = "liar", count = 1, upload_cap_mbps = 60}},
                    {{name = "honest", count = 19, upload_cap_mbps = 60, rtt_ms = [5, 20]}}]
         viewers = [{{name = "home", count = 100, join_s = [0, 5], loss_percent = [0, 3], rtt_ms = [20, 200]}}]
         {})",
                                                      kDuration / 1s, format_faults(lie)),
                                          {.wrap_node = wrap_group<LyingSeeder>("liar", lie, &observations)})
                            .report;
  EXPECT_TRUE(check_report(report));
  EXPECT_EQ(report.total.skipped_segments, 0);
  const std::int64_t initial_count = observations.packet_counts[kLiePeriodIndex - 1];
  EXPECT_GT(initial_count, 5000);
  for (std::int64_t index = kLiePeriodIndex + 1; index < kDuration / kPeriod; ++index) {
    EXPECT_LE(observations.packet_counts[index], initial_count / 10) << "period " << index;
  }
}

INSTANTIATE_TEST_SUITE_P(
    Lies, PersistentLieTest,
    testing::Values(
        Lie{.name = "CorruptsRarely", .fault_keys = "action = 'corrupt', corrupt_percent = 0.2"},
        Lie{.name = "ConcealsCorruption",
            .fault_keys = "action = 'corrupt', corrupt_percent = 2",
            .overstates_capacity = true},
        Lie{.name = "WithholdsAQuarter", .withheld_packets = 0x1111'1111'1111'1111, .overstates_capacity = true},
        Lie{.name = "WithholdsAndClaimsABacklog", .withheld_packets = ~PacketMask{0}, .claims_backlog = true},
        Lie{.name = "ReplaysOldSegments", .replays_old_segments = true, .overstates_capacity = true},
        Lie{.name = "ClaimsAnEarlierTime", .clock_error = -3s, .overstates_capacity = true},
        Lie{.name = "OverstatesCapacity",
            .fault_keys = "action = 'set_link', uplink_mbps = 1",
            .overstates_capacity = true}),
    testing::PrintToStringParamName());

TEST(FalseCorruptionReportTest, TakesNoCapacityFromAPoolThatNeedsIt) {
  Observations observations;
  const Report report =
      simulate_scenario(
          R"(duration_s = 35
         seeders = [{name = "accused", count = 4, upload_cap_mbps = 40}, {name = "other", count = 4, upload_cap_mbps = 40}]
         viewers = [{name = "early", count = 40, join_s = [0, 5], loss_percent = [0, 3], rtt_ms = [20, 200]},
                    {name = "late", count = 15, join_s = [20, 25], loss_percent = [0, 3], rtt_ms = [20, 200]}])",
          {.wrap_node = wrap_group<LyingSeeder>("accused", Lie{.claims_corruption = true}, &observations)})
          .report;
  EXPECT_TRUE(check_report(report));
  EXPECT_EQ(report.total.skipped_segments, 0);
}

}  // namespace
}  // namespace braidcast
