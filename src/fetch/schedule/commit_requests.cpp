#include "fetch/schedule/commit_requests.h"

#include <algorithm>

#include "fetch/schedule/message_limit.h"
#include "fetch/schedule/repair_policy.h"

namespace braidcast {
namespace {

constexpr Duration kGracePeriod = 600ms;  // Two further senders have had a turn by then.
constexpr int kCommitRoundCount = 4;      // The grace period ends when only these are left.
constexpr int kMaxCopyCountPerSender = 3;

// Adds a commit job to each request that leaves for a sender with jobs for `download`. It waits there as long as they
// do.
void add_waiting_jobs(TimePoint now, const Download& download, const RateAllocation& senders, JobTable& jobs) {
  const auto is_for_segment = [&](const PendingJob& job) { return job.segment == download.get_segment(); };
  const auto is_for_commit = [&](const PendingJob& job) {
    return is_for_segment(job) && job.part_index == kCommitPartIndex;
  };
  for (const SenderRate& sender : senders) {
    const Path& path = *sender.path;
    if (path.get_next_send_time() <= now && std::ranges::any_of(path.get_jobs(), is_for_segment) &&
        std::ranges::none_of(path.get_jobs(), is_for_commit))
      jobs.add_commit_job(now, path, download.get_segment(), download.deadline, 1);
  }
}

}  // namespace

TimePoint request_commits(TimePoint now, const FetchState& state, const RateAllocation& senders, JobTable& jobs) {
  TimePoint next_time = kNever;
  const bool saves_messages = needs_fewer_messages(state);
  for (const Download& download : state.subscription.downloads) {
    if (download.has_commit() || download.is_abandoned || now >= download.deadline) continue;
    // No repetition could get the commit sooner than an announcement.
    if (state.subscription.is_unfinished(now, download)) {
      add_waiting_jobs(now, download, senders, jobs);
      continue;
    }
    const TimePoint expected_time =
        std::min(download.ingest_time + state.subscription.profile.get_segment_duration() + state.round_duration,
                 download.get_end_known_time());
    const TimePoint final_time = download.deadline - state.rtt - kTimerMargin;
    const TimePoint urgent_time =
        saves_messages ? final_time : download.deadline - state.round_duration * kCommitRoundCount;
    const auto add_grace_period = [&](TimePoint time) { return std::clamp(urgent_time, time, time + kGracePeriod); };
    TimePoint request_time =
        add_grace_period(std::max(expected_time, download.commit_request_time + state.round_duration));
    // A later commit shows that this one exists.
    if (download.get_segment() + 1 < state.subscription.newest_segment)
      request_time = std::min(request_time, download.commit_request_time + 2 * state.round_duration);
    // Few Statuses may follow the commit in time, so the last round does not pass unused.
    if (saves_messages && download.commit_request_count == 0 && download.get_known_part_count() > 0)
      request_time = std::min(request_time, final_time);
    if (now >= request_time) {
      const int round_count = state.compute_round_count(now, download.deadline);
      const int copy_count = std::min<int>(compute_repair_copy_count(state.link.get_loss(), round_count - 1, true),
                                           kMaxCopyCountPerSender * std::ssize(senders));
      const RequestSpread spread = spread_requests(state, round_count, copy_count, static_cast<int>(senders.size()));
      request_time = add_grace_period(now + state.round_duration);
      for (int index = 0; index < copy_count; ++index) {
        const int sender_index = download.commit_request_count % spread.sender_count;
        const Path& path = *senders[sender_index].path;
        // The job waits at the sender until the next request has arrived there.
        jobs.add_commit_job(now, path, download.get_segment(), request_time + path.get_rtt(),
                            std::min(compute_request_copy_count(state, std::max(round_count, kCommitRoundCount)),
                                     spread.get_request_copy_count(sender_index)));
      }
    }
    next_time = std::min(next_time, request_time);
  }
  return next_time;
}

}  // namespace braidcast
