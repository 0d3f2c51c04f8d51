// Segments of under 1 s, and the automatic live delay.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include "sim/support/broken_node_fixture.h"

namespace braidcast {
namespace {

std::string make_scenario(std::string_view stream_keys, std::string_view viewer_keys, std::string_view faults = "",
                          int duration_s = 30) {
  return fmt::format(R"(duration_s = {}
      stream = {{bitrate_kbps = 2000, size_variation = 0.3, keyframe_interval_s = 2, {}}}
      seeders = [{{name = "edge", count = 8, upload_cap_mbps = 100}}]
      viewers = [{{name = "broken", count = 5, join_s = [0, 4], downlink_mbps = 50, {}}}]
      faults = [{}])",
                     duration_s, stream_keys, viewer_keys, faults);
}

constexpr std::string_view kSeederKills =
    R"({at_s = 9.1, action = "kill", target = "edge", select = "busiest", duration_s = 4, repeat_every_s = 6.07})";
constexpr const char* kStandby = "\npublisher = {standby = true}";
constexpr std::string_view kAutomaticStream = R"(segment_duration_ms = 250, live_delay_ms = "auto")";

void expect_flawless_playback(const Report& report) {
  EXPECT_TRUE(report.has_passed());
  EXPECT_GT(report.total.viewer_segments, 400);
  EXPECT_EQ(report.total.skipped_segments, 0);
}

TEST(ShortDelayTest, ShortestSegmentsSurviveSeederKillsAtADelayOf400Milliseconds) {
  const Report report =
      simulate_scenario(make_scenario("segment_duration_ms = 100, live_delay_ms = 400", "rtt_ms = 30", kSeederKills))
          .report;
  expect_flawless_playback(report);
  EXPECT_GT(report.total.viewer_segments, 5 * 230);
  EXPECT_GT(report.total.recovery_checked_count, 0);
}

TEST(ShortDelayTest, DistantPublisherCommitsShortSegmentsAfterOneRoundTrip) {
  for (const auto& [segment_duration_ms, rtt_ms] : {std::pair(100, 300), {100, 600}, {250, 300}}) {
    const SimulationResult result = simulate_scenario(make_scenario(
        fmt::format("segment_duration_ms = {}", segment_duration_ms), "rtt_ms = 30",
        fmt::format(R"({{at_s = 0, action = "set_link", target = "publisher", rtt_ms = {}}})", rtt_ms), 12));
    EXPECT_EQ(result.report.total.skipped_segments, 0);
    const auto publications = result.find_events<PublishedEvent>(0);
    ASSERT_EQ(std::ssize(publications), 12'000 / segment_duration_ms);
    // In the first half, the seeders measure the new round trip.
    for (const auto& [time, event] : std::span(publications).subspan(publications.size() / 2))
      ASSERT_LT(event.commit.commit_delay / 1ms, rtt_ms + 20) << "with segments of " << segment_duration_ms << " ms";
  }
}

TEST(ShortDelayTest, PlayerWithAClockGetsAShortSegmentAsSoonAsItIsComplete) {
  const SimulationResult result = simulate_scenario(
      make_scenario("segment_duration_ms = 250, live_delay_ms = 650", "rtt_ms = 30, releases_early = true", "", 15));
  const auto plays = result.find_events<PlayedEvent>(result.world.get_viewers().begin);
  ASSERT_GT(plays.size(), 30U);
  // A paced player gets each after 435 ms.
  const auto is_early = [](const auto& play) {
    return play.first < play.second.segment.commit.descriptor.position + 370ms;
  };
  EXPECT_GT(std::ranges::count_if(plays, is_early), std::ssize(plays) / 2);
  EXPECT_TRUE(std::ranges::all_of(std::span(plays).last(30), is_early));
}

TEST(ShortDelayTest, PlayerWithAClockGetsTheSegmentsOfATakeoverInTimeForTheirAudio) {
  const SimulationResult result =
      simulate_scenario(make_scenario("segment_duration_ms = 1000", "rtt_ms = 30, releases_early = true",
                                      R"({at_s = 12.33, action = "kill", target = "publisher"})") +
                        kStandby);
  const auto plays = result.find_events<PlayedEvent>(result.world.get_viewers().begin);
  ASSERT_GT(plays.size(), 14U);
  for (const auto& play : std::span(plays).subspan(3))
    EXPECT_LT(play.first, play.second.segment.commit.descriptor.position + 3300ms);
}

TEST(ShortDelayTest, TakeoverAtTheDefaultDelayLosesNoShortSegment) {
  for (const int duration_ms : {100, 250, 500}) {
    SCOPED_TRACE(duration_ms);
    const Report report = simulate_scenario(make_scenario(fmt::format("segment_duration_ms = {}", duration_ms),
                                                          "rtt_ms = 60, loss_percent = 2",
                                                          R"({at_s = 12.33, action = "kill", target = "publisher"})") +
                                            kStandby)
                              .report;
    EXPECT_TRUE(report.has_passed());
    EXPECT_EQ(report.total.skipped_segments, 0);
  }
}

TEST(ShortDelayTest, AutomaticDelayFollowsEachLinkThroughSeederKills) {
  for (const auto& [link, max_delay_ms] :
       {std::pair("rtt_ms = 30", 750), std::pair("rtt_ms = 100, loss_percent = 5", 1350),
        std::pair("rtt_ms = 300, loss_percent = 10", 2350)}) {
    SCOPED_TRACE(link);
    const Report report = simulate_scenario(make_scenario(kAutomaticStream, link, kSeederKills, 70)).report;
    expect_flawless_playback(report);
    EXPECT_LE(report.total.live_delay_ms.p50, max_delay_ms);
    EXPECT_LT(report.total.stall_ms, 5 * 70);
  }
}

TEST(ShortDelayTest, AutomaticDelayGrowsWithTheRoundTripAndShrinksSlowly) {
  const SimulationResult result = simulate_scenario(make_scenario(
      kAutomaticStream, "rtt_ms = 30",
      R"({at_s = 30, action = "set_link", target = "broken", count = "all", rtt_ms = 200, duration_s = 15})", 100));
  EXPECT_TRUE(result.report.has_passed());
  const auto changes = result.find_events<LiveDelayEvent>(result.world.get_viewers().begin);
  const auto get_delay = [&](TrueTime time) {
    return std::prev(std::ranges::find_if(changes, [&](const auto& change) { return change.first > time; }))
        ->second.live_delay;
  };
  EXPECT_GT(get_delay(45s), get_delay(30s) + 300ms);
  EXPECT_LT(changes.back().second.live_delay, get_delay(45s) - 300ms);
  for (std::size_t index = 1; index < changes.size(); ++index) {
    const auto& [time, change] = changes[index];
    EXPECT_LE(changes[index - 1].second.live_delay - change.live_delay, (time - changes[index - 1].first) / 50);
  }
}

TEST(ShortDelayTest, AutomaticDelayLearnsToOutlastRecurringOutagesAndStopsAtFourSeconds) {
  for (const int outage_s : {1, 5}) {
    SCOPED_TRACE(outage_s);
    const SimulationResult result = simulate_scenario(make_scenario(
        kAutomaticStream, "rtt_ms = 30",
        fmt::format(
            R"({{at_s = 10.1, action = "partition", target = "broken", count = "all", duration_s = {}, repeat_every_s = 10}})",
            outage_s),
        70));
    EXPECT_TRUE(result.report.has_passed());
    const NodeIndex viewer = result.world.get_viewers().begin;
    Duration max_delay{};
    for (const auto& [time, change] : result.find_events<LiveDelayEvent>(viewer))
      max_delay = std::max(max_delay, change.live_delay);
    const auto skips = result.find_events<SkippedEvent>(viewer);
    ASSERT_FALSE(skips.empty());
    if (outage_s == 1) {
      EXPECT_LT(skips.back().first, 30s);
      EXPECT_LT(max_delay, 3s);
    } else {
      EXPECT_EQ(max_delay, 4s);
    }
  }
}

TEST(ShortDelayTest, LastSegmentDoesNotWaitForAStandby) {
  const std::string scenario = make_scenario("segment_duration_ms = 250, live_delay_ms = 550", "rtt_ms = 30", "", 10);
  EXPECT_EQ(simulate_scenario(scenario).report.total.skipped_segments, 0);
  EXPECT_EQ(simulate_scenario(scenario + kStandby).report.total.skipped_segments, 0);
}

// The reason `late` would make `audience-report` blame the fan's device.
TEST(ShortDelayTest, SegmentsThatATakeoverPublishesTooLateAreReportedAsUnpublished) {
  const std::string scenario = make_scenario(R"(segment_duration_ms = 100, live_delay_ms = "auto")", "rtt_ms = 30",
                                             R"({at_s = 18.4, action = "kill", target = "publisher"})", 22);
  const SimulationResult result =
      simulate_scenario(scenario + "\npublisher = {standby = true, standby_offset_ms = -300}");
  const auto skips = result.find_events<SkippedEvent>(result.world.get_viewers().begin);
  ASSERT_FALSE(skips.empty());
  EXPECT_EQ(skips.front().second.reason, SkipReason::kUnpublished);
  for (const auto& [time, skip] : skips) EXPECT_NE(skip.reason, SkipReason::kLate);
}

// An expected failure: the automatic delay has no reserve for a takeover.
TEST(ShortDelayTest, KnownIssueTakeoverCostsMediaAtTheAutomaticDelay) {
  const std::string scenario = make_scenario(R"(segment_duration_ms = 100, live_delay_ms = "auto")", "rtt_ms = 30",
                                             R"({at_s = 18.4, action = "kill", target = "publisher"})", 22);
  const SimulationResult result =
      simulate_scenario(scenario + "\npublisher = {standby = true, standby_offset_ms = -300}");
  Duration skipped_duration{};
  for (const auto& [time, skip] : result.find_events<SkippedEvent>(result.world.get_viewers().begin))
    skipped_duration += skip.duration;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(skipped_duration, 0s), "skipped_duration");
  EXPECT_LE(skipped_duration, 2500ms);
}

// A fixed delay of 4 s outlasts this outage.
TEST(ShortDelayTest, KnownIssueFirstOutageCostsMediaAtTheAutomaticDelay) {
  const Report report =
      simulate_scenario(
          make_scenario(kAutomaticStream, "rtt_ms = 30",
                        R"({at_s = 18.1, action = "partition", target = "broken", count = "all", duration_s = 1})", 26))
          .report;
  EXPECT_TRUE(check_report(report));
  EXPECT_LE(report.total.skipped_segments, 5 * 12);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(report.total.skipped_segments, 0), "skipped_segments");
}

