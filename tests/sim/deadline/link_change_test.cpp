// Links that change while viewers play, and that still carry the stream afterward.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include <map>

#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

constexpr TrueTime kChangeTime = 12s;
constexpr TrueTime kRecoveryTime = 24s;

// Affects only the packets to the viewer, which no fault of a scenario does.
struct DownlinkChange {
  Duration delay{};
  double loss = 0;
  std::optional<DataRate> path_rate;    // Of each path from a seeder that is a sender at kChangeTime.
  std::optional<DataRate> shaper_rate;  // Of a token bucket with a queue, until kRecoveryTime. Then it is 25 Mbit/s.
  DataSize bucket_size{16'384};
  Duration shaper_queue_duration = 100ms;
};

class ChangedDownlink final : public WrappedNode {
 public:
  ChangedDownlink(const NodeContext& context, NodeOutput& output, DownlinkChange change)
      : WrappedNode(context, output), change_(change), random_(context.index) {}

  void emit_event(Event event) override {
    if (const auto* sender = std::get_if<SenderEvent>(&event); sender != nullptr && get_true_time() < kChangeTime) {
      idle_times_.erase(sender->sender);
      if (sender->is_added) idle_times_[sender->sender] = kDistantPast;
    }
    WrappedNode::emit_event(std::move(event));
  }

  void receive_datagram(TimePoint now, const Datagram& datagram) override {
    if (get_true_time() < kChangeTime) return WrappedNode::receive_datagram(now, datagram);
    if (random_.draw_bernoulli(change_.loss)) return;
    TimePoint departure_time = now;
    if (const auto path = idle_times_.find(datagram.source); change_.path_rate && path != idle_times_.end()) {
      if (path->second > now + kMaxIpPacketSize * kQueuePacketCount / *change_.path_rate) return;
      departure_time = std::max(path->second, now) + DataSize{std::ssize(datagram.payload)} / *change_.path_rate;
      path->second = departure_time;
    }
    if (change_.shaper_rate) {
      const DataRate rate = get_true_time() < kRecoveryTime ? *change_.shaper_rate : DataRate::from_mbps(25);
      const TimePoint refill_time = std::max(refill_time_, now) + DataSize{std::ssize(datagram.payload)} / rate;
      departure_time = std::max(now, refill_time - change_.bucket_size / rate);
      if (departure_time > now + change_.shaper_queue_duration) return;
      refill_time_ = refill_time;
    }
    queue_.emplace(departure_time + change_.delay,
                   std::pair{datagram.source, Bytes(datagram.payload.begin(), datagram.payload.end())});
  }

  void process_timeouts(TimePoint now) override {
    for (; !queue_.empty() && queue_.begin()->first <= now; queue_.erase(queue_.begin())) {
      const auto& [source, payload] = queue_.begin()->second;
      WrappedNode::receive_datagram(now, {source, payload});
    }
    if (WrappedNode::get_next_timeout() <= now) WrappedNode::process_timeouts(now);
  }

  [[nodiscard]] TimePoint get_next_timeout() const override {
    return std::min(WrappedNode::get_next_timeout(), queue_.empty() ? kNever : queue_.begin()->first);
  }

 private:
  static constexpr int kQueuePacketCount = 30;

  DownlinkChange change_;
  Random random_;
  TimePoint refill_time_ = kDistantPast;                 // When the shaper's bucket is full again.
  absl::flat_hash_map<Endpoint, TimePoint> idle_times_;  // Of the slow paths.
  std::multimap<TimePoint, std::pair<Endpoint, Bytes>> queue_;
};

// The viewers' links are clean and near at first.
Report run_change_scenario(std::string_view seeder_keys, std::string_view viewer_keys, std::string_view fault_keys,
                           const SimulationOptions& options = {}, int upload_cap_mbps = 60) {
  const std::string fault = fmt::format(R"({{action = "set_link", target = "home", count = "all", at_s = {}, {}}})",
                                        kChangeTime / 1s, fault_keys);
  const World world(
      parse_scenario(fmt::format(R"(duration_s = 40
      seeders = [{{name = "edge", count = 12, upload_cap_mbps = {}, {}}}]
      viewers = [{{name = "home", join_s = [0, 3], rtt_ms = [20, 60], {}}}]
      faults = [{}])",
                                 upload_cap_mbps, seeder_keys, viewer_keys, fault_keys.empty() ? "" : fault)));
  Report report = run_simulation(world, options);
  EXPECT_TRUE(check_report(report));
  return report;
}

ViewerMetrics simulate_change(std::string_view seeder_keys, std::string_view viewer_keys, std::string_view fault_keys,
                              const SimulationOptions& options = {}) {
  return run_change_scenario(seeder_keys, viewer_keys, fault_keys, options).total;
}

