#pragma once

#include <vector>

#include "common/time.h"

namespace braidcast {

// The periods in which requested bursts will occupy the home link.
class BurstSchedule {
 public:
  // The start of the first free period of `duration` from `earliest_time` on.
  [[nodiscard]] TimePoint find_free_time(TimePoint earliest_time, Duration duration) const;
  // A period that overlaps others delays them, as the link's queue does.
  void reserve_period(TimePoint start_time, Duration duration);
  void remove_past_periods(TimePoint now);

 private:
  struct Period {
    TimePoint start_time;
    TimePoint end_time;
  };

  std::vector<Period> periods_;  // Disjoint, in ascending order.
};

}  // namespace braidcast
