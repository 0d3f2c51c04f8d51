// The checker compares each viewer's media with the encoder's, and each report's duration with the gap.
#include <gtest/gtest-spi.h>

#include <map>

#include "sim/support/pool_fixture.h"

namespace braidcast {
namespace {

constexpr const char* kStandby = R"(standby = true, site = "east", standby_site = "west")";

Scenario make_site_scenario(const std::string& publisher, const std::string& faults, int seed) {
  return parse_scenario(fmt::format(R"(seed = {}
      duration_s = 24
      stream = {{bitrate_kbps = 1500, keyframe_interval_s = 2}}
      publisher = {{{}}}
      seeders = [{{name = "a", site = "east", count = 3, upload_cap_mbps = 8, rtt_ms = [0, 20]}},
                 {{name = "b", site = "west", count = 6, upload_cap_mbps = 8, rtt_ms = [0, 20]}}]
      viewers = [{{name = "home", count = 6, loss_percent = [0, 10], rtt_ms = [20, 300]}}]
      faults = [{}])",
                                    seed, publisher, faults));
}

SimulationResult simulate_faults(const std::string& publisher, const std::string& faults, int seed = 1) {
  SimulationResult result = simulate_scenario(make_site_scenario(publisher, faults, seed));
  EXPECT_TRUE(check_report(result.report)) << faults << ", seed " << seed;
  return result;
}

std::string format_fault(std::string_view action, std::string_view target, double at_s, double duration_s = 6) {
  return fmt::format(R"({{action = "{}", target = "{}", at_s = {}, duration_s = {}}},)", action, target, at_s,
                     duration_s);
}

// Expects that each viewer reported between `min_duration` and `max_duration` as skipped, and exited at the end.
void expect_reported_duration(const SimulationResult& result, Duration min_duration, Duration max_duration) {
  const NodeRange viewers = result.world.get_viewers();
  for (NodeIndex viewer = viewers.begin; viewer < viewers.end; ++viewer) {
    Duration duration{};
    for (const auto& [time, event] : result.find_events<SkippedEvent>(viewer)) duration += event.duration;
    EXPECT_GE(duration, min_duration);
    EXPECT_LE(duration, max_duration);
    EXPECT_EQ(result.find_events<FinishedEvent>(viewer).size(), 1);
  }
}

TEST(TakeoverTest, FailureOfTheHigherSideOfASplitCostsNothing) {
  const Report report = simulate_scenario(R"(duration_s = 20
      publisher = {standby = true, site = "east", standby_site = "west"}
      seeders = [{name = "near", site = "east", count = 5, upload_cap_mbps = 100},
                 {name = "far", site = "west", count = 5, upload_cap_mbps = 100}]
      viewers = [{name = "home", count = 16, loss_percent = 2, rtt_ms = 60}]
      faults = [{action = "split", target = "west", at_s = 6.4}, {action = "kill", target = "standby", at_s = 11.6}])")
                            .report;
  EXPECT_TRUE(check_report(report));
  EXPECT_EQ(report.total.skipped_segments, 0);
}

TEST(TakeoverTest, SiteThatRestartsDuringASplitRepeatsNoMedia) {
  const Report report = simulate_scenario(R"(duration_s = 28
      publisher = {standby = true, site = "east", standby_site = "west", standby_offset_ms = 300}
      seeders = [{name = "near", site = "east", count = 5, upload_cap_mbps = 100},
                 {name = "far", site = "west", count = 5, upload_cap_mbps = 100}]
      viewers = [{name = "home", count = 16, loss_percent = 2, rtt_ms = 60}]
      faults = [{action = "split", target = "west", at_s = 4.5, duration_s = 15},
                {action = "kill", target = "west", at_s = 4.6, duration_s = 3}])")
                            .report;
  EXPECT_TRUE(check_report(report));
}

TEST(TakeoverTest, LostFeedSplitAndLostSiteCostNothing) {
  for (const auto& [action, target] :
       {std::pair{"lose_feed", "publisher"}, {"split", "east"}, {"split", "west"}, {"kill", "east"}}) {
    for (int seed = 1; seed <= get_seed_count(4); ++seed) {
      SCOPED_TRACE(fmt::format("{} of {}, seed {}", action, target, seed));
      const SimulationResult result =
          simulate_faults(fmt::format("{}, standby_offset_ms = [-300, 300]", kStandby),
                          format_fault(action, target, 8 + std::fmod(0.49 * seed, 2)), seed);
      expect_reported_duration(result, 0s, 0s);
      EXPECT_EQ(result.report.total.skipped_segments, 0);
      EXPECT_EQ(result.report.total.stall_ms, 0);
    }
  }
}

TEST(TakeoverTest, FailuresThatEndBeforeTheirDetectionCostNothing) {
  for (const char* action : {"kill", "lose_feed"}) {
    for (const double duration_s : {0.1, 0.3, 0.6}) {
      expect_reported_duration(simulate_faults(kStandby, format_fault(action, "publisher", 9.35, duration_s)), 0s, 0s);
    }
  }
}

TEST(TakeoverTest, RestartedPublisherDoesNotDisplaceAStandbyThatHasJustTakenOver) {
  for (int seed = 1; seed <= get_seed_count(12); ++seed) {
    expect_reported_duration(simulate_faults(kStandby, format_fault("kill", "publisher", 8.95, 0.01), seed), 0s, 0s);
  }
}

TEST(TakeoverTest, SuccessorsLinkDoesNotDelayItsSecondCommit) {
  const SimulationResult result = simulate_scenario(R"(duration_s = 6
      publisher = {standby = true}
      seeders = [{name = "edge", count = 200, upload_cap_mbps = 400}]
      faults = [{at_s = 3.99, action = "kill", target = "publisher"}])");
  EXPECT_LT(result.find_events<PublishedEvent>(1).at(1).first, 5030ms);
}

// Counts the media packets that arrive before `end_time`, by segment.
class PacketCounter : public WrappedNode {
 public:
  PacketCounter(const NodeContext& context, NodeOutput& output, std::map<SegmentNumber, int>* counts,
                TrueTime end_time = 1h)
      : WrappedNode(context, output), counts_(*counts), end_time_(end_time) {}

