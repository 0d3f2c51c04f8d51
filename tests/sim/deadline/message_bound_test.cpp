// At any round trip, a viewer should have at most twice the messages of a link of 100 ms, in each direction.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include <atomic>

#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

constexpr Duration kCountStartTime = 15s;
constexpr Duration kCountEndTime = 30s;

struct MessageCounts {
  std::atomic<int> sent_count = 0;      // By viewers. Also their probes.
  std::atomic<int> received_count = 0;  // By viewers. Also the messages without media.
};

class MessageCounter : public WrappedNode {
 public:
  MessageCounter(const NodeContext& context, NodeOutput& output, MessageCounts* counts)
      : WrappedNode(context, output), counts_(counts) {}

  void send_burst(const Burst& burst) override {
    const NodeRange viewers = get_context().world.get_viewers();
    if (get_true_time() >= kCountStartTime && get_true_time() < kCountEndTime) {
      if (viewers.contains_node(get_context().index)) {
        ++counts_->sent_count;
      } else if (viewers.contains_node(find_simulated_node(burst.destination))) {
        ++counts_->received_count;
      }
    }
    WrappedNode::send_burst(burst);
  }

 private:
  MessageCounts* counts_;
};

void count_messages(int rtt_ms, MessageCounts& counts) {
  const NodeWrapper viewer_wrapper = wrap_group<MessageCounter>("home", &counts);
  const NodeWrapper seeder_wrapper = wrap_group<MessageCounter>("edge", &counts);
  SimulationOptions options;
  options.wrap_node = [&](const NodeContext& context, const NodeFactory& create_node, NodeOutput& output) {
    const bool is_viewer = context.world.get_viewers().contains_node(context.index);
    return (is_viewer ? viewer_wrapper : seeder_wrapper)(context, create_node, output);
  };
  const std::string toml_text = fmt::format(R"(duration_s = 30
      seeders = [{{name = "edge", count = 8, upload_cap_mbps = 200}}]
      viewers = [{{name = "home", count = 6, join_s = [0, 3], downlink_mbps = 50, loss_percent = 10, rtt_ms = {}}}])",
                                            rtt_ms);
  EXPECT_EQ(simulate_scenario(toml_text, options).report.total.unstarted_viewers, 0);
}

// Expected failure: with few rounds, every range and repair gets the copies that are meant for a late segment. See
// journal/message-budget.md.
TEST(KnownIssueTest, LongRoundTripMultipliesMessages) {
  MessageCounts reference;
  MessageCounts counts;
  count_messages(100, reference);
  count_messages(900, counts);
  ASSERT_GT(reference.sent_count.load(), 0);
  ASSERT_GT(reference.received_count.load(), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(counts.sent_count.load(), 2 * reference.sent_count.load()), "sent_count");
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(counts.received_count.load(), 2 * reference.received_count.load()),
                          "received_count");
}

}  // namespace
}  // namespace braidcast
