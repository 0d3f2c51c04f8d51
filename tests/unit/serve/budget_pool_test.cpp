#include "serve/budget_pool.h"

#include <gtest/gtest.h>

#include <deque>

#include "common/random.h"
#include "server_fixture.h"

namespace braidcast {
namespace {

constexpr int kServerCount = 8;
constexpr DataRate kCap = kMinCapPerServer * kServerCount;

TEST(BudgetPoolTest, BudgetsNeverExceedTheCapAndCoverEachServersGrants) {
  BudgetPool pool(kCap, kServerCount);
  std::array<UploadBudget, kServerCount> budgets;
  for (int index = 0; index < kServerCount; ++index) budgets.at(index) = pool.update_budget(index, {});
  Random random(1);
  for (int step = 0; step < 20'000; ++step) {
    if (random.draw_bernoulli(0.05))
      pool.set_replication_backlog(static_cast<ReplicationBacklog>(random.draw_index(3)));
    const auto index = static_cast<int>(random.draw_index(kServerCount));
    UploadBudget& budget = budgets.at(index);
    const DataRate committed_rate = budget.grant_rate * (random.draw_bernoulli(0.3) ? 0 : 0.96);
    budget = pool.update_budget(index, {.committed_rate = committed_rate, .usable_capacity = budget.grant_rate});
    for (const auto rate : {&UploadBudget::grant_rate, &UploadBudget::send_rate}) {
      DataRate total_rate;
      for (const UploadBudget& each : budgets) total_rate += each.*rate;
      ASSERT_LE(total_rate, kCap * (1 + 1e-9));
      ASSERT_GE(budget.*rate, kMinUploadRate * (1 - 1e-9));
    }
    ASSERT_GE(budget.grant_rate, committed_rate * 0.95);
  }
}

TEST(BudgetPoolTest, MovesTheCapToTheOnlyBusyServer) {
  BudgetPool pool(kCap, kServerCount);
  DataRate budget;
  for (int round = 0; round < 100; ++round) {
    budget = pool.update_budget(0, {.viewer_count = 5, .committed_rate = budget * 0.9, .usable_capacity = budget})
                 .grant_rate;
    for (int index = 1; index < kServerCount; ++index) pool.update_budget(index, {.viewer_count = 1});
  }
  EXPECT_GT(budget, kCap * 0.8);
  EXPECT_EQ(pool.sum_statistics().viewer_count, 5 + kServerCount - 1);
}

// Servers that share a cap and are driven as by ServingThreads. Viewers take 60% of the cap, spread over all of them.
class SharedCapTest : public testing::TestWithParam<int> {
 protected:
  static constexpr DataRate kSharedCap = DataRate::from_mbps(90);
  static constexpr DataRate kViewerRate = DataRate::from_mbps(2.25);
  static constexpr int kViewerCount = 24;
  static constexpr Duration kRequestInterval = 100ms;

  SharedCapTest() {
    for (int index = 0; index < GetParam(); ++index) servers_.emplace_back(kSharedCap.to_mbps()).add_all_parts();
    renew_budgets();
    for (int index = 0; index < kViewerCount; ++index) {
      viewers_.push_back(servers_[index % GetParam()].connect_client(kViewerRate.to_mbps()));
      renew_budgets();
    }
    for (TestClient& seeder : seeders_) seeder = servers_[0].connect_client(0.1, kSeederClaims);
    const TimePoint start_time = std::ranges::max_element(servers_, {}, &ServerHarness::now)->now;
    for (ServerHarness& each : servers_) each.advance_time(start_time - each.now);
  }

  void renew_budgets() {
    for (int step = 0; step <= GetParam(); ++step) {
      ServerHarness& each = servers_[step % GetParam()];
      each.server.set_upload_budget(each.now, pool_.update_budget(step % GetParam(), each.server.get_statistics()));
    }
  }

  // The seeders ask for more than the cap, unless `priority` is absent. Clears what was sent before.
  void run_servers(Duration duration, std::optional<JobPriority> priority) {
    for (ServerHarness& each : servers_) each.sent.clear();
    for (Duration time{}; time < duration; time += 1ms) {
      for (int index = 0; index < kViewerCount; ++index) {
        if (time % kRequestInterval != index * 4ms) continue;
        request_rate(servers_[index % GetParam()], viewers_[index], kViewerRate, kRequestInterval, 500ms);
      }
      if (priority && time % 10ms == 0ms)
        request_rate(servers_[0], seeders_.at(time / 10ms % 2), kSharedCap * 1.1, 10ms, 4s, *priority);
      for (ServerHarness& each : servers_) each.advance_time(1ms);
      if (pool_.set_replication_backlog(servers_[0].server.get_replication_backlog(servers_[0].now)) ||
          time % 100ms == 0ms) {
        renew_budgets();
      }
    }
    std::vector<SentBurst> bursts;
    for (const ServerHarness& each : servers_) bursts.insert(bursts.end(), each.sent.begin(), each.sent.end());
    std::ranges::sort(bursts, {}, &SentBurst::time);
    EXPECT_LE(compute_peak_rate(bursts), kSharedCap);
  }

  [[nodiscard]] double get_seeder_share(Duration duration) const {
    DataSize size;
    for (const TestClient& seeder : seeders_) size += sum_sizes(servers_[0].get_bursts(seeder));
    return size / duration / kSharedCap;
  }
  [[nodiscard]] std::vector<SentBurst> get_viewer_bursts(int index) const {
    return servers_[index % GetParam()].get_bursts(viewers_[index]);
  }
  void expect_served_viewers(Duration duration) const {
    for (int index = 0; index < kViewerCount; ++index) {
      EXPECT_GT(sum_sizes(get_viewer_bursts(index)) / duration, kViewerRate * 0.9) << "viewer " << index;
    }
  }

  BudgetPool pool_{kSharedCap, GetParam()};
  std::deque<ServerHarness> servers_;
  std::vector<TestClient> viewers_;
  std::array<TestClient, 2> seeders_;
};

TEST_P(SharedCapTest, RestorationTakesTheWholeCapAndViewersKeepTheirGrants) {
  run_servers(1s, std::nullopt);
  run_servers(1500ms, JobPriority::kFirstCopy);
  EXPECT_GT(get_seeder_share(1500ms), 0.92);
  for (int index = 0; index < kViewerCount; ++index) {
    const std::vector<Status> statuses = servers_[index % GetParam()].get_messages<Status>(viewers_[index]);
    ASSERT_GE(statuses.size(), 10) << "viewer " << index;
    EXPECT_EQ(statuses.back().committed_rate, kViewerRate) << "viewer " << index;
  }
  // The seeders' remaining jobs drain.
  run_servers(500ms, std::nullopt);
  run_servers(1s, std::nullopt);
  expect_served_viewers(1s);
}

TEST_P(SharedCapTest, SpareJobsTakeUncommittedRateOfAllServers) {
  run_servers(1s, std::nullopt);
  run_servers(2s, JobPriority::kSpareCopy);
  EXPECT_GT(get_seeder_share(2s), 0.18);
  expect_served_viewers(2s);
}

INSTANTIATE_TEST_SUITE_P(ServerCounts, SharedCapTest, testing::Values(1, 2, 4, 8), testing::PrintToStringParamName());

}  // namespace
}  // namespace braidcast
