#include "seeder/stream_clock.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

constexpr SegmentNumber kEpoch = 7;

ClockReading make_reading(TimePoint now, Duration offset) {
  return {kEpoch, StreamTime{now.time_since_epoch() + offset}};
}

TEST(StreamClockBoundTest, ContradictingReadingReplacesTheBound) {
  StreamClockBound clock;
  clock.add_reading(TimePoint{10ms}, {}, make_reading({}, 100s));
  clock.add_reading(TimePoint{1010ms}, TimePoint{1s}, make_reading(TimePoint{1s}, 102s));
  EXPECT_EQ(clock.get_offset(TimePoint{1s}, kEpoch), 102s);
}

// A seeder reaches the publisher only at the start, when the offset is 100 s. Two peers are cut off too and repeat
// its clock, and one serves `peer_offset`. Commits take 50 ms. Returns the error after ten minutes.
Duration compute_final_error(Duration true_offset, Duration peer_offset) {
  StreamClockBound publisher;
  publisher.add_reading({}, {}, make_reading({}, 100s));
  ClockEstimator peers;
  ServedClock clock;
  Duration offset = 100s;
  for (int index = 1; index <= 600; ++index) {
    const TimePoint now{1s * index};
    for (const int peer : {1, 2, 3})
      peers.add_reading(now, Endpoint::from_ipv4(peer, 7000), make_reading(now, peer == 1 ? peer_offset : offset),
                        now - 1ms, 0ms);
    clock.add_commit(now, {.descriptor = {.segment = kEpoch + index,
                                          .epoch = kEpoch,
                                          .ingest_time = make_reading(now - 50ms, true_offset).time}});
    offset = clock.select_offset(now, kEpoch, publisher, peers).value();
  }
  return offset - true_offset;
}

TEST(ServedClockTest, FollowsTheOnePeerThatReachesThePublisher) {
  EXPECT_EQ(compute_final_error(100s, 100s), 1ms);
  EXPECT_EQ(compute_final_error(102s, 102s), 1ms);
  EXPECT_EQ(compute_final_error(98s, 98s), 1ms);
}

TEST(ServedClockTest, LiarSetsItBackByNoMoreThanTheDelayOfACommit) { EXPECT_GE(compute_final_error(100s, 90s), -55ms); }

}  // namespace
}  // namespace braidcast
