#include "media/sources/srt_arrival_clock.h"

#include <gtest/gtest.h>

#include "media/ts/packet.h"

namespace braidcast {
namespace {

class SrtArrivalClockTest : public testing::Test {
 protected:
  // `now` counts from the start of the connection.
  Duration compute_age(Duration now, Duration message_time, ByteView message = {}) {
    return clock.compute_age(TimePoint{now}, {message_time, kConnectionTime, kConnectionTime + now}, message);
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

Bytes build_pcr_packet(Duration time) {
  Bytes packet(kTsPacketSize);
  ts_init(packet.data());
  ts_set_adaptation(packet.data(), kTsPacketSize - TS_HEADER_SIZE - 1);
  tsaf_set_pcr(packet.data(), time / 1ms * 90);
  return packet;
}

TEST_F(SrtArrivalClockTest, PcrDatesTheBacklogOfABrokenConnection) {
  EXPECT_EQ(compute_age(2s, kConnectionTime + 2s, build_pcr_packet(50s)), 0s);
  for (Duration offset = 100ms; offset <= 5s; offset += 100ms)
    ASSERT_EQ(compute_age(10s, 0s, build_pcr_packet(50s + offset)), 8s - offset);
  for (const Duration time : {900s, 1s}) EXPECT_EQ(compute_age(10s, 0s, build_pcr_packet(time)), 3s);
  for (const Duration time : {2s, 3s, 4s}) EXPECT_EQ(compute_age(10s, 0s, build_pcr_packet(time)), 4s - time);
  EXPECT_EQ(compute_age(10s, 0s, build_pcr_packet(5s)), 0s);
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
