#include "viewer/refusal_monitor.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

using enum Refusal::Reason;

// Returns how many of five bootstrap seeders must refuse before the viewer finishes.
int count_required_refusals(Refusal::Reason reason, TimePoint contact_time) {
  RefusalMonitor monitor({}, 5);
  int count = 0;
  for (TimePoint now{10s}; count < 6 && !monitor.find_final_refusal(now, contact_time, 5); now += 60s) {
    const Endpoint source = Endpoint::from_ipv4(++count, 7000);
    for (const Duration delay : {0s, 1s, 2s}) monitor.add_refusal(now + delay, source, {.reason = reason});
  }
  return count;
}

TEST(RefusalMonitorTest, SeedersOfAnotherPoolOrVersionEndAViewerOnlyAsAMajority) {
  for (const TimePoint contact_time : {kDistantPast, TimePoint{}}) {
    EXPECT_EQ(count_required_refusals(kWrongRole, contact_time), 3);
    EXPECT_EQ(count_required_refusals(kUnsupportedVersion, contact_time), 3);
  }
}

TEST(RefusalMonitorTest, ViewerWaitsForAStreamThatHasNotStarted) {
  EXPECT_GT(count_required_refusals(kUnknownStream, kDistantPast), 5);
}

TEST(RefusalMonitorTest, AcceptedTokenExpiresOnTheWordOfTwoSeeders) {
  EXPECT_EQ(count_required_refusals(kExpiredToken, kDistantPast), 1);
  EXPECT_EQ(count_required_refusals(kExpiredToken, TimePoint{}), 2);
}

}  // namespace
}  // namespace braidcast
