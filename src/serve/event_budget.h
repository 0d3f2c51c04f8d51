#pragma once

#include <algorithm>

#include "common/time.h"

namespace braidcast {

// Compares the rate of events with a limit. It saves up to 1 s of the limit, and remembers up to 1 s of excess.
class EventBudget {
 public:
  void add_event(TimePoint now, double events_per_second) {
    refill_time_ = std::clamp<TimePoint>(refill_time_, now - 1s, now + 1s) + from_seconds(1 / events_per_second);
  }
  [[nodiscard]] bool is_exhausted(TimePoint now) const { return refill_time_ > now; }
  [[nodiscard]] TimePoint get_refill_time() const { return refill_time_; }

 private:
  TimePoint refill_time_ = kDistantPast;
};

}  // namespace braidcast
