#include "seeder/audience_meter.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

TEST(AudienceMeterTest, CountsViewersByTheRealDurationsOfSegments) {
  AudienceMeter meter;
  for (int index = 0; index < 100; ++index)
    meter.add_commit({.duration = index < 50 || index % 2 == 0 ? 1000ms : 200ms});
  // 40 viewers report 10 segments each in 6 s.
  meter.add_sample(TimePoint{0s}, 0);
  meter.add_sample(TimePoint{6s}, 400);
  EXPECT_NEAR(meter.count_viewers(), 40, 0.1);
}

}  // namespace
}  // namespace braidcast
