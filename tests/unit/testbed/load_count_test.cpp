// Without servers' records, as in `load`, the checker counts by the signed positions of what viewers played.
#include <gtest/gtest-spi.h>

#include "checker_fixture.h"

namespace braidcast {
namespace {

class LoadCountTest : public PromiseCheckerTest {
 protected:
  LoadCountTest() {
    config.observes_servers = false;
    config.source = {};
    records.publishers.clear();
    records.seeders.clear();
  }

  // Some viewer played the source's segments from `first_index` up to `end_index`, as the first numbers of `epoch`.
  void add_contents(SegmentNumber epoch, int first_index, int end_index) {
    for (int index = first_index; index < end_index; ++index) {
      records.contents.push_back({.segment = epoch + index - first_index,
                                  .epoch = epoch,
                                  .latest_play_time = index * 1s + 3800ms,
                                  .estimated_deadline = index * 1s + 4s,
                                  .media = make_range(index),
                                  .is_end_of_stream = index == kSegmentCount - 1});
    }
  }
};

TEST_F(LoadCountTest, SkipReportIsDueOneSecondAfterTheEstimatedDeadline) {
  add_contents(kFirstNumber, 0, kSegmentCount);
  skip_segment(20, 1000ms);
  skip_segment(22, 1001ms);
  EXPECT_EQ(count_violations(Promise::kDeadline), 1);
}

TEST_F(LoadCountTest, OutageCountsItsMediaOnOneTimelineAndItsDurationBetweenTwo) {
  add_contents(kFirstNumber, 0, 10);
  add_contents(kSecondEpoch, 30, kSegmentCount);
  switch_epoch(10, {kSecondEpoch, 10}, 31s);
  EXPECT_EQ(check_records().total.skipped_segments, 20);
  for (int index = 0; index < 10; ++index) records.contents[10 + index].media = {index * 1s, index * 1s + 1s, 1, true};
  EXPECT_EQ(check_records().total.skipped_segments, 20);
  EXPECT_EQ(check_records().total.viewer_segments, kSegmentCount);
}

TEST_F(LoadCountTest, PauseWithinATimelineCounts) {
  config.viewer_groups[0].limits.max_skip_ratio = 0.37;
  add_contents(kFirstNumber, 0, 25);
  get_viewer().played_runs[0].count = 25;
  records.contents.back().is_end_of_stream = true;
  EXPECT_TRUE(check_records().has_passed());
  for (PlayedContentRecord& content : std::span(records.contents).subspan(10)) content.estimated_deadline += 15s;
  EXPECT_EQ(check_records().exceeded_limits.size(), 1);  // 15 of 40 s.
  config.viewer_groups[0].limits.max_skip_ratio = 0.38;
  const Report report = check_records();
  EXPECT_TRUE(report.has_passed()) << format_report_summary(report);
  EXPECT_EQ(report.total.skipped_segments, 0);
}

// Every tenth segment has a keyframe. The viewer joins at 2 s, so segment 4 is the first that is due over 5 s later.
class KeyframeWaitTest : public LoadCountTest {
 protected:
  KeyframeWaitTest() {
    get_viewer().join_time = 2s;
    for (int index = 0; index < kSegmentCount; ++index)
      records.add_announced_media(kFirstNumber + index, {index * 1s, index * 1s + 1s, 0, index % 10 == 0});
  }