  void receive_datagram(TimePoint now, const Datagram& datagram) override {
    if (const auto header = parse_packet_header(datagram.payload); header && get_true_time() < end_time_)
      ++counts_[header->segment];
    WrappedNode::receive_datagram(now, datagram);
  }

 private:
  std::map<SegmentNumber, int>& counts_;
  TrueTime end_time_;
};

SimulationResult simulate_large_pool(std::string_view action) {
  return simulate_scenario(fmt::format(R"(duration_s = 5
      publisher = {{standby = true}}
      seeders = [{{name = "edge", count = 400, upload_cap_mbps = 400, rtt_ms = [0, 10]}}]
      faults = [{}])",
                                       format_fault(action, "publisher", 2.9)));
}

TEST(TakeoverTest, LargePoolDetectsAKillAndSpreadsTheBacklogQuickly) {
  const SimulationResult result = simulate_large_pool("kill");
  const auto [takeover_time, first_segment] = result.find_events<IngestStartedEvent>(1).at(0);
  EXPECT_LT(takeover_time, 2900ms + 500ms);
  int holder_count = 0;
  for (const NodeEvent& event : result.events) {
    const auto* stored = std::get_if<StoredEvent>(&event.event);
    holder_count +=
        stored != nullptr && stored->segment == first_segment.descriptor.segment && event.time < takeover_time + 200ms;
  }
  EXPECT_EQ(holder_count, 400);
}

TEST(TakeoverTest, LargePoolDetectsALostFeedAsQuicklyAsASmallOne) {
  EXPECT_LT(simulate_large_pool("lose_feed").find_events<IngestStartedEvent>(1).at(0).first, 2900ms + 700ms);
}

TEST(TakeoverTest, LargePoolLearnsOfAnEpochBeforeItsFirstCommit) {
  // The seeders that would be fed are the largest, and fail together with the publisher.
  std::map<SegmentNumber, int> packet_counts;
  const SimulationResult result =
      simulate_scenario(R"(duration_s = 4
      publisher = {standby = true, site = "east"}
      seeders = [{name = "large", site = "east", count = 25, upload_cap_mbps = 1000},
                 {name = "edge", count = 250, upload_cap_mbps = 400}]
      faults = [{at_s = 3.05, action = "kill", target = "east"}])",
                        {.wrap_node = wrap_group<PacketCounter>("edge", &packet_counts, 3900ms)});
  const auto [takeover_time, first_segment] = result.find_events<IngestStartedEvent>(1).at(0);
  EXPECT_LT(takeover_time, 3050ms + 600ms);
  EXPECT_GT(packet_counts[first_segment.descriptor.segment] / 250, 4 * kPacketsPerPart);
}

TEST(TakeoverTest, StallOfThePoolCausesNoTakeover) {
  for (const double duration_s : {0.5, 0.8, 1.0}) {
    const std::string faults =
        fmt::format(R"({{action = "pause", target = "a", count = "all", at_s = 8, duration_s = {0}}},
        {{action = "pause", target = "b", count = "all", at_s = 8, duration_s = {0}}})",
                    duration_s);
    EXPECT_TRUE(simulate_faults(kStandby, faults).find_events<IngestStartedEvent>(1).empty()) << faults;
  }
}

