#include "fetch/reliable/reliable_job_monitor.h"

#include <algorithm>
#include <bit>

#include "fetch/reliable/reliable_selection.h"

namespace braidcast {
namespace {

// From the first packet of the burst that the newest Status ends until `now`, or 0 if that is unknown. A queue delays
// that packet as much as the Status. The sender's pacing and the burst's retransmissions delay only the Status.
Duration measure_burst_duration(TimePoint now, const Path& path) {
  const Status& status = path.get_status();
  if (status.burst_job_count == 0 || status.sent_jobs.empty()) return 0ms;
  const auto job = std::ranges::find(path.get_jobs(), status.sent_jobs.front(), &PendingJob::id);
  const bool is_within_burst = job != path.get_jobs().end() && job->received != 0 && !job->is_ambiguous &&
                               std::popcount(job->packets) <= status.burst_packet_count;
  return is_within_burst ? now - job->first_arrival_time : 0ms;
}

}  // namespace

TimePoint find_due_time(const FetchState& state, const Path& path, const PendingJob& job) {
  if (job.part_index == kCommitPartIndex) return kNever;
  const TimePoint known_time = find_download(state.subscription.downloads, job.segment)->get_known_time(job.part_index);
  return std::min(std::max(known_time, job.send_time + path.get_rtt()), job.first_arrival_time);
}

TimePoint find_first_due_time(const FetchState& state, const Path& path) {
  TimePoint time = kNever;
  for (const PendingJob& job : path.get_jobs()) time = std::min(time, find_due_time(state, path, job));
  return time;
}

TimePoint ReliableJobMonitor::find_next_timeout() const {
  TimePoint timeout = kNever;
  for (const auto& path : get_state().paths) {
    for (const PendingJob& job : path->get_jobs()) timeout = std::min(timeout, job.deadline);
  }
  return timeout;
}

void ReliableJobMonitor::update_estimates(TimePoint now, std::uint64_t packet_count, Paths& paths) {
  TimePoint due_time = kNever;
  for (auto& path : paths) {
    due_time = std::min(due_time, find_first_due_time(get_state(), *path));
    if (path->is_reliable()) path->get_liveness().set_answer_delay(delivery_.get_max_stall(path->get_rtt()));
  }
  delivery_.update_rate(now, packet_count, due_time);
}

// A sample far above the path's base includes a retransmission or the wait behind one, unless all paths show it.
void ReliableJobMonitor::add_status(TimePoint now, Path& path) {
  const std::optional<Duration> rtt = path.find_rtt_sample(now);
  if (!rtt) return;
  window_.add_rtt(now, *rtt - measure_burst_duration(now, path), find_base_rtt(get_state()));
  PathEstimates& estimates = path.get_estimates();
  estimates.add_rtt(std::min(*rtt, std::max(estimates.get_base_rtt() * 5 / 4, window_.get_min_rtt())));
}

bool ReliableJobMonitor::try_finish_job(TimePoint now, Path& path, PendingJob& job, Downloads& downloads) {
  Download& download = *find_download(downloads, job.segment);
  if (job.part_index == kCommitPartIndex) return download.has_commit() || now >= job.deadline;
  job.packets &= make_position_mask(job.part_index, download.get_packet_count());
  job.received &= job.packets;
  if (job.packets == 0) return true;
  const bool is_sent = job.received == job.packets || job.sent_report_time != kNever;
  const bool is_needed = (job.packets & ~download.get_part(job.part_index).get_stored_mask()) != 0;
  if (!is_sent && is_needed && now < job.deadline) return false;
  if (!is_sent) {
    path.cancel_job(job);
    path.schedule_request();
  }
  const TimePoint due_time = find_due_time(get_state(), path, job);
  // A copy that its original has overtaken says nothing about its sender.
  if (due_time == kNever || job.spans_pause || (!is_sent && !job.is_copied)) return true;

  path.get_reputation().record_job_end(job);
  if (is_sent) {
    record_sent_job(now, path, job);
    download.sent_count += std::popcount(job.packets);
    if (job.received != 0) delivery_.add_job_delay(job.last_arrival_time - due_time);
  } else {
    delivery_.add_job_delay(now - due_time);
    path.get_liveness().record_overtaken_job(now);
  }
  return true;
}

}  // namespace braidcast
