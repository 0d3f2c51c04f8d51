#include "media/sources/srt_arrival_clock.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

class SrtArrivalClockTest : public testing::Test {
 protected:
  // `now` counts from the start of the connection.
  Duration compute_age(Duration now, Duration message_time) {
    return clock.compute_age(TimePoint{now}, {message_time, kConnectionTime, kConnectionTime + now});
  }

  static constexpr Duration kConnectionTime = 100s;
  SrtArrivalClock clock;
};

TEST_F(SrtArrivalClockTest, BrokenConnectionIsLiveOnlyIfTheProcessHasKeptReading) {
  EXPECT_EQ(compute_age(3s, kConnectionTime + 2s), 1s);
  clock.record_empty_read(TimePoint{4s});
  EXPECT_EQ(compute_age(4050ms, 0s), 50ms);
  EXPECT_EQ(compute_age(29s, 0s), 25s);
}

TEST_F(SrtArrivalClockTest, SenderWithoutTimedDeliveryIsLiveExceptAfterAPause) {
  EXPECT_EQ(compute_age(2s, 1s), 0s);
  EXPECT_EQ(compute_age(200s, 199s), 0s);
  EXPECT_NEAR(to_seconds(compute_age(206s, 200s)), 5, 0.01);
}

TEST_F(SrtArrivalClockTest, MissedWrapOfTheTimestampsIsNoBacklog) {
  EXPECT_EQ(compute_age(1s, kConnectionTime + 1s), 0s);
  EXPECT_EQ(compute_age(5000s, kConnectionTime + 5000s - Duration{1LL << 32}), 0s);
}

}  // namespace
}  // namespace braidcast
