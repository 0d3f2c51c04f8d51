#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "sim/support/simulation_fixture.h"
#include "viewer/viewer.h"

namespace braidcast {
namespace {

// Consecutive viewers share a token, across groups.
SimulationOptions share_tokens(int viewers_per_token, int viewer_limit, std::optional<std::uint32_t> viewer_id = {}) {
  return {.wrap_node = [=](const NodeContext& context, const NodeFactory& create_node,
                           NodeOutput& output) -> std::unique_ptr<Node> {
    const World& world = context.world;
    if (!world.get_viewers().contains_node(context.index)) return create_node(output);
    const std::uint64_t token_id = (context.index - world.get_viewers().begin) / viewers_per_token;
    return std::make_unique<Viewer>(
        ViewerConfig{
            .token = issue_viewer_token(derive_issuer_key(world.derive_publisher_key()), token_id, 0, viewer_limit),
            .entropy = world.derive_entropy(context.index, 0),
            .bootstrap_seeders = {make_simulated_endpoint(world.get_seeders().begin)},
            .viewer_id = viewer_id},
        output);
  }};
}

std::vector<NodeIndex> find_denied_viewers(const SimulationResult& result, TrueTime max_time) {
  std::vector<NodeIndex> viewers;
  for (NodeIndex node = result.world.get_viewers().begin; node < result.world.get_viewers().end; ++node) {
    for (const auto& [time, event] : result.find_events<FinishedEvent>(node)) {
      if (event.error.empty()) {
        EXPECT_THAT(result.find_events<SkippedEvent>(node), testing::IsEmpty());
        continue;
      }
      EXPECT_THAT(event.error, testing::HasSubstr("more viewers than its limit"));
      EXPECT_LT(time / 1ms, max_time / 1ms);
      viewers.push_back(node);
    }
  }
  return viewers;
}

TEST(ViewerLimitTest, KeepsExactlyTheLimitOfEachTokenOnLossyLinks) {
  const SimulationResult result = simulate_scenario(R"(
    duration_s = 20
    seeders = [{name = "edge", count = 30, upload_cap_mbps = 100, rtt_ms = [0, 40], loss_percent = 1}]
    viewers = [{name = "home", count = 40, join_s = [1, 4], rtt_ms = [20, 300], loss_percent = [0, 9]}])",
                                                    share_tokens(/*viewers_per_token=*/10, /*viewer_limit=*/2));
  std::array<int, 4> denied_counts{};
  for (const NodeIndex node : find_denied_viewers(result, 4s + 15s))
    ++denied_counts.at((node - result.world.get_viewers().begin) / 10);
  EXPECT_THAT(denied_counts, testing::Each(8));
}

TEST(ViewerLimitTest, KnownIssueViewersThatShareAnIdEvadeTheLimit) {
  const auto count_denied_viewers = [](std::optional<std::uint32_t> viewer_id) {
    const SimulationResult result =
        simulate_scenario(R"(duration_s = 20
        seeders = [{name = "edge", count = 6, upload_cap_mbps = 100}]
        viewers = [{name = "home", count = 5, join_s = [1, 4], rtt_ms = 40}])",
                          share_tokens(/*viewers_per_token=*/5, /*viewer_limit=*/2, viewer_id));
    return find_denied_viewers(result, 4s + 15s).size();
  };
  EXPECT_EQ(count_denied_viewers(std::nullopt), 3);
  const std::size_t denied_count = count_denied_viewers(7);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(denied_count, 3), "denied_count");
}

TEST(ViewerLimitTest, IgnoresACrashedViewerAndThenEndsTheOldest) {
  const SimulationResult result = simulate_scenario(R"(
    duration_s = 34
    seeders = [{name = "edge", count = 8, upload_cap_mbps = 100}]
    viewers = [{name = "oldest", count = 1, rtt_ms = 40}, {name = "crashed", count = 1, join_s = 2, rtt_ms = 40},
               {name = "restarted", count = 1, join_s = 8.1, rtt_ms = 40}, {name = "extra", count = 1, join_s = 20, rtt_ms = 40}]
    faults = [{at_s = 8, action = "kill", target = "crashed"}])",
                                                    share_tokens(/*viewers_per_token=*/4, /*viewer_limit=*/2));
  const NodeIndex oldest = result.world.get_viewers().begin;
  ASSERT_THAT(find_denied_viewers(result, 20s + 10s), testing::ElementsAre(oldest));
  EXPECT_GT(result.find_events<FinishedEvent>(oldest).front().first, 20s);
}

TEST(ViewerLimitTest, KeepsTheLatestOfViewersThatWaitedForTheSeeders) {
  const SimulationResult result = simulate_scenario(R"(
    duration_s = 24
    seeders = [{name = "edge", count = 4, upload_cap_mbps = 100}]
    viewers = [{name = "early", count = 7, join_s = [1, 4], rtt_ms = 300}, {name = "latest", count = 1, join_s = 5, rtt_ms = 20}]
    faults = [{at_s = 0.5, action = "partition", target = "edge", count = 4, duration_s = 8}])",
                                                    share_tokens(/*viewers_per_token=*/8, /*viewer_limit=*/1));
  const NodeRange viewers = result.world.get_viewers();
  for (NodeIndex node = viewers.begin; node < viewers.end; ++node)
    EXPECT_EQ(result.find_events<FinishedEvent>(node).at(0).second.error.empty(), node == viewers.end - 1);
}

}  // namespace
}  // namespace braidcast
