// A publisher whose processor is slow recovers by itself in a large pool, because the seeders' control traffic does not
// grow when it falls behind.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include <deque>
#include <map>

#include "protocol/control_messages.h"
#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

constexpr int kSeederCount = 500;
// The heartbeats and requests of the steady state take about half of the publisher's time.
constexpr Duration kServiceTime = 320us;
constexpr std::size_t kQueueCapacity = 6000;
// Per second: one heartbeat from each seeder, and up to six more from each of the 100 or fewer that are fed.
constexpr int kMaxSteadyCount = kSeederCount + 600;
constexpr TrueTime kIsolationTime = 8400ms;

using CountsBySecond = std::map<std::int64_t, int>;

// Handles one datagram per `service_time`.
class SlowPublisher : public WrappedNode {
 public:
  SlowPublisher(const NodeContext& context, NodeOutput& output, Duration service_time)
      : WrappedNode(context, output), service_time_(service_time) {}

  void receive_datagram(TimePoint now, const Datagram& datagram) override {
    if (queue_.empty()) service_end_time_ = now + service_time_;
    if (queue_.size() < kQueueCapacity) {
      queue_.emplace_back(datagram.source, Bytes(datagram.payload.begin(), datagram.payload.end()),
                          std::min(now, datagram.arrival_time));
    }
  }
  void process_timeouts(TimePoint now) override {
    if (!queue_.empty() && now >= service_end_time_) {
      const auto& [source, payload, arrival_time] = queue_.front();
      WrappedNode::receive_datagram(now, {.source = source, .payload = payload, .arrival_time = arrival_time});
      queue_.pop_front();
      service_end_time_ = now + service_time_;
    }
    WrappedNode::process_timeouts(now);
  }
  [[nodiscard]] TimePoint get_next_timeout() const override {
    return std::min(WrappedNode::get_next_timeout(), queue_.empty() ? kNever : service_end_time_);
  }

 private:
  Duration service_time_;
  std::deque<std::tuple<Endpoint, Bytes, TimePoint>> queue_;
  TimePoint service_end_time_{};
};

// Counts its control messages to the publisher. The last `isolated_count` seeders lose their path to it.
class ObservedSeeder : public WrappedNode {
 public:
  ObservedSeeder(const NodeContext& context, NodeOutput& output, CountsBySecond* counts, int isolated_count)
      : WrappedNode(context, output),
        counts_(*counts),
        is_isolated_(context.index + isolated_count >= context.world.get_seeders().end) {}

  void send_burst(const Burst& burst) override {
    const NodeIndex destination = find_simulated_node(burst.destination);
    if (destination == 0 && is_isolated_ && get_true_time() >= kIsolationTime) return;
    if (destination == 0 && is_control_message(burst.message)) {
      ++counts_[std::chrono::floor<std::chrono::seconds>(get_true_time()).count()];
    }
    WrappedNode::send_burst(burst);
  }

 private:
  CountsBySecond& counts_;
  bool is_isolated_;  // From the primary publisher, from kIsolationTime on.
};

class LargePoolTest : public testing::Test {
 protected:
  void simulate_pool(std::string_view keys, Duration service_time = kServiceTime, int isolated_count = 0) {
    const NodeWrapper wrap_node = [&](const NodeContext& context, const NodeFactory& create_node, NodeOutput& output) {
      if (context.index != 0)
        return wrap_group<ObservedSeeder>("edge", &counts_, isolated_count)(context, create_node, output);
      auto publisher = std::make_unique<SlowPublisher>(context, output, service_time);
      publisher->adopt_node(create_node(*publisher));
      return std::unique_ptr<Node>(std::move(publisher));
    };
    events_ = simulate_scenario(fmt::format(R"(duration_s = 20
                                               seeders = [{{name = "edge", count = {}, upload_cap_mbps = 400, rtt_ms = [0, 10]}}]
                                               {})",
                                            kSeederCount, keys),
                                {.wrap_node = wrap_node})
                  .events;
  }

  // Of the segments that either publisher ingested from `start_time` on, those that viewers could have played.
  [[nodiscard]] std::int64_t count_timely_publications(TrueTime start_time) const {
    return std::ranges::count_if(events_, [&](const NodeEvent& event) {
      const auto* published = std::get_if<PublishedEvent>(&event.event);
      if (published == nullptr || published->commit.media_size == 0) return false;
      const TrueTime ingest_time = published->commit.descriptor.ingest_time.time_since_epoch() - kStreamStartUnixTime;
      return ingest_time > start_time - 500ms && event.time - ingest_time < 2500ms;
    });
  }

  CountsBySecond counts_;
  std::vector<NodeEvent> events_;
};

TEST_F(LargePoolTest, SlowPublisherRecoversFromAPauseWithoutAFloodOfHeartbeats) {
  simulate_pool(R"(faults = [{at_s = 5.4, action = "pause", target = "publisher", duration_s = 5}])");
  EXPECT_EQ(count_timely_publications(12s), 8);
  EXPECT_LT(counts_[9], kMaxSteadyCount);
  EXPECT_LT(counts_[19], kMaxSteadyCount);
}

// Feeding all that its uplink allows would take 80% of the publisher. Expected failure: it catches up, but the
// heartbeats of the pause and the renewal of their cookies take it 7 s.
TEST_F(LargePoolTest, KnownIssuePublisherNearItsCpuLimitCatchesUpLateAfterAPause) {
  simulate_pool(R"(faults = [{at_s = 5.4, action = "pause", target = "publisher", duration_s = 5}])", 730us);
  EXPECT_EQ(count_timely_publications(18s), 2);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_timely_publications(12s), 8), "count_timely_publications");
}

TEST_F(LargePoolTest, SlowPublisherRecoversFromARestart) {
  simulate_pool(R"(faults = [{at_s = 5.4, action = "kill", target = "publisher", duration_s = 2}])");
  EXPECT_EQ(count_timely_publications(9s), 11);
  EXPECT_LT(counts_[19], kMaxSteadyCount);
}

TEST_F(LargePoolTest, StandbyTakesOverAndPublishesEverySegment) {
  simulate_pool(R"(publisher = {standby = true}
                   faults = [{at_s = 8.9, action = "kill", target = "publisher"}])");
  EXPECT_GE(count_timely_publications(0s), 20 - 3);
  EXPECT_EQ(std::ranges::count_if(
                events_, [](const NodeEvent& event) { return std::holds_alternative<PublishedEvent>(event.event); }),
            20);
}

TEST_F(LargePoolTest, StandbyDoesNotTakeOverWhileMostSeedersRelay) {
  simulate_pool("publisher = {standby = true}", 1us, kSeederCount * 7 / 10);
  EXPECT_EQ(count_timely_publications(0s), 20);
  EXPECT_TRUE(std::ranges::none_of(events_, [](const NodeEvent& event) {
    return event.node != 0 && std::holds_alternative<PublishedEvent>(event.event);
  }));
}

}  // namespace
}  // namespace braidcast
