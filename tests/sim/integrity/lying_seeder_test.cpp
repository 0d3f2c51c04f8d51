// A seeder that starts to lie gets no wrong byte played, spreads nothing, and loses 90% of its traffic within 5 s.
#include "sim/support/lying_seeder.h"

namespace braidcast {
namespace {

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

// No skip, over `min_initial_count` packets before the lie, and at most a tenth of them in every later period.
void expect_lasting_traffic_loss(const Report& report, Observations& observations, std::int64_t min_initial_count,
                                 Duration duration) {
  EXPECT_TRUE(check_report(report));
  EXPECT_EQ(report.total.skipped_segments, 0);
  const std::int64_t initial_count = observations.packet_counts[kLiePeriodIndex - 1];
  EXPECT_GT(initial_count, min_initial_count);
  for (std::int64_t index = kLiePeriodIndex + 1; index < duration / kPeriod; ++index) {
    EXPECT_LE(observations.packet_counts[index], initial_count / 10) << "period " << index;
  }
}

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
  expect_lasting_traffic_loss(report, observations, 5000, kDuration);
}

INSTANTIATE_TEST_SUITE_P(
    Lies, PersistentLieTest,
    testing::Values(
        Lie{.name = "CorruptsRarely", .fault_keys = "action = 'corrupt', corrupt_percent = 0.2"},
        Lie{.name = "ConcealsCorruption",
            .fault_keys = "action = 'corrupt', corrupt_percent = 2",
            .overstates_capacity = true},
        Lie{.name = "ConcealsRareCorruption",
            .fault_keys = "action = 'corrupt', corrupt_percent = 0.1",
            .overstates_capacity = true},
        Lie{.name = "WithholdsAQuarter", .withheld_packets = 0x1111'1111'1111'1111, .overstates_capacity = true},
        Lie{.name = "WithholdsAndClaimsABacklog", .withheld_packets = ~PacketMask{0}, .claims_backlog = true},
        Lie{.name = "ReplaysOldSegments", .replays_old_segments = true, .overstates_capacity = true},
        Lie{.name = "ClaimsAnEarlierTime", .clock_error = -3s, .overstates_capacity = true},
        Lie{.name = "OverstatesCapacity",
            .fault_keys = "action = 'set_link', uplink_mbps = 1",
            .overstates_capacity = true}),
    testing::PrintToStringParamName());

class SmallPoolLieTest : public testing::TestWithParam<Lie> {};

// With four seeders, viewers have no replacement for the liar.
TEST_P(SmallPoolLieTest, KeepsUnderATenthOfItsTraffic) {
  constexpr Duration kDuration = 60s;
  const Lie& lie = GetParam();
  for (const int seeder_count : {4, 8}) {
    SCOPED_TRACE(fmt::format("seeder_count={}", seeder_count));
    Observations observations;
    const Report report = simulate_scenario(fmt::format(R"(duration_s = {}
           seeders = [{{name = "liar", count = 1, upload_cap_mbps = 100}},
                      {{name = "honest", count = {}, upload_cap_mbps = 100, rtt_ms = [5, 20]}}]
           viewers = [{{name = "home", count = 21, join_s = [0, 5], loss_percent = [0, 3], rtt_ms = [20, 200]}}]
           {})",
                                                        kDuration / 1s, seeder_count - 1, format_faults(lie)),
                                            {.wrap_node = wrap_group<LyingSeeder>("liar", lie, &observations)})
                              .report;
    expect_lasting_traffic_loss(report, observations, 3000, kDuration);
  }
}

INSTANTIATE_TEST_SUITE_P(
    Lies, SmallPoolLieTest,
    testing::Values(
        Lie{.name = "ConcealsCorruption",
            .fault_keys = "action = 'corrupt', corrupt_percent = 0.5",
            .overstates_capacity = true},
        Lie{.name = "WithholdsAQuarter", .withheld_packets = 0x1111'1111'1111'1111, .overstates_capacity = true},
        Lie{.name = "WithholdsAndClaimsABacklog", .withheld_packets = ~PacketMask{0}, .claims_backlog = true},
        Lie{.name = "CarriesOnlySmallBursts", .media_packet_rate = 50, .overstates_capacity = true}),
    testing::PrintToStringParamName());

// It withholds 6 of 64 packets, which is within the noise of the threshold for distrust.
TEST(MarginalLieTest, KeepsUnderATenthOfItsTrafficOnAverageAfterTenSeconds) {
  Observations observations;
  const Lie lie{.withheld_packets = 0x0401'0040'1004'0100, .overstates_capacity = true};
  Scenario scenario = parse_scenario(R"(duration_s = 35
      seeders = [{name = "liar", count = 1, upload_cap_mbps = 100},
                 {name = "honest", count = 7, upload_cap_mbps = 100, rtt_ms = [5, 20]}]
      viewers = [{name = "home", count = 21, join_s = [0, 5], loss_percent = [0, 10], rtt_ms = [20, 200]}])");
  for (scenario.seed = 1; scenario.seed <= 3; ++scenario.seed)
    simulate_scenario(scenario, {.wrap_node = wrap_group<LyingSeeder>("liar", lie, &observations)});
  auto& counts = observations.packet_counts;
  EXPECT_LT((counts[kLiePeriodIndex + 2] + counts[kLiePeriodIndex + 3]) / 2, counts[kLiePeriodIndex - 1] / 10);
}

// The link carries four small bursts a second without loss. Only a full burst shows that it cannot carry a share.
TEST(SenderTrialTest, EndsAfterAboutOneBurstIfTheLinkCarriesOnlySmallBursts) {
  constexpr TrueTime kTrialTime = kLieTime + kPeriod;
  Observations observations;
  const Lie lie{.media_packet_rate = 50, .overstates_capacity = true};
  const SimulationResult result = simulate_scenario(R"(duration_s = 45
         seeders = [{name = "liar", count = 1, upload_cap_mbps = 60},
                    {name = "honest", count = 19, upload_cap_mbps = 60, rtt_ms = [5, 20]}]
         viewers = [{name = "home", count = 100, join_s = [0, 5], loss_percent = [0, 3], rtt_ms = [20, 200]}])",
                                                    {.wrap_node = wrap_group<LyingSeeder>("liar", lie, &observations)});
  const auto trial_count = std::ranges::count_if(result.events, [&](const NodeEvent& event) {
    const auto* change = std::get_if<SenderEvent>(&event.event);
    return event.time >= kTrialTime && change != nullptr && change->is_added &&
           find_simulated_node(change->sender) == 1;
  });
  std::int64_t packet_count = 0;
  for (const auto& [index, count] : observations.packet_counts)
    packet_count += index >= kTrialTime / kPeriod ? count : 0;
  ASSERT_GT(trial_count, 10);
  EXPECT_LT(packet_count / trial_count, 25);
}

CorruptionFlags accuse_seeders(NodeIndex first_node, NodeIndex end_node) {
  CorruptionFlags corruption_flags;
  for (NodeIndex node = first_node; node < end_node; ++node)
    corruption_flags.push_back(compute_seeder_tag(make_simulated_endpoint(node)));
  return corruption_flags;
}

TEST(FalseCorruptionFlagTest, OneSeedersCorruptionFlagsMoveNoViewer) {
  const auto count_sender_changes = [](const CorruptionFlags& corruption_flags) {
    Observations observations;
    const SimulationResult result = simulate_scenario(
        R"(duration_s = 30
           seeders = [{name = "liar", count = 1, upload_cap_mbps = 60}, {name = "honest", count = 11, upload_cap_mbps = 60}]
           viewers = [{name = "home", count = 30, join_s = [0, 5], rtt_ms = [20, 200]}])",
        {.wrap_node = wrap_group<LyingSeeder>("liar", Lie{.false_corruption_flags = corruption_flags}, &observations)});
    return std::ranges::count_if(
        result.events, [](const NodeEvent& event) { return std::holds_alternative<SenderEvent>(event.event); });
  };
  EXPECT_EQ(count_sender_changes(accuse_seeders(2, 6)), count_sender_changes(accuse_seeders(100, 104)));
}

// All seeders state corruption flags on more of them than a publisher would, and one that is not accused fails.
TEST(FalseCorruptionFlagTest, TakesNoCapacityFromAPoolThatNeedsIt) {
  Observations observations;
  const Report report = simulate_scenario(
                            R"(duration_s = 40
         seeders = [{name = "edge", count = 8, upload_cap_mbps = 40}, {name = "failing", count = 1, upload_cap_mbps = 40}]
         viewers = [{name = "early", count = 40, join_s = [0, 5], loss_percent = [0, 3], rtt_ms = [20, 200]},
                    {name = "late", count = 15, join_s = [20, 25], loss_percent = [0, 3], rtt_ms = [20, 200]}]
         faults = [{at_s = 30.4, target = "failing", action = "kill"}])",
                            {.wrap_node = wrap_group<LyingSeeder>(
                                 "edge", Lie{.false_corruption_flags = accuse_seeders(1, 5)}, &observations)})
                            .report;
  EXPECT_TRUE(check_report(report));
  EXPECT_EQ(report.total.skipped_segments, 0);
  EXPECT_GT(report.total.viewer_segments, 1700);
}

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
