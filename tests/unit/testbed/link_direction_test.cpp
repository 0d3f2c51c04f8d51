#include "testbed/link/link_direction.h"

#include <gtest/gtest.h>

#include <cmath>

#include "testbed/link/reno_flows.h"

namespace braidcast {
namespace {

constexpr DataSize kSize{1250};  // 1 ms at 10 Mbit/s.
constexpr DataRate kRate = DataRate::from_mbps(10);

std::vector<Transit> transmit_packets(const LinkProfile& profile, int count, LinkTime interval) {
  LinkDirection link(LinkDirection::Kind::kDownlink, profile, /*seed=*/1);
  std::vector<Transit> transits(count);
  for (int index = 0; index < count; ++index) transits[index] = link.transmit_packet(interval * index, kSize);
  return transits;
}

double compute_copy_ratio(const std::vector<Transit>& transits, int copy_count) {
  return static_cast<double>(std::ranges::count(transits, copy_count, &Transit::copy_count)) / transits.size();
}

double compute_mean_loss_run_length(const std::vector<Transit>& transits) {
  int run_count = 0;
  for (std::size_t index = 1; index < transits.size(); ++index) {
    run_count += transits[index].copy_count == 0 && transits[index - 1].copy_count > 0;
  }
  return compute_copy_ratio(transits, 0) * transits.size() / run_count;
}

TEST(LinkDirectionTest, LosesPacketsIndependently) {
  const std::vector<Transit> transits = transmit_packets({.loss_ratio = 0.1}, 500'000, 1ms);
  EXPECT_NEAR(compute_copy_ratio(transits, 0), 0.1, 0.002);
  EXPECT_NEAR(compute_mean_loss_run_length(transits), 1 / 0.9, 0.01);
}

TEST(LinkDirectionTest, LosesPacketsInRunsOfTheGivenMeanLength) {
  const std::vector<Transit> transits = transmit_packets({.loss_ratio = 0.08, .loss_burst_packets = 4}, 500'000, 1ms);
  EXPECT_NEAR(compute_copy_ratio(transits, 0), 0.08, 0.004);
  EXPECT_NEAR(compute_mean_loss_run_length(transits), 4, 0.15);
}

TEST(LinkDirectionTest, LosesEveryPacketAtFullLoss) {
  EXPECT_EQ(compute_copy_ratio(transmit_packets({.loss_ratio = 1, .loss_burst_packets = 3}, 100, 1ms), 0), 1);
}

TEST(LinkDirectionTest, DropsTheTailOfABurstBeyondTheQueueLimit) {
  const std::vector<Transit> transits = transmit_packets({.downlink = kRate, .queue_limit = 20ms}, 30, 0ms);
  for (int index = 0; index < 30; ++index) EXPECT_EQ(transits[index].copy_count, index <= 20) << index;
  EXPECT_EQ(transits[20].exit_time, 21ms);
}

TEST(LinkDirectionTest, PolicesWithoutDelay) {
  const std::vector<Transit> transits = transmit_packets(
      {.downlink = kRate, .queue_limit = 100ms, .downlink_queue_type = QueueType::kPolicer}, 10'000, 500us);
  for (int index = 0; index < 10'000; ++index) {
    const bool has_tokens = index < 199;
    if (has_tokens || transits[index].copy_count > 0) {
      ASSERT_EQ(transits[index].exit_time, 500us * index);
    }
  }
  EXPECT_NEAR(compute_copy_ratio(transits, 1) * 10'000, 5000 + 100, 2);
}

TEST(LinkDirectionTest, SpacesCodelDropsByTheControlLaw) {
  const std::vector<Transit> transits =
      transmit_packets({.downlink = kRate, .queue_limit = 10s, .downlink_queue_type = QueueType::kCodel}, 1000, 500us);
  std::vector<double> drop_times_ms;
  for (std::size_t index = 1; index < transits.size(); ++index) {
    if (transits[index].copy_count == 0) drop_times_ms.push_back(transits[index - 1].exit_time / 1.0ms);
  }
  ASSERT_GT(drop_times_ms.size(), 5);
  EXPECT_NEAR(drop_times_ms[0], 10 + 100, 1);  // The packet that leaves at 10 ms has waited 5 ms.
  for (int count = 1; count < 5; ++count) {
    EXPECT_NEAR(drop_times_ms[count] - drop_times_ms[count - 1], 100 / std::sqrt(count), 1);
  }
}

TEST(LinkDirectionTest, KeepsTheOrderUnderJitter) {
  const std::vector<Transit> transits = transmit_packets({.jitter = 20ms}, 10'000, 3ms);
  EXPECT_TRUE(std::ranges::is_sorted(transits, {}, &Transit::exit_time));
  std::vector<LinkTime> delays(transits.size());
  for (int index = 0; index < 10'000; ++index) delays[index] = transits[index].exit_time - 3ms * index;
  EXPECT_GE(std::ranges::min(delays), 0ms);
  EXPECT_NEAR(std::ranges::max(delays) / 1.0ms, 19.9, 0.1);
}

TEST(LinkDirectionTest, ReordersAndDuplicatesTheGivenShares) {
  const std::vector<Transit> transits =
      transmit_packets({.reorder_ratio = 0.02, .duplicate_ratio = 0.05}, 100'000, 1ms);
  int held_count = 0;
  for (int index = 0; index < 100'000; ++index) held_count += transits[index].exit_time == 1ms * index + kReorderDelay;
  EXPECT_NEAR(held_count, 2000, 200);
  EXPECT_NEAR(compute_copy_ratio(transits, 2), 0.05, 0.003);
}

double measure_reno_mbps(const LinkProfile& profile, int flow_count) {
  LinkDirection link(LinkDirection::Kind::kDownlink, profile, /*seed=*/1);
  RenoFlows flows(flow_count, 0s, 300s, profile.rtt, /*seed=*/2);
  flows.advance_to(300s, link);
  return flows.compute_mean_rate(300s).to_mbps();
}

TEST(RenoFlowsTest, FillsALinkWithAQueueOfOneRoundTrip) {
  for (const int flow_count : {1, 2, 32}) {
    EXPECT_NEAR(measure_reno_mbps({.downlink = kRate, .queue_limit = 60ms, .rtt = 60ms}, flow_count) * flow_count, 9.9,
                0.11);
  }
}

TEST(RenoFlowsTest, UsesThreeQuartersOfALinkWithAShallowQueue) {
  EXPECT_NEAR(measure_reno_mbps({.downlink = kRate, .queue_limit = 3ms, .rtt = 100ms}, 1), 7.5, 0.6);
}

TEST(RenoFlowsTest, FollowsTheSquareRootFormulaUnderRandomLoss) {
  for (const double loss_ratio : {0.001, 0.01}) {
    const double expected_mbps = (RenoFlows::kIpPacketSize / 100ms).to_mbps() * std::sqrt(1.5 / loss_ratio);
    EXPECT_NEAR(measure_reno_mbps({.loss_ratio = loss_ratio, .rtt = 100ms}, 8) / expected_mbps, 1, 0.15) << loss_ratio;
  }
}

TEST(RenoFlowsTest, ResumesAfterAnOutage) {
  LinkProfile profile{.downlink = kRate, .queue_limit = 50ms, .loss_ratio = 1, .rtt = 50ms};
  LinkDirection link(LinkDirection::Kind::kDownlink, profile, /*seed=*/1);
  RenoFlows flows(1, 0s, 100s, profile.rtt, /*seed=*/2);
  flows.advance_to(10s, link);
  EXPECT_EQ(link.get_counters().packet_count, 10 + 3);  // The initial window, and timeouts after 1, 3 and 7 s.
  profile.loss_ratio = 0;
  link.change_profile(0s, profile);
  flows.advance_to(100s, link);
  EXPECT_NEAR(flows.compute_mean_rate(100s).to_mbps(), 8.4, 0.2);  // The next timeout is at 15 s.
}

}  // namespace
}  // namespace braidcast
