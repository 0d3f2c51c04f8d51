#include "fetch/request_repetition.h"

#include <algorithm>
#include <bit>

namespace braidcast {
namespace {

constexpr Duration kAnswerMargin = 120ms;  // For the wait in the sender's socket, and the error of its backlog.
constexpr int kRepeatedRequestRoundCount = 3;

// How long `job` waits in the queue of `path` if it is due at `due_time`.
Duration predict_queue_delay(const Path& path, const PendingJob& job, TimePoint due_time) {
  if (precedes_queue(job)) return 0ms;
  const Duration remaining_time = job.deadline - due_time - path.get_rtt() * 3 / 4;
  return std::max<Duration>(path.get_backlog() - std::max<Duration>(kUrgencyHorizon - remaining_time, 0ms), 0ms);
}

}  // namespace

bool precedes_queue(const PendingJob& job) {
  return job.may_arrive_late && std::popcount(job.packets) <= kMaxRepairPacketCount;
}

bool is_small_and_urgent(const Path& path, const PendingJob& job) {
  return std::popcount(job.packets) <= kMaxRepairPacketCount && path.get_backlog() > kMinBacklog &&
         predict_queue_delay(path, job, job.send_time) == 0ms;
}

TimePoint compute_repetition_time(const FetchState& state, const Path& path) {
  // Polls repeat the jobs of a sender that owes an answer.
  if (state.pool_delay == 0ms || !path.has_connection() || path.get_unanswered_time() != kNever) return kNever;
  TimePoint repetition_time = kNever;
  for (const PendingJob& job : path.get_jobs()) {
    if (job.is_acknowledged || job.received != 0 || job.part_index == kCommitPartIndex) continue;
    const TimePoint known_time =
        find_download(state.subscription.downloads, job.segment)->get_known_time(job.part_index);
    if (known_time == kNever) continue;
    const TimePoint due_time = std::max({path.get_last_send_time(), job.send_time, known_time - path.get_rtt()});
    const TimePoint answer_time = due_time + path.get_rtt() + kAnswerMargin;
    TimePoint time = answer_time + predict_queue_delay(path, job, due_time);
    // The reported backlog may be outdated, so waiting for it must not take a lost request's last rounds.
    const TimePoint latest_time = job.deadline - state.round_duration * kRepeatedRequestRoundCount;
    if (answer_time <= latest_time) time = std::min(time, latest_time);
    if (time + path.get_rtt() < job.deadline) repetition_time = std::min(repetition_time, time);
  }
  return repetition_time;
}

}  // namespace braidcast