// AutomaticDelayFollowsEachLinkThroughSeederKills has the upper bound.
TEST(ShortDelayTest, KnownIssueAutomaticDelayOfANearLinkExceeds650Milliseconds) {
  const Report report = simulate_scenario(make_scenario(kAutomaticStream, "rtt_ms = 30", kSeederKills, 70)).report;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(report.total.live_delay_ms.p50, 650), "live_delay_ms");
}

TEST(ShortDelayTest, AutomaticDelayPlaysTheStartOfAnAwaitedStream) {
  for (const int site_rtt_ms : {20, 150}) {
    for (const int segment_duration_ms : {250, 500, 1000}) {
      for (const std::string_view link : {"rtt_ms = 1", "rtt_ms = 100, loss_percent = 2", "rtt_ms = 300"}) {
        const std::string scenario = fmt::format(R"(duration_s = 8
            sites = {{rtt_ms = {}}}
            publisher = {{site = "stadium"}}
            seeders = [{{name = "edge", site = "city", count = 4, upload_cap_mbps = 100}}]
            viewers = [{{name = "home", site = "city", count = 3, {}}}]
            [stream]
            bitrate_kbps = 600
            segment_duration_ms = {}
            keyframe_interval_s = 2
            live_delay_ms = "auto"
            input = "file")",
                                                 site_rtt_ms, link, segment_duration_ms);
        const SimulationResult result = simulate_scenario(scenario);
        for (const NodeIndex viewer : result.world.list_target_nodes("home")) {
          EXPECT_EQ(result.find_events<SkippedEvent>(viewer).size(), 0U) << scenario;
          const auto plays = result.find_events<PlayedEvent>(viewer);
          ASSERT_FALSE(plays.empty()) << scenario;
          EXPECT_EQ(plays.front().second.segment.commit.descriptor.position, 0s) << scenario;
        }
      }
    }
  }
}

TEST(ShortDelayTest, CheckerHoldsAViewerToTheDelayThatItHasReported) {
  const std::string scenario = make_scenario(kAutomaticStream, "rtt_ms = 30");
  const auto report_half = [](LiveDelayEvent event) {
    return std::vector<Event>{LiveDelayEvent{event.live_delay / 2}};
  };
  EXPECT_EQ(find_violated_promises(wrap_group<EventRewriter<LiveDelayEvent>>("broken", report_half), scenario),
            "live_edge");
}

}  // namespace
}  // namespace braidcast
