// The viewers of one machine share a queue that never drops, as in a virtual machine's software network. Their own
// processes stay on time, so only the round trip shows an overload.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include <deque>

#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

constexpr int kViewerCount = 12;
constexpr TrueTime kShortageStartTime = 14s;
// The costs of the queue, in media packets. Messages are half of a viewer's steady cost, as on real machines.
constexpr double kMessageCost = 20;
constexpr double kSteadyCostRate = 880;
constexpr double kCapacity = 2;  // As a multiple of the viewers' steady cost.

struct SharedQueue {
  // Returns the time that a datagram which enters at `time` waits.
  Duration add_datagram(TrueTime time, double cost) {
    const bool is_short = time >= kShortageStartTime && time < shortage_end_time;
    const double rate = kViewerCount * kSteadyCostRate * (is_short ? shortage_capacity : kCapacity);
    idle_time = std::max(idle_time, time) + scale_duration(1s, cost / rate);
    if (time > kShortageStartTime) max_delay = std::max(max_delay, idle_time - time);
    return idle_time - time;
  }

  double shortage_capacity = 1;
  TrueTime shortage_end_time{};
  TrueTime idle_time{};
  Duration max_delay{};
};

class QueuedViewer : public WrappedNode {
 public:
  QueuedViewer(const NodeContext& context, NodeOutput& output, SharedQueue* queue)
      : WrappedNode(context, output), queue_(queue) {}

  void receive_datagram(TimePoint now, const Datagram& datagram) override {
    add_entry(now, datagram.source, datagram.payload, false, datagram.payload.size() >= kPacketSize ? 1 : kMessageCost);
  }
  void send_burst(const Burst& burst) override {
    add_entry(now_, burst.destination, burst.message, true, kMessageCost);
  }
  void process_timeouts(TimePoint now) override {
    now_ = now;
    for (; !entries_.empty() && entries_.front().exit_time <= now; entries_.pop_front()) {
      const Entry& entry = entries_.front();
      if (entry.is_outgoing) {
        WrappedNode::send_burst({.destination = entry.peer, .message = entry.payload});
      } else {
        WrappedNode::receive_datagram(now, {.source = entry.peer, .payload = entry.payload});
      }
    }
    if (now >= WrappedNode::get_next_timeout()) WrappedNode::process_timeouts(now);
  }
  [[nodiscard]] TimePoint get_next_timeout() const override {
    return std::min(WrappedNode::get_next_timeout(), entries_.empty() ? kNever : entries_.front().exit_time);
  }

 private:
  struct Entry {
    TimePoint exit_time;
    Endpoint peer;
    std::vector<std::uint8_t> payload;
    bool is_outgoing = false;
  };

  void add_entry(TimePoint now, const Endpoint& peer, ByteView payload, bool is_outgoing, double cost) {
    const Duration delay = queue_->add_datagram(to_true_time(get_context().clock.find_true_time(now)), cost);
    entries_.push_back({now + delay, peer, {payload.begin(), payload.end()}, is_outgoing});
  }

  SharedQueue* queue_;
  TimePoint now_{};
  std::deque<Entry> entries_;
};

// The seeders have the round trip, because the simulator runs a viewer ahead of the others by its own delay.
SimulationResult simulate_shortage(SharedQueue& queue, int seed) {
  return simulate_scenario(fmt::format(R"(seed = {}
      duration_s = 55
      stream = {{size_variation = 0.1}}
      seeders = [{{name = "edge", count = 8, upload_cap_mbps = 200, rtt_ms = [100, 140]}}]
      viewers = [{{name = "home", count = {}, join_s = [0, 8], loss_percent = [0, 10], rtt_ms = 6}}])",
                                       seed, kViewerCount),
                           {.wrap_node = wrap_group<QueuedViewer>("home", &queue)});
}

// Of the segments of the 10 s from `start_time` on.
double compute_played_ratio(const SimulationResult& result, TrueTime start_time) {
  double played_count = 0;
  for (const NodeEvent& event : result.events)
    played_count +=
        event.time >= start_time && event.time < start_time + 10s && std::holds_alternative<PlayedEvent>(event.event)
            ? 1
            : 0;
  return played_count / (10 * kViewerCount);
}

TEST(SharedQueueTest, CollapseEndsAfterAShortage) {
  for (int seed = 1; seed <= get_seed_count(1); ++seed) {
    SharedQueue queue{.shortage_capacity = 0.6, .shortage_end_time = 18s};
    const SimulationResult result = simulate_shortage(queue, seed);
    EXPECT_GT(queue.max_delay, 2s);
    EXPECT_NEAR(compute_played_ratio(result, 45s), 1, 0.01) << "seed " << seed;
  }
}

// An upload fills the queue of a home uplink gradually, as a shared queue does.
class UploadingViewer : public WrappedNode {
 public:
  using WrappedNode::WrappedNode;

  void send_burst(const Burst& burst) override {
    const Duration delay =
        std::clamp<Duration>((to_true_time(get_context().clock.find_true_time(now_)) - 10s) / 3, 1ms, 1s);
    messages_.push_back({now_ + delay, burst.destination, {burst.message.begin(), burst.message.end()}});
  }
  void receive_datagram(TimePoint now, const Datagram& datagram) override {
    now_ = now;
    WrappedNode::receive_datagram(now, datagram);
  }
  void process_timeouts(TimePoint now) override {
    now_ = now;
    for (; !messages_.empty() && messages_.front().exit_time <= now; messages_.pop_front())
      WrappedNode::send_burst({.destination = messages_.front().peer, .message = messages_.front().payload});
    if (now >= WrappedNode::get_next_timeout()) WrappedNode::process_timeouts(now);
  }
  [[nodiscard]] TimePoint get_next_timeout() const override {
    return std::min(WrappedNode::get_next_timeout(), messages_.empty() ? kNever : messages_.front().exit_time);
  }

 private:
  struct QueuedMessage {
    TimePoint exit_time;
    Endpoint peer;
    std::vector<std::uint8_t> payload;
  };

  TimePoint now_{};
  std::deque<QueuedMessage> messages_;
};

TEST(SharedQueueTest, QueueOfAHomeUploadCostsNoSegment) {
  const SimulationResult result = simulate_scenario(R"(duration_s = 30
      seeders = [{name = "edge", count = 6, upload_cap_mbps = 200}]
      viewers = [{name = "home", count = 3, join_s = [0, 3], rtt_ms = 40}])",
                                                    {.wrap_node = wrap_group<UploadingViewer>("home")});
  EXPECT_GT(result.report.total.viewer_segments, 60);
  EXPECT_EQ(result.report.total.skipped_segments, 0);
}

// Expected failure: the viewers back off together and return together, so far fewer play than the queue could carry.
TEST(SharedQueueTest, KnownIssueLastingShortageLeavesCapacityUnused) {
  SharedQueue queue{.shortage_capacity = 0.8, .shortage_end_time = 99s};
  const SimulationResult result = simulate_shortage(queue, 1);
  const double played_ratio =
      (compute_played_ratio(result, 25s) + compute_played_ratio(result, 35s) + compute_played_ratio(result, 45s)) / 3;
  EXPECT_LT(queue.max_delay, 8s);
  EXPECT_GT(played_ratio, 0.05);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(played_ratio, 0.7), "played_ratio");
}

}  // namespace
}  // namespace braidcast
