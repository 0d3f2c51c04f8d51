#pragma once

#include "fetch/path_estimates.h"

namespace braidcast {

// Notices that a home link which limited the viewer carries the stream again, sooner than the limits expire.
//
// Bursts then meet no queue and arrive faster than the stream. They may also do so in a pause of other flows, so
// each wrong verdict lengthens the time until the next.
class LinkRecoveryDetector {
 public:
  // Reports a job that was sent under a limit. Returns whether the limits should end.
  bool add_burst(TimePoint now, const BurstSample& sample, DataRate stream_rate);

 private:
  // Jobs in succession that showed no congestion.
  struct QuietRun {
    TimePoint start_time = kNever;
    int fast_burst_count = 0;
    LossEstimator loss{kPacketsPerPart / 2.0};
  };

  QuietRun run_;
  TimePoint last_burst_time_ = kDistantPast;
  TimePoint recovery_time_ = kDistantPast;
  Duration hold_duration_{};
};

}  // namespace braidcast
