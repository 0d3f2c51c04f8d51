// What the seeders' counters say about the audience.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <set>

#include "seeder/seeder.h"
#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

template <typename EventType>
std::ptrdiff_t count_events(const SimulationResult& result) {
  return std::ranges::count_if(result.events,
                               [](const NodeEvent& event) { return std::holds_alternative<EventType>(event.event); });
}

class ObservedSeeder : public WrappedNode {
 public:
  ObservedSeeder(const NodeContext& context, NodeOutput& output, std::vector<ServerStatistics>* statistics)
      : WrappedNode(context, output), statistics_(statistics->at(context.index - context.world.get_seeders().begin)) {}

  void attach_node(Node& node) override {
    WrappedNode::attach_node(node);
    seeder_ = &dynamic_cast<Seeder&>(node);
  }
  void process_timeouts(TimePoint now) override {
    WrappedNode::process_timeouts(now);
    statistics_ = seeder_->get_statistics().server;
  }

 private:
  ServerStatistics& statistics_;
  const Seeder* seeder_ = nullptr;
};

// Drops 30% of its bursts to viewers whole, as a firewall does with UDP_SEGMENT messages.
class BurstDroppingSeeder : public ObservedSeeder {
 public:
  using ObservedSeeder::ObservedSeeder;

  void send_burst(const Burst& burst) override {
    if (get_true_time() < 5s || is_control_message(burst.message) || !random_.draw_bernoulli(0.3))
      ObservedSeeder::send_burst(burst);
  }

 private:
  Random random_{1};
};

TEST(LossMetricsTest, LossOfWholeBurstsExceedsTheThresholdOfItsAlert) {
  for (const int bitrate_kbps : {300, 1000, 4000}) {
    std::vector<ServerStatistics> statistics(1);
    simulate_scenario(fmt::format(R"(duration_s = 20
        stream = {{bitrate_kbps = {}}}
        seeders = [{{name = "lossy", count = 1, upload_cap_mbps = 100}},
                   {{name = "edge", count = 3, upload_cap_mbps = 100}}]
        viewers = [{{name = "home", count = 16, rtt_ms = 20}}])",
                                  bitrate_kbps),
                      {.wrap_node = wrap_group<BurstDroppingSeeder>("lossy", &statistics)});
    EXPECT_GT(statistics[0].excess_loss, 0.02) << "bitrate_kbps " << bitrate_kbps;
  }
}

class AudienceMetricsTest : public testing::Test {
 protected:
  // Observes the seeders of the group "edge".
  SimulationResult simulate_pool(std::string_view toml_text) {
    return simulate_scenario(toml_text, {.wrap_node = wrap_group<ObservedSeeder>("edge", &statistics_)});
  }
  [[nodiscard]] std::uint64_t sum_counters(std::uint64_t ServerStatistics::*counter) const {
    std::uint64_t sum = 0;
    for (const ServerStatistics& statistics : statistics_) sum += statistics.*counter;
    return sum;
  }

 private:
  std::vector<ServerStatistics> statistics_{16};
};

TEST_F(AudienceMetricsTest, CountsTheLastSegmentsOfExitingViewers) {
  const SimulationResult result = simulate_pool(R"(
    duration_s = 6
    seeders = [{name = "edge", count = 5, upload_cap_mbps = 100}]
    viewers = [{name = "home", count = 8, join_s = [0, 2], rtt_ms = [20, 100]}])");
  const auto played_count = count_events<PlayedEvent>(result);
  EXPECT_GT(played_count, 24);
  EXPECT_EQ(sum_counters(&ServerStatistics::reported_played_count), played_count);
}

TEST_F(AudienceMetricsTest, CountsTheSegmentsOfViewersWhoseConnectionsHaveExpired) {
  for (const char* action : {"pause", "partition"}) {
    SCOPED_TRACE(action);
    const SimulationResult result = simulate_pool(fmt::format(R"(
      duration_s = 20
      seeders = [{{name = "edge", count = 5, upload_cap_mbps = 100}}]
      viewers = [{{name = "home", count = 4, rtt_ms = 20}}]
      faults = [{{at_s = 6.2, action = "{}", target = "home", count = "all", duration_s = 6}}])",
                                                              action));
    EXPECT_GT(count_events<SkippedEvent>(result), 0);
    EXPECT_EQ(sum_counters(&ServerStatistics::reported_played_count), count_events<PlayedEvent>(result));
    EXPECT_EQ(sum_counters(&ServerStatistics::reported_skipped_count), count_events<SkippedEvent>(result));
  }
}

