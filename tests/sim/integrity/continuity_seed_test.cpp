// Scenarios of `bench/search_scenarios.py --ranges continuity` and `copies`, which need the rules for an unknown lag.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

void expect_true_reports(std::string_view scenario_text) {
  const Report report = simulate_scenario(scenario_text).report;
  for (const std::string key :
       {"defects/repetitions", "defects/false_bounds", "defects/unreported_losses", "ambiguous_defect_count"})
    EXPECT_EQ(report.diagnostics.at("continuity/" + key), 0) << key << scenario_text;
  EXPECT_GT(report.total.viewer_segments, report.total.skipped_segments);
}

TEST(ContinuitySeedTest, NoUndeclaredDelayRepeatsALoop) {
  for (const double period_s : {0.5, 2.0, 12.0}) {
    for (const int offset_ms : {-12'000, -2200, 2200, 6000, 12'000}) {
      expect_true_reports(fmt::format(R"(
        duration_s = 44
        stream = {{bitrate_kbps = 100}}
        publisher = {{standby = true, standby_offset_ms = {}}}
        encoder = [{{action = "loop", at_s = 0, duration_s = 44, period_s = {}}}]
        seeders = [{{name = "edge", count = 3, upload_cap_mbps = 50}}]
        viewers = [{{name = "home", count = 1}}]
        faults = [{{at_s = 27.5, action = "kill", target = "active_publisher"}}])",
                                      offset_ms, period_s));
    }
  }
}

TEST(ContinuitySeedTest, LateCopyOfALoopThatOnlyTimestampsHaveShownRepeatsNothing) {
  constexpr std::string_view kText = R"(
    seed = 2134
    duration_s = 12
    stream = {bitrate_kbps = 300, keyframe_interval_s = 2}
    publisher = {site = "east", keeps_state = true, standby = true, standby_site = "east", standby_offset_ms = 4218}
    encoder = [{action = "loop", at_s = 3, duration_s = 13, period_s = 4}]
    seeders = [{name = "edge", site = "east", count = 6, upload_cap_mbps = 50}]
    viewers = [{name = "home", count = 1}]
    faults = [{at_s = 7.06, duration_s = 1.76, action = "kill", target = "east", count = "all"}]
  )";
  expect_true_reports(kText);
}

TEST(ContinuitySeedTest, FillerThatMatchesJustBeforeAnOutageOfBothFeedsHasTrueBounds) {
  constexpr std::string_view kText = R"(
    seed = 920521
    duration_s = 22
    stream = {bitrate_kbps = 300}
    publisher = {standby = true, standby_offset_ms = 155}
    encoder = [{action = "filler", at_s = 0, duration_s = 22}]
    seeders = [{name = "edge", count = 6, upload_cap_mbps = 50}]
    viewers = [{name = "home", count = 1}]
    faults = [
      {at_s = 15.14, duration_s = 10.58, action = "lose_feed", target = "publisher"},
      {at_s = 15.14, duration_s = 1.05, action = "lose_feed", target = "standby"},
    ]
  )";
  expect_true_reports(kText);
}

TEST(ContinuitySeedTest, LateCopyWithoutADateIsNoSkipOfThePlayedMedia) {
  constexpr std::string_view kText = R"(
    seed = 910641
    duration_s = 22
    stream = {bitrate_kbps = 300, size_variation = 0.3}
    publisher = {site = "east", keeps_state = true, standby = true, standby_site = "west", standby_offset_ms = 5167}
    encoder = [{action = "stall", at_s = 1, duration_s = 0.47}]
    seeders = [
      {name = "east_edge", site = "east", count = 3, upload_cap_mbps = 50, rtt_ms = [0, 20]},
      {name = "west_edge", site = "west", count = 3, upload_cap_mbps = 50, rtt_ms = [0, 20]},
    ]
    viewers = [{name = "home", count = 3, loss_percent = [0, 3], rtt_ms = [20, 150]}]
    faults = [
      {at_s = 0.98, duration_s = 11.62, action = "split", target = "west"},
      {at_s = 6.39, duration_s = 0.42, action = "kill", target = "east", count = "all"},
      {at_s = 6.39, duration_s = 0.42, action = "kill", target = "west", count = "all"},
      {at_s = 6.9, duration_s = 1.47, action = "kill", target = "east_edge", count = "all"},
      {at_s = 6.9, duration_s = 1.47, action = "kill", target = "west_edge", count = "all"},
    ]
  )";
  EXPECT_EQ(simulate_scenario(kText).report.diagnostics.at("continuity/defects/wrong_skip_sums"), 0);
}

