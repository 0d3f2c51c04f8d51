#pragma once

#include "viewer/contact_monitor.h"
#include "viewer/rate_shares.h"

namespace braidcast {

// Whether `path` was taken as a last resort and still corrupts packets.
[[nodiscard]] bool has_recent_corruption(TimePoint now, const Path& path);
// Whether `path` may have failed, unless the home link has.
[[nodiscard]] bool is_doubtful(TimePoint now, const Path& path);

// Whether the rate that the candidate offered is still likely to be available in a full pool.
[[nodiscard]] bool has_fresh_offer(TimePoint now, const Candidate& candidate);

// The viewer's senders and candidates. It keeps the fetcher, the candidates' offers and the events consistent, and
// leaves the decisions to its users.
class SenderSet {
 public:
  SenderSet(CandidatePool pool, ViewerFetcher& fetcher, NodeOutput& output);

  [[nodiscard]] const FetchState& get_state() const { return fetcher_.get_state(); }
  [[nodiscard]] const ViewerFetcher& get_fetcher() const { return fetcher_; }
  [[nodiscard]] const CandidatePool& get_pool() const { return pool_; }
  CandidatePool& get_pool() { return pool_; }
  [[nodiscard]] const ContactMonitor& get_contact() const { return contact_; }
  ContactMonitor& get_contact() { return contact_; }
  Path& get_path(const Path& path) { return *fetcher_.find_path(path.get_endpoint()); }

  // The senders that are not retiring.
  [[nodiscard]] PathList list_active_paths() const;
  // That of the active senders, except `excluded_path` and those that are silent.
  [[nodiscard]] SenderCapacity compute_capacity(const Path* excluded_path = nullptr) const;
  // Whether the senders that are not doubtful, except `excluded_path`, offer too little to carry the stream.
  [[nodiscard]] bool is_starved(TimePoint now, const Path* excluded_path = nullptr) const;
  // Whether there is no sender, or some are full and the others cannot make up for them.
  [[nodiscard]] bool lacks_grants() const;
  // Whether the senders are small, and could commit little more than the demand.
  [[nodiscard]] bool lacks_headroom() const;
  // When a sender that is now doubtful was last heard, or kDistantPast.
  [[nodiscard]] TimePoint find_failure_time(TimePoint now) const;
  [[nodiscard]] Shortage get_shortage(TimePoint now) const;
  // Whatever rate it offers.
  [[nodiscard]] bool can_add_sender(TimePoint now, const Candidate& candidate, Shortage shortage) const;
  // The best candidate that can become a sender now, or null. An avoided one is returned only in a shortage.
  [[nodiscard]] Candidate* find_best_candidate(TimePoint now, const SenderRanking& ranking);

  void switch_stream(const Verifier& verifier) {
    pool_.switch_stream(verifier);
    lacked_segment_ = 0;
  }
  void add_sender(TimePoint now, Candidate& candidate, DataRate share_rate);
  // The sender gets no new jobs, and finishes those that it has.
  void retire_sender(const Path& path, const SenderRanking& ranking);
  void remove_sender(TimePoint now, const Path& path);
  // Keeps the seeder of `path` from becoming a sender again for `duration`, except in a shortage.
  void avoid_seeder(TimePoint now, const Path& path, Duration duration);

 private:
  // Notes a site in which no sender answers. Its earlier offers then rank last, also after those senders have left.
  void update_silent_site(TimePoint now);
  // Whether so many seeders corrupt packets that leaving each at once would leave the viewer without senders.
  [[nodiscard]] bool is_corruption_widespread(TimePoint now) const;

  CandidatePool pool_;
  ViewerFetcher& fetcher_;
  NodeOutput& output_;
  ContactMonitor contact_;
  SegmentNumber lacked_segment_ = 0;
  SiteId silent_site_ = kDefaultSite;  // The latest whose senders all fell silent.
  TimePoint site_silence_time_ = kDistantPast;
  std::array<TimePoint, 2> corruption_times_{kDistantPast, kDistantPast};  // When the last two corrupt senders left.
};

}  // namespace braidcast
