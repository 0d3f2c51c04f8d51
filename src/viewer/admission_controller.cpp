#include "viewer/admission_controller.h"

#include <algorithm>
#include <bit>

#include "fetch/schedule/repair_policy.h"

namespace braidcast {
namespace {

// For how long a playing viewer seeks grants, on average. The latest sessions yield first, and free grants for the
// rest.
constexpr Duration kMinYieldDelay = 300ms;
constexpr Duration kMaxYieldDelay = 1500ms;
constexpr int kSessionAgePerYieldDelay = 8;
// Unlike a crowd, the viewers that have played are no more than the pool has carried, so it can read their Hellos.
constexpr Duration kMaxReturnDelay = 700ms;
constexpr double kMinFullUtilization = 0.8;      // Below the limits at which a seeder refuses new viewers.
constexpr double kMinReserveUtilization = 0.92;  // Above those limits, so only playing viewers take a seeder there.
constexpr Duration kRebalancingDuration = 5s;    // In which playing viewers find and fill an idle seeder.
// A shed viewer skips every segment, so a burst of the bitrate or a seeder's restart costs less without shedding.
constexpr Duration kMinDeficitDuration = 20s;
// In a severe deficit, the grants are below the stream's sustained rate. A failed seeder may return, so after a failure
// they must be below this fraction of it, which is less than the loss of one of four senders leaves.
constexpr double kMaxFailureGrantRatio = 0.7;
constexpr Duration kMinSevereDeficitDuration = 3s;
// If failed seeders return sooner, `recovery` covers segments that a viewer that has yielded would resume too late for.
constexpr Duration kSeederReturnTimeout = 5s;
constexpr Duration kLagWindow = 3s;
constexpr Duration kMaxStreamStateAge = 3s;  // What the default live delay leaves after a commit.
constexpr Duration kMinStreamPollInterval = 500ms;

// Whether it has used up half of the time from its segment's end to its deadline.
bool is_download_late(TimePoint now, const Download& download, Duration segment_duration) {
  return download.has_commit() && !download.has_all_parts() &&
         (download.is_abandoned || now - (download.ingest_time + segment_duration) > download.deadline - now);
}

constexpr auto is_draining = [](const auto& path) { return path->get_status().load.is_draining; };

bool is_mostly_fetched(const Download& download) {
  int stored_count = 0;
  for (const PartDownload& part : download.get_parts()) stored_count += std::popcount(part.get_stored_mask());
  return download.has_all_parts() || (!download.is_abandoned && stored_count > download.get_packet_count() / 2);
}

}  // namespace

void AdmissionController::add_welcome(TimePoint now, const ConnectionOffer& offer, const Welcome& welcome) {
  if (survey_time_ == kNever) survey_rtt_ = offer.rtt;
  welcome_source_ = offer.endpoint;
  is_welcome_source_cpu_limited_ = welcome.load.is_cpu_limited;
  const bool is_refusal = welcome.retry_delay > 0ms;
  refusal_margin_ += is_refusal ? 1 : -1;
  if (welcome.load.utilization > kMinReserveUtilization && !welcome.load.is_cpu_limited) reserve_use_time_ = now;
  if (is_refusal || (welcome.load.utilization > kMinFullUtilization && !welcome.load.is_draining)) {
    full_seeder_time_ = now;
    if (is_waiting()) report_cause(now);
  } else if (welcome.available_rate == DataRate{}) {
    restarting_seeder_time_ = now;
  } else if (const Candidate* candidate = senders_.get_pool().find_candidate(offer.endpoint);
             candidate != nullptr && now >= candidate->avoided_until && offer.available_rate >= kTokenRate) {
    deficit_time_ = kNever;
  }
  if (is_refusal) {
    refusal_time_ = now;
    probes_.record_refusal(now);
    retry_delay_ = welcome.retry_delay;
    if (is_waiting()) schedule_retry(now);
  } else if (offer.available_rate >= kTokenRate && offer.hello_time > waiting_start_time_ && !defer_offer(now, offer)) {
    retry_time_ = kNever;
  }
}

// A seeder that returns must first take back the shares that have failed over, or the next failure finds no reserve.
bool AdmissionController::defer_offer(TimePoint now, const ConnectionOffer& offer) {
  if (!is_waiting() || senders_.get_state().subscription.has_played || now - reserve_use_time_ > 2 * kMaxRetryDelay)
    return false;
  // An offer of a second seeder shows that the demand has fallen.
  if (deferred_offer_ && now < deferred_offer_->probe_time) return offer.endpoint == deferred_offer_->endpoint;
  if (deferred_offer_ && offer.endpoint == deferred_offer_->endpoint &&
      now - deferred_offer_->probe_time < kMaxRetryDelay)
    return false;
  deferred_offer_ = {offer.endpoint, now + kRebalancingDuration};
  return true;
}

void AdmissionController::detect_shedding(TimePoint now) {
  for (const auto& path : fetcher_.get_paths()) {
    // Only shedding takes a whole grant away, and it does not happen in a connection's first Status.
    if (!path->is_open() || path->get_grant().get_committed_rate() > DataRate{} || !path->is_full() ||
        !path->get_grant().was_granted()) {
      continue;
    }
    refusal_time_ = now;
    probes_.record_refusal(now);
    discard_offers();
    // One seeder may be overloaded alone.
    if (now - std::exchange(shedding_time_, now) >= kMaxYieldDelay) continue;
    yield_time_ = now;
    // The other senders will shed the same viewers.
    if (std::ranges::all_of(fetcher_.get_paths(), &Path::is_saturated)) return start_waiting(now);
  }
}

void AdmissionController::discard_offers() {
  for (Candidate& candidate : senders_.get_pool().get_candidates()) candidate.offer.available_rate = {};
}

bool AdmissionController::check_admission(TimePoint now, bool has_playout_begun) {
  if (!is_waiting()) {
    if (fetcher_.get_paths().empty() && fetcher_.is_publication_stalled(now)) poll_stream_state(now);
    return fetcher_.is_playing() ? check_playing_viewer(now) : check_new_viewer(now, has_playout_begun);
  }
  if (now >= retry_time_) {
    senders_.get_pool().send_probes(now, fetcher_, 1);
    if (deferred_offer_ && now >= deferred_offer_->probe_time && now - deferred_offer_->probe_time < kMaxRetryDelay)
      fetcher_.send_probe(now, deferred_offer_->endpoint, 0);
    // These apply only if no Welcome arrives.
    retry_delay_ = std::min(2 * retry_delay_, kMaxRetryDelay);
    schedule_retry(now);
  }
  poll_stream_state(now);
  return false;
}

// Only a Welcome tells a waiting viewer which segments to report as skipped, and that the stream has ended. Its retries
// back off, may be lost, and may go to dead candidates.
void AdmissionController::poll_stream_state(TimePoint now) {
  // A seeder that lacks CPU time drops a crowd's Hellos on purpose.
  if (is_welcome_source_cpu_limited_ && !senders_.get_state().subscription.has_played) return;
  const Duration overdue_duration = now - senders_.get_contact().get_contact_time() - kMaxStreamStateAge;
  // While nothing is published, a Welcome has no news, and only the Status that follows it does. Either may be lost.
  if ((overdue_duration < 0s && !fetcher_.is_publication_stalled(now)) || now < poll_time_) return;
  fetcher_.send_probe(now, welcome_source_, 0);
  poll_time_ = now + std::clamp(overdue_duration, kMinStreamPollInterval, kMaxRetryDelay);
}

bool AdmissionController::check_new_viewer(TimePoint now, bool has_playout_begun) {
  if (survey_time_ == kNever) fetcher_.start_session(now);
  if (senders_.get_contact().get_contact_time() == kDistantPast) return false;
  if (survey_time_ == kNever) {
    survey_time_ = now;
    refusal_margin_ = refusal_time_ == now ? 1 : 0;
    probes_.send_survey(now);
  }
  const FetchState& state = senders_.get_state();
  if (state.paths.empty() && now < survey_time_ + survey_rtt_ * 5 / 4 + 30ms &&
      senders_.get_pool().has_unanswered_probe(survey_time_)) {
    return false;
  }
  // Seeders offer nothing until they have a publisher, which says nothing about their capacity for its stream.
  shortage_time_ = state.subscription.profile.has_samples() ? std::min(shortage_time_, now) : now;
  // A viewer that holds most of a segment is about to play it, and would skip the next ones without its grants.
  // Before its playout has begun, it omits that segment instead.
  if (!is_pool_overloaded() ||
      (has_playout_begun && std::ranges::any_of(state.subscription.downloads, is_mostly_fetched)))
    return true;
  // While nothing is published, only a connection announces the segments that the viewer must report.
  const bool has_offers = !state.paths.empty() || compute_available_rate(now) >= compute_demand(state) ||
                          fetcher_.is_publication_stalled(now);
  if (now - shortage_time_ < 4 * survey_rtt_ + 1s && (has_offers || refusal_margin_ <= 0)) return has_offers;
  start_waiting(now);
  return false;
}

bool AdmissionController::check_playing_viewer(TimePoint now) {
  const Duration session_age = now - survey_time_;
  // Without a refusal, the seeders have failed or the home link has, and the viewer must resume as soon as it can.
  const bool is_refused = now - refusal_time_ < kMaxYieldDelay &&
                          (senders_.lacks_grants() || fetcher_.get_paths().size() < kMinSenderCount);
  const bool is_starved = check_starvation(now);
  const bool has_deficit = check_lasting_deficit(now) || is_starved;
  if (!has_deficit && (!is_refused || !is_pool_overloaded())) {
    yield_time_ = kNever;
    if (session_age > kMaxRetryDelay && std::exchange(reported_cause_, WaitingCause::kNone) != WaitingCause::kNone)
      output_.emit_event(LogEvent{LogEvent::Level::kInfo, "the seeders have admitted this viewer"});
    return true;
  }
  if (yield_time_ == kNever) {
    const Duration delay = std::clamp(session_age / kSessionAgePerYieldDelay, kMinYieldDelay, kMaxYieldDelay);
    yield_time_ = now + 2 * survey_rtt_ + scale_duration(delay, random_.draw_between(0.5, 1.5));
  }
  if (now >= yield_time_) {
    start_waiting(now);
    return false;
  }
  add_full_senders(now);
  return true;
}

// Seeders that lack only bytes state no refusal to a playing viewer, and it does not probe its own senders.
bool AdmissionController::check_lasting_deficit(TimePoint now) {
  const FetchState& state = senders_.get_state();
  // Within a deficit, senders are doubtful because they are overloaded.
  const auto may_have_failed = [&](const auto& path) {
    return is_draining(path) ||
           (is_doubtful(now, *path) && (!path->is_saturated() || senders_.get_contact().is_silent(*path)));
  };
  if (deficit_time_ == kNever && std::ranges::any_of(state.paths, may_have_failed)) failure_time_ = now;
  // A sender is never asked for more than the home link takes from it.
  const auto is_limited_by_cap = [](const auto& path) {
    return path->get_grant().is_partial() && path->is_full() && !is_draining(path);
  };
  const bool is_full = state.paths.empty() ? now - full_seeder_time_ < kMaxRetryDelay
                                           : 2 * std::ranges::count_if(state.paths, is_limited_by_cap) >
                                                 std::ranges::count_if(state.paths, &Path::is_open);
  if (!state.policy.grants || !is_full || !senders_.lacks_grants() || !are_grants_usable()) {
    deficit_time_ = kNever;
    return false;
  }
  deficit_time_ = std::min(deficit_time_, now);
  const bool is_severe = senders_.compute_capacity().granted_rate <
                         state.subscription.profile.get_sustained_rate() *
                             (now - failure_time_ < kMinDeficitDuration ? kMaxFailureGrantRatio : 1);
  const Duration min_duration = is_severe ? kMinSevereDeficitDuration : kMinDeficitDuration;
  if (state.subscription.has_skipped_last) lag_time_ = now;
  for (const Download& download : state.subscription.downloads) {
    if (is_severe && is_download_late(now, download, state.subscription.profile.get_segment_duration()))
      lag_time_ = now;
  }
  if (has_cpu_backlog(state)) return false;
  if (lag_time_ == now) fetcher_.hold_sustained_rate();
  // The viewer for which this one was shed has had a lasting deficit. So has one for which a seeder sheds others, and
  // only then does a seeder that lacks bytes refuse a playing viewer.
  return now - shedding_time_ < kLagWindow || (now - refusal_time_ < kLagWindow && state.pool_delay == 0ms) ||
         (now - deficit_time_ >= min_duration && now - failure_time_ >= kSeederReturnTimeout &&
          now - lag_time_ < kLagWindow);
}

// Viewers may need more than their grants, so only the skips prove that a pool carries too many. Full senders serve the
// latest sessions last, so those are the ones that yield.
bool AdmissionController::check_starvation(TimePoint now) {
  const FetchState& state = senders_.get_state();
  const bool was_shed = shedding_time_ > now - kMinDeficitDuration;
  if (state.policy.grants && state.subscription.has_skipped_last && !has_cpu_backlog(state) &&
      (state.is_pool_saturated() || (was_shed && senders_.lacks_grants()))) {
    starved_skip_time_ = now;
  }
  starvation_time_ = now - starved_skip_time_ < kLagWindow ? std::min(starvation_time_, now) : kNever;
  return starvation_time_ <= starved_skip_time_ - (was_shed ? kMinSevereDeficitDuration : kMinDeficitDuration);
}

// Only a connection tells a seeder the session's age, so a viewer that has lost its senders needs no offer.
void AdmissionController::add_full_senders(TimePoint now) {
  const FetchState& state = senders_.get_state();
  for (Candidate& candidate : senders_.get_pool().get_candidates()) {
    ConnectionOffer& offer = candidate.offer;
    if (state.paths.size() >= kMinSenderCount) return;
    if (offer.available_rate >= kTokenRate || offer.load.utilization <= kMinFullUtilization || offer.load.is_draining ||
        offer.load.is_cpu_limited || !has_fresh_offer(now, candidate) ||
        !senders_.can_add_sender(now, candidate, Shortage::kRate))
      continue;
    senders_.add_sender(now, candidate, compute_demand(state) / kMinSenderCount);
  }
}

void AdmissionController::assign_required_rates(TimePoint now) {
  const PathList paths = senders_.list_active_paths();
  for (const auto& path : fetcher_.get_paths()) {
    const bool is_required = yield_time_ != kNever && !path->is_retiring();
    const DataRate rate =
        is_required ? compute_demand(senders_.get_state()) / static_cast<double>(paths.size()) : DataRate{};
    SenderGrant& grant = senders_.get_path(*path).get_grant();
    if (grant.get_required_rate() == DataRate{} && rate > grant.get_committed_rate() && path->is_open() &&
        !path->get_status().load.is_cpu_limited)
      fetcher_.poll_sender(now, path->get_endpoint());
    grant.set_required_rate(rate);
  }
}

void AdmissionController::start_waiting(TimePoint now) {
  report_cause(now);
  while (!fetcher_.get_paths().empty()) senders_.remove_sender(now, *fetcher_.get_paths().back());
  discard_offers();
  fetcher_.start_waiting(now);
  waiting_start_time_ = now;
  survey_time_ = shortage_time_ = yield_time_ = starvation_time_ = kNever;
  schedule_retry(now);
}

void AdmissionController::report_cause(TimePoint now) {
  const bool is_restart =
      now - std::max(full_seeder_time_, refusal_time_) > kMaxRetryDelay &&
      (now - restarting_seeder_time_ <= kMaxRetryDelay || std::ranges::any_of(fetcher_.get_paths(), is_draining));
  const WaitingCause cause = is_restart ? WaitingCause::kRestart : WaitingCause::kFullPool;
  if (cause <= reported_cause_) return;
  reported_cause_ = cause;
  output_.emit_event(LogEvent{
      LogEvent::Level::kWarning,
      is_restart ? "seeders are starting, stopping or cut off from their pool, and take no new viewer; retrying"
                 : "the seeders have no capacity for this viewer; retrying"});
}

void AdmissionController::schedule_retry(TimePoint now) {
  const Duration delay =
      senders_.get_state().subscription.has_played ? std::min(retry_delay_, kMaxReturnDelay) : retry_delay_;
  retry_time_ = now + scale_duration(delay, random_.draw_between(0.5, 1.5));
}

bool AdmissionController::are_grants_usable() const {
  return std::ranges::all_of(senders_.get_state().paths, [&](const auto& path) {
    return !senders_.get_contact().is_silent(*path) &&
           path->get_usable_rate() >= path->get_grant().get_committed_rate() * 0.8;
  });
}

bool AdmissionController::is_pool_overloaded() const {
  const FetchState& state = senders_.get_state();
  return state.policy.grants && state.subscription.profile.has_samples() &&
         senders_.compute_capacity().granted_rate < state.subscription.profile.get_rate() * kMinAdmissionGrantRatio &&
         are_grants_usable();
}

DataRate AdmissionController::compute_available_rate(TimePoint now) const {
  DataRate total_rate;
  for (const Candidate& candidate : senders_.get_pool().get_candidates()) {
    if (candidate.offer.is_valid(now)) total_rate += candidate.offer.available_rate;
  }
  return total_rate;
}

}  // namespace braidcast