TEST(ContinuitySeedTest, LateRtpCopyOfALoopRepeatsNothingAfterARestartOfAllServers) {
  constexpr std::string_view kText = R"(
    seed = 930591
    duration_s = 31
    stream = {bitrate_kbps = 300}
    encoder = [{action = "loop", at_s = 23, duration_s = 8, period_s = 4}]
    seeders = [{name = "edge", site = "east", count = 6, upload_cap_mbps = 50}]
    viewers = [{name = "home", count = 1}]
    faults = [{at_s = 28.65, duration_s = 1.42, action = "kill", target = "east", count = "all"}]
    [publisher]
    site = "east"
    keeps_state = true
    standby = true
    standby_site = "east"
    standby_offset_ms = -10500
    feed_transport = "rtp"
  )";
  expect_true_reports(kText);
}

TEST(ContinuitySeedTest, EarlyCopyAfterAnEncoderRestartHasTrueBounds) {
  constexpr std::string_view kText = R"(
    seed = 930944
    duration_s = 45
    stream = {bitrate_kbps = 300, keyframe_interval_s = 2}
    publisher = {standby = true, standby_offset_ms = 9967}
    encoder = [{action = "stall", at_s = 28.66, duration_s = 1.87}, {action = "restart", at_s = 33.02, duration_s = 1.12}]
    seeders = [{name = "edge", count = 6, upload_cap_mbps = 50}]
    viewers = [{name = "home", count = 1}]
    faults = [{at_s = 27.68, duration_s = 6.32, action = "kill", target = "active_publisher"}]
  )";
  expect_true_reports(kText);
}

TEST(ContinuitySeedTest, LateStandbyReportsNoSkipAtAnEndJustAfterARestartOfAllServers) {
  constexpr std::string_view kText = R"(
    seed = 930240
    duration_s = 34
    stream = {bitrate_kbps = 300, size_variation = 0.3}
    publisher = {site = "east", input_queue_s = 8, standby = true, standby_site = "east", standby_offset_ms = 2117}
    seeders = [{name = "edge", site = "east", count = 6, upload_cap_mbps = 50}]
    viewers = [{name = "home", count = 1}]
    faults = [
      {at_s = 13.92, duration_s = 5.63, action = "partition", target = "active_publisher"},
      {at_s = 19.83, duration_s = 13.04, action = "kill", target = "east", count = "all"},
    ]
  )";
  expect_true_reports(kText);
  EXPECT_EQ(simulate_scenario(kText).report.diagnostics.at("continuity/defects/wrong_skip_sums"), 0);
}

// The restarted standby is 3 s early, and matches the next iteration before any commit has repeated.
TEST(ContinuitySeedTest, EarlyCopyThatMatchesInAFirstIterationRepeatsNothing) {
  constexpr std::string_view kText = R"(
    seed = 940376
    duration_s = 48
    stream = {bitrate_kbps = 300}
    publisher = {site = "east", standby = true, standby_site = "west", standby_offset_ms = -2985}
    encoder = [{action = "loop", at_s = 26, duration_s = 22, period_s = 5}]
    seeders = [
      {name = "east_edge", site = "east", count = 3, upload_cap_mbps = 50},
      {name = "west_edge", site = "west", count = 3, upload_cap_mbps = 50},
    ]
    viewers = [{name = "home", count = 1}]
    faults = [
      {at_s = 27.28, duration_s = 2.79, action = "kill", target = "active_publisher"},
      {at_s = 34.49, duration_s = 4.13, action = "split", target = "west"},
    ]
  )";
  expect_true_reports(kText);
}

