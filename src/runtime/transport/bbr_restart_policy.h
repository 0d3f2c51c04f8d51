// When a seeder restarts BBR on a connection. See journal/bugs/bbr-paces-at-the-mean-rate.md.
//
// BBR paces at the highest delivery rate of its last ten round trips. At 10% random loss, each sample is a tenth below
// the rate that was sent, so the estimate decays until the connection is never idle: a burst then takes as long as the
// time between bursts, whatever the link carries. No socket option raises that rate, but BBR's startup derives it from
// the congestion window, and ends by itself at the link's limit.
#pragma once

#include "serve/tcp_account.h"

namespace braidcast {

class BbrRestartPolicy {
 public:
  // Precedes each burst. Returns whether it would wait for the pacing, on a path that has shown no queue lately.
  bool check_burst(TimePoint now, const TcpSendState& state, DataSize burst_size) {
    if (state.smoothed_rtt > state.min_rtt * 5 / 4) queue_time_ = now;
    // A restart during a recovery would keep the reduced window.
    if (queue_time_ > now - kQueueFreeDuration || state.is_in_recovery || state.smoothed_rtt <= 0us) return false;
    return state.pacing_rate * kMaxPacingDuration < burst_size &&
           state.congestion_window_size / state.smoothed_rtt * kStartupGain > state.pacing_rate * kMinRateFactor;
  }

 private:
  static constexpr Duration kMaxPacingDuration = 100ms;
  static constexpr Duration kQueueFreeDuration = 5s;  // Each restart overflows the queue of a narrow link.
  static constexpr double kStartupGain = 2.885;       // Of Linux's BBR.
  static constexpr double kMinRateFactor = 1.5;

  TimePoint queue_time_ = kDistantPast;
};

}  // namespace braidcast
