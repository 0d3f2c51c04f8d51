#pragma once

#include "fetch/estimate/tfrc.h"

namespace braidcast {

// Limits the total rate to what a link delivered while even the smallest bursts overflowed it. The limit then rises
// quadratically and expires, and each overflow before that slows the rise.
class OverflowLimiter {
 public:
  struct Interval {
    double excess_loss = 0;  // Beyond the random loss.
    DataRate delivery_rate;
    bool is_overflowing = false;  // The ends of bursts show that the loss is the home link's.
    bool is_contended = false;    // The equation limits the rate already.
  };

  // Returns whether `interval` has set a new limit.
  bool add_interval(TimePoint now, const Interval& interval);
  void remove_limit() { *this = {}; }

  [[nodiscard]] DataRate get_rate(TimePoint now, DataRate stream_rate) const;
  // Whether the limit has hardly risen yet.
  [[nodiscard]] bool has_recent_limit(TimePoint now) const;

 private:
  // The time since the overflow, in units of `rise_duration_`.
  [[nodiscard]] double compute_age(TimePoint now) const;

  DataRate overflow_rate_;
  TimePoint overflow_time_ = kDistantPast;
  Duration rise_duration_ = 1s;  // In which the limit rises by the stream's rate.
  Interval previous_interval_;
  int severe_interval_count_ = 0;
};

}  // namespace braidcast
