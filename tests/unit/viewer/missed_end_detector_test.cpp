#include "viewer/missed_end_detector.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

constexpr SegmentNumber kEpoch = 100;
constexpr SegmentNumber kNextEpoch = 900;
constexpr SegmentNumber kLastSegment = kEpoch + 9;

// Segment `index` is published at `index` + 1.1 s, and the stream ends at 10.1 s.
Commit make_commit(int index) {
  return {.descriptor = {kEpoch + index, kEpoch, 0, StreamTime{index * 1s}, kEpoch, index * 1s},
          .ingest_duration = 1s,
          .commit_delay = 100ms,
          .duration = 1s,
          .flags = {.is_end_of_stream = kEpoch + index == kLastSegment}};
}

// A seeder that lacks the last commit answers at `time`, and the viewer then receives `next`.
std::optional<SegmentNumber> find_last_segment(Duration time, const Commit& next, Duration retry_delay = 1s) {
  MissedEndDetector detector;
  const Commit commit = make_commit(8);
  detector.add_welcome({.clock = {kEpoch, StreamTime{time}}, .newest_commit = commit, .retry_delay = retry_delay});
  detector.add_commit(commit);
  detector.add_commit(next);
  return detector.get_last_segment();
}

TEST(MissedEndDetectorTest, FindsAnEndOnlyForARefusedViewerThatConnectedBeforeIt) {
  EXPECT_EQ(find_last_segment(10'090ms, make_commit(9)), kLastSegment);
  EXPECT_EQ(find_last_segment(10'110ms, make_commit(9)), std::nullopt);
  EXPECT_EQ(find_last_segment(10'090ms, make_commit(9), 0s), std::nullopt);
}

TEST(MissedEndDetectorTest, FindsTheEndInTheHistoryOfTheNextStream) {
  const Commit next{.descriptor = {kNextEpoch, kNextEpoch, kLastSegment, StreamTime{500s}, kNextEpoch},
                    .history = {kEpoch, 10s}};
  EXPECT_EQ(find_last_segment(10'090ms, next), kNextEpoch - 1);
  EXPECT_EQ(find_last_segment(10'110ms, next), std::nullopt);
}

}  // namespace
}  // namespace braidcast
