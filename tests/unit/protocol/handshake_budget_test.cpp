#include "protocol/handshake_budget.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

// Returns the handshakes' share of a thread that always has one waiting, and spends `burst_duration` in each iteration.
double measure_share(double share, Duration handshake_duration, Duration burst_duration) {
  HandshakeBudget budget;
  Duration running_time = 1h;
  const auto run_handshake = [&] {
    running_time += handshake_duration;
    return true;
  };
  for (; running_time < 1h + 10s; running_time += burst_duration)
    EXPECT_FALSE(budget.run_handshakes(
        share, [&] { return running_time; }, run_handshake));
  return to_seconds(budget.get_total_time()) / 10;
}

TEST(HandshakeBudgetTest, BacklogLeavesHandshakesAQuarterWhateverTheyCost) {
  for (const Duration duration : {300us, 1500us, 7000us})
    EXPECT_NEAR(measure_share(0.25, duration, 500us), 0.24, 0.015);
}

TEST(HandshakeBudgetTest, HandshakesGetTheirShareWhenABatchOfBurstsTakesManySlices) {
  for (const double share : {0.25, 0.5}) EXPECT_NEAR(measure_share(share, 600us, 20ms), share, 0.015);
}

TEST(HandshakeBudgetTest, HandshakesTakeAllTimeThatBurstsLeave) { EXPECT_GT(measure_share(1, 400us, 10us), 0.99); }

TEST(HandshakeBudgetTest, ReportsThatNoHandshakeCanRun) {
  HandshakeBudget budget;
  EXPECT_TRUE(budget.run_handshakes(
      0.25, [] { return Duration{1s}; }, [] { return false; }));
  EXPECT_EQ(budget.get_total_time(), 0s);
}

}  // namespace
}  // namespace braidcast
