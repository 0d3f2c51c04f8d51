// Each continuity check trips on a planted defect, and accepts the nearest correct record.
#include "testbed/check/continuity_check.h"

#include "unit/testbed/checker_fixture.h"

namespace braidcast {
namespace {

class ContinuityCheckTest : public PromiseCheckerTest {
 protected:
  // The primary publishes 30 segments, and the standby those from `first_index`. The viewer plays both.
  void take_over(int first_index, Duration input_start_time = 0s) {
    records.publishers[0].segments.resize(30);
    add_epoch(kSecondEpoch, kFirstNumber + 29, first_index);
    records.publishers[1].input_ranges = {{input_start_time, 1s * kSegmentCount}};
    records.publishers[1].segments[0].number_time = 31s;
    switch_epoch(30, {kSecondEpoch, static_cast<std::uint32_t>(kSegmentCount - first_index)}, 31s);
    if (first_index > 30) report_skip(1s * (first_index - 30));
  }
  void report_skip(Duration duration) {
    get_viewer().skips = {{kSecondEpoch - 1, 34s, SkipReason::kUnpublished, duration, kFirstNumber + 29}};
  }

  // Returns the kinds of defects if the viewer reports these bounds before `next`.
  std::string check_gap(Duration min_duration, std::optional<Duration> max_duration,
                        SegmentNumber next = kSecondEpoch) {
    get_viewer().gaps = {{next, min_duration, max_duration, kFirstNumber + 29}};
    return list_defects();
  }
  std::string check_without_gap() {
    get_viewer().gaps.clear();
    return list_defects();
  }

 private:
  std::string list_defects() {
    const RunTimeline timeline(config, records);
    const ViewerMedia media(timeline, get_viewer());
    Report report;
    ContinuityChecker checker(timeline, report);
    checker.check_takeovers();
    checker.check_order(get_viewer(), media);
    checker.check_skip_sums(get_viewer(), media);
    checker.check_gap_events(get_viewer(), media);
    std::string names;
    for (const auto& [key, count] : report.diagnostics) {
      if (key.find("defect") != std::string::npos && count > 0)
        names += (names.empty() ? "" : " ") + key.substr(key.rfind('/') + 1);
    }
    return names;
  }
};

TEST_F(ContinuityCheckTest, SkipWithinARunNeedsExactBounds) {
  skip_segment(30);
  constexpr SegmentNumber kNext = kFirstNumber + 31;
  EXPECT_EQ(check_gap(1s, 1s, kNext), "");
  EXPECT_EQ(check_without_gap(), "unreported_losses");
  EXPECT_EQ(check_gap(1s, 1s, kNext + 1), "unreported_losses");
  EXPECT_EQ(check_gap(1030ms, 1030ms, kNext), "false_bounds");
  EXPECT_EQ(check_gap(970ms, 970ms, kNext), "false_bounds");
  EXPECT_EQ(check_gap(800ms, 1100ms, kNext), "wide_bounds");
  EXPECT_EQ(check_gap(1s, std::nullopt, kNext), "wide_bounds");
}

TEST_F(ContinuityCheckTest, ConsecutiveSegmentsOfOnePublisherHaveNoBreak) {
  EXPECT_EQ(check_gap(0s, 1ms, kFirstNumber + 30), "needless_breaks");
}

TEST_F(ContinuityCheckTest, StallMayBeReportedUpToItsLength) {
  config.source = {segment_sizes, {.periods = {{EncoderAction::kStall, 30s, 3s}}}};
  EXPECT_EQ(check_gap(0s, 3s, kFirstNumber + 30), "");
  EXPECT_EQ(check_gap(0s, 4s, kFirstNumber + 30), "wide_bounds");
}

TEST_F(ContinuityCheckTest, WarmStandbyHasNoBreak) {
  take_over(30);
  EXPECT_EQ(check_without_gap(), "");
  EXPECT_EQ(check_gap(0s, 750ms), "needless_breaks");
}

TEST_F(ContinuityCheckTest, WarmStandbyOmitsNothing) {
  take_over(31);
  EXPECT_EQ(check_gap(1s, 1s), "needless_breaks");
}

TEST_F(ContinuityCheckTest, LateCopyIsExactOnceItsInputCoversTheLag) {
  config.source = {segment_sizes, {.feed_delays = {0s, 8s}}};
  take_over(30, 10s);
  EXPECT_EQ(check_gap(0s, 8s), "");
  records.publishers[1].input_ranges[0].start_time = 0s;
  EXPECT_EQ(check_gap(0s, 8s), "needless_breaks");
}

TEST_F(ContinuityCheckTest, RestartMayBeUncertainByTheDatingError) {
  take_over(33, 33s);
  EXPECT_EQ(check_gap(2250ms, 3750ms), "");
  EXPECT_EQ(check_gap(0s, 3750ms), "wide_bounds");
  EXPECT_EQ(check_gap(3100ms, 3750ms), "false_bounds");
  report_skip(3200ms);
  EXPECT_EQ(check_gap(2250ms, 3750ms), "wrong_skip_sums");
}

TEST_F(ContinuityCheckTest, RestartOnALoopMayEstimateWithinItsBounds) {
  config.source = {segment_sizes, {.periods = {{EncoderAction::kLoop, 0s, 40s, 3s}}}};
  take_over(33, 33s);
  report_skip(1s);
  EXPECT_EQ(check_gap(0s, 12s), "");
  EXPECT_EQ(check_gap(2s, 12s), "wrong_skip_sums");
  EXPECT_EQ(check_gap(0s, 25s), "");
  EXPECT_EQ(check_gap(0s, 28s), "wide_bounds");
  EXPECT_EQ(check_without_gap(), "unreported_losses wrong_skip_sums");
  config.declares_feed_delays = true;
  EXPECT_EQ(check_gap(0s, 16s), "wide_bounds");
}

TEST_F(ContinuityCheckTest, RepetitionIsAmbiguousOnlyBeyondTheCopyLag) {
  take_over(24, 24s);
  const EncoderPeriod loop{EncoderAction::kLoop, 0s, 40s, 3s};
  for (const auto& [settings, expected] : std::vector<std::pair<SourceStream::Settings, std::string>>{
           {{.feed_delays = {0s, 12s}}, "repetitions"},
           {{.feed_delays = {0s, 13s}}, "ambiguous_defect_count"},
           {{.feed_delays = {0s, 7500ms}, .periods = {loop}}, "repetitions"},
           {{.feed_delays = {0s, 6100ms}, .periods = {loop}}, "repetitions"}}) {
    config.source = {segment_sizes, settings};
    EXPECT_EQ(check_without_gap(), expected);
    EXPECT_GT(count_violations(Promise::kIntegrity), 0);
  }
}

}  // namespace
}  // namespace braidcast
