// Which segments a viewer with reliable connections gives up.
#pragma once

#include "fetch/schedule/segment_forecast.h"

namespace braidcast {

// The packets that `path` has yet to deliver of the parts that exist or are about to.
[[nodiscard]] int count_outstanding_packets(const FetchState& state, const Path& path);
[[nodiscard]] int count_outstanding_packets(const FetchState& state);

// An earliest-deadline-first feasibility test. Returns the `forecasts` that can arrive in time at `rate`.
[[nodiscard]] SegmentForecasts select_reliable_segments(TimePoint now, const FetchState& state,
                                                        const SegmentForecasts& forecasts, DataRate rate);

}  // namespace braidcast
