// Servers that exchange heartbeats, but cannot carry the stream.
#include <gtest/gtest-spi.h>

#include "protocol/control_messages.h"
#include "sim/support/pool_fixture.h"

namespace braidcast {
namespace {

using testing::HasSubstr;

constexpr TrueTime kFaultTime = 7400ms;

// From kFaultTime on, no media packet from the first `source_count` nodes reaches it, as behind a small MTU.
class MediaFilter : public WrappedNode {
 public:
  MediaFilter(const NodeContext& context, NodeOutput& output, NodeIndex source_count)
      : WrappedNode(context, output), source_count_(source_count) {}

  void receive_datagram(TimePoint now, const Datagram& datagram) override {
    const bool is_media = datagram.payload[0] == static_cast<std::uint8_t>(MessageType::kMedia);
    if (!is_media || get_true_time() < kFaultTime || find_simulated_node(datagram.source) >= source_count_)
      WrappedNode::receive_datagram(now, datagram);
  }

 private:
  NodeIndex source_count_;
};

// From `start_time` on, it exchanges nothing with other seeders.
class PeerFilter : public WrappedNode {
 public:
  PeerFilter(const NodeContext& context, NodeOutput& output, TrueTime start_time)
      : WrappedNode(context, output), start_time_(start_time) {}

  void receive_datagram(TimePoint now, const Datagram& datagram) override {
    if (is_reachable(datagram.source)) WrappedNode::receive_datagram(now, datagram);
  }
  void send_burst(const Burst& burst) override {
    if (is_reachable(burst.destination)) WrappedNode::send_burst(burst);
  }

 private:
  [[nodiscard]] bool is_reachable(const Endpoint& endpoint) const {
    return get_true_time() < start_time_ ||
           !get_context().world.get_seeders().contains_node(find_simulated_node(endpoint));
  }

  TrueTime start_time_;
};

SimulationResult simulate_pool(bool has_standby, int slow_count, std::string_view faults, NodeWrapper wrap_node = {}) {
  return simulate_scenario(fmt::format(R"(duration_s = 28
      stream = {{bitrate_kbps = 2000}}
      publisher = {{standby = {}}}
      seeders = [{{name = "slow", count = {}, upload_cap_mbps = 50, rtt_ms = 20}},
                 {{name = "intact", count = {}, upload_cap_mbps = 50, rtt_ms = 20}}]
      viewers = [{{name = "home", count = 4, loss_percent = 2, rtt_ms = 40}}]
      faults = [{}])",
                                       has_standby, slow_count, 6 - slow_count, faults),
                           {.wrap_node = std::move(wrap_node)});
}

std::string format_slow_uplink(std::string_view target, double uplink_mbps) {
  return fmt::format(R"({{action = "set_link", target = "{}", at_s = 7.4, uplink_mbps = {}}},)", target, uplink_mbps);
}

int count_takeovers(const SimulationResult& result) {
  return static_cast<int>(std::ranges::count_if(result.events, [](const NodeEvent& event) {
    const auto* log = std::get_if<LogEvent>(&event.event);
    return log != nullptr && log->message.starts_with("taking over");
  }));
}

TEST(SlowNodeTest, SeedersThatStoreNothingLeaveTheQuorum) {
  for (const int slow_count : {2, 3}) {
    const SimulationResult result = simulate_pool(true, slow_count, "", wrap_group<MediaFilter>("slow", 8));
    EXPECT_EQ(result.report.total.skipped_segments, 0);
    EXPECT_EQ(count_takeovers(result), 0);
    EXPECT_TRUE(check_report(result.report));
    EXPECT_THAT(collect_log(result, 0), HasSubstr(fmt::format("{} of 6 seeders do not keep up", slow_count)));
    int delayed_count = 0;
    for (const auto& [time, event] : result.find_events<PublishedEvent>(0)) {
      EXPECT_GE(event.holder_count, kMinHolderCount);
      delayed_count += event.commit.commit_delay > 500ms && !event.commit.flags.is_end_of_stream;
    }
    EXPECT_EQ(delayed_count, 1);
  }
}

TEST(SlowNodeTest, SeedersWithABadPathFromThePublisherFetchFromPeers) {
  const SimulationResult result = simulate_pool(false, 4, "", wrap_group<MediaFilter>("slow", 1));
  EXPECT_EQ(result.report.total.skipped_segments, 0);
  EXPECT_GE(result.find_events<PublishedEvent>(0).back().second.holder_count, 5);
}

TEST(SlowNodeTest, StandbyReplacesAPublisherWithASlowUplink) {
  for (const double uplink_mbps : {1.0, 4.0, 8.0, 11.0}) {
    SCOPED_TRACE(fmt::format("uplink_mbps={}", uplink_mbps));
    const SimulationResult result = simulate_pool(true, 3, format_slow_uplink("publisher", uplink_mbps));
    EXPECT_EQ(result.report.total.skipped_segments, 0);
    EXPECT_EQ(count_takeovers(result), 1);
  }
}

TEST(SlowNodeTest, OnlyPublisherFeedsFewerSeedersOverASlowUplink) {
  for (const double uplink_mbps : {4.0, 8.0}) {
    SCOPED_TRACE(fmt::format("uplink_mbps={}", uplink_mbps));
    const SimulationResult result = simulate_pool(false, 3, format_slow_uplink("publisher", uplink_mbps));
    expect_continued_playback(result, 2);
    EXPECT_THAT(collect_log(result, 0), HasSubstr("publication is stalled"));
  }
}

SimulationResult simulate_small_seeders(int cap_mbps, double uplink_mbps) {
  return simulate_scenario(fmt::format(R"(duration_s = 36
      seeders = [{{name = "edge", count = 12, upload_cap_mbps = {}}}]
      viewers = [{{name = "home", count = 1, rtt_ms = 40}}]
      faults = [{}])",
                                       cap_mbps, format_slow_uplink("publisher", uplink_mbps)));
}