// The standby is one iteration early, so only the timestamp jump in its own input shows the loop.
TEST(ContinuitySeedTest, EarlyCopyThatHasSeenATimestampJumpReportsItsOmission) {
  expect_true_reports(R"(
    duration_s = 30
    stream = {bitrate_kbps = 300}
    publisher = {standby = true, standby_offset_ms = -5000}
    encoder = [{action = "loop", at_s = 10, duration_s = 20, period_s = 5}]
    seeders = [{name = "edge", count = 6, upload_cap_mbps = 50}]
    viewers = [{name = "home", count = 1}]
    faults = [
      {at_s = 3.5, duration_s = 9.2, action = "kill", target = "standby"},
      {at_s = 17.5, action = "kill", target = "publisher"},
    ])");
}

// The primary restarts after the loop or the still picture has ended, so its first commit has regular timestamps.
TEST(ContinuitySeedTest, LateCopyRepeatsNothingThatPrecedesTheInputOfARestartedPrimary) {
  for (const char* period : {R"(action = "loop", period_s = 1)", R"(action = "still")"}) {
    expect_true_reports(fmt::format(R"(
      seed = 950062
      duration_s = 12
      stream = {{bitrate_kbps = 300, size_variation = 0.3}}
      publisher = {{site = "east", keeps_state = true, standby = true, standby_site = "east", standby_offset_ms = 8252}}
      encoder = [{{{}, at_s = 1, duration_s = 6}}]
      seeders = [{{name = "edge", site = "east", count = 6, upload_cap_mbps = 50}}]
      viewers = [{{name = "home", count = 1}}]
      faults = [{{at_s = 1.58, duration_s = 9.26, action = "kill", target = "east", count = "all"}}])",
                                    period));
  }
}

// The primary has restarted within an iteration, so its few commits have regular timestamps.
TEST(ContinuitySeedTest, LateCopyOfALoopRepeatsNothingOfAShortRun) {
  expect_true_reports(R"(
    seed = 963600
    duration_s = 41
    stream = {bitrate_kbps = 300}
    publisher = {site = "east", standby = true, standby_site = "east", feed_transport = "udp", standby_offset_ms = 2106}
    encoder = [{action = "loop", at_s = 18, duration_s = 23, period_s = 1}]
    seeders = [{name = "edge", site = "east", count = 6, upload_cap_mbps = 50}]
    viewers = [{name = "home", count = 1}]
    faults = [
      {at_s = 28.19, duration_s = 0.45, action = "kill", target = "east", count = "all"},
      {at_s = 29.79, duration_s = 2.53, action = "stop", target = "active_publisher"},
    ])");
}

// The two inputs begin with equal bytes, 13 s apart.
TEST(ContinuitySeedTest, EqualFirstBytesOfALoopProveNoLock) {
  expect_true_reports(R"(
    seed = 964931
    duration_s = 24
    stream = {bitrate_kbps = 300, keyframe_interval_s = 2}
    publisher = {site = "east", input_queue_s = 8, standby = true, standby_site = "east", standby_offset_ms = 11952}
    encoder = [{action = "loop", at_s = 0, duration_s = 24, period_s = 0.25}]
    seeders = [{name = "edge", site = "east", count = 6, upload_cap_mbps = 50}]
    viewers = [{name = "home", count = 1}]
    faults = [
      {at_s = 8.46, duration_s = 5.53, action = "kill", target = "active_publisher"},
      {at_s = 9.8, duration_s = 5.29, action = "kill", target = "east", count = "all"},
    ])");
}

