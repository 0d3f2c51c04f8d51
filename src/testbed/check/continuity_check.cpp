#include "testbed/check/continuity_check.h"

#include <fmt/core.h>

namespace braidcast {
namespace {

// In the order of ContinuityChecker::Defect.
constexpr std::array kDefectKeys{"continuity/defects/repetitions",     "continuity/defects/unreported_losses",
                                 "continuity/defects/false_bounds",    "continuity/defects/wide_bounds",
                                 "continuity/defects/wrong_skip_sums", "continuity/defects/needless_breaks"};
constexpr const char* kAmbiguousCountKey = "continuity/ambiguous_defect_count";
constexpr const char* kCheckedCountKey = "continuity/checked_gap_count";

const GapRecord* find_gap(const ViewerRecord& viewer, SegmentNumber next) {
  const auto gap = std::ranges::find(viewer.gaps, next, &GapRecord::segment);
  return gap == viewer.gaps.end() ? nullptr : &*gap;
}

std::string format_gap(const ViewerRecord& viewer, const GapRecord& gap) {
  return fmt::format(
      "viewer {} reported a gap of {} ms to {} before segment {}", viewer.profile.index, gap.min_duration / 1ms,
      gap.max_duration ? fmt::format("{} ms", *gap.max_duration / 1ms) : "an unknown length", gap.segment);
}

}  // namespace

ContinuityChecker::ContinuityChecker(const RunTimeline& timeline, Report& report)
    : timeline_(timeline), report_(report), analysis_(timeline) {
  for (const char* key : kDefectKeys) report.diagnostics.try_emplace(key);
  for (const char* key : {kAmbiguousCountKey, kCheckedCountKey}) report.diagnostics.try_emplace(key);
}

void ContinuityChecker::add_defect(Defect defect, RecordTime time, std::string detail, std::string ambiguity) {
  ++report_.diagnostics[ambiguity.empty() ? kDefectKeys.at(static_cast<std::size_t>(defect)) : kAmbiguousCountKey];
  report_.violations.add_violation(defect == Defect::kRepetition ? Promise::kIntegrity : Promise::kDeadline, time,
                                   std::move(detail), std::move(ambiguity));
}

std::optional<ContinuityChecker::Boundary> ContinuityChecker::find_boundary(const ViewerRecord& viewer,
                                                                            SegmentNumber previous) const {
  const StreamSegment* played = timeline_.find_numbered_segment(previous);
  if (played == nullptr || played->media.is_empty()) return std::nullopt;
  const auto get_end = [](const SegmentRun& run) { return run.first + run.count; };
  for (auto run = std::ranges::upper_bound(viewer.played_runs, previous, {}, get_end); run != viewer.played_runs.end();
       ++run) {
    for (const StreamSegment& next :
         timeline_.find_numbered_segments(std::max(run->first, previous + 1), get_end(*run))) {
      if (next.media.is_empty()) continue;
      const BreakAllowance allowance = analysis_.compute_allowance(*played, next);
      const GapRecord* gap = find_gap(viewer, next.segment);
      return Boundary{*played, next, allowance,
                      allowance.permits_new_broadcast && gap != nullptr && !gap->max_duration};
    }
  }
  return std::nullopt;
}

void ContinuityChecker::check_takeovers() {
  for (const StreamSegment* segment : analysis_.list_inexact_takeovers()) {
    add_defect(Defect::kNeedlessBreak, segment->number_time,
               fmt::format("segment {} does not begin at the stream's next byte, which its publisher had in time",
                           segment->segment));
  }
}

void ContinuityChecker::check_order(const ViewerRecord& viewer, const ViewerMedia& media) {
  const PlayedSpan* previous = nullptr;
  for (const PlayedSpan& span : media.get_spans()) {
    // Two encoders show the same events in different bytes, which a publisher can align only by their arrival.
    if (previous != nullptr && previous->media.end_time - span.media.start_time >
                                   (previous->media.encoder == span.media.encoder ? 0ns : kGapTolerance)) {
      const Boundary boundary = find_boundary(viewer, previous->last->segment).value();
      if (!boundary.begins_broadcast)
        add_defect(Defect::kRepetition, span.first->deadline,
                   fmt::format("viewer {} played segment {} after segment {}, whose media ends {} ms after its start",
                               viewer.profile.index, span.first->segment, previous->last->segment,
                               (previous->media.end_time - span.media.start_time) / 1ms),
                   boundary.allowance.ambiguity);
    } else if (!span.media.is_keyframe &&
               (previous == nullptr ? !viewer.continues_preroll
                                    : !timeline_.get_config().source.continues_loop(previous->media, span.media))) {
      report_.violations.add_violation(
          Promise::kIntegrity, span.first->deadline,
          fmt::format("viewer {} started or resumed at segment {}, which has no leading keyframe", viewer.profile.index,
                      span.first->segment));
    }
    previous = &span;
  }
}

void ContinuityChecker::check_skip_sums(const ViewerRecord& viewer, const ViewerMedia& media) {
  const CheckConfig& config = timeline_.get_config();
  std::map<SegmentNumber, std::optional<MediaTime>> sums;  // By the played segment that precedes the skips.
  for (const PlayedSpan& span : media.get_spans()) sums[span.last->segment];
  for (const SkipRecord& skip : viewer.skips) {
    std::optional<MediaTime>& sum = sums[skip.previous_played_segment];
    sum = sum.value_or(0ns) + skip.duration;
  }
  for (const auto& [number, reported_sum] : sums) {
    const StreamSegment* previous = timeline_.find_numbered_segment(number);
    const std::optional<Boundary> boundary = find_boundary(viewer, number);
    // Without the source, only a later position of the same timeline measures the missing media.
    const bool is_measurable =
        config.observes_servers || (boundary && boundary->next.media.encoder == previous->media.encoder);
    if (previous == nullptr || !is_measurable || (boundary && boundary->begins_broadcast)) continue;
    const MediaTime sum = reported_sum.value_or(0ns);
    const MediaTime missing = boundary ? std::max(boundary->get_missing_duration(), 0ns)
                                       : config.source.get_end_time() - previous->media.end_time;
    // The skips after a viewer's last segment have no bounds that would show an estimate.
    const bool may_be_estimate = !config.source.get_periods().empty();
    if (!boundary && may_be_estimate) continue;
    MediaRange expected{0ns, missing};
    if (boundary) {
      expected = {missing, missing + boundary->allowance.stall_duration};
      const GapRecord* gap = find_gap(viewer, boundary->next.segment);
      if (gap != nullptr && boundary->allowance.permits_estimate)
        expected = {gap->min_duration, gap->max_duration.value_or(kNoRecordTime)};
    }
    const bool is_needless = reported_sum && boundary && boundary->is_contiguous() && expected.end_time == 0ns;
    if (!is_needless && sum >= expected.start_time - kGapTolerance && sum <= expected.end_time + kGapTolerance)
      continue;
    add_defect(Defect::kWrongSkipSum, previous->deadline,
               fmt::format("viewer {} reported {} ms as skipped after segment {}, where {} ms are missing",
                           viewer.profile.index, sum / 1ms, number, missing / 1ms),
               boundary ? boundary->allowance.ambiguity : "");
  }
}

void ContinuityChecker::check_gap_events(const ViewerRecord& viewer, const ViewerMedia& media) {
  if (!timeline_.get_config().observes_servers) return;
  for (const PlayedSpan& span : media.get_spans()) {
    const std::optional<Boundary> boundary = find_boundary(viewer, span.last->segment);
    if (!boundary || find_gap(viewer, boundary->next.segment) != nullptr) continue;
    if (boundary->get_missing_duration() < 0ns && boundary->next.media.encoder == span.media.encoder) continue;
    add_defect(Defect::kUnreportedLoss, boundary->next.deadline,
               fmt::format("viewer {} reported no gap before segment {}, where {} ms are missing", viewer.profile.index,
                           boundary->next.segment, boundary->get_missing_duration() / 1ms),
               boundary->allowance.ambiguity);
  }
  for (const GapRecord& gap : viewer.gaps) {
    const std::optional<Boundary> boundary = find_boundary(viewer, gap.previous_played_segment);
    if (boundary && boundary->next.segment == gap.segment && !boundary->begins_broadcast)
      check_bounds(viewer, *boundary, gap);
  }
}

void ContinuityChecker::check_bounds(const ViewerRecord& viewer, const Boundary& boundary, const GapRecord& gap) {
  ++report_.diagnostics[kCheckedCountKey];
  const BreakAllowance& allowance = boundary.allowance;
  const MediaTime missing = std::max(boundary.get_missing_duration(), 0ns);
  // All bytes of a frame arrive at once.
  const MediaTime tolerance = timeline_.get_config().source.get_frame_duration() + timeline_.get_tolerance();
  const RecordTime time = boundary.next.deadline;
  if (gap.min_duration > missing + allowance.stall_duration + tolerance ||
      gap.max_duration.value_or(kNoRecordTime) < missing - tolerance) {
    add_defect(Defect::kFalseBound, time,
               fmt::format("{}, where {} ms are missing", format_gap(viewer, gap), missing / 1ms), allowance.ambiguity);
  } else if (boundary.is_contiguous() && !allowance.permits_break) {
    add_defect(Defect::kNeedlessBreak, time,
               format_gap(viewer, gap) + ", which provably continues the previous segment");
  } else if (!gap.max_duration || *gap.max_duration - gap.min_duration > allowance.max_width) {
    add_defect(
        Defect::kWideBound, time,
        fmt::format("{}; expected bounds at most {} ms apart", format_gap(viewer, gap), allowance.max_width / 1ms),
        allowance.ambiguity);
  }
}

}  // namespace braidcast
