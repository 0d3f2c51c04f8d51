#pragma once

#include "common/random.h"
#include "viewer/probe_budget.h"

namespace braidcast {

// Decides when candidates are probed: rarely while the senders suffice, and often while one may have to be replaced.
class ProbeScheduler {
 public:
  static constexpr Duration kProbeInterval = 2500ms;

  ProbeScheduler(SenderSet& senders, Random& random) : senders_(senders), random_(random) {}

  // Probes enough candidates for a first choice of senders.
  void send_survey(TimePoint now);
  // `needs_grants` marks a playing viewer that must find the few seeders with spare capacity.
  void send_probes(TimePoint now, bool is_urgent, bool needs_grants);
  // Since when probing has been urgent, or kNever.
  [[nodiscard]] TimePoint get_urgency_start_time() const { return urgency_start_time_; }
  void record_refusal(TimePoint now) { budget_.record_refusal(now); }
  // Probes more often for a while, to obtain a signed record of an `epoch` that a Welcome has named.
  void start_epoch_search(TimePoint now, SegmentNumber epoch);

 private:
  // Asks a sender that announces new members for a sample, in case all known seeders are about to fail.
  void request_new_members(TimePoint now);

  SenderSet& senders_;
  Random& random_;
  ProbeBudget budget_{senders_};
  TimePoint probe_time_ = kDistantPast;
  TimePoint member_request_time_ = kDistantPast;
  TimePoint urgent_probe_time_ = kDistantPast;
  TimePoint urgency_start_time_ = kNever;
  TimePoint starvation_time_ = kDistantPast;
  TimePoint epoch_search_end_time_ = kDistantPast;
  SegmentNumber searched_epoch_ = 0;
};

}  // namespace braidcast
