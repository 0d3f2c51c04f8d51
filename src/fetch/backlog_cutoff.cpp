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
constexpr Duration kIngestTimeError = 30ms;
// The oldest segment that is kept at the end of a longer fault, and after the skip of a required segment.
constexpr Duration kMaxResumedAge = 1500ms;
constexpr Duration kMaxAgeAfterSkip = 2500ms;
// A viewer that is served first after a fault is on time only until the others arrive, which must not move its cutoff.
constexpr Duration kMinFaultDuration = 2s;
constexpr Duration kMinFaultSilence = 1300ms;  // Longer than the gaps between the bursts of a backlog.

// The age and lag limits apply to live delays up to this. A longer delay adds its excess to each.
constexpr Duration kReferenceLiveDelay = 4s;
// A pool with spare CPU time also reports a backlog while it catches up, so it gets this long to end an excessive lag.
// It grows in proportion to a live delay above kReferenceLiveDelay.
constexpr Duration kCatchUpTimeout = 900ms;
constexpr double kMaxSpareUtilization = 0.6;
// For this long after a reset, the senders report the load of their own start.
constexpr Duration kStartupLoadDuration = 6s;
// The timeout starts only while media arrives, with at most this gap.
constexpr Duration kMaxReceiptGap = 100ms;

// The lag up to which a viewer is on time.
constexpr Duration kOnTimeLag = 800ms;
// Above these utilizations, a second of backlog takes over 2 s and about 6 s to drain.
constexpr double kBusyUtilization = 0.7;
constexpr double kFullUtilization = 0.85;
// The slower a backlog will drain, the smaller the lag at which it is dropped. The deadlines of a short live delay
// limit the backlog by themselves.
constexpr Duration kMaxLag = 2600ms;
constexpr Duration kMaxFullLag = 1680ms;
// Up to this, a segment needs at most one repair round, so the viewer can catch up from any lag.
constexpr double kNegligibleLoss = 0.005;
// Finishing a segment of which this much has arrived costs little.
constexpr double kMinKeptFraction = 0.7;

double compute_stored_fraction(const FetchState& state, const Download& download) {
  const int packet_count =
      download.has_end() ? download.get_packet_count() : state.subscription.profile.get_mean_packet_count();
  return static_cast<double>(download.count_stored_packets()) / std::max(packet_count, 1);
}

// The part of the live delay above kReferenceLiveDelay.
Duration compute_extra_delay(const Download& download) {
  return std::max<Duration>(download.deadline - download.ingest_time - kReferenceLiveDelay, 0ms);
}

