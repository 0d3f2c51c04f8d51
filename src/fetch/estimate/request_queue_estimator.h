#pragma once

#include <algorithm>

#include "common/time.h"

namespace braidcast {

// The time that requests wait in the uplink's queue. Limiting their copies drains a queue that they cause, so a delay
// that lasts is a longer route's or other flows', and does not count.
class RequestQueueEstimator {
 public:
  // `excess` is a request's delay over the base delay.
  void add_sample(TimePoint now, Duration excess);

  [[nodiscard]] Duration get_delay() const { return delay_; }
  [[nodiscard]] Duration get_max_delay() const { return std::max(max_delay_, previous_max_delay_); }

 private:
  Duration delay_{};
  Duration lasting_excess_{};
  Duration min_excess_{};
  TimePoint min_end_time_ = kDistantPast;  // Of the window of `min_excess_`.
  Duration max_delay_{};
  Duration previous_max_delay_{};
  TimePoint max_end_time_ = kDistantPast;  // Of the window of `max_delay_`.
};

}  // namespace braidcast