TEST(SlowNodeTest, OnlyPublisherFeedsFewerSmallSeedersOverASlowUplink) {
  expect_continued_playback(simulate_small_seeders(/*cap_mbps=*/15, /*uplink_mbps=*/12), 10);
  expect_continued_playback(simulate_small_seeders(/*cap_mbps=*/10, /*uplink_mbps=*/20), 10);
}

TEST(SlowNodeTest, SlowUplinkFeedsAPoolWithCapsNearTheStreamRate) {
  expect_continued_playback(simulate_small_seeders(/*cap_mbps=*/4, /*uplink_mbps=*/20), 10);
}

TEST(SlowNodeTest, UplinkForOneCopySustainsTheStream) {
  expect_continued_playback(simulate_small_seeders(/*cap_mbps=*/25, /*uplink_mbps=*/6), 10);
}

// Eight standing jobs beyond a segment's seven parts would ask for more than this cap.
TEST(SlowNodeTest, PublisherWithACapForOneCopyCommitsWithoutDelay) {
  World world(parse_scenario(R"(duration_s = 20
      seeders = [{name = "edge", count = 6, upload_cap_mbps = 100, rtt_ms = 10}])"));
  const_cast<NodeProfile&>(world.get_node(0)).upload_cap = DataRate::from_mbps(7);  // Scenarios have no key for it.
  int timely_count = 0;
  const auto count_timely_commit = [&](const NodeEvent& event) {
    const auto* published = std::get_if<PublishedEvent>(&event.event);
    timely_count += published != nullptr && published->commit.commit_delay < 300ms;
  };
  EXPECT_TRUE(check_report(run_simulation(world, {.handle_event = count_timely_commit})));
  EXPECT_GE(timely_count, 18);
}

SimulationResult simulate_deep_queue(int queue_ms, double uplink_mbps) {
  return simulate_scenario(fmt::format(R"(duration_s = 36
      publisher = {{queue_ms = {}}}
      seeders = [{{name = "edge", count = 6, upload_cap_mbps = 100, rtt_ms = 10}}]
      viewers = [{{name = "home", count = 1, rtt_ms = 40}}]
      faults = [{}])",
                                       queue_ms, format_slow_uplink("publisher", uplink_mbps)));
}

TEST(SlowNodeTest, OnlyPublisherDetectsASlowUplinkBehindADeepQueue) {
  expect_continued_playback(simulate_deep_queue(/*queue_ms=*/1000, /*uplink_mbps=*/12), 3);
  expect_continued_playback(simulate_deep_queue(/*queue_ms=*/2500, /*uplink_mbps=*/12), 12);
}

// Seeders reject heartbeat replies that are older than kMaxReplyAge, so their registrations expire.
TEST(SlowNodeTest, MeasurementOutlastsAnUplinkQueueOfFiveSeconds) {
  expect_continued_playback(simulate_deep_queue(/*queue_ms=*/5000, /*uplink_mbps=*/6), 12);
}

// Expected failure: a pool of small seeders keeps its feeds until a second probe has confirmed the uplink's rate.
TEST(SlowNodeTest, KnownIssueSmallSeedersLoseSegmentsWhileASlowUplinkIsMeasured) {
  const SimulationResult result = simulate_small_seeders(/*cap_mbps=*/4, /*uplink_mbps=*/20);
  EXPECT_LE(result.report.total.skip_ratio, 0.35);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.report.total.skipped_segments, 0), "skipped_segments");
}

