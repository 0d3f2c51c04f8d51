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

// Whether a segment with `time_left` after its end still has a new viewer's reserve when its commit arrives.
[[nodiscard]] bool can_start_after_commit(const FetchState& state, Duration time_left);

// An earliest-deadline-first feasibility test. Returns the `forecasts` that can arrive in time at `rate`.
// `idle_duration` is how long the viewer has known of segments and requested none.
[[nodiscard]] SegmentForecasts select_reliable_segments(TimePoint now, const FetchState& state,
                                                        const SegmentForecasts& forecasts, DataRate rate,
                                                        Duration idle_duration);

}  // namespace braidcast
