#include "serve/capacity_estimator.h"

#include <gtest/gtest.h>

#include "common/random.h"

namespace braidcast {
namespace {

// Rates are fractions of the upload cap.
struct LinkModel {
  double link_rate = 1.1;
  double random_loss = 0;
  double other_paths_loss = 0;
  double max_demand = 1;
  int client_count = 300;
  int lying_count = 0;  // These clients report total loss, except during a trial.
};

struct Outcome {
  double min_capacity = 1;  // Outside of trials.
  double final_capacity = 1;
  double mean_capacity = 0;
  double congestion_loss = 0;  // The mean, after the first 10 s.
};

// The clients take 90% of the estimated capacity for 120 s, and each reports on 70 packets a second.
Outcome run_estimator(CapacityEstimator& estimator, const LinkModel& link, TimePoint now = {}) {
  const DataRate cap = DataRate::from_mbps(300);
  Random random(7);
  const auto measure_loss = [&](double loss, int packet_count) {
    int lost_count = 0;
    for (int index = 0; index < packet_count; ++index) lost_count += random.draw_bernoulli(loss) ? 1 : 0;
    return static_cast<float>(lost_count) / static_cast<float>(packet_count);
  };
  std::vector<std::uint32_t> client_states(link.client_count);
  Outcome outcome;
  DataSize sent_size;
  estimator.update_estimate(now, sent_size, cap);
  for (int second = 0; second < 120; ++second) {
    const double rate = std::min(link.max_demand, 0.9 * estimator.get_capacity_fraction());
    const double congestion_loss = std::max(0.0, 1 - link.link_rate / rate);
    const double path_loss = 1 - (1 - congestion_loss) * (1 - link.random_loss) * 0.98;
    for (int index = 0; index < std::ssize(client_states); ++index) {
      const bool is_lying = index < link.lying_count && !estimator.is_in_trial();
      const ClientReport report{is_lying ? 1 : measure_loss(path_loss, 70),
                                measure_loss(0.02 + link.other_paths_loss, 350)};
      for (int copy = 0; copy < (is_lying ? 100 : 1); ++copy) estimator.add_report(report, client_states[index]);
    }
    estimator.update_estimate(now += 1s, sent_size += cap * rate * 1s, cap);
    outcome.final_capacity = estimator.get_capacity_fraction();
    if (!estimator.is_in_trial()) outcome.min_capacity = std::min(outcome.min_capacity, outcome.final_capacity);
    outcome.mean_capacity += outcome.final_capacity / 120;
    if (second >= 10) outcome.congestion_loss += congestion_loss / 110;
  }
  return outcome;
}

TEST(CapacityEstimatorTest, FindsTheRateOfAnOverstatedLinkAndRecovers) {
  for (const double random_loss : {0.0, 0.03}) {
    SCOPED_TRACE(random_loss);
    CapacityEstimator estimator;
    const Outcome outcome = run_estimator(estimator, {.link_rate = 0.5, .random_loss = random_loss});
    EXPECT_LT(outcome.congestion_loss, 0.02);
    EXPECT_GT(outcome.min_capacity, 0.4);
    EXPECT_EQ(run_estimator(estimator, {.random_loss = random_loss}, TimePoint{200s}).final_capacity, 1);
  }
}

TEST(CapacityEstimatorTest, ForgetsTheLossOfALinkThatAllViewersHaveLeft) {
  for (const auto& [has_lost_probes, loses_probes] : {std::pair{false, false}, {true, false}, {true, true}}) {
    CapacityEstimator estimator;
    estimator.set_loss_verified(has_lost_probes);
    run_estimator(estimator, {.random_loss = 0.08});
    EXPECT_NEAR(estimator.get_reported_loss(), 0.08, 0.01);
    estimator.set_loss_verified(loses_probes);
    for (TimePoint now{121s}; now <= TimePoint{160s}; now += 1s)
      estimator.update_estimate(now, {}, DataRate::from_mbps(300));
    EXPECT_LT(estimator.get_reported_loss(), 0.02);
    EXPECT_EQ(estimator.get_excess_loss() > 0.02, loses_probes);
  }
}

TEST(CapacityEstimatorTest, ForgetsTheLossAtOnceIfProbeLossEndsAndOtherwiseInMinutes) {
  for (const auto& [loses_probes, end_time] : {std::pair{false, 125s}, {true, 300s}}) {
    CapacityEstimator estimator;
    run_estimator(estimator, {.random_loss = 0.08});
    estimator.set_loss_verified(loses_probes);
    for (TimePoint now{121s}; now <= TimePoint{end_time}; now += 1s)
      estimator.update_estimate(now, {}, DataRate::from_mbps(300));
    EXPECT_LT(estimator.get_excess_loss(), 0.02) << loses_probes;
  }
}

TEST(CapacityEstimatorTest, FindsCongestionOnASeederThatIsCleanerThanTheOthers) {
  CapacityEstimator estimator;
  EXPECT_LT(run_estimator(estimator, {.link_rate = 0.5, .other_paths_loss = 0.04}).congestion_loss, 0.02);
}

TEST(CapacityEstimatorTest, DoesNotReturnToTheCapWhileTheDemandIsLow) {
  CapacityEstimator estimator;
  const double capacity = run_estimator(estimator, {.link_rate = 0.5}).final_capacity;
  const Outcome outcome = run_estimator(estimator, {.link_rate = 0.5, .max_demand = 0.2}, TimePoint{121s});
  EXPECT_LT(outcome.final_capacity, 1.5 * capacity);
}

TEST(CapacityEstimatorTest, KeepsTheCapUnderRandomLoss) {
  for (const double random_loss : {0.0, 0.03, 0.25}) {
    SCOPED_TRACE(random_loss);
    CapacityEstimator estimator;
    EXPECT_EQ(run_estimator(estimator, {.random_loss = random_loss}).min_capacity, 1);
    EXPECT_NEAR(estimator.get_excess_loss(), random_loss, 0.015);
  }
}

TEST(CapacityEstimatorTest, KeepsTheCapWithFewNoisyReports) {
  for (const double random_loss : {0.02, 0.04, 0.08}) {
    SCOPED_TRACE(random_loss);
    CapacityEstimator estimator;
    const LinkModel link{.random_loss = random_loss, .max_demand = 0.2, .client_count = 12};
    EXPECT_GT(run_estimator(estimator, link).mean_capacity, 0.85);
  }
}

TEST(CapacityEstimatorTest, IgnoresAFewLyingClients) {
  CapacityEstimator estimator;
  EXPECT_EQ(run_estimator(estimator, {.lying_count = 4}).min_capacity, 1);
  EXPECT_LT(estimator.get_excess_loss(), 0.01);
}

TEST(CapacityEstimatorTest, LyingClientsAtMostHalveTheCapacityOfALinkThatLosesNoProbe) {
  const LinkModel link{.lying_count = 75};
  CapacityEstimator estimator;
  estimator.set_loss_verified(false);
  EXPECT_EQ(run_estimator(estimator, link).min_capacity, 0.5);
  estimator.set_loss_verified(true);
  EXPECT_LT(run_estimator(estimator, link, TimePoint{121s}).min_capacity, 0.4);
}

}  // namespace
}  // namespace braidcast
