// The only place where a viewer gives up a segment.
#pragma once

#include "fetch/schedule/segment_forecast.h"

namespace braidcast {

// Returns the `forecasts` for which the viewer's host has CPU time. See HostOverloadControl.
[[nodiscard]] SegmentForecasts select_by_host_load(TimePoint now, const FetchState& state,
                                                   const SegmentForecasts& forecasts);

// An earliest-deadline-first feasibility test. Returns the `forecasts` that can arrive in time for their repairs.
// The decision is repeated on every pass, because the rate may rise and a segment may be smaller than predicted.
[[nodiscard]] SegmentForecasts select_segments(TimePoint now, const FetchState& state,
                                               const SegmentForecasts& forecasts);

// Whether the incomplete segments will arrive in time even if the rate falls somewhat.
[[nodiscard]] bool can_start_playing(TimePoint now, const FetchState& state);

// Why a segment that select_segments leaves out now is skipped.
[[nodiscard]] SkipReason find_abandonment_reason(const FetchState& state);

}  // namespace braidcast
