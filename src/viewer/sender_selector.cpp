#include "viewer/sender_selector.h"

#include <algorithm>

#include "fetch/pool_delay.h"
#include "fetch/schedule/repair_policy.h"
#include "viewer/load_balancing.h"

namespace braidcast {
namespace {

constexpr double kFailoverMargin = 1.15;  // What the remaining senders must be able to carry, over the demand.
// A seeder with a small cap offers all of it as a burst limit to each of its viewers, who share it.
constexpr double kBurstMargin = 2;
// Of the smallest sender's headroom: the offer that is worth a change of sender.
constexpr double kMinOfferRatio = 1.5;

constexpr Duration kDistantRtt = 200ms;

constexpr Duration kUpdateInterval = 250ms;
constexpr Duration kUrgentUpdateInterval = 50ms;
constexpr Duration kUrgencyDuration = 10s;  // The period of the recovery promise.

constexpr double kReplacementScoreRatio = 2;
constexpr double kReplacementProbability = 0.3;
constexpr double kIdleUtilization = 0.02;
constexpr Duration kMeanChangeInterval = 40s;
// After a failure or an overload, a candidate may be dead or full whatever its Welcome said, so no working sender goes.
constexpr Duration kSettlingDuration = 3s;

// A policer hides other flows, because it has no queue. The viewer presumes them, and spreads its rate as under
// contention.
std::size_t compute_min_sender_count(const FetchState& state) {
  // A distant TCP connection starts slowly, and each loss stalls it for long.
  if (state.has_reliable_senders) return state.shortest_rtt > kDistantRtt ? kMaxSenderCount : kMinSenderCount;
  return state.link.is_policed() ? kMaxSenderCount : kMinSenderCount;
}

// An offer from before a longer route would outrank the senders, and the bursts of its path would miss their periods.
void update_outdated_rtts(CandidatePool& pool, const FetchState& state) {
  for (Candidate& candidate : pool.get_candidates()) {
    if (candidate.offer.hello_time < state.link.get_route_change_time())
      candidate.offer.rtt = std::max(candidate.offer.rtt, state.shortest_rtt);
  }
}

}  // namespace

SenderSelector::SenderSelector(CandidatePool pool, ViewerFetcher& fetcher, NodeOutput& output,
                               std::uint64_t random_seed)
    : fetcher_(fetcher),
      state_(fetcher.get_state()),
      random_(random_seed),
      senders_(std::move(pool), fetcher, output),
      probes_(senders_, random_),
      admission_(senders_, fetcher, probes_, random_, output),
      evictor_(senders_, random_, output),
      slow_sender_replacer_(senders_, random_),
      share_rate_(compute_demand(state_) / kMinSenderCount) {}

void SenderSelector::add_welcome(TimePoint now, const ConnectionOffer& offer, const Welcome& welcome) {
  senders_.get_pool().add_welcome(offer, welcome);
  senders_.get_contact().record_contact(now);
  evictor_.add_welcome(now, offer.endpoint, welcome);
  admission_.add_welcome(now, offer, welcome);
  // In a split network, the senders may all be on the side of the old epoch.
  if (state_.subscription.newest_epoch != 0 && offer.clock.epoch > state_.subscription.newest_epoch)
    probes_.start_epoch_search(now, offer.clock.epoch);
  has_new_offer_ = true;
  offer_source_ = offer.endpoint;
  next_timeout_ = now;
}

void SenderSelector::record_session_end(TimePoint now, const Endpoint& seeder) {
  ReconnectionPacer& pacer = senders_.get_pool().get_reconnection_pacer();
  pacer.record_session_end(now, seeder, state_);
  // Otherwise the next message to that seeder opens a session at once.
  if (!pacer.is_active(now)) return;
  Path* path = fetcher_.find_path(seeder);
  const bool was_sender = path != nullptr;
  if (was_sender) {
    path->discard_connection();  // Its close would start a handshake.
    senders_.remove_sender(now, *path);
  }
  senders_.get_pool().record_session_end(now, seeder, was_sender, fetcher_);
  next_timeout_ = now;
}

void SenderSelector::update_senders(TimePoint now, bool is_playing, bool has_playout_begun) {
  senders_.get_contact().record_receipts(now);
  if (state_.queue_backoff.is_active()) {
    next_timeout_ = now + kUpdateInterval;
    return;
  }
  const TimePoint site_check_time = site_monitor_.check_sites(now, fetcher_);
  // Replacing senders or moving their shares would add to the backlog of all. A viewer that has already evicted
  // some cannot catch up without their replacements.
  if (state_.paths.size() >= kMinSenderCount && senders_.get_contact().is_pool_resuming(now)) {
    next_timeout_ = now + kUpdateInterval;
    return;
  }
  update_outdated_rtts(senders_.get_pool(), state_);
  const SenderRanking ranking(state_, share_rate_);
  admission_.detect_shedding(now);
  evictor_.evict_senders(now, ranking);
  migrate_sender(now, ranking);
  if (is_playing) add_emergency_sender(now, ranking);
  const bool has_enough_senders = admission_.check_admission(now, has_playout_begun) && add_senders(now, ranking);
  if (admission_.is_waiting()) {
    next_timeout_ = now + kUpdateInterval;
    return;
  }
  if (has_enough_senders) admission_.mark_senders_sufficient();
  const bool has_doubtful_sender =
      std::ranges::any_of(state_.paths, [&](const auto& path) { return is_doubtful(now, *path); });
  if (state_.policy.hysteresis && (has_doubtful_sender || !has_enough_senders || state_.is_pool_saturated())) {
    change_time_ = std::max(change_time_, now + kSettlingDuration);
  }
  const bool lacks_replacement = slow_sender_replacer_.replace_senders(now, ranking, share_rate_);
  const bool lacks_headroom = senders_.lacks_headroom();
  if (lacks_headroom) replace_smallest_sender(now, ranking);
  if (is_playing && !lacks_headroom) improve_senders(now, ranking, has_enough_senders);
  if (is_playing && has_enough_senders && !lacks_headroom) balance_load(now, ranking);
  has_new_offer_ = false;
  // In a stall of the pool, each sender in turn would be asked for the shares of those that were suspected before it.
  const auto is_late = [&](const auto& path) {
    return path->is_suspected() && !senders_.get_contact().is_silent(*path);
  };
  if (state_.pool_delay == 0ms || std::ranges::none_of(state_.paths, is_late))
    share_rate_ = assign_desired_rates(fetcher_, senders_.list_active_paths(), ranking);
  admission_.assign_required_rates(now);

  for (const auto& path : state_.paths) {
    if (path->has_urgent_rate_change()) fetcher_.poll_sender(now, path->get_endpoint());
  }

  // The senders may all be cut off from the publisher, which only a newer commit in a Welcome can show.
  const bool is_commit_overdue = is_playing && now > fetcher_.get_commit_due_time();
  const bool is_urgent = !has_enough_senders || lacks_headroom || has_doubtful_sender || is_commit_overdue ||
                         lacks_replacement || evictor_.has_pending_eviction();
  // Commits are late in any CPU backlog, which Hellos would only lengthen.
  const bool is_queued =
      has_enough_senders && has_cpu_backlog(state_) && !is_pool_stalled(now, state_.paths, state_.pool_delay);
  // The whole audience's Hellos would delay a new epoch's first segment, and no candidate has it any sooner.
  if (!evictor_.is_epoch_spreading(now) || std::ranges::any_of(state_.paths, &Path::is_suspected))
    probes_.send_probes(now, is_urgent && !is_queued, is_playing && senders_.lacks_grants());
  const bool is_recent = now - probes_.get_urgency_start_time() < kUrgencyDuration;
  next_timeout_ = std::min(site_check_time, now + (is_urgent && is_recent ? kUrgentUpdateInterval : kUpdateInterval));
  if (is_playing && !is_commit_overdue) next_timeout_ = std::min(next_timeout_, fetcher_.get_commit_due_time() + 1ms);
}

void SenderSelector::select_transport(TimePoint now, Transport transport) {
  if (senders_.get_pool().get_transport() == transport) return;
  senders_.get_pool().select_transport(transport);
  senders_.get_pool().send_probes(now, fetcher_, kMaxSenderCount);
  next_timeout_ = now;
}

// Replaces a sender of the unselected transport. One that works stays until the previous replacement has answered.
void SenderSelector::migrate_sender(TimePoint now, const SenderRanking& ranking) {
  const auto is_unselected = [&](const Path* path) {
    return path->get_endpoint().transport != senders_.get_pool().get_transport();
  };
  const PathList paths = senders_.list_active_paths();
  if (std::ranges::none_of(paths, is_unselected)) return;
  Candidate* candidate = senders_.find_best_candidate(now, ranking);
  if (candidate == nullptr) return;
  const Path* replaced_path = std::ranges::max(paths, {}, [&](const Path* path) {
    return std::tuple(is_unselected(path), is_doubtful(now, *path),
                      path->get_process_id() == candidate->offer.process_id);
  });
  const auto is_settled = [&](const Path* path) { return is_unselected(path) || path->is_open(); };
  if (!is_doubtful(now, *replaced_path) && !std::ranges::all_of(paths, is_settled)) return;
  senders_.retire_sender(*replaced_path, ranking);
  senders_.add_sender(now, *candidate, share_rate_);
}

// A Welcome that was sent after the senders fell silent shows both that the link works and that its seeder is alive.
void SenderSelector::add_emergency_sender(TimePoint now, const SenderRanking& ranking) {
  const TimePoint failure_time = senders_.find_failure_time(now);
  if (failure_time == kDistantPast || senders_.list_active_paths().size() >= kMaxSenderCount ||
      !senders_.is_starved(now))
    return;
  Candidate* candidate = senders_.find_best_candidate(now, ranking);
  if (candidate != nullptr && candidate->offer.hello_time > failure_time)
    senders_.add_sender(now, *candidate, share_rate_);
}

bool SenderSelector::add_senders(TimePoint now, const SenderRanking& ranking) {
  const DataRate demand = compute_demand(state_);
  while (true) {
    const PathList paths = senders_.list_active_paths();
    const SenderCapacity capacity = senders_.compute_capacity();
    const bool has_rate = capacity.granted_rate >= demand * kSufficientGrantRatio &&
                          capacity.failover_rate >= demand * kFailoverMargin &&
                          capacity.burst_rate >= demand * kBurstMargin && !senders_.lacks_headroom();
    if (paths.size() >= compute_min_sender_count(state_) && has_rate) return true;
    // A sender that is still opening may grant more than its Welcome suggested.
    const bool is_opening = !std::ranges::all_of(paths, &Path::is_open);
    if (paths.size() >= kMinSenderCount && is_opening && capacity.granted_rate >= demand * 0.9) return false;
    if (paths.size() >= kMaxSenderCount) return capacity.granted_rate >= demand * kSufficientGrantRatio;
    Candidate* candidate = senders_.find_best_candidate(now, ranking);
    if (candidate == nullptr) return false;
    senders_.add_sender(now, *candidate, share_rate_);
  }
}

// Viewers otherwise stay on the seeders that they found first, and fill those while others are idle.
void SenderSelector::replace_smallest_sender(TimePoint now, const SenderRanking& ranking) {
  const PathList paths = senders_.list_active_paths();
  const bool is_settled = state_.paths.size() == paths.size() && std::ranges::all_of(paths, &Path::is_open);
  if (!has_new_offer_ || paths.size() < kMaxSenderCount || !is_settled) return;
  const Path& smallest_path = *std::ranges::min(paths, {}, [](const Path* path) { return compute_headroom(*path); });
  Candidate* candidate = senders_.find_best_candidate(now, ranking);
  if (candidate == nullptr || !has_fresh_offer(now, *candidate) ||
      candidate->offer.available_rate < compute_headroom(smallest_path) * kMinOfferRatio) {
    return;
  }
  senders_.retire_sender(smallest_path, ranking);
  senders_.add_sender(now, *candidate, share_rate_);
}

void SenderSelector::improve_senders(TimePoint now, const SenderRanking& ranking, bool has_enough_senders) {
  const bool has_hysteresis = state_.policy.hysteresis;
  const bool is_short =
      !has_enough_senders && senders_.list_active_paths().size() >= kMaxSenderCount &&
      std::ranges::any_of(state_.paths, [](const auto& path) { return path->get_grant().is_partial(); });
  if (!has_new_offer_ || (now < change_time_ && !is_short)) return;
  if (has_hysteresis && !is_short && !random_.draw_bernoulli(kReplacementProbability)) {
    // Otherwise a new seeder would wait for seconds for its first viewers. It ceases to be idle before many have moved.
    const Candidate* candidate = senders_.find_best_candidate(now, ranking);
    // A new viewer also takes remote senders before it knows all near ones.
    const auto is_remote = [&](const Path* path) {
      const Candidate* sender = senders_.get_pool().find_candidate(path->get_endpoint());
      return sender != nullptr && sender->is_remote;
    };
    if (candidate == nullptr ||
        (candidate->offer.load.utilization > kIdleUtilization &&
         (candidate->is_remote || std::ranges::none_of(senders_.list_active_paths(), is_remote))))
      return;
  }
  if (has_hysteresis &&
      !std::ranges::all_of(state_.paths, [](const auto& path) { return path->is_open() && !path->is_retiring(); })) {
    return;
  }
  const DataRate demand = compute_demand(state_);
  for (std::size_t count = 0; count < (has_hysteresis ? 1 : kMaxSenderCount); ++count) {
    const PathList paths = senders_.list_active_paths();
    if (paths.empty()) return;
    const Path* worst_path =
        std::ranges::max(paths, {}, [&](const Path* path) { return compute_score(*path, ranking); });
    const SenderCapacity remainder = senders_.compute_capacity(worst_path);
    const bool is_surplus = paths.size() > compute_min_sender_count(state_) && remainder.granted_rate > demand * 1.5 &&
                            remainder.failover_rate > demand * 2;
    Candidate* candidate = senders_.find_best_candidate(now, ranking);
    // A candidate's load must be fresh, or every viewer would move to a seeder that has long filled up.
    const bool is_better =
        candidate != nullptr &&
        (!has_hysteresis || now - candidate->offer.hello_time < 2 * ProbeScheduler::kProbeInterval) &&
        ranking.compute_score(*candidate) * (has_hysteresis ? kReplacementScoreRatio : 1) <
            compute_score(*worst_path, ranking);
    if (!is_surplus && !is_better) return;
    senders_.retire_sender(*worst_path, ranking);
    if (!is_surplus) senders_.add_sender(now, *candidate, share_rate_);
    change_time_ = now + (has_hysteresis ? scale_duration(kMeanChangeInterval, random_.draw_between(0.5, 1.5))
                                         : state_.subscription.profile.get_segment_duration());
  }
}

void SenderSelector::balance_load(TimePoint now, const SenderRanking& ranking) {
  Candidate* candidate = has_new_offer_ ? senders_.get_pool().find_candidate(offer_source_) : nullptr;
  if (candidate == nullptr || !state_.policy.hysteresis || !state_.policy.grants) return;
  if (const Path* path = choose_sender_to_relieve(now, senders_, *candidate, ranking, random_)) {
    senders_.retire_sender(*path, ranking);
    senders_.add_sender(now, *candidate, share_rate_);
  }
}

double SenderSelector::compute_score(const Path& path, const SenderRanking& ranking) {
  return ranking.compute_score(path, senders_.get_pool().find_candidate(path.get_endpoint()));
}

}  // namespace braidcast
