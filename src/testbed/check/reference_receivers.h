// What two model receivers would skip on a viewer's traced downlink. They send no requests, and cancel a segment at no
// cost.
#pragma once

#include <span>

#include "testbed/check/viewer_checks.h"
#include "testbed/report/report.h"

namespace braidcast {

struct ReferenceSkips {
  int ideal_count = 0;     // The fewest that are possible with knowledge of the whole trace.
  int in_order_count = 0;  // Of a receiver that fetches the oldest segment until its deadline.
};

[[nodiscard]] ReferenceSkips count_reference_skips(const TracedLink& link, const ViewerProfile& viewer,
                                                   std::span<const StreamSegment> segments, Duration segment_duration);

// Adds the viewer to the diagnostics "traces/GROUP/...", if its downlink has a trace.
void add_reference_skips(const RunTimeline& timeline, const ViewerProfile& viewer, const ViewerOutcome& outcome,
                         Report& report);

}  // namespace braidcast
