#include "fetch/viewer_job_monitor.h"

#include <algorithm>
#include <bit>

#include "fetch/outage_detector.h"
#include "fetch/pool_delay.h"
#include "fetch/request_repetition.h"
#include "fetch/schedule/message_limit.h"
#include "fetch/schedule/repair_policy.h"

namespace braidcast {
namespace {

constexpr int kRepeatedJobRoundCount = 6;     // With fewer left, the time is worth more than the duplicates.
constexpr Duration kCpuBacklogError = 150ms;  // A sender that lacks CPU time reports the mean of its viewers' backlogs.
constexpr Duration kSenderBurstDuration = 5ms;   // What a sender's cap lets leave back to back.
constexpr Duration kRepairQueueTimeout = 100ms;  // For the wait in the socket of a sender that lacks CPU time.
constexpr int kConclusiveRoundCount = 4;
constexpr double kConclusiveProbability = 0.002;  // That random loss takes a whole job and its Status.
constexpr int kMinLostBurstSize = 4;
constexpr double kHeavyLoss = 0.15;
// A full seeder's delay counts against it only once the other senders have had capacity to replace it for this long.
constexpr Duration kShortageWindow = 1s;
// While no sender is heard, none would serve a job sooner than the one that has it.
constexpr Duration kPoolStallTimeout = 1200ms;

// The sender of an overdue job may have failed, so another one is polled too.
void poll_two_senders(Path& path, Paths& paths) {
  const auto get_priority = [&](const auto& other) {
    return std::pair(other.get() != &path, other->get_last_receive_time());
  };
  for (Path* polled : {&path, std::ranges::max_element(paths, {}, get_priority)->get()}) {
    if (polled->get_unanswered_time() == kNever) polled->get_liveness().schedule_poll();
  }
}

}  // namespace

TimePoint ViewerJobMonitor::probe_link_queue(TimePoint now, Paths& paths) const {
  TimePoint next_time = kNever;
  for (auto& path : paths) {
    const TimePoint silence_time = link_.get_queue().get_arrival_time() + path->get_estimates().get_timeout_margin();
    for (const PendingJob& job : path->get_jobs()) {
      if (!get_state().is_queued_on_link(*path, job)) continue;
      const Download& download = *find_download(get_state().subscription.downloads, job.segment);
      const TimePoint poll_time = std::max(compute_overdue_time(*path, job, download), silence_time);
      if (now < poll_time) {
        next_time = std::min(next_time, poll_time);
      } else {
        poll_two_senders(*path, paths);
      }
    }
  }
  return next_time;
}

TimePoint ViewerJobMonitor::compute_min_timeout(const Path& path, const PendingJob& job,
                                                TimePoint expected_time) const {
  const FetchState& state = get_state();
  if (state.pool_delay > 0ms && (precedes_queue(job) || is_small_and_urgent(path, job)))
    return expected_time + kRepairQueueTimeout;
  // The viewer has since given up most of its grant, and a saturated sender serves nothing beyond that.
  if (state.pool_delay > 0ms && state.policy.grants && path.is_saturated() &&
      path.get_grant().get_desired_rate() * (job.deadline - job.send_time) <
          kMaxIpPacketSize * std::popcount(job.packets))
    return kDistantPast;
  TimePoint timeout = kDistantPast;
  // A job counts as queued until a Status shows that its request was lost.
  if (job.is_acknowledged || path.get_last_receive_time() < job.send_time + path.get_rtt()) {
    const TimePoint notice_timeout =
        job.is_acknowledged ? kNever : expected_time + path.get_backlog() + kFirstNoticeTimeout;
    timeout = std::min(compute_queue_timeout(path, job, expected_time), notice_timeout);
  }
  // If its first request was lost, the repetition is answered sooner than another sender could, which would duplicate
  // it.
  if (!job.is_acknowledged && job.received == 0 && job.repeat_time > job.send_time) {
    const Duration margin = path.get_estimates().get_timeout_margin();
    const TimePoint answer_time = job.repeat_time + get_expected_rtt(path) + margin;
    const bool costs_round = state.compute_round_count(answer_time + kTimerMargin, job.deadline) <
                             state.compute_round_count(expected_time + margin, job.deadline);
    if (state.compute_round_count(job.repeat_time, job.deadline) >= kRepeatedJobRoundCount ||
        (!costs_round && needs_fewer_messages(state)))
      timeout = std::max(timeout, answer_time);
  }
  const auto is_much_faster = [&](const Path* other) {
    return other->get_backlog() + kMaxBacklogDifference < path.get_backlog();
  };
  if (state.pool_delay > 0ms && job.received == 0 &&
      2 * std::ranges::count_if(state.senders, is_much_faster) <= std::ssize(state.senders)) {
    const Duration backlog = path.get_backlog() + (path.is_saturated() ? kCpuBacklogError : 0ms);
    const TimePoint latest_time =
        std::max(job.deadline - state.round_duration * kQueuedJobRoundCount, expected_time + backlog);
    // A job that moved would wait again from the start, so it stays at a sender that has it and is still heard.
    const TimePoint wait_start_time =
        job.is_acknowledged ? std::max(expected_time, path.get_last_receive_time()) : expected_time;
    timeout = std::max(timeout, std::min(wait_start_time + state.pool_delay, latest_time));
    const auto is_heard = [&](const auto& other) { return other->get_last_receive_time() > expected_time; };
    if (std::ranges::none_of(state.paths, is_heard)) return std::max(timeout, expected_time + kPoolStallTimeout);
    // A backlog does not delay a new connection's first Status. Its offer may be from before the seeder failed.
    if (!path.is_open() && !path.get_grant().was_granted()) timeout = std::min(timeout, expected_time + kPollTimeout);
  }
  return timeout;
}

void ViewerJobMonitor::record_sent_job(TimePoint now, Path& path, const PendingJob& job) {
  JobMonitor::record_sent_job(now, path, job);
  const int packet_count = std::popcount(job.packets);
  BurstSample sample{job.send_time, job.packets, job.received, job.burst_offset, job.queue_delay};
  const int received_count = std::popcount(job.received);
  sample.is_train = job.train_interval > 0us;
  sample.has_status = job.sent_report_time < job.last_arrival_time + kReorderingWindow;
  DataRate arrival_rate = job.last_burst_rate;
  // An overflow takes the Status that tells whether the sender split the burst.
  const bool is_whole =
      job.queue_delay ? !job.is_split : path.get_packet_interval() * packet_count < kSenderBurstDuration;
  sample.is_split = !is_whole;
  if (is_whole && !job.is_ambiguous && received_count >= BurstSizer::kMinBurstSize) {
    const Duration duration = std::max(job.last_arrival_time - job.first_arrival_time, Duration{1});
    arrival_rate = kMaxIpPacketSize * (received_count - 1) / duration;
  }
  if (arrival_rate > DataRate{}) {
    const bool is_home_rate = arrival_rate < path.get_upload_cap() * kMeasurableCapFraction;
    sample.arrival_rate = is_home_rate ? arrival_rate : kUnlimitedRate;
  }
  // Only a fast burst of a sender that lacks CPU time says anything about the home link. A late host reads it at once.
  if (const bool is_host_late = get_state().host.is_saturated(); is_host_late || has_cpu_backlog(path)) {
    if (is_host_late || sample.arrival_rate < get_state().subscription.profile.get_rate() * 2)
      sample.arrival_rate.reset();
    sample.queue_delay.reset();
    sample.is_split = false;
  }
  link_.add_burst(now, path, sample);
}

void ViewerJobMonitor::record_late_job(TimePoint now, Path& path, const PendingJob& job) {
  // A full queue drops small bursts whole. Under heavy loss that is likelier than a dead sender or a lost request.
  if (!path.is_near_capacity() && std::popcount(job.packets) < 2 * kSuspicionPacketCount &&
      link_.get_loss() > kHeavyLoss)
    link_.add_burst(now, path, {.send_time = job.send_time, .requested = job.packets});
  if (!path.is_near_capacity() || now - shortage_time_ >= kShortageWindow) JobMonitor::record_late_job(now, path, job);
}

void ViewerJobMonitor::record_silent_job(TimePoint now, Path& path, const PendingJob& job) {
  // Random loss takes small jobs whole, and the larger ones already measure it.
  if (job.received == 0 && std::popcount(job.packets) >= kMinLostBurstSize) path.record_silent_job(job);
  if (job.is_acknowledged || !get_state().policy.fast_failover) return JobMonitor::record_silent_job(now, path, job);
  // A request is far likelier to be lost than all packets of a burst, and a poll shows which it was. Near the deadline,
  // the request was sent often enough, and there is no time for the poll.
  const int request_count =
      path.has_connection() ? static_cast<int>(path.get_connection()->get_next_sequence() - job.request_sequence) : 1;
  const bool is_conclusive =
      (!needs_fewer_messages(get_state()) || std::pow(link_.get_loss(), request_count) < kConclusiveProbability) &&
      get_state().compute_round_count(job.send_time, job.deadline) <= kConclusiveRoundCount &&
      std::pow(link_.get_loss(), std::popcount(job.packets) + 1) < kConclusiveProbability;
  return is_conclusive ? path.get_liveness().mark_suspected() : path.get_liveness().record_lost_request(job);
}

}  // namespace braidcast
