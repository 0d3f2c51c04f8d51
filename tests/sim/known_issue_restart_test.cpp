// Expected failures around the restart of the only publisher.
#include <gtest/gtest-spi.h>

#include "sim/succession_network.h"

namespace braidcast {
namespace {

// Expected failure: the second publisher gets the bytes and times of a copy that lags by under kMaxCopyLag.
TEST(KnownIssueRestartTest, ClipThatIsSentAgainWithinTheLagOfACopyIsDiscarded) {
  const SuccessionResult result = simulate_succession(
      {{{.shutdown_time = 9s, .input_duration = 8s}, {.start_time = 10s, .lag = 11s, .input_duration = 8s}}, 26s});
  const Duration played_duration = sum_played_duration(result, 0);
  ASSERT_GE(played_duration, 8s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(played_duration, 16s), "played_duration");
}

}  // namespace
}  // namespace braidcast
