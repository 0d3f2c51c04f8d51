#include "fetch/network_state.h"

#include <algorithm>
#include <bit>
#include <functional>

#include "fetch/pool_delay.h"

namespace braidcast {
namespace {

constexpr Duration kMaxExcessRtt = 350ms;  // Over the median of the senders.
constexpr Duration kMaxExcessMargin = 150ms;
constexpr double kPriorPacketCount = 150;
// Allows for jitter and for the time that the answer takes to cross the home link.
constexpr Duration kAnswerMargin = 20ms;
constexpr Duration kMaxEntryDelay = 250ms;  // Of a job that waits for its part, beyond the prediction.
constexpr int kAmpleRoundCount = 12;

// The upper median. Requires a path.
template <typename Projection>
Duration compute_median(const Paths& paths, Projection projection) {
  absl::InlinedVector<Duration, 12> values;
  for (const auto& path : paths) values.push_back(std::invoke(projection, *path));
  std::ranges::sort(values);
  return values[values.size() / 2];
}

Duration compute_median_margin(const Paths& paths) {
  return compute_median(paths, [](const Path& path) { return path.get_estimates().get_timeout_margin(); });
}

// Lower is better. A path of a worse class gets jobs only while better ones are scarce.
int classify_path(const Path& path, Duration max_rtt, Duration max_margin) {
  if (!path.has_connection() || path.is_suspected() || path.get_reputation().is_corrupt() || path.is_lagging() ||
      path.get_usable_rate() <= DataRate{}) {
    return 4;
  }
  if (path.get_liveness().has_lost_request()) return 3;

  if (path.is_retiring() || path.get_status().load.is_draining) return 2;
  if (path.get_rtt() > max_rtt || path.get_estimates().get_timeout_margin() > max_margin) return 2;
  return path.is_open() ? 0 : 1;
}

}  // namespace

void NetworkState::set_senders(const PathList& usable_paths) {
  senders = usable_paths;
  if (senders.empty()) return;
  const auto [nearest, farthest] = std::ranges::minmax(senders, {}, &Path::get_rtt);
  rtt = farthest->get_rtt();
  shortest_rtt = nearest->get_rtt();
  timeout_margin = compute_median_margin(paths);
  round_duration = rtt + timeout_margin;
}

void select_healthy_senders(NetworkState& state) {
  PathList senders;
  for (const auto& path : state.paths) {
    if (classify_path(*path, Duration::max(), Duration::max()) == 0) senders.push_back(path.get());
  }
  state.set_senders(senders);
}

void select_usable_senders(NetworkState& state, DataRate stream_rate) {
  state.pool_delay = compute_pool_delay(state.paths);
  if (state.paths.empty()) return state.senders.clear();
  // The time budgets are for all senders, so one that is distant or overloaded must not be able to stretch them.
  const Duration max_margin = 2 * compute_median_margin(state.paths) + kMaxExcessMargin;
  state.max_rtt = compute_median(state.paths, &Path::get_rtt) + kMaxExcessRtt;
  PathList senders;
  DataRate usable_rate;
  DataRate granted_rate;
  for (int path_class = 0; path_class < 4; ++path_class) {
    if (usable_rate > stream_rate * 1.5 && (path_class == 3 || (senders.size() >= 3 && granted_rate > stream_rate)))
      break;
    for (const auto& path : state.paths) {
      if (classify_path(*path, state.max_rtt, max_margin) != path_class) continue;
      senders.push_back(path.get());
      usable_rate += path->get_usable_rate();
      granted_rate += path->get_assured_rate();
    }
  }
  state.set_senders(senders);
  if (!senders.empty() && 2 * std::ranges::count_if(state.paths, &Path::is_near_capacity) >= std::ssize(state.paths))
    state.round_duration = state.rtt + std::min(state.timeout_margin, kRepairMargin);
}

int NetworkState::compute_round_count(TimePoint now, TimePoint deadline) const {
  const Duration slack = std::min<Duration>(deadline - now, 60s) - rtt - kAnswerMargin;
  return slack < 0ms ? 0 : 1 + static_cast<int>(slack / std::max<Duration>(round_duration, 1ms));
}

bool NetworkState::is_pool_saturated() const {
  return 2 * std::ranges::count_if(senders, &Path::is_saturated) >= std::max<std::ptrdiff_t>(std::ssize(senders), 1);
}

bool NetworkState::is_queued_on_link(const Path& path, const PendingJob& job) const {
  if (job.part_index == kCommitPartIndex || job.sent_report_time != kNever) return false;
  const DownlinkQueue& queue = link.get_queue();
  if (link.is_buffering()) return queue.may_hold(path.predict_entry_time(job) + kMaxEntryDelay);
  // The first stall of a link looks like a failed sender. The poll that tells them apart takes one repair round.
  const bool lacks_tail = std::bit_width(job.received) < std::bit_width(job.packets);
  return link.is_variable() && lacks_tail && queue.may_hold(path.predict_entry_time(job)) && pool_delay == 0ms &&
         !path.is_near_capacity() && compute_round_count(job.send_time, job.deadline) >= kAmpleRoundCount;
}

bool NetworkState::is_answer_queued(const Path& path) const {
  return link.is_buffering() && link.get_queue().may_hold(path.get_unanswered_time() + path.get_rtt());
}

double NetworkState::estimate_loss(const Path& path) const {
  const PathEstimates& estimates = path.get_estimates();
  const double recent_loss = estimates.get_recent_loss().get_loss();
  if (!policy.pooled_loss) return recent_loss;
  const double loss = estimates.get_long_term_loss().get_loss(link.get_loss(), kPriorPacketCount);
  // The long memory hides a jump in loss, so the recent ratio counts as far as it exceeds its own noise.
  return std::max(loss, recent_loss - 2 * estimates.get_recent_loss().get_standard_error(recent_loss));
}

}  // namespace braidcast