TEST_F(AudienceMetricsTest, CountsAReportThatIsSentAsItsConnectionFailsOnce) {
  // The partitions start at each tenth of a segment's duration, so that one of them coincides with a report.
  for (int offset = 0; offset < 10; ++offset) {
    const SimulationResult result = simulate_pool(fmt::format(R"(
      duration_s = 16
      seeders = [{{name = "edge", count = 5, upload_cap_mbps = 100}}]
      viewers = [{{name = "home", count = 4, rtt_ms = [20, 200]}}]
      faults = [{{at_s = 4.{}, action = "partition", target = "home", count = "all", duration_s = 8}}])",
                                                              offset));
    SCOPED_TRACE(offset);
    EXPECT_EQ(sum_counters(&ServerStatistics::reported_played_count), count_events<PlayedEvent>(result));
    EXPECT_EQ(sum_counters(&ServerStatistics::reported_skipped_count), count_events<SkippedEvent>(result));
  }
}

TEST_F(AudienceMetricsTest, CountsTheLastSegmentsOfExitingViewersOnLossyLinks) {
  const SimulationResult result = simulate_pool(R"(
    duration_s = 8
    stream = {bitrate_kbps = 300}
    seeders = [{name = "edge", count = 5, upload_cap_mbps = 100}]
    viewers = [{name = "home", count = 100, join_s = [0, 2], rtt_ms = [20, 100], loss_percent = 10}])");
  EXPECT_EQ(sum_counters(&ServerStatistics::reported_played_count), count_events<PlayedEvent>(result));
}

// No message of a viewer arrives after either fault, so no seeder can know whether it continued to play.
TEST_F(AudienceMetricsTest, TimedOutConnectionsMarkTheCountsAsLowerBounds) {
  std::set<std::uint64_t> reported_counts;
  std::set<std::uint64_t> true_counts;
  for (const char* action : {"kill", "partition"}) {
    const SimulationResult result = simulate_pool(fmt::format(R"(
      duration_s = 16
      seeders = [{{name = "edge", count = 5, upload_cap_mbps = 100}}]
      viewers = [{{name = "home", count = 4, rtt_ms = 20}}]
      faults = [{{at_s = 5.4, action = "{}", target = "home", count = "all"}}])",
                                                              action));
    reported_counts.insert(sum_counters(&ServerStatistics::reported_played_count));
    true_counts.insert(count_events<PlayedEvent>(result));
    EXPECT_GE(sum_counters(&ServerStatistics::timed_out_viewer_count), 4);
  }
  EXPECT_EQ(true_counts.size(), 2);
  EXPECT_EQ(reported_counts.size(), 1);
  EXPECT_LE(*reported_counts.begin(), *true_counts.begin());
}

TEST_F(AudienceMetricsTest, ProbesCountTheStoppedSeedersAmongTheCandidates) {
  simulate_pool(R"(
    duration_s = 20
    stream = {bitrate_kbps = 300}
    seeders = [{name = "edge", count = 8, upload_cap_mbps = 100}, {name = "stopped", count = 6, upload_cap_mbps = 100}]
    viewers = [{name = "home", count = 8, rtt_ms = 20}]
    faults = [{at_s = 8, action = "kill", target = "stopped", count = "all"}])");
  const std::uint64_t probe_count = sum_counters(&ServerStatistics::cyclic_probe_count);
  EXPECT_GT(sum_counters(&ServerStatistics::probe_cycle_size_sum), 12 * probe_count);
  EXPECT_LE(sum_counters(&ServerStatistics::probe_cycle_size_sum), 14 * probe_count);
}

TEST_F(AudienceMetricsTest, CountsTheRetriesOfViewersThatAFullPoolRefuses) {
  simulate_pool(R"(
    duration_s = 20
    seeders = [{name = "edge", count = 5, upload_cap_mbps = 14}]
    viewers = [{name = "home", count = 16, join_s = [0, 4], rtt_ms = 40}])");
  EXPECT_GT(sum_counters(&ServerStatistics::refused_retry_count), 20);
}

TEST_F(AudienceMetricsTest, CountsNoRetryIfOtherSeedersHaveCapacity) {
  simulate_pool(R"(
    duration_s = 15
    seeders = [{name = "edge", count = 5, upload_cap_mbps = 6}, {name = "large", count = 3, upload_cap_mbps = 200}]
    viewers = [{name = "home", count = 30, join_s = [0, 12], rtt_ms = 40}]
    faults = [{at_s = 5, action = "kill", target = "edge", count = 2, duration_s = 1}])");
  EXPECT_GT(sum_counters(&ServerStatistics::refused_hello_count), 0);
  EXPECT_EQ(sum_counters(&ServerStatistics::refused_retry_count), 0);
}

TEST_F(AudienceMetricsTest, CountsNoRetryWhileAnIdlePoolRestarts) {
  simulate_pool(R"(
    duration_s = 15
    seeders = [{name = "edge", count = 4, upload_cap_mbps = 100}]
    viewers = [{name = "home", count = 8, join_s = [0, 7], rtt_ms = 40}]
    faults = [{at_s = 5, action = "kill", target = "edge", count = "all", duration_s = 1},
              {at_s = 5, action = "pause", target = "publisher", duration_s = 5}])");
  EXPECT_GT(sum_counters(&ServerStatistics::refused_hello_count), 0);
  EXPECT_EQ(sum_counters(&ServerStatistics::refused_retry_count), 0);
}

}  // namespace
}  // namespace braidcast