TEST(TakeoverTest, ShortOutageCausesNoSwitchToAnIndependentEncoder) {
  const std::string publisher = fmt::format(R"({}, standby_feed = "independent")", kStandby);
  expect_reported_duration(simulate_faults(publisher, format_fault("partition", "publisher", 8.3, 0.45)), 0s, 0s);
}

TEST(TakeoverTest, LossyViewersKeepThePacketsOfIncompleteParts) {
  std::map<SegmentNumber, int> packet_counts;
  const SimulationResult result = simulate_scenario(R"(duration_s = 8
      publisher = {standby = true}
      seeders = [{name = "edge", count = 8, upload_cap_mbps = 100}]
      viewers = [{name = "home", count = 20, loss_percent = 10, rtt_ms = 280, max_skip_ratio = 0}]
      faults = [{at_s = 5.95, action = "kill", target = "publisher"}])",
                                                    {.wrap_node = wrap_group<PacketCounter>("home", &packet_counts)});
  EXPECT_TRUE(check_report(result.report));
  const Commit commit = result.find_events<PublishedEvent>(1).at(0).second.commit;
  EXPECT_LT(packet_counts[commit.descriptor.segment] / 20, compute_packet_count(commit.media_size) / 3);
}

TEST(TakeoverTest, PlannedHandoverNeedsNoDetection) {
  const SimulationResult result = simulate_faults(kStandby, format_fault("stop", "publisher", 8.3));
  EXPECT_EQ(result.find_events<PublishedEvent>(0).back().second.commit.get_end_position(), 9s);
  EXPECT_LT(result.find_events<IngestStartedEvent>(1).at(0).first, 9300ms);
}

TEST(TakeoverTest, StreamThatEndsDuringATakeoverIsPlayedToItsEnd) {
  for (const double at_s : {23.2, 23.6, 23.99}) {
    expect_reported_duration(simulate_faults(kStandby, format_fault("kill", "publisher", at_s, 60)), 0s, 0s);
  }
}

TEST(TakeoverTest, SwitchToAnIndependentEncoderCostsAtMostOneKeyframeInterval) {
  for (int seed = 1; seed <= get_seed_count(6); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const std::string publisher =
        fmt::format(R"({}, standby_feed = "independent", standby_offset_ms = [-300, 300])", kStandby);
    const std::string fault =
        format_fault(seed % 2 == 0 ? "kill" : "lose_feed", "publisher", 8 + std::fmod(0.37 * seed, 2));
    expect_reported_duration(simulate_faults(publisher, fault, seed), 1ms, 2s);
  }
}

TEST(GapReportTest, OutageWithoutAStandbyIsReportedWithItsDuration) {
  for (const char* action : {"kill", "pause", "partition", "lose_feed"}) {
    SCOPED_TRACE(action);
    expect_reported_duration(simulate_faults("input_queue_s = 3", format_fault(action, "publisher", 6.5, 12)), 8s,
                             14100ms);
  }
}

// The checker compares the reports with the gap, whose length depends on the phase.
TEST(GapReportTest, PauseJustAfterARestartDoesNotShortenTheReport) {
  for (const double pause_time_s : {9.66, 9.76, 9.86, 9.96}) {
    const std::string faults =
        format_fault("kill", "publisher", 9.32, 0.21) + format_fault("pause", "publisher", pause_time_s, 2.17);
    expect_reported_duration(simulate_faults("", faults), 3s, 5s);
  }
}

TEST(GapReportTest, ViewerThatIsCutOffAcrossTwoTakeoversReportsAllThatItMissed) {
  const std::string faults = format_fault("kill", "publisher", 6.5, 2) + format_fault("kill", "standby", 14.5) +
                             R"({action = "partition", target = "home", count = "all", at_s = 6, duration_s = 12})";
  expect_reported_duration(simulate_faults(kStandby, faults), 10s, 16s);
}

TEST(GapReportTest, ViewerThatWaitedPlaysOrReportsTheStreamFromItsFirstByte) {
  Scenario scenario = make_pool_scenario(6, 6);
  scenario.stream.live_delay_ms = 2000;
  scenario.viewers = {{.name = "home", .count = 6, .loss_percent = {10, 10}, .rtt_ms = {300, 300}}};
  const SimulationResult result = simulate_scenario(scenario);
  Duration total_duration{};
  for (const NodeEvent& event : result.events) {
    if (const auto* played = std::get_if<PlayedEvent>(&event.event)) total_duration += played->segment.commit.duration;
    if (const auto* skipped = std::get_if<SkippedEvent>(&event.event)) total_duration += skipped->duration;
  }
  EXPECT_EQ(total_duration, 6 * 6s);
}

