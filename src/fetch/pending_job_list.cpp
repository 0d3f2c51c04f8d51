#include "fetch/pending_job_list.h"

#include <algorithm>
#include <bit>

namespace braidcast {
namespace {

Duration compute_job_delay(TimePoint now, TimePoint time) {
  return std::clamp<Duration>(std::chrono::round<std::chrono::milliseconds>(time - now), 0ms, 60s);
}

bool is_one_range(PacketMask packets, PacketMask next_part_packets) {
  return std::countl_one(packets) > 0 && std::countr_one(next_part_packets) > 0 &&
         std::popcount(packets) + std::popcount(next_part_packets) <= kMaxBurstPacketCount;
}

// While a job waits at the sender for the next part, it is credited with the packets of a later job that repeats it.
// They are not losses of that job.
void remove_miscredited_packets(std::vector<PendingJob>& jobs) {
  for (const PendingJob& waiting_job : jobs) {
    if (!waiting_job.awaits_next_part || !waiting_job.is_ambiguous || waiting_job.sent_report_time != kNever) continue;
    for (PendingJob& job : jobs) {
      if (job.sent_report_time != kNever && job.segment == waiting_job.segment &&
          job.part_index == waiting_job.part_index)
        job.packets &= job.received | ~waiting_job.received;
    }
  }
}

}  // namespace

bool PendingJobList::is_full() const {
  // Every request repeats all unacknowledged jobs, so they must fit in one.
  return jobs_.size() >= kMaxRequestJobCount &&
         (jobs_.size() >= kMaxPendingJobCount ||
          std::ranges::count(jobs_, false, &PendingJob::is_acknowledged) >= kMaxRequestJobCount);
}

void PendingJobList::reset_ids() {
  silent_job_.reset();
  next_job_id_ = 0;
  canceled_jobs_.clear();
}

void PendingJobList::add_job(PendingJob job, std::uint32_t request_sequence) {
  job.id = next_job_id_++;
  job.request_sequence = request_sequence;
  for (PendingJob& other : jobs_) {
    if (other.segment == job.segment && other.part_index == job.part_index &&
        (other.packets & ~other.received & job.packets) != 0)
      other.is_ambiguous = job.is_ambiguous = true;
  }
  if (!jobs_.empty() && jobs_.back().segment == job.segment && jobs_.back().part_index + 1 == job.part_index &&
      jobs_.back().send_time == job.send_time)
    jobs_.back().awaits_next_part = is_one_range(jobs_.back().packets, job.packets);
  jobs_.push_back(job);
}

void PendingJobList::add_cancellation(JobId id, std::uint32_t request_sequence) {
  if (canceled_jobs_.size() >= kMaxRequestJobCount) return;
  canceled_jobs_.push_back(id);
  cancellation_sequence_ = request_sequence;
}

void PendingJobList::fill_request(TimePoint now, Duration transit_time, Request& request) {
  request.canceled_jobs = canceled_jobs_;
  for (PendingJob& job : jobs_) {
    if (job.is_acknowledged) continue;
    if (job.repeat_time <= job.send_time) job.repeat_time = now;
    if (request.timing && job.train_interval > 0us) request.timing->train_interval = job.train_interval;
    request.jobs.push_back({.id = job.id,
                            .segment = job.segment,
                            .part_index = job.part_index,
                            .packets = job.packets,
                            .send_delay = compute_job_delay(now, job.send_time),
                            .deadline_delay = compute_job_delay(now, job.deadline - transit_time),
                            .is_train = job.train_interval > 0us,
                            .priority = job.priority});
  }
}

PendingJob* PendingJobList::record_packet(TimePoint now, const PacketHeader& header) {
  const PacketMask packet = PacketMask{1} << header.packet_index;
  if (silent_job_ && silent_job_->segment == header.segment && silent_job_->part_index == header.part_index &&
      (silent_job_->packets & packet) != 0) {
    silent_job_.reset();
  }
  for (PendingJob& job : jobs_) {
    if (job.segment != header.segment || job.part_index != header.part_index) continue;
    if ((job.packets & ~job.received & packet) == 0) continue;
    job.received |= packet;
    job.first_arrival_time = std::min(job.first_arrival_time, now);
    job.last_arrival_time = now;
    std::shift_right(arrival_times_.begin(), arrival_times_.end(), 1);
    arrival_times_.front() = now;
    return &job;
  }
  return nullptr;
}

bool PendingJobList::acknowledge_jobs(const Status& status, const ClientConnection& connection) {
  if (status.request_sequence >= cancellation_sequence_) canceled_jobs_.clear();
  for (PendingJob& job : jobs_) {
    if (job.is_acknowledged || job.request_sequence > status.request_sequence) continue;
    job.is_acknowledged = true;
    // If the first requests that carried the job were lost, it is sent no earlier than the first that arrived.
    const std::uint64_t received_mask = std::uint64_t{status.request_mask} << 1 | 1;
    const int carrier_count = static_cast<int>(std::min(status.request_sequence - job.request_sequence, 32U)) + 1;
    const auto first_age = std::bit_width(received_mask & make_prefix_mask(carrier_count)) - 1;
    const auto request_time = connection.find_request_time(status.request_sequence - first_age);
    job.send_time = std::max(job.send_time, request_time.value_or(kDistantPast));
  }
  return std::ranges::all_of(jobs_, &PendingJob::is_acknowledged);
}

void PendingJobList::record_sent_jobs(TimePoint now, const Status& status, PathEstimates& estimates) {
  PendingJob* first_job = nullptr;
  int preceding_count = status.burst_packet_count;
  for (std::size_t index = 0; index < status.sent_jobs.size(); ++index) {
    const auto job = std::ranges::find(jobs_, status.sent_jobs[index], &PendingJob::id);
    if (silent_job_ && silent_job_->id == status.sent_jobs[index]) {
      const int packet_count = std::popcount(silent_job_->packets);
      estimates.add_packets(now, packet_count, packet_count);
      silent_job_.reset();
    }
    if (job == jobs_.end()) continue;
    job->sent_report_time = std::min(job->sent_report_time, now);
    if (index >= status.burst_job_count || job->packets == 0) continue;
    preceding_count -= std::popcount(job->packets);
    job->burst_offset = std::max(preceding_count, 0);
    first_job = &*job;
  }
  if (first_job != nullptr) remove_miscredited_packets(jobs_);
  if (first_job == nullptr || preceding_count > 0 || first_job->received == 0 || first_job->spans_pause) return;
  // One sample that is too low would pass for the base delay, and all later ones for a standing queue.
  if (first_job->is_ambiguous) return;
  // The send time in the Status is that of the last burst, if the job was split or is a train.
  first_job->is_split = preceding_count < 0;
  const std::optional<TimePoint> arrival_time =
      preceding_count == 0 ? first_job->first_arrival_time : measure_last_burst(*first_job, status, -preceding_count);
  if (!arrival_time) return;
  const auto arrival_time_us = static_cast<std::uint32_t>(arrival_time->time_since_epoch().count());
  first_job->queue_delay = estimates.add_one_way_delay(now, arrival_time_us - status.send_time_us);
}

std::optional<TimePoint> PendingJobList::measure_last_burst(PendingJob& job, const Status& status,
                                                            int earlier_count) const {
  const PacketMask packets = job.packets & ~select_lowest_packets(job.packets, earlier_count);
  const int packet_count = status.burst_packet_count;
  if (packet_count == 0 || (packets & ~job.received) != 0 || status.burst_job_count > 1) return std::nullopt;
  if (packet_count >= kArrivalTimeCount) {
    const Duration duration = std::max(arrival_times_.front() - arrival_times_.back(), Duration{1});
    job.last_burst_rate = kMaxIpPacketSize * (kArrivalTimeCount - 1) / duration;
  }
  return packet_count <= kArrivalTimeCount ? std::optional(arrival_times_[packet_count - 1]) : std::nullopt;
}

}  // namespace braidcast
