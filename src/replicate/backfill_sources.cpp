#include "replicate/backfill_sources.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace braidcast {
namespace {

// What is requested beyond one round trip, so that a sender stays busy while a request is delayed or lost.
constexpr Duration kQueueDuration = 50ms;
constexpr Duration kSilenceTimeout = 200ms;  // In addition to the round trip.
constexpr int kMinWindowPacketCount = 2 * kPacketsPerPart;
// Leaves the other jobs of a request and of a connection to the live edge.
constexpr int kLiveJobCount = 6;
// A part waits for its best source instead of going to one that is this much slower. The origin has twice this credit,
// because the peers' capacity is for viewers and for the segments that the origin lacks.
constexpr Duration kMaxExtraDuration = 200ms;
// A saturated peer may have first copies to send, which this client cannot see. Its job then waits until it is overdue.
constexpr Duration kSaturatedPeerDelay = 300ms;
// Above this loss, the windows of urgent jobs shrink too.
constexpr double kCongestionLoss = 0.25;
// Loss this soon after a corrupt packet is attributed to corruption.
constexpr Duration kCorruptionDuration = 1500ms;

int count_pending_packets(const Path& path, JobPriority min_priority) {
  int packet_count = 0;
  for (const PendingJob& job : path.get_jobs()) {
    if (has_priority(job, min_priority)) packet_count += std::popcount(job.packets & ~job.received);
  }
  return packet_count;
}

// The recent loss that a link narrower than the sender's cap could explain. Corrupt packets have crossed the link.
double get_link_loss(TimePoint now, const Path& path) {
  return now - path.get_reputation().get_corruption_time() < kCorruptionDuration
             ? 0
             : path.get_estimates().get_recent_loss().get_loss();
}

}  // namespace

bool is_silent(TimePoint now, const Path& path) {
  return now - path.get_unanswered_time() >= path.get_rtt() + kSilenceTimeout;
}

bool has_priority(const PendingJob& job, JobPriority min_priority) {
  return is_background(job.priority) && job.priority <= min_priority;
}

// An overflowing link drops all priorities alike, so the windows of the lower ones shrink first: by half at 6% loss.
int compute_window_packet_count(TimePoint now, const Path& path, JobPriority priority) {
  const double delivery_ratio = 1 - get_link_loss(now, path);
  const DataSize size = path.get_upload_cap() * (path.get_rtt() + kQueueDuration);
  const double packet_count = std::clamp<double>(size / kMaxIpPacketSize, kMinWindowPacketCount, kMaxPacketCount);
  if (!is_urgent(priority)) return 1 + static_cast<int>(packet_count * std::pow(delivery_ratio, 12));
  const double share = std::pow(std::min(delivery_ratio / (1 - kCongestionLoss), 1.0), 3);
  return std::max(static_cast<int>(packet_count * share), kMinWindowPacketCount);
}

bool can_add_job(TimePoint now, const Path& path, JobPriority priority) {
  // Jobs of a low priority may wait for long, so they leave room for the others.
  const int reserved_count = kLiveJobCount * (priority == JobPriority::kSpareCopy     ? 6
                                              : priority > JobPriority::kRequiredCopy ? 3
                                                                                      : 1);
  const std::vector<PendingJob>& jobs = path.get_jobs();
  return std::ssize(jobs) < kMaxPendingJobCount - reserved_count &&
         std::ranges::count(jobs, false, &PendingJob::is_acknowledged) <
             kMaxRequestJobCount - (reserved_count + kLiveJobCount) / 2 &&
         count_pending_packets(path, priority) < compute_window_packet_count(now, path, priority);
}

// A lost share counts as that share of a second.
Duration estimate_job_duration(TimePoint now, const Path& path, JobPriority priority) {
  Duration delay = path.get_rtt();
  if (path.is_saturated() && !path.is_origin() && priority != JobPriority::kFirstCopy) delay += kSaturatedPeerDelay;
  for (const PendingJob& job : path.get_jobs()) {
    if (has_priority(job, priority)) delay = std::max(delay, now - job.send_time);
  }
  return delay + path.get_packet_interval() * (count_pending_packets(path, priority) + kPacketsPerPart) +
         from_seconds(path.get_estimates().get_recent_loss().get_loss());
}

const Path* select_source(TimePoint now, const PathList& sources, JobPriority priority) {
  const Path* best_path = nullptr;
  Duration best_duration = Duration::max();
  Duration min_duration = Duration::max();
  for (const Path* path : sources) {
    const Duration duration =
        estimate_job_duration(now, *path, priority) - (path->is_origin() ? 2 * kMaxExtraDuration : 0ms);
    min_duration = std::min(min_duration, duration);
    if (duration < best_duration && can_add_job(now, *path, priority))
      std::tie(best_path, best_duration) = std::pair{path, duration};
  }
  if (best_duration <= min_duration + kMaxExtraDuration) return best_path;
  if (priority > JobPriority::kRequiredCopy) return nullptr;
  // An idle source adds capacity however lossy it is, and its loss is measured only while it sends.
  const auto idle_source = std::ranges::find_if(sources, [&](const Path* path) {
    return count_pending_packets(*path, priority) < kMinWindowPacketCount && can_add_job(now, *path, priority);
  });
  return idle_source == sources.end() ? nullptr : *idle_source;
}

}  // namespace braidcast
