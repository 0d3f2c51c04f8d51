#include "seeder/viewer_counter.h"

#include <gtest/gtest.h>

#include "support/control_output.h"

namespace braidcast {
namespace {

// Viewer 1 plays throughout, with a limit of 2. Viewer 2 seems to end `overlap` after viewer 3 starts.
bool is_first_viewer_denied(Duration overlap) {
  constexpr StreamTime kRestartTime{10'100ms};
  ControlOutput output;
  ViewerCounter counter({}, output);
  for (Duration elapsed{}; elapsed < 20s; elapsed += 100ms) {
    const StreamTime time{elapsed};
    counter.count_viewers(TimePoint{elapsed}, {1, time});
    ViewerReport report{
        .epoch = 1,
        .entries = {{7, 1, 2, {}, time}, {7, 2, 2, StreamTime{1s}, std::min(time, kRestartTime + overlap)}}};
    if (time > kRestartTime) report.entries.push_back({7, 3, 2, kRestartTime, time});
    counter.receive_report(TimePoint{elapsed}, {}, report);
  }
  return counter.get_excess_viewers() && counter.get_excess_viewers()->contains({7, 1});
}

TEST(ViewerCounterTest, ToleratesTheSeedersTimingErrorsButNoLastingExcess) {
  EXPECT_FALSE(is_first_viewer_denied(1s));
  EXPECT_TRUE(is_first_viewer_denied(2500ms));
}

}  // namespace
}  // namespace braidcast
