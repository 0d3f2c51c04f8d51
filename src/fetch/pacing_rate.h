#pragma once

#include <vector>

#include "fetch/fetch_state.h"

namespace braidcast {

// Sets the rate of the LinkPacer's schedule.
//
// Bursts measure most links exactly. Behind a policer, jitter or a queue of a few packets they do not, and the rate
// follows the highest at which packets have arrived. It exceeds that only while the deadlines need more and the link
// has shown no overload.
class PacingRate {
 public:
  explicit PacingRate(const FetchState& state) : state_(state) {}

  // `received_count` is the number of media packets that have arrived so far.
  void add_arrivals(TimePoint now, std::int64_t received_count);
  // Of all packets, repairs and lost ones included, for a round that starts at `send_time`.
  [[nodiscard]] DataRate compute_rate(TimePoint send_time) const;
  // The share of that rate that arrives.
  [[nodiscard]] double estimate_delivery_ratio() const;

 private:
  struct Reading {
    TimePoint time;
    std::int64_t received_count = 0;
  };

  // The delivery rate at which all missing packets leave time for their repairs.
  [[nodiscard]] DataRate compute_needed_rate(TimePoint send_time) const;

  const FetchState& state_;
  std::vector<Reading> readings_;  // Oldest first. They span one window.
  DataRate proven_rate_;
  Duration lasting_delay_{};  // The part of the queueing delay that is other flows', or a longer route's.
  Duration own_delay_{};      // The rest of it.
  TimePoint overload_time_ = kDistantPast;
};

}  // namespace braidcast
