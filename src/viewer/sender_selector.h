#pragma once

#include "viewer/admission_controller.h"
#include "viewer/sender_evictor.h"
#include "viewer/site_monitor.h"
#include "viewer/slow_sender_replacer.h"

namespace braidcast {

// Keeps 4 to 8 senders whose grants cover the stream even if one of them fails, and replaces those that go bad.
class SenderSelector {
 public:
  SenderSelector(CandidatePool pool, ViewerFetcher& fetcher, NodeOutput& output, std::uint64_t random_seed);
  SenderSelector(const SenderSelector&) = delete;
  SenderSelector& operator=(const SenderSelector&) = delete;

  void switch_stream(TimePoint now, const Verifier& verifier) {
    senders_.switch_stream(verifier);
    admission_.switch_stream();
    site_monitor_.switch_stream();
    next_timeout_ = now;
  }
  void add_welcome(TimePoint now, const ConnectionOffer& offer, const Welcome& welcome);
  void record_session_end(TimePoint now, const Endpoint& seeder);
  void record_stream_absence(TimePoint now) { senders_.get_contact().record_stream_absence(now); }
  // `is_playing` is whether the viewer has played a segment. Until then it yields to others when the pool is full.
  // `has_playout_begun` is whether a segment that it misses counts as skipped.
  void update_senders(TimePoint now, bool is_playing, bool has_playout_begun);
  void select_transport(TimePoint now, Transport transport);

  [[nodiscard]] TimePoint get_next_timeout() const { return next_timeout_; }
  [[nodiscard]] CandidatePool& get_pool() { return senders_.get_pool(); }
  [[nodiscard]] const CandidatePool& get_pool() const { return senders_.get_pool(); }
  [[nodiscard]] int get_candidate_count() const { return senders_.get_pool().get_candidate_count(); }
  [[nodiscard]] bool is_waiting() const { return admission_.is_waiting(); }
  [[nodiscard]] bool lacks_capacity() const { return admission_.lacks_capacity(); }
  // When a seeder last answered, or kDistantPast.
  [[nodiscard]] TimePoint get_contact_time() const { return senders_.get_contact().get_contact_time(); }
  // The same for the answer that a seeder does not carry the stream.
  [[nodiscard]] TimePoint get_absence_time() const { return senders_.get_contact().get_absence_time(); }

 private:
  void add_emergency_sender(TimePoint now, const SenderRanking& ranking);
  // Returns whether the senders suffice.
  bool add_senders(TimePoint now, const SenderRanking& ranking);
  void migrate_sender(TimePoint now, const SenderRanking& ranking);
  void replace_smallest_sender(TimePoint now, const SenderRanking& ranking);
  void improve_senders(TimePoint now, const SenderRanking& ranking, bool has_enough_senders);
  void balance_load(TimePoint now, const SenderRanking& ranking);
  [[nodiscard]] double compute_score(const Path& path, const SenderRanking& ranking);

  ViewerFetcher& fetcher_;
  const FetchState& state_;
  Random random_;
  SenderSet senders_;
  ProbeScheduler probes_;
  AdmissionController admission_;
  SenderEvictor evictor_;
  SiteMonitor site_monitor_{senders_};
  SlowSenderReplacer slow_sender_replacer_;
  DataRate share_rate_;
  TimePoint next_timeout_ = kDistantPast;
  TimePoint change_time_ = kDistantPast;  // Before this, no healthy sender is replaced.
  Endpoint offer_source_;
  bool has_new_offer_ = false;
};

}  // namespace braidcast