std::int64_t count_skips_since(const Report& report, TrueTime start_time) {
  std::int64_t skipped_count = 0;
  for (auto second = start_time / 1s; second < std::ssize(report.skips_by_second); ++second)
    skipped_count += report.skips_by_second[second];
  return skipped_count;
}

ViewerMetrics simulate_downlink_change(const DownlinkChange& change, std::string_view seeder_keys = "queue_ms = 20",
                                       std::string_view viewer_keys = "count = 10") {
  return simulate_change(seeder_keys, viewer_keys, "", {.wrap_node = wrap_group<ChangedDownlink>("home", change)});
}

TEST(LinkChangeTest, LongerRouteWithMoreLossIsNotCongestion) {
  EXPECT_EQ(simulate_change("queue_ms = 20", "count = 20, jitter_ms = [0, 30]", "loss_percent = 10, rtt_ms = 290")
                .skipped_segments,
            0);
}

TEST(LinkChangeTest, LongerRouteWithMoreLossInOneDirectionIsNotCongestion) {
  EXPECT_EQ(simulate_downlink_change({.delay = 230ms, .loss = 0.1}).skipped_segments, 0);
}

// Large seeders send whole bursts, whose duration and the added delay together look like the viewer's own queue.
TEST(LinkChangeTest, LongerRouteIsNoFade) {
  const Report report =
      run_change_scenario("rtt_ms = [0, 10]", "count = 100, downlink_mbps = [12, 100], jitter_ms = [0, 10]",
                          "rtt_ms = [200, 290], loss_percent = [0, 10]", {}, 200);
  EXPECT_EQ(report.total.skipped_segments, 0);
}

TEST(LinkChangeTest, MoreLossBehindShortSeederQueuesIsNotCongestion) {
  EXPECT_EQ(simulate_change("queue_ms = 3", "count = 20", "loss_percent = 8, rtt_ms = 250").skipped_segments, 0);
}

TEST(LinkChangeTest, MoreLossBehindAPolicerOrAShortQueueIsNotCongestion) {
  for (const std::string_view type : {"policer", "drop_tail"}) {
    const std::string keys = fmt::format("count = 8, downlink_mbps = 12, queue_ms = [5, 20], queue_type = '{}'", type);
    EXPECT_EQ(simulate_change("queue_ms = 20", keys, "loss_percent = 8, rtt_ms = 250").skipped_segments, 0) << type;
    EXPECT_EQ(simulate_downlink_change({.delay = 200ms, .loss = 0.08}, "queue_ms = 20", keys).skipped_segments, 0)
        << type;
  }
}

TEST(LinkChangeTest, SendersWithSlowPathsAreReplaced) {
  for (const double rate_mbps : {0.8, 3.0}) {
    EXPECT_EQ(simulate_downlink_change({.path_rate = DataRate::from_mbps(rate_mbps)}).skipped_segments, 0) << rate_mbps;
  }
}

TEST(LinkChangeTest, TrialsOfOtherSeedersBackOffOnANarrowHomeLink) {
  EXPECT_LT(simulate_change("queue_ms = 20", "count = 10", "downlink_mbps = 3").sender_changes_per_viewer_s, 0.25);
}

TEST(LinkChangeTest, LongerRouteWithMoreLossInOneDirectionIsNotCongestionUnderJitter) {
  const ViewerMetrics metrics =
      simulate_downlink_change({.delay = 230ms, .loss = 0.1}, "queue_ms = 20", "count = 15, jitter_ms = 30");
  EXPECT_EQ(metrics.skipped_segments, 0);
}

TEST(LinkChangeTest, SkipsEndAfterASlowdownUnderJitter) {
  for (const std::string_view queue_keys : {"queue_ms = 10", "queue_ms = 50, queue_type = 'codel'"}) {
    const Report report = run_change_scenario(
        "queue_ms = 20", fmt::format("count = 15, downlink_mbps = 25, jitter_ms = 30, {}", queue_keys),
        fmt::format("downlink_mbps = [1, 3.5], duration_s = {}", (kRecoveryTime - kChangeTime) / 1s));
    EXPECT_EQ(count_skips_since(report, kRecoveryTime + 7s), 0) << queue_keys;
  }
}

Report simulate_slowdown_behind_shaper(int seed, std::string_view link_keys = "loss_percent = 4", int rate_mbps = 2) {
  const World world(parse_scenario(fmt::format(R"(seed = {}
      duration_s = 45
      seeders = [{{name = "edge", count = 6, upload_cap_mbps = 80}}]
      viewers = [{{name = "home", count = 20, join_s = [0, 3], rtt_ms = 200, {}}}])",
                                               seed, link_keys)));
  const DownlinkChange change{.shaper_rate = DataRate::from_mbps(rate_mbps)};
  Report report = run_simulation(world, {.wrap_node = wrap_group<ChangedDownlink>("home", change)});
  EXPECT_TRUE(check_report(report));
  return report;
}