// The duration of the media that has been ingested and has not arrived.
Duration compute_lag(TimePoint now, const FetchState& state) {
  const Duration duration = state.subscription.profile.get_segment_duration();
  Duration total_lag{};
  TimePoint earlier_epoch_time = kDistantPast;
  for (const Download& download : state.subscription.downloads) {
    // A successor publishes media again that the viewer has played, or fetches under its earlier number.
    if (download.get_segment() < state.subscription.newest_epoch) {
      earlier_epoch_time = std::max(earlier_epoch_time, download.ingest_time);
    } else if (download.ingest_time - duration / 2 < earlier_epoch_time) {
      continue;
    }
    if (download.has_all_parts()) continue;
    const Duration lag = std::min(now - download.ingest_time, duration) -
                         scale_duration(duration, compute_stored_fraction(state, download));
    total_lag += std::max<Duration>(lag, 0ms);
  }
  return total_lag;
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
  if (!state.subscription.has_played || state.paths.empty()) return;
  if (!std::ranges::all_of(state.paths, &Path::has_connection)) reset_time_ = std::min(reset_time_, now);
  const Duration extra_delay =
      state.subscription.downloads.empty() ? 0ms : compute_extra_delay(state.subscription.downloads.front());
  const double delay_ratio = 1 + to_seconds(extra_delay) / to_seconds(kReferenceLiveDelay);
  // A second fault before the first has drained gets its own cutoff and timeout.
  // A viewer that has dropped its backlog hears nothing until its next jobs have crossed the senders' queues.
  const Duration max_silence =
      std::max<Duration>(drop_end_time_ >= cutoff_time_ ? state.pool_delay : 0ms, kMinFaultSilence);
  const auto is_silent = [&](const auto& path) { return path->get_silence(now) > max_silence; };
  if (has_backlog_ && last_packet_time > cutoff_time_ + kMinFaultDuration / 4 &&
      std::ranges::all_of(state.paths, is_silent)) {
    // A packet of a canceled job does not end a path's silence, so the last packet may be from after the fault.
    on_time_receipt_time_ = std::min(last_packet_time, now - kMinFaultSilence);
    has_backlog_ = false;
    catch_up_deadline_ = kNever;
  }
  // The handshakes of a restart take over a second of a busy pool's CPU time.
  const bool expects_backlog = utilization_ > kBusyUtilization && has_pool_restarted(state);
  if (!has_cpu_backlog(state) && !expects_backlog) {
    const bool is_fault_recent = (reset_time_ != kNever && now < reset_time_ + kMinFaultDuration) ||
                                 now < cutoff_time_ - kRecoveryIngestLimit + kMinFaultDuration;
    if (is_fault_recent || compute_lag(now, state) > kOnTimeLag) return;
    on_time_receipt_time_ = last_packet_time;
    if (reset_time_ != kNever) startup_end_time_ = reset_time_ + kStartupLoadDuration;
    if (now > startup_end_time_) utilization_ = compute_mean_utilization(state.paths);
    has_backlog_ = false;
    reset_time_ = kNever;
    catch_up_deadline_ = kNever;
    return;
  }
  if (on_time_receipt_time_ != kNever && !std::exchange(has_backlog_, true)) {
    const TimePoint resume_time = std::min(now, reset_time_);
    // The packet left one downlink delay before it arrived, and estimated ingest times are one uplink delay early.
    cutoff_time_ = std::max(on_time_receipt_time_ - state.rtt - kIngestTimeError + kRecoveryIngestLimit,
                            resume_time - kMaxResumedAge - extra_delay);
    recovery_end_time_ = cutoff_time_ + kRecoveryDuration;
  }
  const bool is_busy = utilization_ > kMaxSpareUtilization;
  const bool drains_slowly = (is_busy && reset_time_ != kNever) || utilization_ > kFullUtilization;
  const bool has_excess_lag = compute_lag(now, state) > (drains_slowly ? kMaxFullLag : kMaxLag) + extra_delay;
  if (has_excess_lag && last_packet_time > now - kMaxReceiptGap)
    catch_up_deadline_ = std::min(catch_up_deadline_, now + scale_duration(kCatchUpTimeout, delay_ratio));
  const bool cannot_catch_up =
      (has_excess_lag && (is_busy || now >= catch_up_deadline_)) || (expects_backlog && extra_delay < kMaxResumedAge);
  if (cannot_catch_up && state.link.get_loss() > kNegligibleLoss)
    drop_end_time_ = std::max(drop_end_time_, cutoff_time_);
}

// Repairs just before their deadlines cost the most messages, so viewers that stayed there would prolong the backlog.
void BacklogCutoff::record_outcome(TimePoint now, const FetchState& state, const Download& download) {
  if (download.has_all_parts() || state.compute_round_count(now, download.deadline) > 0 || !has_cpu_backlog(state) ||
      download.ingest_time < std::max(cutoff_time_, drop_end_time_)) {
    return;
  }
  recovery_end_time_ = kDistantPast;
  if (state.link.get_loss() > kNegligibleLoss) drop_end_time_ = now - kMaxAgeAfterSkip - compute_extra_delay(download);
}

bool BacklogCutoff::is_dropped(const FetchState& state, const Download& download) const {
  return download.ingest_time < drop_end_time_ && compute_stored_fraction(state, download) < kMinKeptFraction;
}

}  // namespace braidcast
