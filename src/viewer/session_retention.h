#pragma once

#include <span>
#include <vector>

#include "fetch/viewer_fetcher.h"

namespace braidcast {

struct Candidate;

// A busy pool that restarts is silent for seconds, while it does the handshakes of its browsers' senders. Each further
// session would prolong that by most of a second. So when all of its senders fall silent, a browser probes only them
// and one spare, until a process that it knew answers. See journal/site-loss.md.
class SessionRetention {
 public:
  // Must precede allows_probe.
  void check_senders(TimePoint now, std::span<const Candidate> candidates, const ViewerFetcher& fetcher);
  // `candidate` still has the process ID of its previous Welcome.
  void add_offer(const Candidate& candidate, const ConnectionOffer& offer);
  [[nodiscard]] bool allows_probe(TimePoint now, const Candidate& candidate) const;

 private:
  void record_restart(TimePoint now);

  std::vector<Endpoint> endpoints_;
  TimePoint start_time_ = kDistantPast;
  TimePoint end_time_ = kDistantPast;
  bool has_pool_restarted_ = false;
};

}  // namespace braidcast
