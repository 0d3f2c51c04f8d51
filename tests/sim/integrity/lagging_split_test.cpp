// A split whose sides each begin a timeline on copies of one feed that are seconds apart.
#include <gmock/gmock.h>

#include "sim/support/succession_network.h"

namespace braidcast {
namespace {

class LaggingSplitTest : public testing::TestWithParam<int> {};

TEST_P(LaggingSplitTest, SurvivorWithTheLaterCopyKeepsItsPositions) {
  const Duration lag = 1s * GetParam();
  const SuccessionResult result = simulate_succession(
      {.publishers = {{.kind = InputKind::kPipe, .lag = lag, .input_duration = 24s},
                      {.kind = InputKind::kPipe, .start_time = -3s, .kill_time = lag + 5500ms, .input_duration = 24s}},
       .duration = lag + 32s,
       .split_start_time = -1500ms,
       .seeder_count = 6});
  SCOPED_TRACE(result.log);
  ASSERT_THAT(result.log, testing::HasSubstr("publisher 0: the stream continues"));
  for (const Commit& commit : result.commits) {
    if (commit.media_size == 0) continue;
    ASSERT_EQ(commit.get_end_position(), 1ms * (commit.end_timestamp / 90) - kFirstTimestamp);
  }
  EXPECT_EQ(sum_played_duration(result, 0), 24s);
  EXPECT_EQ(result.skipped_duration, 0s);
  EXPECT_EQ(result.exits.at(0).error, "");
}

INSTANTIATE_TEST_SUITE_P(Lags, LaggingSplitTest, testing::Values(4, 5, 8));

}  // namespace
}  // namespace braidcast