// The late primary's pipe ends before it reaches the timestamps of its checkpoint, so it has compared nothing.
TEST(ContinuitySeedTest, InputThatEndsBeforeItsCheckpointRepeatsNothingOfTheOtherSideOfASplit) {
  expect_true_reports(R"(
    seed = 963108
    duration_s = 12
    stream = {bitrate_kbps = 300, keyframe_interval_s = 2}
    publisher = {site = "east", keeps_state = true, standby = true, standby_site = "west", standby_offset_ms = -3186}
    encoder = [{action = "loop", at_s = 0, duration_s = 12, period_s = 7}]
    seeders = [
      {name = "east_edge", site = "east", count = 3, upload_cap_mbps = 50, rtt_ms = [0, 20]},
      {name = "west_edge", site = "west", count = 3, upload_cap_mbps = 50, rtt_ms = [0, 20]},
    ]
    viewers = [{name = "home", count = 6, rtt_ms = [20, 150]}]
    faults = [
      {at_s = 7.01, duration_s = 3.74, action = "split", target = "west"},
      {at_s = 10.27, duration_s = 0.24, action = "kill", target = "east", count = "all"},
      {at_s = 10.27, duration_s = 0.24, action = "kill", target = "west", count = "all"},
    ])");
}

TEST(ContinuitySeedTest, LateCopyOfAStillPictureRepeatsNothingAfterAConcurrentStart) {
  expect_true_reports(R"(
    seed = 961351
    duration_s = 24
    stream = {bitrate_kbps = 300, size_variation = 0.3}
    publisher = {site = "east", input_queue_s = 8, standby = true, standby_site = "west", standby_offset_ms = 10416}
    encoder = [{action = "still", at_s = 4, duration_s = 9}, {action = "stall", at_s = 6.08, duration_s = 6.02}]
    seeders = [
      {name = "east_edge", site = "east", count = 3, upload_cap_mbps = 50, rtt_ms = [0, 20]},
      {name = "west_edge", site = "west", count = 3, upload_cap_mbps = 50, rtt_ms = [0, 20]},
    ]
    viewers = [
      {name = "home", count = 3, loss_percent = [0, 3], rtt_ms = [20, 150]},
      {name = "late", count = 1, join_s = [0, 21.16], rtt_ms = 40, expects_refusals = true},
    ]
    faults = [
      {at_s = 10.71, duration_s = 0.32, action = "kill", target = "east", count = "all"},
      {at_s = 10.71, duration_s = 0.32, action = "kill", target = "west", count = "all"},
      {at_s = 13.59, duration_s = 1.36, action = "split", target = "west"},
    ])");
}

TEST(ContinuitySeedTest, FeedsThatReturnTogetherAfterARestartAreNoCommonStart) {
  expect_true_reports(R"(
    seed = 965803
    duration_s = 15
    stream = {bitrate_kbps = 300, size_variation = 0.3}
    publisher = {standby = true, feed_transport = "rtp", standby_offset_ms = -9528}
    encoder = [{action = "filler", at_s = 0, duration_s = 22}]
    seeders = [{name = "edge", count = 6, upload_cap_mbps = 50, rtt_ms = [0, 20]}]
    viewers = [{name = "home", count = 1}]
    faults = [
      {at_s = 11.66, duration_s = 2.47, action = "lose_feed", target = "publisher"},
      {at_s = 11.66, duration_s = 1.49, action = "lose_feed", target = "standby"},
      {at_s = 12.06, duration_s = 0.42, action = "kill", target = "publisher"},
      {at_s = 12.06, duration_s = 0.35, action = "kill", target = "standby"},
    ])");
}

TEST(ContinuitySeedTest, EarlyCopyThatBeginsAfterAnUnseenEncoderRestartHasTrueBounds) {
  expect_true_reports(R"(
    seed = 965730
    duration_s = 22
    stream = {bitrate_kbps = 300}
    publisher = {standby = true, standby_offset_ms = 11342}
    encoder = [{action = "restart", at_s = 1, duration_s = 1.03}]
    seeders = [{name = "edge", count = 6, upload_cap_mbps = 50}]
    viewers = [{name = "home", count = 1}]
    faults = [{at_s = 0.58, duration_s = 12.3, action = "kill", target = "publisher"}])");
}

