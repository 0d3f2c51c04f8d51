#include "viewer/slow_sender_replacer.h"

#include <algorithm>

namespace braidcast {
namespace {

// The interval doubles with each trial, because on a narrow home link all of them are in vain.
constexpr Duration kMinTrialInterval = 500ms;
constexpr Duration kMaxTrialInterval = 32s;
constexpr Duration kLimitWindow = 10s;  // A limit this soon after the last one continues the backoff.
constexpr Duration kAvoidanceDuration = 30s;

}  // namespace

bool SlowSenderReplacer::replace_senders(TimePoint now, const SenderRanking& ranking, DataRate share_rate) {
  const FetchState& state = senders_.get_state();
  if (state.link.is_slow() && now - std::exchange(limit_time_, now) > kLimitWindow) {
    trial_interval_ = kMinTrialInterval;
    next_trial_time_ = now;
  }
  // In a full pool, another viewer would take the released grant.
  if (state.is_pool_saturated()) return false;
  for (const Path* path : senders_.list_active_paths()) {
    if (path->get_bottleneck_detector().has_bottleneck() && !replace_sender(now, path, ranking, share_rate))
      return true;
  }
  if (!state.link.is_slow() || now < next_trial_time_) return false;
  // The slow paths stay for the comparison, as far as there is room.
  const PathList paths = senders_.list_active_paths();
  const Path* oldest_path =
      paths.size() < kMaxSenderCount ? nullptr : std::ranges::min(paths, {}, &Path::get_creation_time);
  if (!replace_sender(now, oldest_path, ranking, share_rate)) return true;
  next_trial_time_ = now + state.rtt + scale_duration(trial_interval_, random_.draw_between(0.5, 1.5));
  trial_interval_ = std::min(2 * trial_interval_, kMaxTrialInterval);
  return false;
}

bool SlowSenderReplacer::replace_sender(TimePoint now, const Path* path, const SenderRanking& ranking,
                                        DataRate share_rate) {
  Candidate* candidate = senders_.find_best_candidate(now, ranking);
  const bool has_candidate = candidate != nullptr && now >= candidate->avoided_until && !candidate->is_reported() &&
                             candidate->offer.available_rate >= share_rate;
  const bool is_surplus = path != nullptr && path->get_bottleneck_detector().has_bottleneck() &&
                          senders_.list_active_paths().size() > kMinSenderCount && !senders_.is_starved(now, path);
  if (!has_candidate && !is_surplus) return false;
  if (path != nullptr) {
    senders_.avoid_seeder(now, *path, kAvoidanceDuration);
    senders_.retire_sender(*path, ranking);
  }
  if (!is_surplus) senders_.add_sender(now, *candidate, share_rate);
  return true;
}

}  // namespace braidcast
