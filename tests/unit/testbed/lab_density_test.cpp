#include <gtest/gtest.h>

#include "protocol/node.h"
#include "testbed/lab/lab_plan.h"
#include "testbed/lab/machine_load.h"

namespace braidcast {
namespace {

TEST(LabPlanTest, BurstsFillWholeDatagramsUnlessTheyWouldBecomeMuchShorter) {
  EXPECT_EQ(select_burst_packet_count(50), 49);
  EXPECT_EQ(select_burst_packet_count(7), 48);
  for (const int packets_per_datagram : {1, 30, 55})
    EXPECT_EQ(select_burst_packet_count(packets_per_datagram), kMaxBurstPacketCount);
}

TEST(MachineLoadTest, RisesWithinTwoSecondsAndFallsSlowly) {
  MachineLoad load;
  TimePoint now{1h};
  Duration busy_time = 10min;
  EXPECT_EQ(load.update_load(now, busy_time), 0);
  const auto advance_time = [&](Duration duration, double busy_fraction) {
    double result = 0;
    for (const TimePoint end_time = now + duration; now < end_time;)
      result = load.update_load(now += 250ms, busy_time += scale_duration(250ms, busy_fraction));
    return result;
  };
  EXPECT_NEAR(advance_time(10s, 0.5), 0.5, 0.01);
  EXPECT_GT(advance_time(2s, 1), 0.95);
  EXPECT_GT(advance_time(3s, 0.5), 0.85);
  EXPECT_NEAR(advance_time(20s, 0.5), 0.5, 0.01);
}

}  // namespace
}  // namespace braidcast
