#include "serve/uplink_estimator.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "common/random.h"
#include "serve/paced_output.h"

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

// Returns the lowest estimate in Mbit/s of a 110 Mbit/s link with a cap of 100. The first `lying_count` peers report
// 0.1.
double find_lowest_rate_mbps(std::size_t peer_count, std::size_t lying_count) {
  constexpr DataSize kSize{40'000};
  UplinkEstimator estimator(DataRate::from_mbps(100));
  Random random(1);
  DataRate lowest_rate = estimator.get_rate();
  for (std::size_t count = 0, index = peer_count - 1; count < 5000; ++count) {
    estimator.add_sample(kSize, kSize / DataRate::from_mbps(index < lying_count ? 0.1 : 110),
                         Endpoint::from_ipv4(index, 7100));
    lowest_rate = std::min(lowest_rate, estimator.get_rate());
    index = (index + 1 + random.draw_index(peer_count - 1)) % peer_count;
  }
  return lowest_rate.to_mbps();
}

TEST(UplinkEstimatorTest, ThreePeersLowerTheEstimateAndTwoLyingOnesDoNot) {
  for (const std::size_t peer_count : {4, 5, 8, 30}) {
    EXPECT_EQ(find_lowest_rate_mbps(peer_count, 2), 100) << peer_count;
    EXPECT_LT(find_lowest_rate_mbps(peer_count, peer_count), 1) << peer_count;
  }
  EXPECT_LT(find_lowest_rate_mbps(2, 2), 1);
}

// Expected failure: three peers decide, so that the estimate follows a real fall within three samples.
TEST(UplinkEstimatorTest, KnownIssueThreeLyingPeersLowerTheEstimate) {
  const double rate_mbps = find_lowest_rate_mbps(8, 3);
  EXPECT_GE(rate_mbps, kMinUploadRate.to_mbps());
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
