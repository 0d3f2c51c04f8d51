#pragma once

#include "common/token_bucket.h"
#include "viewer/sender_set.h"

namespace braidcast {

// While seeders may be short of CPU time, a viewer can probe all of its candidates once, and must earn further probes.
class ProbeBudget {
 public:
  explicit ProbeBudget(SenderSet& senders) : senders_(senders) {}

  void record_refusal(TimePoint now) { overload_time_ = now; }
  // Returns how many of `count` probes may be sent. `search_duration` is for how long probing has been urgent.
  int take_probes(TimePoint now, int count, Duration search_duration);

 private:
  SenderSet& senders_;
  TokenBucket first_contact_bucket_;
  TokenBucket joining_bucket_;
  TokenBucket playing_bucket_;
  TimePoint overload_time_ = kDistantPast;
};

}  // namespace braidcast