// The late primary's checkpoint is its own commit, and the viewer has played the early standby's side of the split.
TEST(ContinuitySeedTest, RestartOnOneFlowRepeatsNothingOfTheOtherSideOfASplit) {
  constexpr std::string_view kText = R"(
    seed = 970738
    duration_s = 29
    stream = {bitrate_kbps = 300, size_variation = 0, keyframe_interval_s = 1}
    encoder = [
      {action = "loop", at_s = 0, duration_s = 18, period_s = 0.2},
      {action = "stall", at_s = 5.91, duration_s = 0.71},
    ]
    seeders = [
      {name = "east_edge", site = "east", count = 3, upload_cap_mbps = 50, rtt_ms = [0, 20]},
      {name = "west_edge", site = "west", count = 3, upload_cap_mbps = 50, rtt_ms = [0, 20]},
    ]
    viewers = [{name = "home", count = 3, loss_percent = [0, 3], rtt_ms = [20, 150]}]
    faults = [
      {at_s = 11.03, duration_s = 13.14, action = "split", target = "west"},
      {at_s = 12.98, duration_s = 1.7, action = "kill", target = "east_edge", count = "all"},
      {at_s = 12.98, duration_s = 1.7, action = "kill", target = "west_edge", count = "all"},
      {at_s = 24.92, duration_s = 3.09, action = "kill", target = "east", count = "all"},
      {at_s = 24.92, duration_s = 3.09, action = "kill", target = "west", count = "all"},
    ]
    [publisher]
    site = "east"
    input_queue_s = 0
    keeps_state = true
    standby = true
    standby_site = "west"
    standby_offset_ms = -10953
    feed_transport = "rtp"
  )";
  expect_true_reports(kText);
}

TEST(ContinuitySeedTest, LateRtpCopyOfAStillPictureContinuesACheckpointExactly) {
  const Report report = simulate_scenario(R"(
    seed = 950390
    duration_s = 23
    stream = {bitrate_kbps = 300}
    encoder = [{action = "still", at_s = 1, duration_s = 14}]
    seeders = [{name = "edge", site = "east", count = 6, upload_cap_mbps = 50}]
    viewers = [{name = "home", count = 1}]
    faults = [{at_s = 10.52, duration_s = 3.62, action = "kill", target = "east", count = "all"}]
    [publisher]
    site = "east"
    keeps_state = true
    declares_feed_delay = true
    standby = true
    standby_site = "east"
    standby_offset_ms = -9857
    feed_transport = "rtp")")
                            .report;
  EXPECT_TRUE(check_report(report));
  EXPECT_EQ(report.total.skipped_segments, 0);
}

// The late primary begins a timeline that nothing relates to the played one, until the early standby takes over.
TEST(ContinuitySeedTest, SkipsThatExceedALaterBoundAreMarkedAsEstimates) {
  constexpr std::string_view kText = R"(
    seed = 950863
    duration_s = 20
    stream = {bitrate_kbps = 300, keyframe_interval_s = 2}
    publisher = {site = "east", standby = true, standby_site = "east", feed_transport = "rtp", standby_offset_ms = -1909}
    encoder = [{action = "loop", at_s = 0, duration_s = 20, period_s = 4}]
    seeders = [{name = "edge", site = "east", count = 6, upload_cap_mbps = 50}]
    viewers = [{name = "home", count = 1}]
    faults = [
      {at_s = 8.8, duration_s = 0.88, action = "kill", target = "east", count = "all"},
      {at_s = 13.6, duration_s = 3.3, action = "pause", target = "active_publisher"},
    ]
  )";
  expect_true_reports(kText);
  const SimulationResult result = simulate_scenario(kText);
  const NodeIndex viewer = result.world.get_viewers().begin;
  Duration total_duration{};
  Duration unmarked_duration{};
  for (const auto& [time, skip] : result.find_events<SkippedEvent>(viewer)) {
    total_duration += skip.duration;
    if (!skip.is_estimate) unmarked_duration += skip.duration;
  }
  const GapEvent gap = result.find_events<GapEvent>(viewer).at(0).second;
  EXPECT_GT(total_duration, gap.max_duration.value());
  EXPECT_LE(unmarked_duration, gap.min_duration);
}

