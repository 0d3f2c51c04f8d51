#pragma once

#include <algorithm>
#include <vector>

#include "common/time.h"

namespace braidcast {

// The live delay of each segment. A deadline never exceeds what the delay at the start of that segment's ingest gives,
// and a later ingest never has an earlier deadline.
class DeadlineSchedule {
 public:
  explicit DeadlineSchedule(Duration live_delay) : live_delay_(live_delay) {}

  // A longer delay applies to the segments whose ingest begins from `now`, and a shorter one to all.
  void set_live_delay(TimePoint now, Duration live_delay) {
    std::erase_if(earlier_delays_, [&](const EarlierDelay& earlier) {
      return earlier.live_delay >= live_delay || earlier.end_time + earlier.live_delay + kRetention < now;
    });
    if (live_delay > live_delay_) earlier_delays_.push_back({now, live_delay_});
    live_delay_ = live_delay;
  }

  // Of the segments to come.
  [[nodiscard]] Duration get_live_delay() const { return live_delay_; }

  // `ingest_time` must not be later than the true one.
  [[nodiscard]] TimePoint compute_deadline(TimePoint ingest_time) const {
    const auto earlier = std::ranges::upper_bound(earlier_delays_, ingest_time, {}, &EarlierDelay::end_time);
    return ingest_time + (earlier == earlier_delays_.end() ? live_delay_ : earlier->live_delay);
  }

 private:
  // By then, no live delay could give those segments a deadline that has yet to pass.
  static constexpr Duration kRetention = 30s;

  struct EarlierDelay {
    TimePoint end_time{};
    Duration live_delay{};
  };

  Duration live_delay_;
  std::vector<EarlierDelay> earlier_delays_;  // Ascending in both fields.
};

}  // namespace braidcast
