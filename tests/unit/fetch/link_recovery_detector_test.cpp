#include "fetch/estimate/link_recovery_detector.h"

#include <gtest/gtest.h>

#include <vector>

namespace braidcast {
namespace {

const DataRate kStreamRate = DataRate::from_mbps(4);
const BurstSample kFastBurst{
    .requested = 0b111111, .received = 0b111111, .queue_delay = 1ms, .arrival_rate = kStreamRate * 2};

// Reports `sample` every 150 ms from `start_time` to `end_time`, and returns the times of the verdicts.
std::vector<Duration> list_verdicts(LinkRecoveryDetector& detector, const BurstSample& sample, Duration start_time,
                                    Duration end_time) {
  std::vector<Duration> times;
  for (Duration time = start_time; time < end_time; time += 150ms) {
    if (detector.add_burst(TimePoint{time}, sample, kStreamRate)) times.push_back(time);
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
    EXPECT_TRUE(list_verdicts(detector, sample, 0s, 10s).empty());
  }
}

TEST(LinkRecoveryDetectorTest, EachWrongVerdictQuadruplesTheTimeUntilTheNext) {
  LinkRecoveryDetector detector;
  EXPECT_EQ(list_verdicts(detector, kFastBurst, 0s, 40s), (std::vector<Duration>{300ms, 2400ms, 10'500ms}));
}

TEST(LinkRecoveryDetectorTest, LinkThatWasSlowGetsAFurtherVerdict) {
  LinkRecoveryDetector detector;
  list_verdicts(detector, kFastBurst, 0s, 1s);
  BurstSample slow_burst = kFastBurst;
  slow_burst.arrival_rate = kStreamRate / 2;
  list_verdicts(detector, slow_burst, 1s, 3s);
  EXPECT_EQ(list_verdicts(detector, kFastBurst, 3s, 4s), std::vector<Duration>{3300ms});
}

TEST(LinkRecoveryDetectorTest, PeriodWithoutLimitsEndsTheBackoff) {
  LinkRecoveryDetector detector;
  list_verdicts(detector, kFastBurst, 0s, 11s);
  EXPECT_EQ(list_verdicts(detector, kFastBurst, 20s, 21s), std::vector<Duration>{20'300ms});
}

}  // namespace
}  // namespace braidcast
