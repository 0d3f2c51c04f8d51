#include "fetch/clock_estimator.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

constexpr SegmentNumber kEpoch = 7;
constexpr Duration kTrueOffset = 1000s;

Endpoint make_source(int index) { return Endpoint::from_ipv4(0xC0000201, 7000 + index); }

void add_exchange(ClockEstimator& estimator, int source_index, TimePoint send_time, Duration uplink_delay,
                  Duration downlink_delay, Duration error = 0ms) {
  const StreamTime reading{(send_time + uplink_delay).time_since_epoch() + kTrueOffset + error};
  estimator.add_reading(send_time + uplink_delay + downlink_delay, make_source(source_index), {kEpoch, reading},
                        send_time, 0ms);
}

TEST(ClockEstimatorTest, ErrsEarlyByUplinkDelayHoweverLongDownlinkQueueIs) {
  ClockEstimator estimator;
  add_exchange(estimator, 0, TimePoint{}, 10ms, 400ms);
  EXPECT_EQ(estimator.get_offset(TimePoint{410ms}, kEpoch), kTrueOffset + 10ms);
  EXPECT_EQ(estimator.get_offset(TimePoint{410ms}, kEpoch + 1), std::nullopt);
}

TEST(ClockEstimatorTest, BoundAllowsForDriftAsItAges) {
  ClockEstimator estimator;
  add_exchange(estimator, 0, TimePoint{}, 0ms, 0ms);
  EXPECT_EQ(estimator.get_offset(TimePoint{100s}, kEpoch), kTrueOffset + 50ms);
}

TEST(ClockEstimatorTest, OneLiarMovesNothingAndIsIdentified) {
  for (const Duration error : {Duration{-5s}, Duration{5s}}) {
    ClockEstimator estimator;
    for (TimePoint now{}; now <= TimePoint{4s}; now += 500ms) {
      for (int index = 0; index < 4; ++index) add_exchange(estimator, index, now, 10ms, 10ms, index == 0 ? error : 0ms);
      EXPECT_EQ(estimator.get_offset(now + 20ms, kEpoch), kTrueOffset + 10ms);
    }
    EXPECT_TRUE(estimator.is_outlier(make_source(0)));
    EXPECT_FALSE(estimator.is_outlier(make_source(1)));
    // As the only sender left, it still has no vote.
    add_exchange(estimator, 0, TimePoint{24s}, 10ms, 10ms, error);
    EXPECT_EQ(estimator.get_offset(TimePoint{24'020ms}, kEpoch), kTrueOffset + 20ms);
    add_exchange(estimator, 0, TimePoint{25s}, 10ms, 10ms);
    EXPECT_FALSE(estimator.is_outlier(make_source(0)));
  }
}

TEST(ClockEstimatorTest, FirstSendersToShowAStepAreNoOutliers) {
  for (const Duration step : {Duration{-5s}, Duration{2s}}) {
    ClockEstimator estimator;
    for (TimePoint now{}; now < TimePoint{10s}; now += 250ms) {
      for (int index = 0; index < 5; ++index) {
        add_exchange(estimator, index, now, 10ms, 10ms, now >= TimePoint{1s + 500ms * index} ? step : 0ms);
        ASSERT_FALSE(estimator.is_outlier(make_source(index)));
      }
    }
    EXPECT_EQ(estimator.get_offset(TimePoint{9770ms}, kEpoch), kTrueOffset + step + 10ms);
  }
}

TEST(ClockEstimatorTest, TightBoundDoesNotContradictThoseOfAQueueingUplink) {
  ClockEstimator estimator;
  for (TimePoint now{}; now < TimePoint{10s}; now += 2s) {
    for (int index = 0; index < 4; ++index) add_exchange(estimator, index, now, index == 0 ? 10ms : 1800ms, 10ms);
    EXPECT_FALSE(estimator.is_outlier(make_source(0)));
  }
}

TEST(ClockEstimatorTest, FormerSendersYieldToTwoLaterReadingsButNotToOne) {
  ClockEstimator estimator;
  for (int index = 0; index < 8; ++index) add_exchange(estimator, index, TimePoint{}, 10ms, 10ms);
  add_exchange(estimator, 0, TimePoint{4s}, 10ms, 10ms, 2s);
  EXPECT_EQ(estimator.get_offset(TimePoint{4020ms}, kEpoch), kTrueOffset + 12ms);
  EXPECT_FALSE(estimator.is_confirmed_since(TimePoint{4s}));
  add_exchange(estimator, 1, TimePoint{4s}, 10ms, 10ms, 2s);
  EXPECT_EQ(estimator.get_offset(TimePoint{4020ms}, kEpoch), kTrueOffset + 2010ms);
  EXPECT_TRUE(estimator.is_confirmed_since(TimePoint{4s}));
}

TEST(ClockEstimatorTest, ProcessWithSeveralAddressesHasOneVote) {
  ClockEstimator estimator;
  for (const int index : {0, 1}) add_exchange(estimator, index, TimePoint{}, 0ms, 0ms);
  for (const int index : {2, 3, 4}) estimator.add_reading({}, make_source(index), {kEpoch, StreamTime{1s}}, {}, 0ms, 9);
  EXPECT_EQ(estimator.get_offset({}, kEpoch), kTrueOffset);
}

TEST(ClockEstimatorTest, DelayedReadingsOfNewSendersDoNotMoveTheEstimate) {
  ClockEstimator estimator;
  for (int index = 0; index < 4; ++index) add_exchange(estimator, index, TimePoint{}, 10ms, 10ms);
  const std::optional<Duration> expected_offset = estimator.get_offset(TimePoint{1s}, kEpoch);
  for (int index = 4; index < 9; ++index) add_exchange(estimator, index, TimePoint{100ms}, 600ms, 10ms);
  EXPECT_EQ(estimator.get_offset(TimePoint{1s}, kEpoch), expected_offset);
}

TEST(ClockEstimatorTest, FollowsJumpAfterOwnClockStoodStill) {
  ClockEstimator estimator;
  add_exchange(estimator, 0, TimePoint{}, 10ms, 10ms);
  add_exchange(estimator, 0, TimePoint{1s}, 10ms, 10ms, 60s);
  EXPECT_EQ(estimator.get_offset(TimePoint{1020ms}, kEpoch), kTrueOffset + 60s + 10ms);
}

}  // namespace
}  // namespace braidcast
