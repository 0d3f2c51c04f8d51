#pragma once

#include <cmath>

#include "fetch/fetch_state.h"

namespace braidcast {

// Decides whether the WindowAllocator plans new segments: the senders are small, or they have queues.
class WindowSelector {
 public:
  explicit WindowSelector(FetchState& state) : state_(state) {}

  // Also sets `state.has_small_senders`.
  bool select_windows(TimePoint now);

 private:
  FetchState& state_;
  double cap_ratio_ = HUGE_VAL;         // The mean cap of the latest senders, in multiples of the stream's rate.
  TimePoint busy_time_ = kDistantPast;  // When the senders last had queues.
};

}  // namespace braidcast
