#pragma once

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
  TimePoint busy_time_ = kDistantPast;  // When the senders last had queues.
};

}  // namespace braidcast
