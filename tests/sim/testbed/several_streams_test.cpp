// The checker keeps the streams of one pool apart, and adds up what they share.
#include "sim/support/broken_node_fixture.h"

namespace braidcast {
namespace {

constexpr std::string_view kStreamsScenario = R"(
  duration_s = 24
  stream = {bitrate_kbps = 1000}
  streams = [{}, {name = "first"}, {name = "second", start_s = 3}]
  seeders = [{name = "edge", count = 4, upload_cap_mbps = 20}]
  viewers = [{name = "broken", count = 1, rtt_ms = 40, streams = "second"},
             {name = "sound", count = 9, rtt_ms = 40, switch_every_s = [6, 9], max_skip_ratio = 0}]
)";

TEST(SeveralStreamsTest, ViewersSwitchAndUtilizationCountsAllStreams) {
  const Report report = simulate_scenario(kStreamsScenario).report;
  EXPECT_TRUE(check_report(report));
  EXPECT_GT(report.streams.at("first").viewer_segments, 24);
  EXPECT_GE(report.diagnostics.at("switch_to_first_segment_ms/sample_count"), 18);
  EXPECT_NEAR(report.diagnostics.at("peak_utilization"), 10 * 1.05 / 80, 0.005);
}

constexpr std::string_view kEarlyReleaseScenario = R"(
  duration_s = 30
  stream = {keyframe_interval_s = 2}
  streams = [{name = "match", count = 2}]
  seeders = [{name = "edge", count = 4, upload_cap_mbps = 1000}]
  [[viewers]]
  name = "broken"
  count = 10
  join_s = [8, 10]
  rtt_ms = 30
  downlink_mbps = 50
  switch_every_s = [6, 9]
  releases_early = true
  max_skip_ratio = 0
)";

TEST(SeveralStreamsTest, EarlyReleaseStartsWithinThreeTenthsOfASecondOfASwitch) {
  const Report report = simulate_scenario(kEarlyReleaseScenario).report;
  EXPECT_TRUE(check_report(report));
  EXPECT_EQ(report.total.stall_ms, 0);
  EXPECT_LE(report.diagnostics.at("first_keyframe_ms/broken/switch/p50"), 300);
}

TEST(SeveralStreamsTest, PacedViewerPlaysWithinThreeTenthsOfASecondOfASwitch) {
  std::string scenario(kEarlyReleaseScenario);
  // It leaves before the last segment of the stream, which is held until it is due.
  scenario.insert(scenario.find("releases_early"), "watch_s = 20  # ");
  const Report report = simulate_scenario(scenario).report;
  EXPECT_TRUE(check_report(report));
  EXPECT_EQ(report.total.stall_ms, 0);
  EXPECT_LE(report.diagnostics.at("first_played_segment_ms/broken/switch/p50"), 300);
}

// After the fade, a viewer presumes that its senders' answers wait in the queue of its link.
TEST(SeveralStreamsTest, SwitchAfterAFadeReplacesSendersThatHaveAllFailed) {
  const Report report = simulate_scenario(R"(duration_s = 25
      stream = {keyframe_interval_s = 2}
      sites = {rtt_ms = 40}
      streams = [{name = "match", count = 2, site = "west"}]
      seeders = [{name = "e", site = "east", count = 4, upload_cap_mbps = 200},
                 {name = "w", site = "west", count = 4, upload_cap_mbps = 200}]
      viewers = [{name = "home", count = 24, streams = "match1", site = "east", rtt_ms = 40, queue_ms = 2000}]
      faults = [{at_s = 8, action = "set_link", target = "home", downlink_mbps = 2.5, duration_s = 2},
                {at_s = 16, action = "kill", target = "east"},
                {at_s = 16.01, action = "switch", target = "home", stream = "match2", spread_s = 0.2}])")
                            .report;
  EXPECT_TRUE(check_report(report));
  EXPECT_LT(report.diagnostics.at("switch_to_first_segment_ms/max"), 2000);
}

TEST(SeveralStreamsTest, PrerollWithoutItsKeyframeViolatesIntegrity) {
  const auto drop_keyframe = [](const PlayedEvent& event) {
    const bool is_dropped = event.is_preroll && event.segment.commit.flags.starts_with_keyframe;
    return is_dropped ? std::vector<Event>{} : std::vector<Event>{event};
  };
  const Report report = simulate_scenario(kEarlyReleaseScenario, {.wrap_node = rewrite_plays(drop_keyframe)}).report;
  EXPECT_GT(report.violations.counts[static_cast<int>(Promise::kIntegrity)], 0);
}

TEST(SeveralStreamsTest, ViolationNamesItsStream) {
  const auto drop_event = [](const auto& /*event*/) { return std::vector<Event>{}; };
  const Report report = simulate_scenario(kStreamsScenario, {.wrap_node = rewrite_plays(drop_event)}).report;
  ASSERT_FALSE(report.violations.examples.empty());
  for (const Violation& violation : report.violations.examples)
    EXPECT_THAT(violation.detail, testing::StartsWith("second: viewer 0 "));
}

TEST(SeveralStreamsTest, HoldingsOfOneStreamDoNotCountForAnother) {
  const auto drop_first_stream = [](const StoredEvent& event) {
    return event.stream == compute_stream_number("first") ? std::vector<Event>{} : std::vector<Event>{event};
  };
  const Report report =
      simulate_scenario(kStreamsScenario,
                        {.wrap_node = wrap_group<EventRewriter<StoredEvent>>("edge", drop_first_stream)})
          .report;
  ASSERT_GT(report.violations.counts[static_cast<int>(Promise::kReplication)], 0);
  for (const Violation& violation : report.violations.examples)
    EXPECT_THAT(violation.detail, testing::StartsWith("first: "));
}

}  // namespace
}  // namespace braidcast
