#include "fetch/load_shedder.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

// The viewer's own burst limits would deliver the segment in 250 ms. Its share of the pool takes over a second.
TEST(LoadShedderTest, JudgesASegmentThatIsPublishedLateByTheFairRate) {
  FetchState state(FetchPolicy{}, false, 1);
  const LoadShedder load_shedder(state);
  Download download(1);
  download.ingest_time = TimePoint{100s};
  download.deadline = download.ingest_time + 4s;
  const DataSize size = state.profile.get_rate() * state.profile.get_segment_duration();

  EXPECT_TRUE(load_shedder.is_feasible(download, size, download.deadline - 1500ms, 250ms));
  EXPECT_FALSE(load_shedder.is_feasible(download, size, download.deadline - 800ms, 250ms));
}

}  // namespace
}  // namespace braidcast
