#include "fetch/reliable/copy_policy.h"

#include <algorithm>
#include <bit>

#include "fetch/reliable/reliable_job_monitor.h"
#include "fetch/reliable/reliable_selection.h"

namespace braidcast {
namespace {

// A job waits for this fraction of its time, unless the copy would then have fewer than this many mean job durations.
constexpr double kMaxWaitFraction = 0.4;
constexpr double kCopyDurationCount = 2.8;
// However near its deadline, it waits for this multiple of the mean delay, and a margin. Below 1, most jobs of a lossy
// and distant link get a copy, which lengthens the delay of all.
constexpr double kMinWaitDelayFactor = 1.2;
constexpr Duration kMinWaitMargin = 100ms;
constexpr double kMinQueuedWaitDelayFactor = 1.5;  // Replaces that multiple while the link's queue causes the delay.
constexpr int kLastCopyDurationCount = 3;          // With fewer mean job durations left, no further copy could follow.
// Of the stream. If more is late, the connections are too slow, and copies would keep them so.
constexpr Duration kMaxCopiedDuration = 500ms;
constexpr int kPresumedPartCount = 2;
// Retransmissions at 10% loss delay the mean job by less.
constexpr int kMaxLossDelayRttCount = 3;
constexpr Duration kMaxLossDelayMargin = 50ms;

// From a request until its last packet, on average.
Duration compute_job_duration(const FetchState& state) { return state.shortest_rtt + state.delivery.get_mean_delay(); }

// Whether jobs are late because of the link's queue, which copies would lengthen.
bool is_queueing(const FetchState& state) {
  const Duration rtt = find_base_rtt(state);
  // Delays count from the round trip, which includes a standing queue.
  const Duration delay = state.delivery.get_mean_delay() + std::max<Duration>(state.window.get_min_rtt() - rtt, 0ms);
  return state.window.is_link_limited() || delay > kMaxLossDelayRttCount * rtt + kMaxLossDelayMargin;
}

// The only evidence of a part may be in the connection that has stalled, so the next parts are presumed to exist.
TimePoint predict_due_time(const FetchState& state, const Path& path, const PendingJob& job) {
  const Download& download = *find_download(state.subscription.downloads, job.segment);
  const int known_count = download.get_known_part_count();
  if (known_count == 0 || job.part_index < known_count || job.part_index >= known_count + kPresumedPartCount)
    return kNever;
  const Duration part_interval = kMaxIpPacketSize * kPacketsPerPart / state.subscription.profile.get_rate();
  return std::max(download.get_known_time(known_count - 1) + part_interval * (job.part_index + 1 - known_count),
                  job.send_time + path.get_rtt());
}

}  // namespace

TimePoint compute_copy_time(const FetchState& state, const Path& path, const PendingJob& job) {
  if (job.is_copied || job.part_index == kCommitPartIndex) return kNever;
  const TimePoint due_time = std::min(find_due_time(state, path, job), predict_due_time(state, path, job));
  if (due_time == kNever) return kNever;
  // A sender's own queue is no stall of the connection, and the job would wait as long at another sender.
  const TimePoint start_time = due_time + path.get_backlog() + state.pool_delay;
  const TimePoint silence_time = std::max(start_time, path.get_last_receive_time());
  const Duration time_left = job.deadline - start_time;
  const Duration max_wait = std::min(scale_duration(time_left - path.get_rtt(), kMaxWaitFraction),
                                     time_left - scale_duration(compute_job_duration(state), kCopyDurationCount));
  const double min_wait_factor = is_queueing(state) ? kMinQueuedWaitDelayFactor : kMinWaitDelayFactor;
  const Duration min_wait = scale_duration(state.delivery.get_mean_delay(), min_wait_factor) + kMinWaitMargin;
  // In a queue, a copy would only delay a connection that makes progress.
  const TimePoint copy_time = std::min(silence_time + state.delivery.get_max_stall(path.get_rtt()),
                                       (is_queueing(state) ? silence_time : start_time) + std::max(max_wait, min_wait));
  return copy_time + path.get_rtt() < job.deadline ? copy_time : kNever;
}

int count_copies(TimePoint now, const FetchState& state, const PendingJob& job) {
  int copied_count = 0;
  for (const auto& path : state.paths) {
    for (const PendingJob& other : path->get_jobs())
      copied_count += other.is_copied ? std::popcount(find_needed_packets(state, other)) : 0;
  }
  if (kMaxIpPacketSize * copied_count > state.subscription.profile.get_rate() * kMaxCopiedDuration) return 0;
  // A queue beyond the window explains the delay, and the copy would wait in it too.
  if (count_outstanding_packets(now, state) > 2 * compute_window_size(now, state)) return 0;
  const bool is_last_copy = job.deadline - now < compute_job_duration(state) * kLastCopyDurationCount;
  return is_last_copy && !is_queueing(state) ? 2 : 1;
}

PacketMask find_needed_packets(const FetchState& state, const PendingJob& job) {
  const Download& download = *find_download(state.subscription.downloads, job.segment);
  return job.packets & ~download.get_parts()[job.part_index].get_stored_mask();
}

}  // namespace braidcast
