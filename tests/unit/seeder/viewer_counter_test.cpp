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
    counter.count_viewers(TimePoint{elapsed});
    ViewerReport report{.send_time = StreamTime{elapsed},
                        .entries = {{7, 1, 2, {}, time},
                                    {7, 2, 2, StreamTime{1s}, std::min(time, kRestartTime + overlap), StreamTime{1s}}}};
    if (time > kRestartTime) report.entries.push_back({7, 3, 2, kRestartTime, time, kRestartTime});
    counter.receive_report(TimePoint{elapsed}, {}, report);
  }
  return counter.get_excess_viewers() && counter.get_excess_viewers()->contains({7, 1});
}

TEST(ViewerCounterTest, ToleratesTheSeedersTimingErrorsButNoLastingExcess) {
  EXPECT_FALSE(is_first_viewer_denied(1s));
  EXPECT_TRUE(is_first_viewer_denied(2500ms));
}

// With a limit of 1, viewer 1 is suspended from 5 s to 11 s. Viewer 2 plays from 6 s to `end_time`.
bool is_resumed_viewer_denied(StreamTime end_time) {
  ControlOutput output;
  ViewerCounter counter({}, output);
  for (Duration elapsed{}; elapsed < 20s; elapsed += 100ms) {
    const StreamTime time{elapsed};
    counter.count_viewers(TimePoint{elapsed});
    ViewerReport report{.send_time = StreamTime{elapsed}, .entries = {{7, 1, 1, {}, std::min(time, StreamTime{5s})}}};
    if (elapsed > 6s) report.entries.push_back({7, 2, 1, StreamTime{6s}, std::min(time, end_time), StreamTime{6s}});
    if (elapsed > 11s) report.entries.push_back({7, 1, 1, {}, time, StreamTime{11s}});
    counter.receive_report(TimePoint{elapsed}, {}, report);
  }
  return counter.get_excess_viewers() && counter.get_excess_viewers()->contains({7, 1});
}

TEST(ViewerCounterTest, DoesNotCountAViewerWhileItIsSuspended) {
  EXPECT_FALSE(is_resumed_viewer_denied(StreamTime{10'800ms}));
  EXPECT_TRUE(is_resumed_viewer_denied(StreamTime{14s}));
}

// With a limit of 1, viewer 1 runs for 6 s from each of the start times. Viewer 2 plays from 25 s to `end_time`.
TEST(ViewerCounterTest, RepeatedSuspensionsDoNotCountAgainstAViewerThatHasLeft) {
  for (const Duration end_time : {30'900ms, 36'000ms}) {
    ControlOutput output;
    ViewerCounter counter({}, output);
    for (Duration elapsed{}; elapsed < 40s; elapsed += 100ms) {
      counter.count_viewers(TimePoint{elapsed});
      ViewerReport report{.send_time = StreamTime{elapsed}};
      for (const Duration start : {0s, 9s, 18s, 31s}) {
        if (elapsed >= start)
          report.entries.push_back(
              {7, 1, 1, {}, StreamTime{std::min<Duration>(elapsed, start + 6s)}, StreamTime{start}});
      }
      if (elapsed >= 25s)
        report.entries.push_back({7, 2, 1, StreamTime{25s}, StreamTime{std::min(elapsed, end_time)}, StreamTime{25s}});
      counter.receive_report(TimePoint{elapsed}, {}, report);
    }
    EXPECT_EQ(counter.get_excess_viewers() != nullptr, end_time > 31s);
  }
}

TEST(ViewerCounterTest, CountsViewersWithPeriodicRequestGaps) {
  for (const Duration phase_offset : {100ms, 2000ms}) {
    ControlOutput output;
    ViewerCounter counter({}, output);
    for (Duration elapsed = phase_offset; elapsed < 14s; elapsed += 100ms) {
      counter.count_viewers(TimePoint{elapsed});
      for (const std::uint32_t viewer_id : {0, 1}) {
        const Duration start = viewer_id * phase_offset;
        const StreamTime activity_start_time{elapsed - (elapsed - start) % 4s};
        const StreamTime request_time = std::min(StreamTime{elapsed}, activity_start_time + 1300ms);
        counter.receive_report(TimePoint{elapsed}, {},
                               {.send_time = StreamTime{elapsed},
                                .entries = {{7, viewer_id, 1, StreamTime{start}, request_time, activity_start_time}}});
      }
    }
    ASSERT_TRUE(counter.get_excess_viewers());
    EXPECT_TRUE(counter.get_excess_viewers()->contains({7, 0}));
    EXPECT_FALSE(counter.get_excess_viewers()->contains({7, 1}));
  }
}

TEST(ViewerCounterTest, EncodesTheLargestReport) {
  ViewerReport report;
  report.entries.assign(ViewerReport::kMaxEntryCount, {7, 1, 1, StreamTime{1s}, StreamTime{3s}, StreamTime{2s}});
  MessageBuffer buffer;
  EXPECT_EQ(decode_control_message<ViewerReport>(encode_message(report, {}, buffer)), report);
}

}  // namespace
}  // namespace braidcast
