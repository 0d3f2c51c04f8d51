#include "publisher/delivery_monitor.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

TEST(DeliveryMonitorTest, StepDownKeepsOnlyTheCommitsThatHaveMissedADeadline) {
  DeliveryMonitor monitor(4s);
  monitor.record_commit(TimePoint{1s}, {.descriptor = {.segment = 1}, .media_size = 100}, TimePoint{1s}, true);
  monitor.record_commit(TimePoint{2s}, {.descriptor = {.segment = 2}, .media_size = 30}, TimePoint{2s}, false);
  monitor.end_epoch();
  EXPECT_EQ(monitor.get_late_size(), 100);
}

}  // namespace
}  // namespace braidcast
