// Which segments a viewer with reliable connections gives up.
#pragma once

#include "fetch/schedule/segment_forecast.h"

namespace braidcast {

// The packets that the senders have yet to deliver of the parts that exist or are about to.
[[nodiscard]] int count_outstanding_packets(TimePoint now, const FetchState& state);
// The shortest round trip. Unlike the recent samples, it follows a standing queue only slowly.
[[nodiscard]] Duration find_base_rtt(const FetchState& state);
// How many packets may be outstanding.
[[nodiscard]] int compute_window_size(TimePoint now, const FetchState& state);

// An earliest-deadline-first feasibility test. Returns the `forecasts` that can arrive in time at `rate`.
[[nodiscard]] SegmentForecasts select_reliable_segments(TimePoint now, const FetchState& state,
                                                        const SegmentForecasts& forecasts, DataRate rate);

}  // namespace braidcast
