#include "viewer/sender_evictor.h"

#include <algorithm>

#include "fetch/client_report.h"
#include "fetch/estimate/sender_rates.h"
#include "fetch/schedule/repair_policy.h"

namespace braidcast {
namespace {

// A successor's first segment crosses thousands of seeders, and a sender's Status reports it, within this time.
constexpr Duration kEpochSpreadTimeout = 800ms;
constexpr double kModerateExcessLoss = 0.07;
constexpr Duration kLastingLossDuration = 2s;  // The recent ratio has forgotten a lost burst by then.
constexpr Duration kLossBlockDuration = 30s;
constexpr Duration kDishonestyBlockDuration = 600s;
constexpr double kMaxFailedJobRatio = 0.5;

// A reported backlog keeps late packets from counting as lost, and only the sender knows whether it has one. It is no
// reason to stay while the other senders deliver and have capacity to spare.
bool is_withholding(const FetchState& state, const Path& path) {
  const auto fails_most_jobs = [](const Path* sender) {
    return sender->get_reputation().get_failed_job_ratio() > kMaxFailedJobRatio;
  };
  return path.is_near_capacity() && fails_most_jobs(&path) &&
         2 * std::ranges::count_if(state.senders, fails_most_jobs) < std::ssize(state.senders) &&
         has_ample_spare_capacity(state);
}

// In a pool that fills up, an honest sender may be the first to fail its jobs.
bool is_withholding_alone(const FetchState& state, const Path& path) {
  return is_withholding(state, path) && std::ranges::count_if(state.paths, &Path::is_near_capacity) == 1;
}

// Any random loss raises the recent ratio for a moment, so that counts if the long-term one agrees, or if it lasts.
bool check_excess_loss(TimePoint now, const FetchState& state, const SenderRanking& ranking, Path& path) {
  const ClientReport report = make_client_report(path, state.senders, {});
  // The noise of the recent ratio must not end the distrust of a sender whose loss is just above the threshold.
  const bool had_excess = path.get_reputation().get_excess_loss_time() != kNever;
  const bool has_excess = report.path_loss - report.other_paths_loss > kModerateExcessLoss / (had_excess ? 2 : 1);
  path.get_reputation().set_excess_loss(now, has_excess);
  return has_excess && (ranking.get_excess_loss(path) > kModerateExcessLoss ||
                        now - path.get_reputation().get_excess_loss_time() >= kLastingLossDuration);
}

}  // namespace

void SenderEvictor::evict_senders(TimePoint now, const SenderRanking& ranking) {
  apply_corruption_flags(now);
  const SegmentNumber previous_epoch = std::exchange(epoch_, senders_.get_state().subscription.newest_epoch);
  if (previous_epoch != epoch_) {
    epoch_time_ = now;
    // An epoch that a sender reported long ago is that of a split network, and will not reach the others.
    is_epoch_new_ = now - std::exchange(higher_epoch_time_, kNever) < kEpochSpreadTimeout && previous_epoch != 0;
  }
  for (const auto& path : senders_.get_state().paths) {
    if (path->get_status().clock.epoch > epoch_) higher_epoch_time_ = std::min(higher_epoch_time_, now);
  }
  absl::InlinedVector<Path*, 12> paths;
  for (const auto& path : senders_.get_state().paths) paths.push_back(&senders_.get_path(*path));
  const ClockEstimator& clock = senders_.get_fetcher().get_clock();
  Path* lossy_path = nullptr;
  for (Path* path : paths) {
    Candidate* candidate = senders_.get_pool().find_candidate(path->get_endpoint());
    const bool has_false_clock = clock.is_outlier(path->get_endpoint());
    const bool has_answer = path->is_open() || (path->has_connection() && path->get_status().load.is_cpu_limited);
    const bool is_refused = has_answer && path->get_grant().get_committed_rate() <= DataRate{};
    if (has_false_clock || path->get_reputation().is_corrupt() || has_recent_corruption(now, *path))
      senders_.avoid_seeder(now, *path, kDishonestyBlockDuration);
    if (path->get_reputation().is_corrupt())
      corruption_flags_.report_corruption(now, *path, senders_.get_pool().get_member_endpoint(path->get_endpoint()),
                                          senders_.list_active_paths(), output_);
    path->get_reputation().set_distrusted(
        check_excess_loss(now, senders_.get_state(), ranking, *path) || is_reported(now, *path) ||
        clock.is_contradicted(path->get_endpoint(), path->get_status().clock.epoch) ||
        is_withholding_alone(senders_.get_state(), *path) || (candidate != nullptr && now < candidate->avoided_until));
    if (senders_.get_contact().is_dead(*path) || path->get_reputation().is_corrupt() || is_refused ||
        has_retired(*path)) {
      senders_.remove_sender(now, *path);
    } else if (path->is_retiring()) {
      continue;
    } else if (path->get_status().load.is_draining ||
               ((has_false_clock || has_recent_corruption(now, *path)) && is_dispensable_sender(now, *path)) ||
               (is_known_to_lag(now, *path) && senders_.find_best_candidate(now, ranking) != nullptr) ||
               is_replaceable_corrupting_sender(now, *path, ranking)) {
      senders_.retire_sender(*path, ranking);
    } else if (is_withholding(senders_.get_state(), *path) && has_replacement(now, ranking)) {
      senders_.avoid_seeder(now, *path, kLossBlockDuration);
      senders_.retire_sender(*path, ranking);
    } else if (ranking.get_excess_loss(*path) >
               (lossy_path ? ranking.get_excess_loss(*lossy_path) : kModerateExcessLoss)) {
      lossy_path = path;
    }
  }
  // Under a CPU backlog, the handshake with a replacement costs more than the repairs.
  evict_lossy_sender(now, has_cpu_backlog(senders_.get_state()) ? nullptr : lossy_path, ranking);
}

void SenderEvictor::apply_corruption_flags(TimePoint now) {
  for (const auto& path : senders_.get_state().paths)
    corruption_flags_.add_corruption_flags(now, path->get_endpoint(), path->get_status().corruption_flags,
                                           path->get_process_id());
  for (Candidate& candidate : senders_.get_pool().get_candidates())
    candidate.has_corruption_flag = corruption_flags_.has_corruption_flag(now, candidate.record.endpoint);
}

bool SenderEvictor::is_reported(TimePoint now, const Path& path) const {
  return path.get_status().load.is_corrupting ||
         corruption_flags_.has_corruption_flag(now, senders_.get_pool().get_member_endpoint(path.get_endpoint()));
}

// At a takeover a sender counts as lagging until its next Status, which a poll brings within a round trip.
bool SenderEvictor::is_known_to_lag(TimePoint now, const Path& path) const {
  return path.is_lagging() && !is_epoch_spreading(now) &&
         (path.get_last_receive_time() > epoch_time_ || now - epoch_time_ > path.get_rtt());
}

bool SenderEvictor::is_epoch_spreading(TimePoint now) const {
  return is_epoch_new_ && now - epoch_time_ < kEpochSpreadTimeout;
}

// The replacement of a draining sender may refuse, and a full pool then needs that sender until it exits.
bool SenderEvictor::has_retired(const Path& path) const {
  if (!path.is_retiring() || !path.get_jobs().empty()) return false;
  if (!path.get_status().load.is_draining) return true;
  DataRate confirmed_rate;
  for (const Path* other : senders_.list_active_paths()) {
    if (other->is_open() && !other->is_suspected()) confirmed_rate += other->get_assured_rate();
  }
  return confirmed_rate >= senders_.get_state().subscription.profile.get_rate();
}

bool SenderEvictor::is_dispensable_sender(TimePoint now, const Path& path) const {
  // A sender that is still opening may be dead too.
  return !senders_.is_starved(now, &path) && std::ranges::all_of(senders_.list_active_paths(), &Path::is_open);
}

bool SenderEvictor::is_replaceable_corrupting_sender(TimePoint now, const Path& path,
                                                     const SenderRanking& ranking) const {
  // Other viewers' reports may be false, so they must not take capacity from a pool that needs it.
  return is_reported(now, path) && !senders_.is_starved(now, &path) &&
         std::ranges::none_of(senders_.list_active_paths(), &Path::is_near_capacity) && has_replacement(now, ranking);
}

bool SenderEvictor::has_replacement(TimePoint now, const SenderRanking& ranking) const {
  const Candidate* candidate = senders_.find_best_candidate(now, ranking);
  if (candidate == nullptr || now < candidate->avoided_until || candidate->is_reported()) return false;
  // Seeders that lack CPU time may refuse despite an earlier offer, and the evicted sender's grant would then be lost.
  return senders_.get_state().pool_delay == 0ms || has_fresh_offer(now, *candidate);
}

void SenderEvictor::evict_lossy_sender(TimePoint now, Path* path, const SenderRanking& ranking) {
  if (path == nullptr || !senders_.get_state().policy.hysteresis) {
    eviction_time_ = kNever;
    return;
  }
  // All viewers of that seeder notice at once, so each leaves at its own moment.
  if (eviction_time_ == kNever) eviction_time_ = now + random_.draw_between(200ms, 3s);
  if (now < eviction_time_ && ranking.get_excess_loss(*path) <= kSevereExcessLoss) return;
  if (!has_replacement(now, ranking) &&
      (senders_.list_active_paths().size() <= kMinSenderCount || senders_.is_starved(now, path)))
    return;
  senders_.avoid_seeder(now, *path, kLossBlockDuration);
  senders_.retire_sender(*path, ranking);
  eviction_time_ = kNever;
}

}  // namespace braidcast