// Expected failure: a fed seeder gets the whole stream, so one with a cap below its rate cannot pass it on.
TEST(SlowNodeTest, KnownIssueUplinkForOneCopyStopsAPoolWithCapsNearTheStreamRate) {
  const SimulationResult result = simulate_small_seeders(/*cap_mbps=*/4, /*uplink_mbps=*/6);
  EXPECT_LE(result.report.total.skip_ratio, 0.9);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(result.report.total.skipped_segments, 10), "skipped_segments");
}

TEST(SlowNodeTest, OnlyFedSeederOfASlowUplinkIsReplacedIfItLosesItsPeers) {
  for (const TrueTime start_time : {16'100ms, 16'800ms}) {
    expect_continued_playback(simulate_scenario(R"(duration_s = 32
        stream = {bitrate_kbps = 2000}
        seeders = [{name = "fed", count = 1, upload_cap_mbps = 900}, {name = "edge", count = 5, upload_cap_mbps = 100}]
        viewers = [{name = "home", count = 1, rtt_ms = 40}]
        faults = [)" + format_slow_uplink("publisher", 5) +
                                                    "]",
                                                {.wrap_node = wrap_group<PeerFilter>("fed", start_time)}),
                              2);
  }
}

TEST(SlowNodeTest, RandomLossIsNotTakenForASlowUplink) {
  const SimulationResult result = simulate_pool(
      false, 3, R"({action = "set_link", target = "publisher", at_s = 7.4, loss_percent = 30, rtt_ms = 60})");
  EXPECT_EQ(result.report.total.skipped_segments, 0);
  EXPECT_THAT(collect_log(result, 0), testing::Not(HasSubstr("the uplink delivers")));
}

TEST(SlowNodeTest, PublishersDoNotAlternateWhenNeitherCanPublish) {
  const SimulationResult result = simulate_pool(true, 4, "", wrap_group<MediaFilter>("slow", 8));
  EXPECT_EQ(count_takeovers(result), 2);
  EXPECT_THAT(result.find_events<PublishedEvent>(1), testing::IsEmpty());
}

TEST(SlowNodeTest, CongestionThatHasEndedLeavesNoLateCommits) {
  for (const char* seeders :
       {"count = 6, upload_cap_mbps = 100, rtt_ms = 200, loss_percent = 3", "count = 24, upload_cap_mbps = 2"}) {
    for (const double duration_s : {2.3, 6.0}) {
      const SimulationResult result = simulate_scenario(fmt::format(R"(duration_s = 26
          seeders = [{{name = "edge", {}}}]
          viewers = [{{name = "home", count = 3, rtt_ms = 40}}]
          faults = [{{action = "set_link", target = "publisher", at_s = 5.1, duration_s = {}, uplink_mbps = 3}}])",
                                                                    seeders, duration_s));
      SCOPED_TRACE(fmt::format("{}, duration_s={}", seeders, duration_s));
      for (const auto& [time, event] : result.find_events<PublishedEvent>(0)) {
        if (to_seconds(time) < 5.1 + duration_s + 5 || event.commit.flags.is_end_of_stream) continue;
        EXPECT_LT(to_seconds(event.commit.commit_delay), 1) << to_seconds(time);
      }
      expect_continued_playback(result, static_cast<int>(duration_s));
    }
  }
}

TEST(SlowNodeTest, ShortCongestionCostsDistantSeedersNothingAfterALongOne) {
  for (const int cap_mbps : {10, 25}) {
    const SimulationResult result = simulate_scenario(fmt::format(R"(duration_s = 34
        seeders = [{{name = "edge", count = 12, upload_cap_mbps = {}, rtt_ms = 150}}]
        viewers = [{{name = "home", count = 1, rtt_ms = 40}}]
        faults = [{{action = "set_link", target = "publisher", at_s = 5.4, duration_s = 8, uplink_mbps = 12}},
                  {{action = "set_link", target = "publisher", at_s = 26.4, duration_s = 2.3, uplink_mbps = 12}}])",
                                                                  cap_mbps));
    for (const auto& [time, event] : result.find_events<SkippedEvent>(result.world.get_viewers().begin))
      EXPECT_LT(to_seconds(time), 26) << "cap_mbps=" << cap_mbps;
    expect_continued_playback(result, 10);
  }
}

