#pragma once

#include <absl/container/node_hash_map.h>

#include <map>

#include "common/random.h"
#include "fetch/viewer_fetcher.h"
#include "protocol/websocket_url.h"
#include "viewer/reconnection_pacer.h"
#include "viewer/session_retention.h"

namespace braidcast {

// What the viewer's senders lack.
enum class Shortage : std::uint8_t { kNone, kSenderCount, kRate };

struct Candidate {
  MemberRecord record;
  Endpoint endpoint = record.endpoint;  // Or that of its WebSocket URL.
  bool is_bootstrap = false;            // Named by the user, so it needs no signature and is never forgotten.
  bool is_verified = false;
  bool has_corruption_flag = false;
  bool is_remote = false;  // It is not in the nearest site.
  int unanswered_probe_count = 0;
  float tie_break = 1;                           // This viewer's own fixed factor on the score.
  std::optional<float> excess_loss;              // Over the home link's, as measured when it was last a sender.
  int short_use_count = 0;                       // Successive uses as a sender that ended early.
  TimePoint history_expiry_time = kDistantPast;  // Of `excess_loss` and a past `avoided_until`.
  TimePoint probe_time = kDistantPast;
  TimePoint unanswered_time = kDistantPast;  // Of the first of the unanswered probes.
  TimePoint answer_time = kDistantPast;      // Of the latest answered Hello. It outlasts the offer.
  TimePoint avoided_until = kDistantPast;    // For loss, corruption or a false clock. Until then it is a last resort.
  TimePoint retrial_time = kDistantPast;     // From then on, too few senders are reason enough to use it.
  ProcessId process_id = 0;                  // Of the latest Welcome. It outlasts the offer.
  ConnectionOffer offer;

  // As corrupting, by other viewers.
  [[nodiscard]] bool is_reported() const { return has_corruption_flag || offer.load.is_corrupting; }
  [[nodiscard]] const Endpoint& get_endpoint() const { return endpoint; }
  // Unlike its offer, the session outlasts a switch of streams.
  [[nodiscard]] bool has_open_session(TimePoint now) const {
    return ConnectionOffer{.hello_time = answer_time}.is_valid(now);
  }
  [[nodiscard]] bool is_eligible(TimePoint now, Shortage shortage) const {
    return shortage == Shortage::kRate || now >= (shortage == Shortage::kSenderCount ? retrial_time : avoided_until);
  }
};

// The seeders that a viewer knows. Seeders hand out capacity-weighted random samples of the pool, and the viewer keeps
// the first that it learns for as long as they answer, so that each viewer has its own stable subset.
// Each transport has its own candidates, and only those of the selected one are probed and listed.
class CandidatePool {
 public:
  // With `has_sessions`, a SessionLimit applies to probes.
  CandidatePool(const std::vector<Endpoint>& bootstrap_seeders, const Verifier& verifier, std::uint64_t random_seed,
                bool has_sessions = false);

  // Keeps the candidates, because every seeder holds every stream. `verifier` is for their next records.
  void switch_stream(const Verifier& verifier);
  // An offer is for one token, and describes one stream.
  void invalidate_offers();
  // The previous bootstrap seeders become ordinary candidates.
  void set_bootstrap_seeders(const std::vector<Endpoint>& seeders);
  void set_bootstrap_urls(const std::vector<WebSocketUrl>& urls);
  void select_transport(Transport transport);
  [[nodiscard]] Transport get_transport() const { return transport_; }
  // The URL of a WebSocket endpoint that the viewer has sent to, or null.
  [[nodiscard]] const WebSocketUrl* find_url(const Endpoint& endpoint) const;
  // The address under which the pool knows the seeder at `endpoint`.
  [[nodiscard]] Endpoint get_member_endpoint(const Endpoint& endpoint);
  // Routine probes are less frequent while the senders lack CPU time, unless they are the keep-alives of sessions.
  [[nodiscard]] int get_probe_interval_factor(const FetchState& state) const {
    return state.pool_delay > 0ms && !has_sessions_ ? 2 : 1;
  }
  // Whether the sender of `welcome` is the seeder that the viewer knows at that address, and not one of another pool.
  // `contact_time` is when any seeder last answered.
  bool accept_pool_tag(TimePoint now, const Endpoint& source, const Welcome& welcome, TimePoint contact_time);
  void add_welcome(const ConnectionOffer& offer, const Welcome& welcome);
  // Keeps the `excess_loss` of a sender that the viewer leaves, until that seeder is worth another trial.
  void record_retirement(const Path& path, double excess_loss);
  // Requires an active ReconnectionPacer, and that the seeder is no longer a sender. It is probed at once if its
  // session was open, and the viewer has neither a live sender nor another attempt.
  void record_session_end(TimePoint now, const Endpoint& seeder, bool was_sender, const ViewerFetcher& fetcher);
  [[nodiscard]] ReconnectionPacer& get_reconnection_pacer() { return reconnection_pacer_; }
  // Probes up to `count` candidates that are not senders: those probed longest ago first.
  void send_probes(TimePoint now, const ViewerFetcher& fetcher, int count, Shortage shortage = Shortage::kNone,
                   bool is_urgent = false);
  // Whether a probe from after `time` is still unanswered.
  [[nodiscard]] bool has_unanswered_probe(TimePoint time) const;

  [[nodiscard]] Candidate* find_candidate(const Endpoint& endpoint);
  [[nodiscard]] std::vector<Candidate>& get_candidates() { return candidates_; }
  [[nodiscard]] int get_candidate_count() const { return static_cast<int>(candidates_.size()); }
  [[nodiscard]] bool is_full() const;

 private:
  std::vector<Candidate>& get_candidates(Transport transport) {
    return transport == transport_ ? candidates_ : unselected_candidates_;
  }
  void set_bootstrap_endpoints(Transport transport, const std::vector<Endpoint>& seeders);
  void record_probe(TimePoint now, Candidate& candidate, const FetchState& state);
  void shuffle_candidates(std::vector<Candidate>& candidates);
  void add_member(const MemberRecord& record);
  void add_candidate(const Endpoint& endpoint, const MemberRecord& record, bool is_bootstrap);
  [[nodiscard]] bool verify_member(const MemberRecord& record) const;
  void update_record(Candidate& candidate, const MemberRecord& record);
  void update_nearest_site(const Candidate& answered_candidate);

  std::map<StreamNumber, Verifier> verifiers_;  // A record may be from before a switch.
  Random random_;
  Random expiry_random_;
  bool has_sessions_;
  std::optional<PoolTag> pool_tag_;  // Of the first seeder with a stream. It applies to seeders without a record.
  SiteId nearest_site_ = kDefaultSite;
  Transport transport_ = Transport::kDatagram;
  std::vector<Candidate> candidates_;
  std::vector<Candidate> unselected_candidates_;
  absl::node_hash_map<Endpoint, WebSocketUrl>
      urls_;  // Only configured and verified ones. A sender may outlive its candidate.
  SessionRetention session_retention_;
  ReconnectionPacer reconnection_pacer_;
};

}  // namespace braidcast
