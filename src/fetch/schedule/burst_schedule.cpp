#include "fetch/schedule/burst_schedule.h"

#include <algorithm>

#include "common/assert.h"

namespace braidcast {

TimePoint BurstSchedule::find_free_time(TimePoint earliest_time, Duration duration) const {
  for (const Period& period : periods_) {
    if (earliest_time + duration <= period.start_time) break;
    earliest_time = std::max(earliest_time, period.end_time);
  }
  return earliest_time;
}

void BurstSchedule::reserve_period(TimePoint start_time, Duration duration) {
  const auto first = std::ranges::lower_bound(periods_, start_time, {}, &Period::end_time);
  auto last = first;
  for (; last != periods_.end() && last->start_time <= start_time + duration; ++last) {
    start_time = std::min(start_time, last->start_time);
    duration += last->end_time - last->start_time;
  }
  periods_.insert(periods_.erase(first, last), {start_time, start_time + duration});
  const auto overlaps_next = [](const Period& period, const Period& next) { return period.end_time > next.start_time; };
  BRAIDCAST_ASSERT(std::ranges::adjacent_find(periods_, overlaps_next) == periods_.end());
}

void BurstSchedule::remove_past_periods(TimePoint now) {
  periods_.erase(periods_.begin(), std::ranges::lower_bound(periods_, now, {}, &Period::end_time));
}

}  // namespace braidcast
