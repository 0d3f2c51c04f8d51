// Compares what viewers play and report with the true positions of the media in the source.
#pragma once

#include "testbed/check/break_analysis.h"
#include "testbed/check/viewer_media.h"
#include "testbed/report/report.h"

namespace braidcast {

// Adds violations of `integrity` and `deadline` to a report, and counts each kind under `continuity` in its
// diagnostics.
class ContinuityChecker {
 public:
  // `timeline` and `report` must outlive the checker.
  ContinuityChecker(const RunTimeline& timeline, Report& report);

  // A successor that can prove where the stream continues omits nothing.
  void check_takeovers();
  // No media is repeated or reordered, and playback starts and resumes at a keyframe.
  void check_order(const ViewerRecord& viewer, const ViewerMedia& media);
  // The skips between two played segments add up to the media that is missing between them.
  void check_skip_sums(const ViewerRecord& viewer, const ViewerMedia& media);
  // Missing media has a GapEvent with true and narrow bounds, and media that provably continues has none.
  void check_gap_events(const ViewerRecord& viewer, const ViewerMedia& media);

 private:
  enum class Defect : std::uint8_t {
    kRepetition,
    kUnreportedLoss,
    kFalseBound,
    kWideBound,
    kWrongSkipSum,
    kNeedlessBreak
  };

  // Two segments that a viewer played in succession.
  struct Boundary {
    const StreamSegment& previous;
    const StreamSegment& next;
    BreakAllowance allowance;
    bool begins_broadcast = false;  // That is permitted, and the viewer has reported it.

    [[nodiscard]] MediaTime get_missing_duration() const { return next.media.start_time - previous.media.end_time; }
    [[nodiscard]] bool is_contiguous() const {
      return get_missing_duration() == 0ns && previous.media.encoder == next.media.encoder;
    }
  };

  // Returns std::nullopt unless the viewer played media both under the number `previous` and after it.
  [[nodiscard]] std::optional<Boundary> find_boundary(const ViewerRecord& viewer, SegmentNumber previous) const;
  void check_bounds(const ViewerRecord& viewer, const Boundary& boundary, const GapRecord& gap);
  void add_defect(Defect defect, RecordTime time, std::string detail, std::string ambiguity = {});

  const RunTimeline& timeline_;
  Report& report_;
  BreakAnalysis analysis_;
};

}  // namespace braidcast
