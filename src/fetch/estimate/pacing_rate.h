#pragma once

#include "fetch/path_estimates.h"

namespace braidcast {

// The rate at which a backlog may be requested on a link whose capacity bursts cannot measure: behind a policer, with
// jitter, or from senders that are slower than the link. It rises while it is used, and falls to the delivery rate when
// that causes loss or a queue.
class PacingRate {
 public:
  // Of the demand. It leaves room for the Statuses on the narrowest link to which `recovery` applies.
  static constexpr double kMinRateFactor = 1.2;
  static constexpr double kGrowth = 1.05;  // Per window, near the limit.

  // `demand` is the rate of the stream and its repairs, and `random_loss` the loss ratio that no rate avoids.
  void add_burst(TimePoint now, const BurstSample& sample, DataRate demand, double random_loss);
  // Forgets a high rate, when bursts turn out to overflow the link.
  void restart_search(TimePoint now);
  // Takes back an overload since `change_time`, when the link's delay or random loss turns out to have risen then.
  void discard_overload(TimePoint change_time);

  // `expected_rate` is presumed to pass unless the link has recently been overloaded.
  [[nodiscard]] DataRate get_rate(TimePoint now, DataRate demand, DataRate expected_rate) const;
  // The part of the queueing delay that the viewer has caused itself.
  [[nodiscard]] Duration get_own_delay() const { return own_delay_; }

 private:
  struct Window {
    TimePoint start_time = kNever;  // When the burst before its first one ended.
    TimePoint first_send_time = kNever;
    int packet_count = 0;
    int received_count = 0;
    Duration min_queue_delay = Duration::max();
    Duration max_queue_delay{};
  };

  Window window_;
  LossEstimator run_loss_{200};  // Of packets that follow a lost one. An overflow takes tails, which do not count.
  DataRate rate_;
  DataRate demand_;
  std::optional<DataRate> carried_rate_;  // In the last window.
  Duration lasting_delay_{};              // The part of the queueing delay that is other flows', or a longer route's.
  Duration own_delay_{};
  bool is_restarting_ = false;  // The current window is the first since restart_search.
  bool is_overloaded_ = false;  // In the last window.
  TimePoint overload_time_ = kDistantPast;
  TimePoint first_overload_time_ = kDistantPast;  // Of those that are remembered.
  DataRate previous_rate_;                        // Before that.
};

}  // namespace braidcast
