// What became of each segment at one viewer, and the `deadline` promise.
#pragma once

#include "testbed/check/viewer_media.h"

namespace braidcast {

struct MissedSegment {
  std::size_t segment_index = 0;
  const SkipRecord* report = nullptr;
  const char* reason = nullptr;  // The reported one, or why there is no report.
};

// One viewer's share of `viewer_segments` and `skipped_segments`.
struct ViewerOutcome {
  std::int64_t segment_count = 0;
  MediaTime pause{};                           // The sum over the segments after its first.
  std::vector<MissedSegment> missed_segments;  // By segment index.
  std::size_t begin_index = 0;                 // Of the first of the `segment_count` segments.
};

[[nodiscard]] ViewerOutcome compute_outcome(const RunTimeline& timeline, const ViewerRecord& viewer,
                                            const ViewerMedia& media);

// Returns the number of segments that needed no report, because the viewer never learned that they existed.
int check_deadlines(const RunTimeline& timeline, const ViewerRecord& viewer, const ViewerMedia& media,
                    ViolationLog& violations);

}  // namespace braidcast
