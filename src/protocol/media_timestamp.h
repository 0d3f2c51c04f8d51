#pragma once

#include "protocol/continuity.h"

namespace braidcast {

// Returns `later` - `earlier` modulo 2^32, sign-extended.
inline Duration subtract_media_timestamps(MediaTimestamp later, MediaTimestamp earlier) {
  const std::chrono::duration<std::int32_t, std::ratio<1, 90'000>> ticks(static_cast<std::int32_t>(later - earlier));
  return std::chrono::round<Duration>(ticks);
}

// Returns the media time from `earlier` to `later`, or std::nullopt if `arrival_step`, the time between their arrivals,
// shows that they are not on one encoder's clock.
inline std::optional<Duration> measure_timestamp_step(MediaTimestamp earlier, MediaTimestamp later,
                                                      Duration arrival_step) {
  // Two feeds and an encoder's buffer move arrival times by less than this against the timestamps.
  constexpr Duration kMaxArrivalError = 1s;
  const Duration step = subtract_media_timestamps(later, earlier);
  if (earlier == 0 || later == 0 || abs(step - arrival_step) > kMaxArrivalError) return std::nullopt;
  return step;
}

}  // namespace braidcast