TEST(SlowNodeTest, ShortCongestionOfASlowUplinkLeavesNoLimit) {
  const SimulationResult result = simulate_scenario(R"(duration_s = 150
      stream = {bitrate_kbps = 1000}
      seeders = [{name = "edge", count = 8, upload_cap_mbps = 2.5, rtt_ms = 150}]
      faults = [{action = "set_link", target = "publisher", at_s = 5.4, duration_s = 120, uplink_mbps = 7},
                {action = "set_link", target = "publisher", at_s = 125.4, duration_s = 5, uplink_mbps = 2}])");
  const auto publications = result.find_events<PublishedEvent>(0);
  EXPECT_GE(
      std::ranges::count_if(
          publications, [](const auto& entry) { return entry.first >= 138s && entry.second.commit.commit_delay < 1s; }),
      12);
}

TEST(SlowNodeTest, StalledPublisherDetectsTheEndOfALongCongestion) {
  Scenario scenario = parse_scenario(R"(duration_s = 190
      stream = {bitrate_kbps = 1000}
      seeders = [{name = "edge", count = 8, upload_cap_mbps = 1, rtt_ms = 150}]
      viewers = [{name = "home", count = 1, rtt_ms = 40}]
      faults = [{action = "set_link", target = "publisher", at_s = 5.4, duration_s = 150, uplink_mbps = 1.5}])");
  for (scenario.seed = 1; scenario.seed <= 4; ++scenario.seed) {
    const SimulationResult result = simulate_scenario(scenario);
    const std::vector<int> indexes = find_source_indexes<PlayedEvent>(result, result.world.get_viewers().begin);
    EXPECT_EQ(std::ranges::count_if(indexes, [](int index) { return index >= 162; }), 28) << scenario.seed;
  }
}

// Expected failure: no copy can reach a seeder without any path, and waiting for one would stop the stream.
TEST(SlowNodeTest, KnownIssueQuorumCountsSeedersThatAreCutOff) {
  const SimulationResult result =
      simulate_pool(false, 2, R"({action = "partition", target = "slow", count = 2, at_s = 7.4})");
  const auto publications = result.find_events<PublishedEvent>(0);
  for (const auto& [time, event] : publications) EXPECT_GE(event.holder_count, 4) << "at " << to_seconds(time) << " s";
  EXPECT_EQ(result.report.total.skipped_segments, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(publications.back().second.holder_count, 5), "");
}

TEST(SlowNodeTest, ShortStallDoesNotHandTheStreamToASlowStandby) {
  const SimulationResult result = simulate_pool(true, 3, R"(
      {action = "set_link", target = "standby", at_s = 1, uplink_mbps = 1},
      {action = "set_link", target = "publisher", at_s = 7.1, duration_s = 2.3, uplink_mbps = 1})");
  EXPECT_EQ(result.report.total.skipped_segments, 0);
}

TEST(SlowNodeTest, CongestionThatHasEndedDoesNotDelayATakeover) {
  const SimulationResult result = simulate_pool(true, 3, R"(
      {action = "set_link", target = "standby", at_s = 7.6, duration_s = 1.5, uplink_mbps = 1.5},
      {action = "set_link", target = "publisher", at_s = 7.6, duration_s = 1.5, uplink_mbps = 1.5},
      {action = "kill", target = "publisher", at_s = 9.3})");
  const auto publications = result.find_events<PublishedEvent>(1);
  ASSERT_THAT(publications, testing::Not(testing::IsEmpty()));
  EXPECT_LT(to_seconds(publications.front().first), 10.8);
  EXPECT_EQ(result.report.total.skipped_segments, 0);
}

TEST(SlowNodeTest, StandbyComparesItsUplinkWithTheRateOfItsInput) {
  const SimulationResult result = simulate_scenario(R"(duration_s = 20
      stream = {bitrate_kbps = 200}
      publisher = {standby = true}
      seeders = [{name = "edge", count = 4, upload_cap_mbps = 50}]
      faults = [)" + format_slow_uplink("publisher", 0.15) +
                                                    format_slow_uplink("standby", 3.5) + "]");
  const auto publications = result.find_events<PublishedEvent>(1);
  ASSERT_THAT(publications, testing::Not(testing::IsEmpty()));
  EXPECT_LT(to_seconds(publications.front().first), 11);
}

TEST(SlowNodeTest, SlowPublishersDoNotYieldForTheirOwnProbes) {
  const SimulationResult result = simulate_scenario(R"(duration_s = 60
      publisher = {standby = true}
      seeders = [{name = "edge", count = 6, upload_cap_mbps = 100}]
      faults = [)" + format_slow_uplink("publisher", 12) +
                                                    format_slow_uplink("standby", 12) + "]");
  EXPECT_LE(count_takeovers(result), 2);
}

}  // namespace
}  // namespace braidcast
