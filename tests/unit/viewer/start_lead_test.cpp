#include "viewer/start_lead.h"

#include <gtest/gtest.h>

#include "common/random.h"

namespace braidcast {
namespace {

TEST(StartLeadTest, LateTimersDoNotShortenTheLead) {
  StartLead lead(4s);
  lead.record_release(TimePoint{0s}, TimePoint{2s});
  for (TimePoint deadline{3s}; deadline < TimePoint{1000s}; deadline += 1s) {
    ASSERT_EQ(lead.compute_release_time(deadline), deadline - 2s);
    lead.record_release(deadline - 2s + 5ms, deadline);
  }
}

TEST(StartLeadTest, StallsAddUpToLessThanTheSavedWait) {
  constexpr Duration kPlayerBuffer = ReleaseGuard::kMinDuration;
  Random random(1);
  for (int run = 0; run < 200; ++run) {
    const Duration first_lead = random.draw_between(kPlayerBuffer, Duration{2400ms});
    StartLead lead(4s);
    lead.record_release(TimePoint{} - first_lead, TimePoint{});
    Duration player_lead = first_lead - kPlayerBuffer;  // From its presentation of a segment to the deadline.
    Duration stall_duration{};
    for (TimePoint deadline{1s}; deadline < TimePoint{20s}; deadline += 1s) {
      const TimePoint completion_time = deadline - random.draw_between(kPlayerBuffer, Duration{3s});
      const TimePoint release_time = std::max(completion_time, lead.compute_release_time(deadline));
      ASSERT_GE(release_time, deadline - player_lead - kPlayerBuffer);
      lead.record_release(release_time, deadline);
      stall_duration += std::max<Duration>(release_time - (deadline - player_lead), 0s);
      player_lead = std::min(player_lead, deadline - release_time);
    }
    EXPECT_LE(stall_duration, first_lead - kPlayerBuffer);
  }
}

}  // namespace
}  // namespace braidcast
