// The media that one viewer played and reported as skipped, whatever the numbers under which it did so.
#pragma once

#include "testbed/check/run_timeline.h"

namespace braidcast {

// Played segments of one encoder with no media missing between them.
struct PlayedSpan {
  MediaRange media;
  const StreamSegment* first = nullptr;
  const StreamSegment* last = nullptr;
};

class ViewerMedia {
 public:
  // `timeline` and `viewer` must outlive this object.
  ViewerMedia(const RunTimeline& timeline, const ViewerRecord& viewer);

  // From its first played byte to its last. Without any, it starts after all media and ends before all media.
  [[nodiscard]] MediaRange get_extent() const;
  // The first part of `range` that the viewer did not play. It may be empty.
  [[nodiscard]] MediaRange find_first_gap(const MediaRange& range) const { return coverage_.find_first_gap(range); }
  // The report whose duration covers the middle of `gap`, or null.
  [[nodiscard]] const SkipRecord* find_report(const MediaRange& gap) const;
  [[nodiscard]] std::span<const PlayedSpan> get_spans() const { return spans_; }

 private:
  struct ReportedMedia {
    MediaRange media;
    const SkipRecord* report = nullptr;
  };

  [[nodiscard]] std::vector<PlayedSpan> list_played_spans() const;
  [[nodiscard]] MediaCoverage compute_coverage() const;

  const RunTimeline& timeline_;
  const ViewerRecord& viewer_;
  std::vector<PlayedSpan> spans_;
  MediaCoverage coverage_;
  std::vector<ReportedMedia> reports_;  // Each follows the media that was played or reported before it.
};

}  // namespace braidcast
