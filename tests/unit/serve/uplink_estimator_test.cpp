#include "serve/uplink_estimator.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

struct ClientGroup {
  int count = 0;
  double bottleneck_mbps = 0;
  bool is_remote = true;
};

// Runs one interval on a server with a cap of 100 Mbit/s, and returns the estimate in Mbit/s.
double run_interval(UplinkEstimator& estimator, std::initializer_list<ClientGroup> groups, double send_mbps = 10) {
  for (const ClientGroup& group : groups) {
    for (int index = 0; index < group.count; ++index) {
      estimator.add_report(
          {.bottleneck_rate = DataRate::from_mbps(group.bottleneck_mbps), .is_bottleneck_remote = group.is_remote});
    }
  }
  estimator.update_estimate(DataRate::from_mbps(send_mbps), DataRate::from_mbps(100));
  return estimator.get_rate_fraction() * 100;
}

TEST(UplinkEstimatorTest, TwoClientsFindTheRateAndAFasterSpacingEndsTheLimit) {
  UplinkEstimator estimator;
  EXPECT_DOUBLE_EQ(run_interval(estimator, {{2, 30}, {1, 8, false}, {2, 0, false}}), 30);
  EXPECT_DOUBLE_EQ(run_interval(estimator, {}), 30);
  EXPECT_DOUBLE_EQ(run_interval(estimator, {{3, 50, false}}), 100);
}

TEST(UplinkEstimatorTest, IgnoresEqualHomeLinksAndItsOwnPacing) {
  UplinkEstimator estimator;
  EXPECT_EQ(run_interval(estimator, {{40, 50, false}}), 100);
  EXPECT_EQ(run_interval(estimator, {{40, 96}}), 100);
}

TEST(UplinkEstimatorTest, IgnoresAFewLyingClients) {
  UplinkEstimator estimator;
  EXPECT_EQ(run_interval(estimator, {{1, 20}}), 100);
  EXPECT_EQ(run_interval(estimator, {{4, 20}, {20, 0, false}}), 100);
  EXPECT_EQ(run_interval(estimator, {{4, 20}, {2, 50, false}}), 100);
  EXPECT_EQ(run_interval(estimator, {{4, 20}}, 30), 100);
}

TEST(UplinkEstimatorTest, GivesNoExtraWeightToTheClientsThatReportFirst) {
  UplinkEstimator estimator;
  EXPECT_EQ(run_interval(estimator, {{16, 20}, {400, 8, false}}), 100);
}

TEST(UplinkEstimatorTest, RaisesALimitThatOnlyItsPacingConfirms) {
  UplinkEstimator estimator;
  double limit_mbps = run_interval(estimator, {{3, 30}});
  for (int index = 0; index < 70; ++index)
    limit_mbps = run_interval(estimator, {{3, limit_mbps * 0.97}}, limit_mbps * 0.9);
  EXPECT_EQ(limit_mbps, 100);
}

}  // namespace
}  // namespace braidcast