TEST(ContinuitySeedTest, MatchThatIsStillArrivingDoesNotRefuteItsLag) {
  constexpr std::string_view kText = R"(
    seed = 940310
    duration_s = 19
    stream = {bitrate_kbps = 300}
    publisher = {site = "east", standby = true, standby_site = "east", standby_offset_ms = 4849}
    encoder = [{action = "loop", at_s = 0, duration_s = 19, period_s = 12}]
    seeders = [
      {name = "edge", site = "east", count = 3, upload_cap_mbps = 50},
      {name = "other", site = "east", count = 3, upload_cap_mbps = 50},
    ]
    viewers = [{name = "home", count = 1}]
    faults = [
      {at_s = 6.1, duration_s = 1.28, action = "kill", target = "east", count = "all"},
      {at_s = 12.97, duration_s = 0.57, action = "lose_feed", target = "active_publisher"},
      {at_s = 13.49, duration_s = 4.91, action = "kill", target = "edge", count = "all"},
      {at_s = 13.49, duration_s = 4.91, action = "kill", target = "other", count = "all"},
    ]
  )";
  expect_true_reports(kText);
}

TEST(ContinuitySeedTest, LateCopyFromBeforeAnEncoderRestartRepeatsNothing) {
  constexpr std::string_view kText = R"(
    seed = 900977
    duration_s = 34
    stream = {bitrate_kbps = 300}
    publisher = {site = "east", keeps_state = true, standby = true, standby_site = "east", standby_offset_ms = 2989}
    encoder = [{action = "stall", at_s = 29.29, duration_s = 0.62}, {action = "restart", at_s = 32.48, duration_s = 0.23}]
    seeders = [{name = "edge", site = "east", count = 6, upload_cap_mbps = 50}]
    viewers = [{name = "home", count = 1}]
    faults = [{at_s = 27.89, duration_s = 5.56, action = "kill", target = "east", count = "all"}]
  )";
  expect_true_reports(kText);
}

TEST(ContinuitySeedTest, LateCopyOfALoopRepeatsNothingAtATakeover) {
  constexpr std::string_view kText = R"(
    seed = 30579
    duration_s = 18
    publisher = {standby = true, standby_offset_ms = -5508}
    encoder = [{action = "loop", at_s = 0, duration_s = 9, period_s = 4}]
    seeders = [
      {name = "east_edge", count = 3, upload_cap_mbps = 50},
      {name = "west_edge", count = 3, upload_cap_mbps = 50},
    ]
    viewers = [{name = "home", count = 1}]
    faults = [{at_s = 4.87, action = "lose_feed", target = "active_publisher"}]
  )";
  expect_true_reports(kText);
}

TEST(ContinuitySeedTest, LateCopyOfALoopRepeatsNothingAtTheEndOfTheStream) {
  constexpr std::string_view kText = R"(
    seed = 32085
    duration_s = 12
    stream = {bitrate_kbps = 300, keyframe_interval_s = 2}
    publisher = {standby = true, standby_offset_ms = 10316}
    encoder = [{action = "loop", at_s = 0, duration_s = 11, period_s = 0.5}]
    seeders = [
      {name = "east_edge", count = 3, upload_cap_mbps = 50},
      {name = "west_edge", count = 3, upload_cap_mbps = 50},
    ]
    viewers = [{name = "home", count = 1}]
  )";
  expect_true_reports(kText);
}

