// Expected failures around the restart of the only publisher.
#include <gtest/gtest-spi.h>

#include "sim/support/succession_network.h"

namespace braidcast {
namespace {

// Expected failure: on a live feed, the publisher does not wait for the viewers to report their epoch to the restarted
// seeders.
TEST(KnownIssueRestartTest, ImmediateRestartOfAllServersRepeatsALaterLiveCopy) {
  const SuccessionResult result = simulate_succession(
      {.publishers = {{.kill_time = 6500ms}, {.start_time = 7s, .lag = 6s, .has_saved_epoch = true}},
       .duration = 30s,
       .outage_start_time = 6500ms,
       .outage_end_time = 7s});
  const Duration played_duration = sum_played_duration(result, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(played_duration, 12s), "played_duration");
}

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
