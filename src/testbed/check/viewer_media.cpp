#include "testbed/check/viewer_media.h"

#include <fmt/core.h>

namespace braidcast {

ViewerMedia::ViewerMedia(const RunTimeline& timeline, const ViewerRecord& viewer)
    : timeline_(timeline), viewer_(viewer), spans_(list_played_spans()), coverage_(compute_coverage()) {
  for (const SkipRecord& skip : viewer.skips) {
    const StreamSegment* played = timeline.find_numbered_segment(skip.previous_played_segment);
    if (played == nullptr) continue;
    const bool follows_report =
        !reports_.empty() && reports_.back().report->previous_played_segment == skip.previous_played_segment;
    const MediaTime start_time = (follows_report ? reports_.back().media : played->media).end_time;
    reports_.push_back({{start_time, start_time + skip.duration}, &skip});
  }
}

std::vector<ViewerMedia::PlayedSpan> ViewerMedia::list_played_spans() const {
  std::vector<PlayedSpan> spans;
  for (const SegmentRun& run : viewer_.played_runs) {
    for (const StreamSegment& segment : timeline_.find_numbered_segments(run.first, run.first + run.count)) {
      if (segment.media.is_empty()) continue;
      if (spans.empty() || spans.back().media.end_time != segment.media.start_time ||
          spans.back().media.encoder != segment.media.encoder) {
        spans.push_back({segment.media, &segment});
      }
      spans.back().media.end_time = segment.media.end_time;
      spans.back().last = &segment;
    }
  }
  return spans;
}

MediaCoverage ViewerMedia::compute_coverage() const {
  std::vector<MediaRange> ranges;
  std::ranges::transform(spans_, std::back_inserter(ranges), &PlayedSpan::media);
  return MediaCoverage(std::move(ranges));
}

MediaRange ViewerMedia::get_extent() const {
  if (spans_.empty()) return {MediaTime::max(), MediaTime::min()};
  return {spans_.front().media.start_time, spans_.back().media.end_time};
}

const SkipRecord* ViewerMedia::find_report(const MediaRange& gap) const {
  const MediaTime time = gap.start_time + gap.get_duration() / 2;
  const auto entry = std::ranges::find_if(reports_, [time](const ReportedMedia& reported) {
    return reported.media.start_time <= time && time < reported.media.end_time;
  });
  return entry == reports_.end() ? nullptr : entry->report;
}

void ViewerMedia::check_order(ViolationLog& violations) const {
  const PlayedSpan* previous = nullptr;
  for (const PlayedSpan& span : spans_) {
    // Two encoders show the same events in different bytes, which a publisher can align only by their arrival.
    if (previous != nullptr && previous->media.end_time - span.media.start_time >
                                   (previous->media.encoder == span.media.encoder ? 0ns : kGapTolerance)) {
      violations.add_violation(
          Promise::kIntegrity, span.first->deadline,
          fmt::format("viewer {} played segment {} after segment {}, whose media ends {} ms after its start",
                      viewer_.profile.index, span.first->segment, previous->last->segment,
                      (previous->media.end_time - span.media.start_time) / 1ms));
    } else if (!span.media.is_keyframe) {
      violations.add_violation(Promise::kIntegrity, span.first->deadline,
                               fmt::format("viewer {} started or resumed at segment {}, which has no leading keyframe",
                                           viewer_.profile.index, span.first->segment));
    }
    previous = &span;
  }
}

void ViewerMedia::check_gap_reports(ViolationLog& violations) const {
  struct Gap {
    MediaTime duration{};
    bool is_upper_bound = false;
    bool changes_encoder = false;  // That may be reported even if no media time is missing.
    std::optional<MediaTime> reported_duration;
  };
  std::map<SegmentNumber, Gap> gaps;  // By the played segment that precedes each.
  for (auto span = spans_.begin(); span != spans_.end(); ++span) {
    const auto next = std::next(span);
    Gap& gap = gaps[span->last->segment];
    if (next != spans_.end() &&
        (timeline_.get_config().observes_servers || next->media.encoder == span->media.encoder)) {
      gap = {std::max(next->media.start_time - span->media.end_time, 0ns), false,
             next->media.encoder != span->media.encoder};
    } else if (timeline_.get_config().observes_servers) {
      gap = {timeline_.get_config().source.get_end_time() - span->media.end_time, true};
    } else {
      gap = {kNoRecordTime, true};  // No viewer has played a later position of the same timeline.
    }
  }
  for (const ReportedMedia& reported : reports_) {
    std::optional<MediaTime>& duration = gaps[reported.report->previous_played_segment].reported_duration;
    duration = duration.value_or(0ns) + reported.media.get_duration();
  }
  for (const auto& [number, gap] : gaps) {
    const MediaTime reported_duration = gap.reported_duration.value_or(0ns);
    const bool is_overstated = reported_duration > gap.duration + kGapTolerance ||
                               (gap.reported_duration && gap.duration == 0ns && !gap.changes_encoder);
    if (!is_overstated && (gap.is_upper_bound || reported_duration >= gap.duration - kGapTolerance)) continue;
    violations.add_violation(
        Promise::kDeadline, timeline_.find_numbered_segment(number)->deadline,
        fmt::format("viewer {} reported {} ms as skipped after segment {}, where {} ms are missing",
                    viewer_.profile.index, reported_duration / 1ms, number, gap.duration / 1ms));
  }
}

}  // namespace braidcast
