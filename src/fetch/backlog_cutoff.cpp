#include "fetch/backlog_cutoff.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "fetch/schedule/repair_policy.h"

namespace braidcast {
namespace {

// The recovery promise covers the segments whose ingest starts between these times after a failure.
constexpr Duration kRecoveryIngestLimit = 1s;
constexpr Duration kRecoveryDuration = 10s;
// The oldest segment that is kept at the end of a longer fault, and after the skip of a required segment.
constexpr Duration kMaxResumedAge = 1500ms;
constexpr Duration kMaxAgeAfterSkip = 2500ms;
// A viewer that is served first after a fault is on time only until the others arrive, which must not move its cutoff.
constexpr Duration kMinFaultDuration = 2s;

// The lag, as a fraction of the live delay, up to which a viewer is on time.
constexpr double kOnTimeLagFraction = 0.2;
// Above these utilizations, a second of backlog takes over 2 s and about 5 s to drain.
constexpr double kBusyUtilization = 0.7;
constexpr double kFullUtilization = 0.83;
// The slower a backlog will drain, the smaller the lag at which it is dropped. Seeders that share a core understate
// their utilization, so even the higher limit leaves time for repairs.
constexpr double kMaxLagFraction = 0.65;
constexpr double kMaxFullLagFraction = 0.42;
// Up to this, a segment needs at most one repair round, so the viewer can catch up from any lag.
constexpr double kNegligibleLoss = 0.005;
// Finishing a segment of which this much has arrived costs little.
constexpr double kMinKeptFraction = 0.7;

double compute_stored_fraction(const FetchState& state, const Download& download) {
  int stored_count = 0;
  for (const PartDownload& part : download.get_parts()) stored_count += std::popcount(part.get_stored_mask());
  const int packet_count = download.has_end() ? download.get_packet_count() : state.profile.get_mean_packet_count();
  return static_cast<double>(stored_count) / std::max(packet_count, 1);
}

// The duration of the media that has been ingested and has not arrived, as a fraction of the live delay.
double compute_lag_fraction(TimePoint now, const FetchState& state) {
  const Duration duration = state.profile.get_segment_duration();
  double lag_fraction = 0;
  for (const Download& download : state.downloads) {
    if (download.has_all_parts()) continue;
    const Duration lag = std::min(now - download.ingest_time, duration) -
                         scale_duration(duration, compute_stored_fraction(state, download));
    if (lag > 0ms) lag_fraction += to_seconds(lag) / to_seconds(download.deadline - download.ingest_time);
  }
  return lag_fraction;
}

double compute_mean_utilization(const Paths& paths) {
  double sum = 0;
  for (const auto& path : paths) sum += path->get_status().load.utilization;
  return sum / static_cast<double>(paths.size());
}

bool has_pool_restarted(const FetchState& state) {
  return state.pool_delay > 0ms &&
         2 * std::ranges::count_if(state.paths, &Path::has_connection) <= std::ssize(state.paths);
}

}  // namespace

void BacklogCutoff::update_cutoff(TimePoint now, const FetchState& state, TimePoint last_packet_time) {
  if (!state.has_played || state.paths.empty()) return;
  if (!std::ranges::all_of(state.paths, &Path::has_connection)) reset_time_ = std::min(reset_time_, now);
  // The handshakes of a restart take over a second of a busy pool's CPU time.
  const bool expects_backlog = utilization_ > kBusyUtilization && has_pool_restarted(state);
  if (!has_cpu_backlog(state) && !expects_backlog) {
    const bool is_fault_recent = (reset_time_ != kNever && now < reset_time_ + kMinFaultDuration) ||
                                 now < cutoff_time_ - kRecoveryIngestLimit + kMinFaultDuration;
    if (is_fault_recent || compute_lag_fraction(now, state) > kOnTimeLagFraction) return;
    on_time_receipt_time_ = last_packet_time;
    utilization_ = compute_mean_utilization(state.paths);
    has_backlog_ = false;
    reset_time_ = kNever;
    return;
  }
  if (on_time_receipt_time_ != kNever && !std::exchange(has_backlog_, true)) {
    const TimePoint resume_time = std::min(now, reset_time_);
    cutoff_time_ = std::max(on_time_receipt_time_ - state.rtt / 2 + kRecoveryIngestLimit, resume_time - kMaxResumedAge);
    recovery_end_time_ = cutoff_time_ + kRecoveryDuration;
  }
  const bool drains_slowly = reset_time_ != kNever || utilization_ > kFullUtilization;
  if (state.link.get_loss() > kNegligibleLoss &&
      (expects_backlog || compute_lag_fraction(now, state) > (drains_slowly ? kMaxFullLagFraction : kMaxLagFraction))) {
    drop_end_time_ = std::max(drop_end_time_, cutoff_time_);
  }
}

// Repairs just before their deadlines cost the most messages, so viewers that stayed there would prolong the backlog.
void BacklogCutoff::record_outcome(TimePoint now, const FetchState& state, const Download& download) {
  if (download.has_all_parts() || state.compute_round_count(now, download.deadline) > 0 || !has_cpu_backlog(state) ||
      download.ingest_time < std::max(cutoff_time_, drop_end_time_)) {
    return;
  }
  recovery_end_time_ = kDistantPast;
  if (state.link.get_loss() > kNegligibleLoss) drop_end_time_ = now - kMaxAgeAfterSkip;
}

bool BacklogCutoff::is_dropped(const FetchState& state, const Download& download) const {
  return download.ingest_time < drop_end_time_ && compute_stored_fraction(state, download) < kMinKeptFraction;
}

}  // namespace braidcast