TEST(LinkChangeTest, SkipsEndAfterASlowdownBehindAShaper) {
  EXPECT_EQ(count_skips_since(simulate_slowdown_behind_shaper(1), kRecoveryTime + 8s), 0);
  EXPECT_EQ(count_skips_since(simulate_slowdown_behind_shaper(1, "jitter_ms = 20", 1), kRecoveryTime + 8s), 0);
}

TEST(LinkChangeTest, FewSkipsOutlastASlowdownOfALossyLinkBehindAShaper) {
  std::int64_t skip_count = 0;
  for (int seed = 1; seed <= 4; ++seed)
    skip_count += count_skips_since(simulate_slowdown_behind_shaper(seed, "loss_percent = 10", 1), kRecoveryTime + 8s);
  EXPECT_LE(skip_count, 12);
}

TEST(LinkChangeTest, NoViewerBehindAShaperSkipsLongAfterASlowdown) {
  for (int seed = 2; seed <= 10; ++seed)
    EXPECT_EQ(count_skips_since(simulate_slowdown_behind_shaper(seed), kRecoveryTime + 8s), 0) << "seed " << seed;
}

// Their first bursts overflow the queues, so they fall behind before they play.
TEST(LinkChangeTest, NewViewersBehindShortSeederQueuesDoNotStartBeforeABacklog) {
  Scenario scenario = parse_scenario(R"(duration_s = 11
      stream = {size_variation = 0.2}
      seeders = [{name = "edge", count = 16, upload_cap_mbps = [22, 40], queue_ms = 3}]
      [[viewers]]
      name = "home"
      count = 48
      join_s = [1, 6]
      rtt_ms = [230, 290]
      loss_percent = [7, 10]
      downlink_mbps = [12, 100]
      jitter_ms = [0, 20])");
  std::int64_t skipped_count = 0;
  for (scenario.seed = 1; scenario.seed <= 6; ++scenario.seed)
    skipped_count += run_simulation(World(scenario)).total.skipped_segments;
  EXPECT_LE(skipped_count, 2);  // Of 288 viewers. The next test shows that it is not always 0.
}

// Expected failure: a seeder's bursts overflow its own queue until its viewers have measured that.
TEST(KnownIssueTest, NewViewersSkipBehindShortSeederQueues) {
  std::int64_t skipped_count = 0;
  for (int seed = 1; seed <= 16 && skipped_count == 0; ++seed) {
    skipped_count = run_simulation(World(parse_scenario(fmt::format(R"(seed = {}
        duration_s = 9
        stream = {{size_variation = 0.2, keyframe_interval_s = 2}}
        seeders = [{{name = "edge", count = 10, upload_cap_mbps = 30, queue_ms = 3}}]
        viewers = [{{name = "home", count = 48, join_s = [0, 4], rtt_ms = 290, loss_percent = 10}}])",
                                                                    seed))))
                        .total.skipped_segments;
  }
  EXPECT_LE(skipped_count, 24);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(skipped_count, 0), "skipped_count");
}

TEST(LinkChangeTest, MoreDownlinkLossBehindShortSeederQueuesCostsNoSegment) {
  for (Duration delay = 140ms; delay <= 230ms; delay += 30ms) {
    EXPECT_EQ(simulate_downlink_change({.delay = delay, .loss = 0.1}, "queue_ms = 3", "count = 15").skipped_segments, 0)
        << delay.count();
  }
}

// Expected failure: the first bursts pass the token bucket at any rate, so the backlog is requested too fast.
TEST(KnownIssueTest, NewViewersSkipBehindAShaperWithADeepQueue) {
  Scenario scenario = parse_scenario(R"(duration_s = 24
      seeders = [{name = "edge", count = 6, upload_cap_mbps = 80}]
      viewers = [{name = "home", count = 20, join_s = [12, 14], rtt_ms = 280, loss_percent = 9}])");
  const DownlinkChange change{.shaper_rate = DataRate::from_mbps(8), .bucket_size{32'768}, .shaper_queue_duration = 1s};
  std::int64_t skipped_count = 0;
  for (scenario.seed = 1; scenario.seed <= 8 && skipped_count == 0; ++scenario.seed) {
    skipped_count = run_simulation(World(scenario), {.wrap_node = wrap_group<ChangedDownlink>("home", change)})
                        .total.skipped_segments;
  }
  EXPECT_LE(skipped_count, 20);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(skipped_count, 0), "skipped_count");
}

// Expected failure: a viewer needs 2 to 3 s to find that the paths are slow, and not its home link.
TEST(KnownIssueTest, VerySlowPathsToAllSendersCostSegments) {
  const std::int64_t skipped_count = simulate_downlink_change({.path_rate = DataRate::from_kbps(300)}).skipped_segments;
  EXPECT_LE(skipped_count, 20);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(skipped_count, 0), "skipped_count");
}

}  // namespace
}  // namespace braidcast
