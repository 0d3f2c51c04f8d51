#include "viewer/deadline_schedule.h"

#include <gtest/gtest.h>

#include <map>

#include "common/random.h"

namespace braidcast {
namespace {

TEST(DeadlineScheduleTest, LongerDelayAppliesOnlyToLaterIngests) {
  DeadlineSchedule schedule(600ms);
  schedule.set_live_delay(TimePoint{10s}, 900ms);
  EXPECT_EQ(schedule.compute_deadline(TimePoint{9999ms}), TimePoint{10'599ms});
  EXPECT_EQ(schedule.compute_deadline(TimePoint{10s}), TimePoint{10'900ms});
}

TEST(DeadlineScheduleTest, DeadlinesAscendAndNeverExceedTheDelayAtTheIngest) {
  Random random(1);
  DeadlineSchedule schedule(4s);
  std::map<TimePoint, Duration> delays{{kDistantPast, 4s}};
  for (TimePoint now{}; now < TimePoint{100s}; now += random.draw_between(Duration{1ms}, Duration{900ms})) {
    schedule.set_live_delay(now, delays[now] = random.draw_between(Duration{300ms}, Duration{4s}));
    EXPECT_EQ(schedule.compute_deadline(now), now + delays[now]);
    for (TimePoint ingest_time = now - 5s; ingest_time < now; ingest_time += 100ms) {
      const TimePoint deadline = schedule.compute_deadline(ingest_time);
      EXPECT_LE(deadline, ingest_time + std::prev(delays.upper_bound(ingest_time))->second);
      EXPECT_LT(deadline, schedule.compute_deadline(ingest_time + 100ms));
    }
  }
}

}  // namespace
}  // namespace braidcast
