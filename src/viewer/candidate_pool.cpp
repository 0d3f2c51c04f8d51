#include "viewer/candidate_pool.h"

#include <algorithm>
#include <cmath>

#include "viewer/session_limit.h"

namespace braidcast {
namespace {

constexpr std::size_t kMaxCandidateCount = 60;
constexpr std::size_t kMaxUnshuffledCount = 6;  // The first probes of a join reach all of this many.
// A probe fails with 19% on the worst link, so one failure means little.
constexpr int kRetryProbeCount = 2;
constexpr Duration kMaxWelcomeAge = 4s;  // Of a candidate that counts as responsive. Its retries fit into this.
// While the pool is this small, each probe asks for a full sample of members.
constexpr std::size_t kSmallCandidateCount = 24;
constexpr int kRefreshMemberCount = 2;
// The share of samples that replace an idle candidate in a full pool, so that new seeders become known.
constexpr double kReplacementProbability = 0.1;
// In a larger pool more viewers retry a seeder for each one that it had. With this lifetime per candidate, their trials
// take about 3% of its former traffic.
constexpr Duration kHistoryLifetimePerCandidate = 8s;
constexpr Duration kMaxHistoryLifetime = 600s;
constexpr Duration kMaxShortUseDuration = 60s;  // Each successive shorter use doubles the lifetime.
constexpr double kNearerSiteRttRatio = 0.9;     // Jitter must not move a viewer between sites of equal distance.
constexpr double kLargeCapRatio = 2;            // Of the largest cap of the seeders that refuse a waiting viewer.

DataRate get_upload_cap(const Candidate& candidate) {
  return std::max(candidate.record.upload_cap, candidate.offer.upload_cap);
}

}  // namespace

CandidatePool::CandidatePool(const std::vector<Endpoint>& bootstrap_seeders, const Verifier& verifier,
                             std::uint64_t random_seed, bool has_sessions)
    : verifiers_{{verifier.get_stream(), verifier}},
      random_(random_seed),
      expiry_random_(~random_seed),
      has_sessions_(has_sessions),
      reconnection_pacer_(random_seed + 2) {
  candidates_.reserve(kMaxCandidateCount);
  set_bootstrap_seeders(bootstrap_seeders);
  if (has_sessions || candidates_.size() > kMaxUnshuffledCount) shuffle_candidates(candidates_);
}

// Probes follow the order of the candidates, and the whole audience has the same list. Handshakes can delay them.
void CandidatePool::shuffle_candidates(std::vector<Candidate>& candidates) {
  for (std::size_t count = candidates.size(); count > 1; --count)
    std::swap(candidates[count - 1], candidates[random_.draw_index(count)]);
}

void CandidatePool::set_bootstrap_seeders(const std::vector<Endpoint>& seeders) {
  set_bootstrap_endpoints(Transport::kDatagram, seeders);
}

void CandidatePool::set_bootstrap_urls(const std::vector<WebSocketUrl>& urls) {
  std::vector<Endpoint> seeders;
  for (const WebSocketUrl& url : urls) urls_[seeders.emplace_back(make_websocket_endpoint(url))] = url;
  set_bootstrap_endpoints(Transport::kWebSocket, seeders);
  shuffle_candidates(get_candidates(Transport::kWebSocket));
}

void CandidatePool::set_bootstrap_endpoints(Transport transport, const std::vector<Endpoint>& seeders) {
  std::vector<Candidate>& candidates = get_candidates(transport);
  const auto is_listed = [&](const Candidate& each) { return std::ranges::count(seeders, each.get_endpoint()) > 0; };
  // A name whose addresses keep changing must not grow the pool.
  if (candidates.size() >= kMaxCandidateCount) {
    std::erase_if(candidates, [&](const Candidate& each) {
      return each.is_bootstrap && !is_listed(each) && each.unanswered_probe_count > 0;
    });
  }
  for (Candidate& candidate : candidates) candidate.is_bootstrap = is_listed(candidate);
  for (const Endpoint& endpoint : seeders) add_candidate(endpoint, {.endpoint = endpoint}, true);
}

void CandidatePool::select_transport(Transport transport) {
  if (std::exchange(transport_, transport) == transport) return;
  candidates_.swap(unselected_candidates_);
  // The probes that failed were lost with the transport, and say nothing about the seeders.
  for (Candidate& candidate : candidates_) candidate.unanswered_probe_count = 0;
  for (const Candidate& candidate : unselected_candidates_) {
    if (candidate.record.signature != Signature{}) add_member(candidate.record);
  }
}

const WebSocketUrl* CandidatePool::find_url(const Endpoint& endpoint) const {
  const auto entry = urls_.find(endpoint);
  return entry == urls_.end() ? nullptr : &entry->second;
}

Endpoint CandidatePool::get_member_endpoint(const Endpoint& endpoint) {
  const Candidate* candidate = endpoint.is_reliable() ? find_candidate(endpoint) : nullptr;
  return candidate != nullptr ? candidate->record.endpoint : endpoint;
}

void CandidatePool::switch_stream(const Verifier& verifier) {
  verifiers_.insert_or_assign(verifier.get_stream(), verifier);
  invalidate_offers();
}

bool CandidatePool::verify_member(const MemberRecord& record) const {
  const auto entry = verifiers_.find(record.stream);
  return entry != verifiers_.end() && verify_record(record, entry->second);
}

void CandidatePool::invalidate_offers() {
  for (auto* candidates : {&candidates_, &unselected_candidates_}) {
    for (Candidate& candidate : *candidates) candidate.offer.hello_time = kDistantPast;
  }
}

Candidate* CandidatePool::find_candidate(const Endpoint& endpoint) {
  std::vector<Candidate>& candidates = get_candidates(endpoint.transport);
  const auto candidate = std::ranges::find(candidates, endpoint, &Candidate::get_endpoint);
  return candidate == candidates.end() ? nullptr : &*candidate;
}

bool CandidatePool::is_full() const { return candidates_.size() >= kMaxCandidateCount; }

void CandidatePool::add_member(const MemberRecord& record) {
  if (transport_ == Transport::kDatagram) return add_candidate(record.endpoint, record, false);
  if (const auto url = find_websocket_url(record)) add_candidate(make_websocket_endpoint(*url), record, false);
}

void CandidatePool::add_candidate(const Endpoint& endpoint, const MemberRecord& record, bool is_bootstrap) {
  if (Candidate* known_candidate = find_candidate(endpoint)) return update_record(*known_candidate, record);
  const Candidate candidate{.record = record,
                            .endpoint = endpoint,
                            .is_bootstrap = is_bootstrap,
                            .is_verified = is_bootstrap,
                            .is_remote = record.site != nearest_site_,
                            .tie_break = static_cast<float>(random_.draw_between(1.0, 1.25))};
  if (is_bootstrap || !is_full()) {
    get_candidates(endpoint.transport).push_back(candidate);
    return;
  }
  Candidate& other = candidates_[random_.draw_index(candidates_.size())];
  const bool is_replaceable = !other.is_bootstrap && other.avoided_until == kDistantPast;
  if (is_replaceable &&
      (other.unanswered_probe_count > kRetryProbeCount || random_.draw_bernoulli(kReplacementProbability))) {
    other = candidate;
  }
}

void CandidatePool::update_record(Candidate& candidate, const MemberRecord& record) {
  // The bootstrap list states no caps. A cap only orders probes, so it needs no verification.
  if (candidate.is_bootstrap && candidate.is_verified && candidate.record.upload_cap == DataRate{})
    candidate.record.upload_cap = record.upload_cap;
  if (has_sessions_ && candidate.is_bootstrap && candidate.answer_time == kDistantPast) {
    candidate.record.site = record.site;
    candidate.is_remote = record.site != nearest_site_;
  }
  // Nor does a bootstrap URL state the address by which corruption reports name its seeder.
  if (candidate.record.endpoint.is_reliable() && verify_member(record)) candidate.record.endpoint = record.endpoint;
  const PoolTag expected_tag = candidate.record.pool_tag != 0 ? candidate.record.pool_tag : pool_tag_.value_or(0);
  if (record.pool_tag != expected_tag && record.issue_time > candidate.record.issue_time && verify_member(record))
    candidate.record = record;
}

bool CandidatePool::accept_pool_tag(TimePoint now, const Endpoint& source, const Welcome& welcome,
                                    TimePoint contact_time) {
  Candidate* candidate = find_candidate(source);
  if (candidate == nullptr) return is_same_pool(pool_tag_.value_or(welcome.pool_tag), welcome.pool_tag);
  // The whole pool may have restarted with other publishers. The viewer then follows its bootstrap list, as a new one
  // does.
  if (candidate->is_bootstrap && contact_time != kDistantPast && now - contact_time > kConnectionIdleTimeout) {
    candidate->record.pool_tag = 0;
    pool_tag_.reset();
  }
  const PoolTag expected_tag =
      candidate->record.pool_tag != 0 ? candidate->record.pool_tag : pool_tag_.value_or(welcome.pool_tag);
  if (!is_same_pool(expected_tag, welcome.pool_tag)) return false;
  const bool has_stream = welcome.newest_commit ? welcome.has_open_stream : welcome.clock.epoch != 0;
  if (!pool_tag_ && has_stream) pool_tag_ = welcome.pool_tag;
  return true;
}

void CandidatePool::add_welcome(const ConnectionOffer& offer, const Welcome& welcome) {
  if (Candidate* candidate = find_candidate(offer.endpoint)) {
    session_retention_.add_offer(*candidate, offer);
    reconnection_pacer_.record_welcome(offer.hello_time + offer.rtt, *candidate);
    candidate->offer = offer;
    candidate->process_id = offer.process_id;
    if (candidate->is_bootstrap) candidate->record.site = welcome.site;
    update_nearest_site(*candidate);
    candidate->answer_time = offer.load.is_draining ? kDistantPast : offer.hello_time;
    candidate->unanswered_probe_count = 0;
    // Only a new trial can show that the seeder has been repaired.
    if (offer.hello_time >= std::max(candidate->history_expiry_time, candidate->avoided_until)) {
      candidate->excess_loss.reset();
      candidate->avoided_until = kDistantPast;
    }
  }
  for (const MemberRecord& member : welcome.members) add_member(member);
}

void CandidatePool::update_nearest_site(const Candidate& answered_candidate) {
  const auto is_as_near = [&](const Candidate& each) {
    return each.record.site == nearest_site_ && each.offer.rtt > 0ms &&
           scale_duration(each.offer.rtt, kNearerSiteRttRatio) <= answered_candidate.offer.rtt;
  };
  if (std::ranges::none_of(candidates_, is_as_near)) nearest_site_ = answered_candidate.record.site;
  for (Candidate& candidate : candidates_) candidate.is_remote = candidate.record.site != nearest_site_;
}

void CandidatePool::record_retirement(const Path& path, double excess_loss) {
  Candidate* candidate = find_candidate(path.get_endpoint());
  if (candidate == nullptr) return;
  const TimePoint end_time = std::max(path.get_creation_time(), path.get_last_receive_time());
  if (end_time - path.get_creation_time() > kMaxShortUseDuration) candidate->short_use_count = 0;
  const double factor = std::min(std::ldexp(get_candidate_count(), candidate->short_use_count++),
                                 to_seconds(kMaxHistoryLifetime) / to_seconds(kHistoryLifetimePerCandidate));
  candidate->excess_loss = static_cast<float>(excess_loss);
  candidate->history_expiry_time =
      end_time + scale_duration(kHistoryLifetimePerCandidate, factor * expiry_random_.draw_between(0.5, 1.5));
}

void CandidatePool::record_session_end(TimePoint now, const Endpoint& seeder, bool was_sender,
                                       const ViewerFetcher& fetcher) {
  Candidate* candidate = find_candidate(seeder);
  if (candidate == nullptr) return;
  const bool was_open = was_sender || candidate->has_open_session(now);
  candidate->offer.hello_time = candidate->answer_time = kDistantPast;
  candidate->unanswered_probe_count = 0;
  if (!was_open) return;
  // A seeder that ends a session is likelier to be running than one that was never probed, so its turn comes first.
  candidate->probe_time = kDistantPast - 1us;
  const FetchState& state = fetcher.get_state();
  if (reconnection_pacer_.has_live_sender(state) ||
      !reconnection_pacer_.allows_probe(now, *candidate, candidates_, state, /*is_starved=*/true))
    return;
  record_probe(now, *candidate, state);
  fetcher.send_probe(now, seeder, 0);
}

void CandidatePool::record_probe(TimePoint now, Candidate& candidate, const FetchState& state) {
  reconnection_pacer_.record_probe(now, candidate, state);
  if (candidate.unanswered_probe_count == 0) candidate.unanswered_time = now;
  candidate.probe_time = now;
  if (++candidate.unanswered_probe_count > kRetryProbeCount) candidate.offer = {};
}

bool CandidatePool::has_unanswered_probe(TimePoint time) const {
  return std::ranges::any_of(candidates_, [&](const Candidate& candidate) {
    return candidate.unanswered_probe_count > 0 && candidate.probe_time >= time;
  });
}

void CandidatePool::send_probes(TimePoint now, const ViewerFetcher& fetcher, int count, Shortage shortage,
                                bool is_urgent) {
  int member_count =
      candidates_.size() < kSmallCandidateCount && count > 1 ? kMaxWelcomeMemberCount : kRefreshMemberCount;
  // A viewer whose only live candidates are its senders learns of others from them. Otherwise a routine probe goes to
  // another seeder, which may know an epoch that the senders are cut off from.
  const auto is_live_alternative = [&](const Candidate& candidate) {
    return candidate.offer.is_valid(now) && fetcher.find_path(candidate.get_endpoint()) == nullptr;
  };
  const bool can_skip_senders = candidates_.size() >= kSmallCandidateCount ||
                                (count == 1 && std::ranges::any_of(candidates_, is_live_alternative));
  std::optional<SessionLimit> session_limit;
  if (has_sessions_) {
    session_limit.emplace(now, candidates_, fetcher, shortage, count == 1 && shortage == Shortage::kNone, is_urgent);
    session_retention_.check_senders(now, candidates_, fetcher);
  }
  // The last live seeders may refuse while they start or are full. Their turn among the dead ones would take seconds,
  // and only a connection announces the segments that too few seeders cannot publish.
  // The one that answered last counts however long ago that was.
  TimePoint min_answer_time = kDistantPast + 1us;
  for (const Candidate& each : candidates_) min_answer_time = std::max(min_answer_time, each.answer_time);
  min_answer_time = std::min(min_answer_time, now - kMaxWelcomeAge);
  const auto is_responsive = [&](const Candidate& each) { return each.answer_time >= min_answer_time; };
  // Seeders that lack CPU time are silent although they live.
  const bool has_few_live_seeders =
      fetcher.get_state().pool_delay == 0ms && std::ranges::count_if(candidates_, is_responsive) < kMinHolderCount;
  const auto is_refusing = [&](const Candidate& each) {
    return is_responsive(each) &&
           (each.offer.available_rate == DataRate{} || (has_few_live_seeders && !each.offer.is_valid(now))) &&
           !each.offer.load.is_cpu_limited && fetcher.find_path(each.get_endpoint()) == nullptr;
  };
  // A viewer that waits for capacity sends single probes, which must still find the seeders that return.
  const bool needs_extra_probe = count == 1 && !fetcher.is_playing() && fetcher.is_publication_stalled(now) &&
                                 has_few_live_seeders && std::ranges::any_of(candidates_, is_refusing);
  if (needs_extra_probe) ++count;
  bool prefers_refusing =
      needs_extra_probe || (has_few_live_seeders && fetcher.is_playing() && shortage == Shortage::kRate && count > 1);
  // Single probes would reach one large seeder among many small, full ones only once a minute.
  DataRate refusing_cap;
  if (count == 1 && !fetcher.is_playing()) {
    for (const Candidate& each : candidates_) {
      if (is_refusing(each)) refusing_cap = std::max(refusing_cap, get_upload_cap(each));
    }
  }
  const auto is_larger = [&](const Candidate& each) { return get_upload_cap(each) > refusing_cap * kLargeCapRatio; };
  bool prefers_larger = refusing_cap > DataRate{} && std::ranges::any_of(candidates_, is_larger);
  if (prefers_larger) ++count;
  const auto is_local_sender = [&](const Candidate& each) {
    const Path* path = fetcher.find_path(each.get_endpoint());
    return !each.is_remote && path != nullptr && path->is_open() && !path->is_suspected();
  };
  // The nearest site may have failed. Its many candidates would then hold a browser's few sessions for seconds.
  const bool prefers_remote = shortage != Shortage::kNone && fetcher.get_state().subscription.has_played &&
                              std::ranges::none_of(candidates_, is_local_sender);
  const auto allows_session = [&](const Candidate& each) {
    return reconnection_pacer_.is_active(now)
               ? reconnection_pacer_.allows_probe(now, each, candidates_, fetcher.get_state(),
                                                  shortage == Shortage::kRate)
               : session_retention_.allows_probe(now, each);
  };
  for (; count > 0; --count) {
    const auto get_priority = [&](const Candidate& candidate) {
      const bool is_excluded = candidate.probe_time == now || !candidate.is_eligible(now, shortage) ||
                               (session_limit && !session_limit->allows_probe(candidate)) ||
                               !allows_session(candidate) ||
                               (can_skip_senders && fetcher.find_path(candidate.get_endpoint()) != nullptr);
      const bool is_preferred =
          (prefers_refusing && is_refusing(candidate)) || (prefers_larger && is_larger(candidate));
      // The newest of those that were never probed may be a seeder that has just started.
      return std::tuple(is_excluded, !is_preferred, candidate.probe_time, candidate.is_remote != prefers_remote);
    };
    const auto candidate = std::ranges::min_element(candidates_.rbegin(), candidates_.rend(), {}, get_priority);
    if (candidate == candidates_.rend() || std::get<0>(get_priority(*candidate))) return;
    prefers_refusing = prefers_larger = false;
    // A signature costs as much as 80 packets, so it is verified only before the address is first used.
    if (!candidate->is_verified && !verify_member(candidate->record)) {
      candidates_.erase(std::next(candidate).base());
      continue;
    }
    if (!std::exchange(candidate->is_verified, true) && candidate->endpoint.is_reliable()) {
      if (const auto url = find_websocket_url(candidate->record)) urls_.emplace(candidate->endpoint, *url);
    }
    if (session_limit) session_limit->record_probe(*candidate);
    record_probe(now, *candidate, fetcher.get_state());
    // Monitoring derives the duration of a probe cycle from this.
    const std::size_t cycle_size = candidates_.size() * get_probe_interval_factor(fetcher.get_state());
    // One sample of members at a time is enough, and a full seeder has no capacity for more.
    fetcher.send_probe(now, candidate->get_endpoint(),
                       fetcher.is_playing() ? std::exchange(member_count, 0) : member_count,
                       static_cast<std::uint16_t>(fetcher.is_playing() && !has_sessions_ ? cycle_size : 0));
  }
}

}  // namespace braidcast
