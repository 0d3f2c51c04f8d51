// The checker compares each viewer's media with the encoder's, and each report's duration with the gap.
#include "sim/pool_fixture.h"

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

}  // namespace
}  // namespace braidcast
