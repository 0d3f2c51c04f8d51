#pragma once

#include "fetch/path_estimates.h"

namespace braidcast {

// Notices that a home link which limited the viewer carries the stream again, sooner than the limits expire.
//
// Bursts then meet no queue and arrive faster than the stream. They may also do so in a pause of other flows, so
// each wrong classification lengthens the time until the next. A clean window, which outlasts such pauses and has only
// random loss, is stronger evidence: it also counts behind a policer, and its backoff is short.
class LinkRecoveryDetector {
 public:
  struct Link {
    DataRate stream_rate;
    double random_loss = 0;
    Duration jitter{};        // The most that it adds to a delay.
    bool is_policed = false;  // Bursts then pass without delay however many flows share the link.
  };

  // Reports a job that was sent under a limit. Returns whether the limits should end.
  bool add_burst(TimePoint now, const BurstSample& sample, const Link& link);

 private:
  // Jobs in succession that showed no congestion.
  struct QuietRun {
    TimePoint start_time = kNever;
    int fast_burst_count = 0;
    LossEstimator loss{kPacketsPerPart / 2.0};
    TimePoint window_start_time = kNever;
    LossEstimator window_loss{1000};
  };

  // Returns whether a window has ended, and was clean.
  bool finish_window(TimePoint now, double random_loss);

  QuietRun run_;
  TimePoint last_burst_time_ = kDistantPast;
  TimePoint recovery_time_ = kDistantPast;
  int recovery_count_ = 0;  // Since the last one that was right.
};

}  // namespace braidcast
