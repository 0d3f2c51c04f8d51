#include "seeder/audience_meter.h"

#include <gtest/gtest-spi.h>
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

// A keyframe every 480 ms gives twelve segments of 960 ms and one of 480 ms. All 100 viewers have the same live delay.
TEST(AudienceMeterTest, KnownIssueCountIsSteadyWithUnequalSegments) {
  AudienceMeter meter;
  std::uint64_t segment_count = 0;
  Duration segment_time{};
  double max_error = 0;
  for (Duration time{}; time < 60s; time += 1s) {
    for (; segment_time <= time; ++segment_count) {
      const Duration duration = segment_count % 13 == 0 ? 480ms : 960ms;
      meter.add_commit({.duration = duration});
      segment_time += duration;
    }
    meter.add_sample(TimePoint{time}, 100 * segment_count);
    if (time >= 20s) max_error = std::max(max_error, std::abs(meter.count_viewers() - 100));
  }
  ASSERT_LT(max_error, 17);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_error, 2), "max_error");
}

}  // namespace
}  // namespace braidcast
