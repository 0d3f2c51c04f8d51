#include "testbed/check/viewer_media.h"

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

std::vector<PlayedSpan> ViewerMedia::list_played_spans() const {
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

}  // namespace braidcast
