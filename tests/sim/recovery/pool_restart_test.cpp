// A pool of small seeders restarts, and must take its viewers back while it fetches the window.
#include "protocol/messages.h"
#include "sim/support/pool_fixture.h"

namespace braidcast {
namespace {

constexpr int kSeederCount = 58;
constexpr double kReturnTimeS = 15;

// The publisher's link needs 0.25 s to send each seeder one segment.
Scenario make_restart_scenario() {
  Scenario scenario = make_pool_scenario(kSeederCount, 24);
  scenario.seeders[0].upload_cap_mbps = {2.5};
  scenario.faults = {make_fault(kReturnTimeS - 1, FaultAction::kKill, "edge", 1, kSeederCount)};
  return scenario;
}

class HelloCounter : public WrappedNode {
 public:
  HelloCounter(const NodeContext& context, NodeOutput& output, int* hello_count)
      : WrappedNode(context, output), hello_count_(*hello_count) {}

  void send_burst(const Burst& burst) override {
    hello_count_ += !burst.message.empty() && static_cast<MessageType>(burst.message[0]) == MessageType::kHello;
    WrappedNode::send_burst(burst);
  }

 private:
  int& hello_count_;
};

// Each seeder sends about 17 Hellos before the stream starts. Following the replication requests would take another
// 100.
TEST(PoolRestartTest, SeedersDoNotConnectToEachOtherWhileThePublisherHasTheWindow) {
  int hello_count = 0;
  const SimulationResult result =
      simulate_scenario(make_restart_scenario(), {.wrap_node = wrap_group<HelloCounter>("edge", &hello_count)});
  EXPECT_TRUE(check_report(result.report));
  EXPECT_GE(hello_count, 2 * kSeederCount);
  EXPECT_LT(hello_count, 40 * kSeederCount);
}

// Records how many segments a restarted seeder holds when it first offers a rate.
class OfferRecorder : public WrappedNode {
 public:
  OfferRecorder(const NodeContext& context, NodeOutput& output, std::vector<int>* segment_counts)
      : WrappedNode(context, output), segment_counts_(*segment_counts) {}

  void emit_event(Event event) override {
    segment_count_ += std::holds_alternative<StoredEvent>(event);
    WrappedNode::emit_event(std::move(event));
  }

  void send_burst(const Burst& burst) override {
    const auto welcome = decode_message<Welcome>(burst.message);
    if (welcome && welcome->available_rate > DataRate{} && !std::exchange(has_offered_, true) &&
        welcome->newest_commit) {
      const SegmentDescriptor& descriptor = welcome->newest_commit->descriptor;
      if (descriptor.segment - descriptor.epoch >= kMinRestartSegmentIndex) segment_counts_.push_back(segment_count_);
    }
    WrappedNode::send_burst(burst);
  }

 private:
  static constexpr SegmentNumber kMinRestartSegmentIndex = 12;

  std::vector<int>& segment_counts_;
  int segment_count_ = 0;
  bool has_offered_ = false;
};

TEST(PoolRestartTest, SeedersTakeViewersOnceTheyHoldTheNewestSegment) {
  std::vector<int> segment_counts;
  simulate_scenario(make_restart_scenario(), {.wrap_node = wrap_group<OfferRecorder>("edge", &segment_counts)});
  ASSERT_GT(std::ssize(segment_counts), kSeederCount / 2);
  EXPECT_THAT(std::ranges::min(segment_counts), testing::AnyOf(1, 2));
}

TEST(PoolRestartTest, ViewersPlayTheSegmentThatWasOpenAtTheRestart) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Scenario scenario = make_restart_scenario();
    scenario.seed = seed;
    const SimulationResult result = simulate_scenario(scenario);
    EXPECT_TRUE(check_report(result.report));
    expect_continued_playback(result, 1);
  }
}

}  // namespace
}  // namespace braidcast
