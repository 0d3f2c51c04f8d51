// The periods in which no segment can be published, and the segments that they hold up.
#pragma once

#include "testbed/check/run_timeline.h"

namespace braidcast {

// By start time. They may overlap.
std::vector<TimeInterval> list_publication_outages(const RunTimeline& timeline);

// Whether every publisher was killed, stopped, paused or without its feed at the first byte of `segment`, and none
// numbered it later.
bool is_withheld_from_publishers(const RunTimeline& timeline, const StreamSegment& segment);

// If outages held `segment` up: when the last of them ended, or kNoRecordTime if it was lost with its publisher. The
// time that the protocol then takes to publish it does not count.
std::optional<RecordTime> find_outage_end_time(const RunTimeline& timeline, const StreamSegment& segment,
                                               std::span<const TimeInterval> outages);

}  // namespace braidcast
