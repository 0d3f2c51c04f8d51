#pragma once

#include "viewer/sender_set.h"

namespace braidcast {

// Replaces the senders whose paths have a bottleneck of their own. If all paths are slow, only a trial of another
// seeder can show whether the home link is the cause.
class SlowSenderReplacer {
 public:
  SlowSenderReplacer(SenderSet& senders, Random& random) : senders_(senders), random_(random) {}

  // Returns whether a replacement is due and lacks a candidate.
  bool replace_senders(TimePoint now, const SenderRanking& ranking, DataRate share_rate);

 private:
  // Only adds a sender if `path` is null. Returns false if a candidate is needed and missing.
  bool replace_sender(TimePoint now, const Path* path, const SenderRanking& ranking, DataRate share_rate);

  SenderSet& senders_;
  Random& random_;
  TimePoint limit_time_ = kDistantPast;  // When the link last seemed too slow for the stream.
  TimePoint next_trial_time_ = kDistantPast;
  Duration trial_interval_{};
};

}  // namespace braidcast
