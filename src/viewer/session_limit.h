#pragma once

#include "viewer/candidate_pool.h"

namespace braidcast {

// Decides which candidates a viewer may probe if each new one costs its seeder a TLS handshake. Such a viewer keeps
// sessions to its senders and to two spares, or in a pool with sites to one local and three remote ones, so that a
// failover needs no handshake. It opens another only in place of one that is of no use. An instance serves one round of
// probes. See journal/join-sessions.md.
class SessionLimit {
 public:
  // A routine round only keeps the spares' sessions alive, so that the surplus ones expire. An urgent round
  // is one of the frequent rounds after a failure, which may be routine too.
  SessionLimit(TimePoint now, std::span<const Candidate> candidates, const ViewerFetcher& fetcher, Shortage shortage,
               bool is_routine, bool is_urgent);

  [[nodiscard]] bool allows_probe(const Candidate& candidate) const;
  // Call before the candidate's `probe_time` changes.
  void record_probe(const Candidate& candidate);

 private:
  [[nodiscard]] bool has_session(const Candidate& candidate) const;

  TimePoint now_;
  const ViewerFetcher& fetcher_;
  bool is_routine_;
  bool is_starved_;
  bool can_open_session_;
  int missing_count_ = 0;
  int missing_local_count_ = 0;   // For senders in the nearest site.
  int missing_remote_count_ = 0;  // For spares in other sites.
  std::vector<Endpoint> spares_;
  std::vector<SiteId> probed_sites_{kDefaultSite};
};

}  // namespace braidcast
