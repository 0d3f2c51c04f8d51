#include "fetch/fetch_state.h"

#include <algorithm>
#include <bit>
#include <functional>

namespace braidcast {
namespace {

constexpr int kMaxRequestCopyCount = 6;
constexpr Duration kMaxExcessRtt = 350ms;  // Over the median of the senders.
constexpr Duration kMaxExcessMargin = 150ms;
constexpr double kPriorPacketCount = 150;
constexpr double kMaxRequestRatio = 1.4;  // More than this is a failover, not a lasting demand.
// Of the stream's rate. With this much, only a late start keeps a segment from arriving in time.
constexpr double kSufficientRateFactor = 1.5;
// Allows for jitter and for the time that the answer takes to cross the home link.
constexpr Duration kAnswerMargin = 20ms;
constexpr int kLargeRepairDivisor = 12;  // Of a segment's size.

// The upper median. Requires a path.
template <typename Projection>
Duration compute_median(const Paths& paths, Projection projection) {
  absl::InlinedVector<Duration, 12> values;
  for (const auto& path : paths) values.push_back(std::invoke(projection, *path));
  std::ranges::sort(values);
  return values[values.size() / 2];
}

// Lower is better. A path of a worse class gets jobs only while better ones are scarce.
int classify_path(const Path& path, Duration max_rtt, Duration max_margin) {
  if (!path.has_connection() || path.is_suspected() || path.is_corrupt() || path.is_lagging() ||
      path.get_usable_rate() <= DataRate{}) {
    return 3;
  }

  if (path.is_retiring() || path.get_status().load.is_draining) return 2;
  if (path.get_rtt() > max_rtt || path.get_estimates().get_timeout_margin() > max_margin) return 2;
  return path.is_open() ? 0 : 1;
}

}  // namespace

void FetchState::update_senders() {
  if (paths.empty()) return senders.clear();
  // The time budgets are for all senders, so one that is distant or overloaded must not be able to stretch them.
  const Duration margin =
      compute_median(paths, [](const Path& path) { return path.get_estimates().get_timeout_margin(); });
  const Duration max_margin = is_replica ? Duration::max() : 2 * margin + kMaxExcessMargin;
  max_rtt = is_replica ? Duration::max() : compute_median(paths, &Path::get_rtt) + kMaxExcessRtt;
  senders.clear();
  DataRate usable_rate;
  DataRate granted_rate;
  for (int path_class = 0; path_class < (is_replica ? 1 : 3); ++path_class) {
    if (senders.size() >= 3 && usable_rate > profile.get_rate() * 1.5 && granted_rate > profile.get_rate()) break;
    for (const auto& path : paths) {
      if (classify_path(*path, max_rtt, max_margin) != path_class) continue;
      senders.push_back(path.get());
      usable_rate += path->get_usable_rate();
      granted_rate += path->get_assured_rate();
    }
  }
  if (senders.empty()) return;
  rtt = {};
  shortest_rtt = Duration::max();

  for (const Path* path : senders) {
    rtt = std::max(rtt, path->get_rtt());
    shortest_rtt = std::min(shortest_rtt, path->get_rtt());
  }
  timeout_margin = margin;
  const bool has_queued_senders =
      !is_replica && 2 * std::ranges::count_if(paths, &Path::is_near_capacity) >= std::ssize(paths);
  round_duration = rtt + (has_queued_senders ? std::min(margin, kRepairMargin) : margin);
}

int FetchState::compute_request_copy_count(double failure_probability, bool is_last_round) const {
  if (!policy.request_copies) return 1;
  // The client cannot measure the uplink's loss quickly, and presumes that it equals the downlink's. Copies follow each
  // other, so one run of losses may take them all; allowing for that is worth its cost only in the last round.
  const double copy_loss = is_last_round ? rate_controller.get_run_loss() : rate_controller.get_link_loss();
  double probability = rate_controller.get_link_loss();
  int copy_count = 1;
  for (; probability > failure_probability && copy_count < kMaxRequestCopyCount; ++copy_count) probability *= copy_loss;
  return copy_count;
}

int FetchState::compute_round_count(TimePoint now, TimePoint deadline) const {
  const Duration slack = std::min<Duration>(deadline - now, 60s) - rtt - kAnswerMargin;
  return slack < 0ms ? 0 : 1 + static_cast<int>(slack / std::max<Duration>(round_duration, 1ms));
}

int FetchState::count_live_rounds() const {
  const Download& newest = downloads.back();
  return compute_round_count(newest.ingest_time + profile.get_segment_duration() + rtt, newest.deadline);
}

bool FetchState::needs_windowed_repair(const Download& download) const {
  return is_windowed && download.get_missing_count() >
                            std::max(kMaxPriorityRepairCount, profile.get_high_packet_count() / kLargeRepairDivisor);
}

Duration FetchState::get_remaining_time(const Download& download, TimePoint start_time, int repair_round_count) const {
  return download.deadline - rtt - round_duration * repair_round_count - start_time;
}

int FetchState::count_unsent_packets(TimePoint now, const Download& download) const {
  int packet_count = 0;
  for (const auto& path : paths) {
    for (const PendingJob& job : path->get_jobs()) {
      if (job.segment != download.get_segment() || job.part_index == kCommitPartIndex ||
          job.send_time <= now - path->get_backlog()) {
        continue;
      }
      packet_count += std::popcount(job.packets & make_position_mask(job.part_index, download.get_packet_count()));
    }
  }
  return packet_count;
}

bool FetchState::is_pool_saturated() const {
  return !is_replica &&
         2 * std::ranges::count_if(senders, &Path::is_saturated) >= std::max<std::ptrdiff_t>(std::ssize(senders), 1);
}

double FetchState::estimate_loss(const Path& path) const {
  const PathEstimates& estimates = path.get_estimates();
  const double recent_loss = estimates.get_recent_loss().get_loss();
  if (!policy.pooled_loss) return recent_loss;
  const double loss = estimates.get_long_term_loss().get_loss(rate_controller.get_link_loss(), kPriorPacketCount);
  // The long memory hides a jump in loss, so the recent ratio counts as far as it exceeds its own noise.
  return std::max(loss, recent_loss - 2 * estimates.get_recent_loss().get_standard_error(recent_loss));
}

bool FetchState::drop_jobs(TimePoint now, SegmentNumber segment) {
  bool has_canceled_jobs = false;
  for (const auto& path : paths) {
    std::erase_if(path->get_jobs(), [&](const PendingJob& job) {
      if (job.segment != segment) return false;
      // What a seeder leaves in a queue selects no packets, so a cancellation would only add to the load.
      if (job.send_time + (is_replica ? 0ms : path->get_backlog()) > now) {
        path->cancel_job(job);
        path->schedule_request();
        has_canceled_jobs = true;
      }
      return true;
    });
  }
  return has_canceled_jobs;
}

void FetchState::abandon_download(TimePoint now, Download& download) {
  DataRate allowed_rate;
  DataRate offered_rate;
  for (const Path* path : senders) {
    allowed_rate += path->get_allowed_rate();
    offered_rate +=
        path->is_grant_partial() || path->is_saturated() ? path->get_committed_rate() : path->get_burst_rate();
  }
  const DataRate required_rate = profile.get_rate() * kSufficientRateFactor;
  if (std::min(allowed_rate, rate_controller.get_link_rate()) < required_rate) {
    download.abandonment_reason = SkipReason::kCongestion;
  } else {
    download.abandonment_reason = offered_rate < required_rate ? SkipReason::kIncomplete : SkipReason::kLate;
  }
  download.is_abandoned = true;
  drop_jobs(now, download.get_segment());
}

void FetchState::record_outcome(TimePoint now, const Download& download) {
  if (download.planned_count == 0 || !download.has_commit()) return;
  const bool is_complete = download.has_all_parts();
  if (!is_complete && is_pool_saturated()) overload_time = now;
  if (!is_complete && download.is_backlog) return;
  // Senders that report their queues limit the rate by themselves, and release it sooner than the circuit breaker.
  const bool has_full_sender = std::ranges::any_of(paths, &Path::is_near_capacity);
  rate_controller.add_segment(now, is_complete, has_full_sender ? 0ms : timeout_margin);
  const double download_ratio = 1 + static_cast<double>(download.repeated_count) / download.get_packet_count();
  // Requests that a backlog causes are no demand: reserving for them would take the grants that other viewers lack.
  const double max_ratio = is_pool_saturated() ? request_ratio : kMaxRequestRatio;
  if (is_complete) request_ratio += (std::min(download_ratio, max_ratio) - request_ratio) / 8;
}

void FetchState::request_packets(Path& path, Download& download, int part_index, PacketMask packets,
                                 TimePoint send_time, int request_copy_count, Duration train_interval) {
  path.add_job({.segment = download.get_segment(),
                .part_index = static_cast<std::uint8_t>(part_index),
                .packets = packets,
                .send_time = send_time,
                .deadline = download.deadline,
                .train_interval = train_interval},
               request_copy_count);
  PartDownload& part = download.get_part(part_index);
  download.repeated_count += std::popcount(part.requested & packets);
  requested_count += std::popcount(packets);
  part.pending |= packets;
  part.requested |= packets;
}

}  // namespace braidcast