  void start_playback(int index) {
    add_contents(kFirstNumber, index, kSegmentCount);
    for (PlayedContentRecord& content : records.contents)
      content.media.value().is_keyframe = content.media.value().start_time % 10s == 0s;
    get_viewer().first_play_time = index * 1s + 3800ms;
    get_viewer().played_runs[0].count = kSegmentCount - index;
  }
};

TEST_F(KeyframeWaitTest, WaitForTheFirstKeyframeDoesNotCount) {
  start_playback(10);
  EXPECT_EQ(check_records().total.skipped_segments, 0);
  EXPECT_EQ(check_records().total.viewer_segments, kSegmentCount - 10);
}

TEST_F(KeyframeWaitTest, WholeWaitCountsIfTheViewerMissesAKeyframe) {
  start_playback(20);
  EXPECT_EQ(check_records().total.skipped_segments, 16);
}

TEST_F(KeyframeWaitTest, WaitCountsIfTheCommitOfASegmentIsUnknown) {
  start_playback(10);
  records.announced_media.erase(kFirstNumber + 7);
  EXPECT_EQ(check_records().total.skipped_segments, 6);
}

TEST_F(KeyframeWaitTest, WaitCountsAfterASkipReport) {
  start_playback(10);
  get_viewer().skips.push_back({kFirstNumber - 1, 13s, SkipReason::kLate, 10s});
  EXPECT_EQ(check_records().total.skipped_segments, 6);
}

TEST_F(KeyframeWaitTest, FalseCommitDoesNotHideAKeyframe) {
  start_playback(20);
  records.add_announced_media(kFirstNumber + 10, {10s, 11s, 0, false});
  EXPECT_EQ(check_records().total.skipped_segments, 16);
}

TEST_F(KeyframeWaitTest, ViewerThatEndsBeforeTheFirstKeyframeIsNotUnstarted) {
  start_playback(10);
  records.viewers.push_back({.profile = {.index = 1}, .join_time = 12s, .end_time = 23s, .planned_end_time = 23s});
  EXPECT_EQ(check_records().total.unstarted_viewers, 0);
  records.viewers.back().end_time = records.viewers.back().planned_end_time = 24s;
  EXPECT_EQ(check_records().total.unstarted_viewers, 1);
}

TEST_F(LoadCountTest, MediaBeforeTheFirstKeyframeDoesNotCount) {
  add_contents(kFirstNumber, 1, kSegmentCount);
  get_viewer().join_time = -10s;
  get_viewer().played_runs[0].count = kSegmentCount - 1;
  EXPECT_EQ(check_records().total.skipped_segments, 1);
  for (PlayedContentRecord& content : records.contents) {
    content.media.value().start_time -= 20ms;
    content.media.value().end_time -= 20ms;
  }
  EXPECT_EQ(check_records().total.skipped_segments, 0);
}

// Expected failure: `replication`, like `recovery` and `live_edge`, needs the servers' records.
TEST_F(LoadCountTest, KnownIssueSingleHolderIsNoViolation) {
  add_contents(kFirstNumber, 0, kSegmentCount);
  records.seeders.push_back({{}, -5s, kEndTime});
  for (int index = 0; index < kSegmentCount; ++index)
    records.seeders[0].holdings.push_back({kFirstNumber + index, index * 1s + 1s, kEndTime});
  for (int index = 1; index < 6; ++index) records.seeders.push_back({{index}, -5s, kEndTime});
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(count_violations(Promise::kReplication), 0), "kReplication");
}

TEST_F(LoadCountTest, ViewerThatReceivesNothingWhileOthersPlayViolatesDeadline) {
  add_contents(kFirstNumber, 0, kSegmentCount);
  get_viewer().played_runs[0].count = 10;
  EXPECT_EQ(count_violations(Promise::kDeadline), 10);  // The segments 10 to 19 are followed by 20 s of others.
}

TEST_F(LoadCountTest, ExpectedRefusalsExemptOnlyTheTimeBeforeTheFirstPlay) {
  config.viewer_groups[0] = {.limits = {.max_skip_ratio = 0}, .expects_refusals = true, .exempts_startup = true};
  add_contents(kFirstNumber, 0, kSegmentCount);
  skip_segment(20, 0ms);
  EXPECT_FALSE(check_records().exceeded_limits.empty());
  get_viewer().played_runs.clear();
  get_viewer().first_play_time = kNoRecordTime;
  EXPECT_TRUE(check_records().exceeded_limits.empty());
}

TEST_F(LoadCountTest, OutageThatOutlastsTheRunCounts) {
  add_contents(kFirstNumber, 0, 10);
  get_viewer().played_runs[0].count = 10;
  EXPECT_EQ(check_records().total.skipped_segments, 31);
}

TEST_F(LoadCountTest, MediaThatViewersPlayedUnderDifferentNumbersCountsOnce) {
  add_contents(kFirstNumber, 0, 25);
  add_contents(kSecondEpoch, 15, kSegmentCount);
  switch_epoch(20, {kSecondEpoch + 5, 20}, 16s);
  const Report report = check_records();
  EXPECT_TRUE(report.has_passed()) << format_report_summary(report);
  EXPECT_EQ(report.total.viewer_segments, kSegmentCount);
  EXPECT_EQ(report.total.skipped_segments, 0);
}

TEST_F(LoadCountTest, LaterMediaUnderALowerNumberIsAViolationInAnyEpoch) {
  add_contents(kFirstNumber, 0, 15);
  add_contents(kSecondEpoch, 15, 17);
  add_contents(kFirstNumber + 16, 17, kSegmentCount);
  EXPECT_GT(count_violations(Promise::kIntegrity), 0);
  for (PlayedContentRecord& content : records.contents) {
    if (content.epoch != kSecondEpoch) content.epoch = kFirstNumber;
  }
  EXPECT_GT(count_violations(Promise::kIntegrity), 0);
}

TEST_F(LoadCountTest, ViewersCountEvenIfNoneStarts) {
  get_viewer().played_runs.clear();
  get_viewer().first_play_time = kNoRecordTime;
  const ViewerMetrics total = check_records().total;
  EXPECT_EQ(total.unstarted_viewers, 1);
  EXPECT_EQ(total.skip_ratio, 1);
  EXPECT_EQ(total.startup_ms.p50, kEndTime.count());
}

}  // namespace
}  // namespace braidcast