TEST(ContinuitySeedTest, LateCopyOfALoopRepeatsNothingAfterARestartOfAllServers) {
  constexpr std::string_view kText = R"(
    seed = 31578
    duration_s = 28
    publisher = {site = "east", standby = true, standby_site = "west", standby_offset_ms = -8612}
    encoder = [{action = "loop", at_s = 0, duration_s = 33, period_s = 14}]
    seeders = [
      {name = "east_edge", site = "east", count = 3, upload_cap_mbps = 50},
      {name = "west_edge", site = "west", count = 3, upload_cap_mbps = 50},
    ]
    viewers = [{name = "home", count = 1}]
    faults = [
      {at_s = 26.6, duration_s = 0.28, action = "kill", target = "east", count = "all"},
      {at_s = 26.6, action = "kill", target = "west", count = "all"},
    ]
  )";
  expect_true_reports(kText);
}

TEST(ContinuitySeedTest, LateCopyOfAStillPictureRepeatsNothingAfterBothPublishersRestart) {
  constexpr std::string_view kText = R"(
    seed = 31305
    duration_s = 13
    publisher = {site = "east", standby = true, standby_site = "west", standby_offset_ms = 5614}
    encoder = [{action = "still", at_s = 0, duration_s = 13}]
    seeders = [
      {name = "east_edge", count = 3, upload_cap_mbps = 50, rtt_ms = [0, 20]},
      {name = "west_edge", count = 3, upload_cap_mbps = 50, rtt_ms = [0, 20]},
    ]
    viewers = [{name = "home", count = 1}]
    faults = [
      {at_s = 5.51, duration_s = 6.49, action = "kill", target = "east", count = "all"},
      {at_s = 5.51, duration_s = 6.49, action = "kill", target = "west", count = "all"},
    ]
  )";
  expect_true_reports(kText);
}

TEST(ContinuitySeedTest, LateCopyOfALoopHasTrueBoundsAfterASplit) {
  constexpr std::string_view kText = R"(
    seed = 31364
    duration_s = 49
    publisher = {standby = true, standby_site = "west", standby_offset_ms = 1191}
    encoder = [{action = "loop", at_s = 0, duration_s = 49, period_s = 12}]
    seeders = [
      {name = "east_edge", count = 3, upload_cap_mbps = 50},
      {name = "west_edge", site = "west", count = 3, upload_cap_mbps = 50},
    ]
    viewers = [{name = "home", count = 1}]
    faults = [
      {at_s = 29.15, duration_s = 1.8, action = "kill", target = "active_publisher"},
      {at_s = 32.99, duration_s = 7.23, action = "split", target = "west"},
    ]
  )";
  expect_true_reports(kText);
}

TEST(ContinuitySeedTest, StallOfALoopHasTrueBoundsAfterASplit) {
  constexpr std::string_view kText = R"(
    seed = 30101
    duration_s = 12
    publisher = {standby = true, standby_site = "west"}
    encoder = [
      {action = "loop", at_s = 0, duration_s = 9, period_s = 0.38},
      {action = "stall", at_s = 5.03, duration_s = 1.1},
    ]
    seeders = [
      {name = "east_edge", count = 3, upload_cap_mbps = 50},
      {name = "west_edge", site = "west", count = 3, upload_cap_mbps = 50},
    ]
    viewers = [{name = "home", count = 1}]
    faults = [
      {at_s = 6.74, duration_s = 1.8, action = "split", target = "west"},
      {at_s = 7.32, duration_s = 0.68, action = "kill", target = "active_publisher"},
    ]
  )";
  expect_true_reports(kText);
}

void expect_no_continuity_defect(std::string_view scenario_text) {
  const Report report = simulate_scenario(scenario_text).report;
  for (const std::string kind :
       {"repetitions", "unreported_losses", "false_bounds", "wide_bounds", "wrong_skip_sums", "needless_breaks"})
    EXPECT_EQ(report.diagnostics.at("continuity/defects/" + kind), 0) << kind;
  EXPECT_GT(report.diagnostics.at("continuity/checked_gap_count"), 0);
}

