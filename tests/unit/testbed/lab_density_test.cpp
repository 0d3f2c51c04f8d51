#include <gtest/gtest.h>

#include "protocol/node.h"
#include "testbed/lab/lab_plan.h"

namespace braidcast {
namespace {

TEST(LabPlanTest, BurstsFillWholeDatagramsUnlessTheyWouldBecomeMuchShorter) {
  EXPECT_EQ(select_burst_packet_count(50), 49);
  EXPECT_EQ(select_burst_packet_count(7), 48);
  for (const int packets_per_datagram : {1, 30, 55})
    EXPECT_EQ(select_burst_packet_count(packets_per_datagram), kMaxBurstPacketCount);
}

}  // namespace
}  // namespace braidcast
