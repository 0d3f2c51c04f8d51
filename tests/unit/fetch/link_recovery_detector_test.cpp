#include "fetch/estimate/link_recovery_detector.h"

#include <gtest/gtest.h>

#include <vector>

namespace braidcast {
namespace {

const DataRate kStreamRate = DataRate::from_mbps(4);
const BurstSample kFastBurst{
    .requested = 0b111111, .received = 0b111111, .queue_delay = 1ms, .arrival_rate = kStreamRate * 2};

// Reports `sample` every 150 ms from `start_time` to `end_time`, and returns the times of the classifications.
std::vector<Duration> list_classifications(LinkRecoveryDetector& detector, const BurstSample& sample,
                                           Duration start_time, Duration end_time,
                                           const LinkRecoveryDetector::Link& link = {kStreamRate}) {
  std::vector<Duration> times;
  for (Duration time = start_time; time < end_time; time += 150ms) {
    if (detector.add_burst(TimePoint{time}, sample, link)) times.push_back(time);
  }
  return times;
}

TEST(LinkRecoveryDetectorTest, QueuedSlowOrLossyBurstsKeepTheLimits) {
  std::vector<BurstSample> samples(3, kFastBurst);
  samples[0].queue_delay = 20ms;
  samples[1].arrival_rate = kStreamRate;
  samples[2].received = 0b001111;
  for (const BurstSample& sample : samples) {
    LinkRecoveryDetector detector;
    EXPECT_TRUE(list_classifications(detector, sample, 0s, 10s).empty());
  }
}

TEST(LinkRecoveryDetectorTest, EachWrongClassificationQuadruplesTheTimeUntilTheNext) {
  LinkRecoveryDetector detector;
  BurstSample lossy_burst = kFastBurst;
  lossy_burst.requested = 0b1111111;
  EXPECT_EQ(list_classifications(detector, lossy_burst, 0s, 40s), (std::vector<Duration>{300ms, 2400ms, 10'500ms}));
}

TEST(LinkRecoveryDetectorTest, BackoffOfCleanWindowsIsBounded) {
  LinkRecoveryDetector detector;
  list_classifications(detector, kFastBurst, 0s, 60s);
  EXPECT_EQ(list_classifications(detector, kFastBurst, 60s, 144s).size(), 10);
}

TEST(LinkRecoveryDetectorTest, OnlyRandomLossEndsTheLimitsBehindAPolicer) {
  LinkRecoveryDetector detector;
  BurstSample lossy_burst = kFastBurst;
  lossy_burst.requested = 0x3ff;
  lossy_burst.received = 0x1ff;
  EXPECT_TRUE(list_classifications(detector, lossy_burst, 0s, 9s, {kStreamRate, 0.05, 0ms, true}).empty());
  EXPECT_FALSE(list_classifications(detector, lossy_burst, 9s, 12s, {kStreamRate, 0.1, 0ms, true}).empty());
}

TEST(LinkRecoveryDetectorTest, LinkThatWasSlowGetsAFurtherClassification) {
  LinkRecoveryDetector detector;
  list_classifications(detector, kFastBurst, 0s, 1s);
  BurstSample slow_burst = kFastBurst;
  slow_burst.arrival_rate = kStreamRate / 2;
  list_classifications(detector, slow_burst, 1s, 3s);
  EXPECT_EQ(list_classifications(detector, kFastBurst, 3s, 4s), std::vector<Duration>{3300ms});
}

TEST(LinkRecoveryDetectorTest, PeriodWithoutLimitsEndsTheBackoff) {
  LinkRecoveryDetector detector;
  list_classifications(detector, kFastBurst, 0s, 11s);
  EXPECT_EQ(list_classifications(detector, kFastBurst, 20s, 21s), std::vector<Duration>{20'300ms});
}

}  // namespace
}  // namespace braidcast