TEST(ContinuitySeedTest, RestartOnOneFlowTakesNoLoopForAVeryLateCopy) {
  constexpr std::string_view kText = R"(
    seed = 3100005
    duration_s = 30
    encoder = [
      {action = "loop", at_s = 0, duration_s = 30, period_s = 2.8},
    ]
    seeders = [
      {name = "east_edge", count = 3, upload_cap_mbps = 50},
      {name = "west_edge", count = 3, upload_cap_mbps = 50},
    ]
    viewers = [
      {name = "late", count = 1},
    ]
    faults = [
      {at_s = 11.61, duration_s = 9.45, action = "kill", target = "active_publisher"},
    ]
    [publisher]
    feed_transport = "rtp"
  )";
  expect_no_continuity_defect(kText);
}

TEST(ContinuitySeedTest, CommitsFromBeforeAnEncoderRestartDoNotRefuteACopy) {
  constexpr std::string_view kText = R"(
    seed = 3100196
    duration_s = 38
    encoder = [
      {action = "restart", at_s = 8.31, duration_s = 0.45},
    ]
    seeders = [
      {name = "east_edge", count = 3, upload_cap_mbps = 50},
      {name = "west_edge", count = 3, upload_cap_mbps = 50},
    ]
    viewers = [
      {name = "late", count = 1},
    ]
    faults = [
      {at_s = 3.92, duration_s = 3.31, action = "lose_feed", target = "standby"},
      {at_s = 15.88, duration_s = 0.88, action = "stop", target = "publisher"},
      {at_s = 15.88, action = "stop", target = "standby"},
    ]
    [publisher]
    standby = true
    standby_offset_ms = -824
  )";
  expect_no_continuity_defect(kText);
}

TEST(ContinuitySeedTest, EarlyCopyOfFillerHasTrueBoundsAfterAFirstCommit) {
  constexpr std::string_view kText = R"(
    seed = 3100647
    duration_s = 19
    encoder = [
      {action = "filler", at_s = 11, duration_s = 7},
      {action = "stall", at_s = 14.32, duration_s = 1.52},
    ]
    seeders = [
      {name = "east_edge", site = "east", count = 3, upload_cap_mbps = 50, rtt_ms = [0, 20]},
      {name = "west_edge", site = "west", count = 3, upload_cap_mbps = 50},
    ]
    viewers = [
      {name = "home", count = 3, loss_percent = [0, 3], rtt_ms = [20, 150]},
    ]
    faults = [
      {at_s = 10.13, duration_s = 7.57, action = "kill", target = "east", count = "all"},
      {at_s = 10.13, duration_s = 7.57, action = "kill", target = "west", count = "all"},
    ]
    streams = [
      {name = "league/match"},
    ]
    [publisher]
    site = "east"
    standby = true
    standby_site = "west"
    standby_offset_ms = -3866
  )";
  expect_no_continuity_defect(kText);
}

TEST(ContinuitySeedTest, KnownLagProvesAMatchAfterALossOfTheFeed) {
  constexpr std::string_view kText = R"(
    seed = 3100373
    duration_s = 41
    encoder = []
    seeders = [
      {name = "east_edge", count = 3, upload_cap_mbps = 50},
      {name = "west_edge", count = 3, upload_cap_mbps = 50},
    ]
    viewers = [
      {name = "late", count = 1},
    ]
    faults = [
      {at_s = 30.74, duration_s = 0.23, action = "kill", target = "active_publisher"},
      {at_s = 37.4, duration_s = 2.01, action = "lose_feed", target = "active_publisher"},
      {at_s = 38.87, action = "stop", target = "active_publisher"},
    ]
    streams = [
      {name = "league/match"},
    ]
    [publisher]
    standby = true
    feed_transport = "rtp"
    standby_offset_ms = 7152
  )";
  expect_no_continuity_defect(kText);
}

}  // namespace
}  // namespace braidcast
