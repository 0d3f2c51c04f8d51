#include "serve/uplink_estimator.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace braidcast {
namespace {

// Adds a sample of 40 kB for each of `rates_mbps`, and returns the estimate in Mbit/s.
double add_samples(UplinkEstimator& estimator, std::initializer_list<double> rates_mbps) {
  constexpr DataSize kSize{40'000};
  for (const double rate_mbps : rates_mbps) estimator.add_sample(kSize, kSize / DataRate::from_mbps(rate_mbps));
  return estimator.get_rate().to_mbps();
}

TEST(UplinkEstimatorTest, ThreeEqualSamplesChangeTheEstimateUpToTheCap) {
  UplinkEstimator estimator(DataRate::from_mbps(100));
  EXPECT_EQ(add_samples(estimator, {110, 110, 110, 110, 20, 20}), 100);
  EXPECT_NEAR(add_samples(estimator, {20}), 20, 0.01);
  EXPECT_NEAR(add_samples(estimator, {40, 40}), 20, 0.01);
  EXPECT_NEAR(add_samples(estimator, {40}), 40, 0.01);
  EXPECT_NEAR(add_samples(estimator, {99, 99, 99}), 99, 0.1);
  EXPECT_EQ(add_samples(estimator, {110, 110, 110}), 100);
}

// Expected failure: three samples decide, and two peers can supply them in turn.
TEST(UplinkEstimatorTest, KnownIssueTwoLyingPeersLowerTheEstimate) {
  UplinkEstimator estimator(DataRate::from_mbps(100));
  const double rate_mbps = add_samples(estimator, {110, 110, 110, 110, 110, 110, 0.1, 0.1, 0.1});
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(rate_mbps, 50), "rate_mbps");
}

TEST(UplinkEstimatorTest, ShortGapsAndSmallProbesLowerNothing) {
  UplinkEstimator estimator(DataRate::from_mbps(20'000));
  for (int index = 0; index < 3; ++index) estimator.add_sample({640}, 900us);
  for (int index = 0; index < 3; ++index) estimator.add_sample({200}, 2ms);
  EXPECT_EQ(estimator.get_rate_fraction(), 1);
  EXPECT_FALSE(estimator.is_confirmed());
  EXPECT_EQ(estimator.get_train_size(), kMaxIpPacketSize);
  EXPECT_EQ(add_samples(estimator, {300, 300, 300}), 20'000);
  EXPECT_TRUE(estimator.is_confirmed());
}

}  // namespace
}  // namespace braidcast
