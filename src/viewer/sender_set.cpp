#include "viewer/sender_set.h"

#include <algorithm>

namespace braidcast {
namespace {

// Of the demand. First transmissions fill only part of a sender's burst limit, and the rest is kept for repairs.
constexpr double kRequiredBurstFactor = 1.3;
// Of the demand. More would spread the viewers so evenly that no eight seeders have room for a new one.
constexpr double kRequiredHeadroomFactor = 1.2;
constexpr double kMaxSoleSenderLoss = 0.05;
// A trial lasts under a second, so a seeder that is still faulty gets under a tenth of its former traffic.
constexpr Duration kRetrialDelay = 15s;
// In a full pool, other viewers take the rate that a Welcome offers within about this time.
constexpr Duration kOfferLifetime = 500ms;
// A sender delivers packets for every segment, so one without a corrupt packet for this long has recovered.
constexpr Duration kCorruptionRecency = 1500ms;
constexpr Duration kCorruptionWindow = 3s;  // A replacement that corrupts packets too shows it within this time.

}  // namespace

bool has_recent_corruption(TimePoint now, const Path& path) {
  return path.get_reputation().is_last_resort() &&
         now - path.get_reputation().get_corruption_time() < kCorruptionRecency;
}

bool is_doubtful(TimePoint now, const Path& path) {
  return path.is_suspected() || path.is_lagging() || has_recent_corruption(now, path) ||
         now - path.get_unanswered_time() > path.get_rtt() + kPollTimeout;
}

bool has_fresh_offer(TimePoint now, const Candidate& candidate) {
  return now - candidate.offer.hello_time <= candidate.offer.rtt + kOfferLifetime;
}

SenderSet::SenderSet(CandidatePool pool, ViewerFetcher& fetcher, NodeOutput& output)
    : pool_(std::move(pool)), fetcher_(fetcher), output_(output), contact_(fetcher.get_state()) {}

PathList SenderSet::list_active_paths() const {
  PathList paths;
  for (const auto& path : get_state().paths) {
    if (!path->is_retiring()) paths.push_back(path.get());
  }
  return paths;
}

SenderCapacity SenderSet::compute_capacity(const Path* excluded_path) const {
  PathList paths;
  for (const Path* path : list_active_paths()) {
    if (path != excluded_path && !contact_.is_silent(*path)) paths.push_back(path);
  }
  return braidcast::compute_capacity(get_state(), paths);
}

bool SenderSet::is_starved(TimePoint now, const Path* excluded_path) const {
  const PathList paths = list_active_paths();
  // While all senders are silent, the fetcher suspects only the first of them.
  const auto is_unheard = [&](const Path* path) {
    return path->is_open() && path->get_silence(now) > path->get_rtt() + kPollTimeout;
  };
  if (std::ranges::any_of(paths, &Path::is_suspected) && std::ranges::all_of(paths, is_unheard)) return true;
  DataRate offered_rate;
  int sender_count = 0;
  bool is_lossy = false;
  for (const Path* path : paths) {
    if (path == excluded_path || is_doubtful(now, *path)) continue;
    // A full sender's burst limit is not capacity that it has.
    offered_rate += path->get_grant().is_partial() && path->is_near_capacity()
                        ? path->get_grant().get_committed_rate() * kRequiredBurstFactor
                        : path->get_grant().get_burst_rate();
    ++sender_count;
    is_lossy = path->get_estimates().get_recent_loss().get_loss() > kMaxSoleSenderLoss;
  }
  // Rate control cannot tell a sole sender's loss from congestion of the home link, and lowers the rate for it.
  if (sender_count == 1 && is_lossy) return true;
  return offered_rate < compute_demand(get_state()) * kRequiredBurstFactor;
}

bool SenderSet::lacks_grants() const {
  return compute_capacity().granted_rate < compute_demand(get_state()) * kSufficientGrantRatio &&
         (std::ranges::any_of(get_state().paths, [](const auto& path) { return path->get_grant().is_partial(); }) ||
          get_state().paths.empty());
}

bool SenderSet::lacks_headroom() const {
  return has_small_senders(get_state()) &&
         compute_capacity().headroom < compute_demand(get_state()) * kRequiredHeadroomFactor;
}

TimePoint SenderSet::find_failure_time(TimePoint now) const {
  TimePoint failure_time = kDistantPast;
  for (const auto& path : get_state().paths) {
    if (is_doubtful(now, *path)) failure_time = std::max(failure_time, now - path->get_silence(now));
  }
  return failure_time;
}

Shortage SenderSet::get_shortage(TimePoint now) const {
  if (is_starved(now)) return Shortage::kRate;
  return list_active_paths().size() < kMinSenderCount ? Shortage::kSenderCount : Shortage::kNone;
}

bool SenderSet::can_add_sender(TimePoint now, const Candidate& candidate, Shortage shortage) const {
  // An offer from before a takeover says nothing about the new epoch. A site often fails together with the publisher.
  const bool may_have_epoch = candidate.offer.clock.epoch >= get_state().subscription.newest_epoch ||
                              (shortage != Shortage::kNone && candidate.offer.hello_time < fetcher_.get_epoch_time());
  return candidate.offer.is_valid(now) && may_have_epoch && candidate.is_eligible(now, shortage) &&
         fetcher_.find_path(candidate.get_endpoint()) == nullptr && !fetcher_.is_alias_of_sender(candidate.offer);
}

Candidate* SenderSet::find_best_candidate(TimePoint now, const SenderRanking& ranking) {
  const Shortage shortage = get_shortage(now);
  // Seeders often fail together, so an offer from before a sender fell silent may be that of a dead one.
  const TimePoint failure_time = find_failure_time(now);
  const bool is_pool_full = lacks_grants() || lacks_headroom();
  update_silent_site(now);
  // They are also cut off together, and only a segment that a lagging sender lacked shows that a candidate is not.
  for (const auto& path : get_state().paths) {
    const Edge& edge = path->get_status().edge;
    if (path->is_lagging()) lacked_segment_ = std::max(lacked_segment_, edge.segment + (edge.is_last_part ? 1 : 0));
  }
  lacked_segment_ = std::min(lacked_segment_, get_state().subscription.newest_segment);
  Candidate* best_candidate = nullptr;
  std::tuple<bool, bool, bool, bool, double> best_score;
  for (Candidate& candidate : pool_.get_candidates()) {
    if (candidate.offer.available_rate < kTokenRate || !can_add_sender(now, candidate, shortage)) continue;
    const bool is_stale = (shortage == Shortage::kRate && candidate.offer.hello_time < failure_time) ||
                          (is_pool_full && !has_fresh_offer(now, candidate));
    const bool may_be_dead = candidate.record.site == silent_site_ && candidate.offer.hello_time < site_silence_time_;
    const std::tuple score{may_be_dead, candidate.offer.published_segment < lacked_segment_, is_stale,
                           now < candidate.avoided_until, ranking.compute_score(candidate)};
    if (best_candidate == nullptr || score < best_score) {
      best_candidate = &candidate;
      best_score = score;
    }
  }
  return best_candidate;
}

void SenderSet::update_silent_site(TimePoint now) {
  const auto find_site = [&](const auto& path) {
    const Candidate* candidate = pool_.find_candidate(path->get_endpoint());
    return candidate != nullptr ? candidate->record.site : kDefaultSite;
  };
  for (const auto& path : get_state().paths) {
    if (now - path->get_unanswered_time() <= path->get_rtt() + kPollTimeout) continue;
    const SiteId site = find_site(path);
    const auto is_answering = [&](const auto& other) {
      return other->get_unanswered_time() == kNever && find_site(other) == site;
    };
    if (site == kDefaultSite || std::ranges::any_of(get_state().paths, is_answering)) continue;
    silent_site_ = site;
    site_silence_time_ = path->get_unanswered_time();
  }
}

bool SenderSet::is_corruption_widespread(TimePoint now) const {
  return now - corruption_times_.back() < kCorruptionWindow;
}

void SenderSet::add_sender(TimePoint now, Candidate& candidate, DataRate share_rate) {
  fetcher_.add_sender(now, candidate.offer, get_state().policy.grants ? share_rate : kTokenRate);
  Path& path = *fetcher_.find_path(candidate.get_endpoint());
  if (now < candidate.avoided_until || is_corruption_widespread(now)) path.get_reputation().mark_last_resort();
  // An offer opens one connection only.
  candidate.offer.hello_time = kDistantPast;
  output_.emit_event(SenderEvent{candidate.get_endpoint(), true});
}

void SenderSet::retire_sender(const Path& path, const SenderRanking& ranking) {
  pool_.record_retirement(path, ranking.get_excess_loss(path));
  get_path(path).mark_retiring();
  output_.emit_event(SenderEvent{path.get_endpoint(), false});
}

void SenderSet::avoid_seeder(TimePoint now, const Path& path, Duration duration) {
  Candidate* candidate = pool_.find_candidate(path.get_endpoint());
  if (candidate == nullptr) return;
  candidate->avoided_until = std::max(candidate->avoided_until, now + duration);
  candidate->retrial_time = now + kRetrialDelay;
}

void SenderSet::remove_sender(TimePoint now, const Path& path) {
  update_silent_site(now);
  const Endpoint endpoint = path.get_endpoint();
  if (!path.is_retiring()) output_.emit_event(SenderEvent{endpoint, false});
  // It may have answered a probe before it became a sender, or a Hello of its path since.
  if (Candidate* candidate = pool_.find_candidate(endpoint)) {
    candidate->offer.hello_time = kDistantPast;
    if (path.is_open() && !path.get_status().load.is_draining)
      candidate->answer_time = std::max(candidate->answer_time, path.get_liveness().get_acknowledged_request_time());
  }
  const bool is_corrupt = path.get_reputation().is_corrupt() || has_recent_corruption(now, path);
  fetcher_.remove_sender(now, endpoint);
  if (!is_corrupt) return;
  corruption_times_ = {now, corruption_times_.front()};
  if (!is_corruption_widespread(now)) return;
  for (auto& other : fetcher_.get_paths()) other->get_reputation().mark_last_resort();
}

}  // namespace braidcast