// The first segments after the restart have lower numbers, which the checker counts against `integrity`.
TEST(GapReportTest, ViewersContinueAfterAllServersRestartWithAClockThatIsBehind) {
  const std::string faults = format_fault("kill", "east", 8.5, 60) + format_fault("kill", "west", 8.5, 1);
  const SimulationResult result =
      simulate_scenario(make_site_scenario(kStandby, faults, 1), {.publisher_clock_leads = {60s, 0s}});
  EXPECT_EQ(result.report.violations.counts[static_cast<std::size_t>(Promise::kDeadline)], 0)
      << format_report_summary(result.report);
  // The restart, the start delay of a standby, a second epoch, and the wait for a keyframe.
  expect_reported_duration(result, 1s, 8100ms);
}

// No running server knows the earlier numbers, and the new publisher's clock is below them.
TEST(GapReportTest, EachViewersNumbersAscendAfterAllServersRestartWithAClockThatIsBehind) {
  const std::string faults = format_fault("kill", "east", 8.5, 60) + format_fault("kill", "west", 8.5, 1) +
                             R"({action = "partition", target = "home", count = "all", at_s = 8.5, duration_s = 7},)";
  const SimulationResult result =
      simulate_scenario(make_site_scenario(kStandby, faults, 1), {.publisher_clock_leads = {60s, 0s}});
  expect_ordered_playback(result);
}

// The predecessor's clock can be ahead by any amount, so no number is above its numbers in all of these histories.
TEST(GapReportTest, NumbersAfterARestartWithoutStateAreTheSameForAnyClockOfThePredecessor) {
  const std::string faults = format_fault("kill", "east", 8.5, 60) + format_fault("kill", "west", 8.5, 1) +
                             R"({action = "partition", target = "home", count = "all", at_s = 8.5, duration_s = 7},)";
  const auto list_segments = [&](Duration clock_lead) {
    return simulate_scenario(make_site_scenario(kStandby, faults, 1), {.publisher_clock_leads = {clock_lead, 0s}})
        .list_published_segments(1, 15s);
  };
  const auto segments = list_segments(0s);
  EXPECT_FALSE(segments.empty());
  EXPECT_EQ(segments, list_segments(60s));
}

TEST(GapReportTest, KnownIssueNumbersDecreaseAfterARestartWithoutStateAndWithAnEarlierClock) {
  const std::string faults = format_fault("kill", "east", 8.5, 60) + format_fault("kill", "west", 8.5, 1) +
                             R"({action = "partition", target = "home", count = "all", at_s = 8.5, duration_s = 7},)";
  const SimulationResult result =
      simulate_scenario(make_site_scenario(kStandby, faults, 1), {.publisher_clock_leads = {60s, 0s}});
  const SegmentNumber last_number = result.list_published_segments(0, 24s).back().first;
  const auto lower_count = std::ranges::count_if(result.list_published_segments(1, 24s),
                                                 [&](const auto& each) { return each.first <= last_number; });
  EXPECT_LE(lower_count, 9);  // The returning viewers raise the epoch.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lower_count, 0), "lower_count");
}

TEST(GapReportTest, RestartOfAllServersIsReportedExactlyAndUnderAscendingNumbers) {
  for (int seed = 1; seed <= get_seed_count(3); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    const double at_s = 8 + seed % 10 * 0.1;
    const std::string faults =
        format_fault("kill", "east", at_s, 60) + format_fault("kill", "west", at_s, 1 + seed % 4);
    const SimulationResult result =
        simulate_scenario(make_site_scenario(kStandby, faults, seed), {.publisher_clock_leads = {60s, 0s}});
    const NodeRange viewers = result.world.get_viewers();
    for (NodeIndex viewer = viewers.begin; viewer < viewers.end; ++viewer) {
      Duration duration{};
      SegmentNumber last_segment = 0;
      for (const auto& [time, event] : result.find_events<PlayedEvent>(viewer))
        duration += event.segment.commit.duration;
      for (const auto& [time, event] : result.find_events<SkippedEvent>(viewer)) {
        duration += event.duration;
        EXPECT_GT(event.segment, std::exchange(last_segment, event.segment));
      }
      EXPECT_NEAR(to_seconds(duration), 24, 0.001);
    }
  }
}

}  // namespace
}  // namespace braidcast
