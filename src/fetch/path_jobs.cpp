// The pending jobs of a Path: their limits, acknowledgments and arrival times.
#include <algorithm>
#include <bit>

#include "fetch/path.h"

namespace braidcast {
namespace {

constexpr int kMaxKeptPacketCount = 8;  // A repair up to this size is not worth a cancellation.

bool is_one_range(PacketMask packets, PacketMask next_part_packets) {
  return std::countl_one(packets) > 0 && std::countr_one(next_part_packets) > 0 &&
         std::popcount(packets) + std::popcount(next_part_packets) <= kMaxBurstPacketCount;
}

}  // namespace

int Path::get_available_count(TimePoint send_time) const {
  // Every request repeats all unacknowledged jobs, so they must fit in one.
  const bool is_full = jobs_.size() >= kMaxRequestJobCount &&
                       (jobs_.size() >= kMaxPendingJobCount ||
                        std::ranges::count(jobs_, false, &PendingJob::is_acknowledged) >= kMaxRequestJobCount);
  if (!connection_ || is_full) return 0;
  return std::min(budget_.get_available_count(send_time, upload_cap_),
                  rate_budget_.get_available_count(send_time, get_request_limit()));
}

void Path::add_job(PendingJob job, int request_copy_count) {
  job.id = next_job_id_++;
  job.request_sequence = connection_->get_next_sequence();
  // The sender paces background jobs, many of which are canceled unsent.
  if (!is_background(job.priority)) {
    for (RequestBudget* budget : {&budget_, &rate_budget_})
      budget->add_packets(job.send_time, std::popcount(job.packets));
  }
  for (PendingJob& other : jobs_) {
    if (other.segment == job.segment && other.part_index == job.part_index &&
        (other.packets & ~other.received & job.packets) != 0)
      other.is_ambiguous = job.is_ambiguous = true;
  }
  if (!jobs_.empty() && jobs_.back().segment == job.segment && jobs_.back().part_index + 1 == job.part_index &&
      jobs_.back().send_time == job.send_time)
    jobs_.back().awaits_next_part = is_one_range(jobs_.back().packets, job.packets);
  jobs_.push_back(job);
  request_copy_count_ = std::max(request_copy_count_, request_copy_count);
}

void Path::refund_job(const PendingJob& job) {
  rate_budget_.remove_packets(job.send_time, std::popcount(job.packets));
  refunded_count_ += std::popcount(job.packets);
}

void Path::cancel_job(const PendingJob& job) {
  if (!connection_ || canceled_jobs_.size() >= kMaxRequestJobCount) return;
  // A stalled sender answers it as soon as it continues, a round trip before it could answer a new request.
  if (job.may_arrive_late && std::popcount(job.packets) <= kMaxKeptPacketCount && !is_near_capacity() &&
      !status_.load.is_cpu_limited)
    return;
  canceled_jobs_.push_back(job.id);
  cancellation_sequence_ = connection_->get_next_sequence();
}

PendingJob* Path::record_packet(TimePoint now, const PacketHeader& header) {
  const PacketMask packet = PacketMask{1} << header.packet_index;
  for (PendingJob& job : jobs_) {
    if (job.segment != header.segment || job.part_index != header.part_index) continue;
    if ((job.packets & ~job.received & packet) == 0) continue;
    job.received |= packet;
    job.first_arrival_time = std::min(job.first_arrival_time, now);
    job.last_arrival_time = now;
    std::shift_right(arrival_times_.begin(), arrival_times_.end(), 1);
    arrival_times_.front() = now;
    record_receipt(now);
    return &job;
  }
  return nullptr;
}

void Path::acknowledge_jobs(TimePoint now) {
  for (PendingJob& job : jobs_) {
    if (job.is_acknowledged) continue;
    if (job.request_sequence > status_.request_sequence) {
      // The sender wrote this Status after the last request should have arrived, so that request was lost.
      if (now - last_send_time_ > get_rtt() + estimates_.get_timeout_margin()) request_copy_count_ = 2;
      continue;
    }
    job.is_acknowledged = true;
    // If the first requests that carried the job were lost, it is sent no earlier than the first that arrived.
    const std::uint64_t received_mask = std::uint64_t{status_.request_mask} << 1 | 1;
    const int carrier_count = static_cast<int>(std::min(status_.request_sequence - job.request_sequence, 32U)) + 1;
    const auto first_age = std::bit_width(received_mask & make_prefix_mask(carrier_count)) - 1;
    const auto request_time = connection_->find_request_time(status_.request_sequence - first_age);
    job.send_time = std::max(job.send_time, request_time.value_or(kDistantPast));
  }
}

void Path::record_sent_jobs(TimePoint now) {
  PendingJob* first_job = nullptr;
  int preceding_count = status_.burst_packet_count;
  for (std::size_t index = 0; index < status_.sent_jobs.size(); ++index) {
    const auto job = std::ranges::find(jobs_, status_.sent_jobs[index], &PendingJob::id);
    if (job == jobs_.end()) continue;
    job->sent_report_time = std::min(job->sent_report_time, now);
    if (index >= status_.burst_job_count || job->packets == 0) continue;
    preceding_count -= std::popcount(job->packets);
    job->burst_offset = std::max(preceding_count, 0);
    first_job = &*job;
  }
  if (first_job == nullptr || preceding_count > 0 || first_job->received == 0 || first_job->spans_pause) return;
  // One sample that is too low would pass for the base delay, and all later ones for a standing queue.
  if (first_job->is_ambiguous) return;
  // The send time in the Status is that of the last burst, if the job was split or is a train.
  first_job->is_split = preceding_count < 0;
  const std::optional<TimePoint> arrival_time =
      preceding_count == 0 ? first_job->first_arrival_time : measure_last_burst(*first_job, -preceding_count);
  if (!arrival_time) return;
  const auto arrival_time_us = static_cast<std::uint32_t>(arrival_time->time_since_epoch().count());
  first_job->queue_delay = estimates_.add_one_way_delay(now, arrival_time_us - status_.send_time_us);
}

std::optional<TimePoint> Path::measure_last_burst(PendingJob& job, int earlier_count) const {
  const PacketMask packets = job.packets & ~select_lowest_packets(job.packets, earlier_count);
  const int packet_count = status_.burst_packet_count;
  if (packet_count == 0 || (packets & ~job.received) != 0 || status_.burst_job_count > 1) return std::nullopt;
  if (packet_count >= kArrivalTimeCount) {
    const Duration duration = std::max(arrival_times_.front() - arrival_times_.back(), Duration{1});
    job.last_burst_rate = kMaxIpPacketSize * (kArrivalTimeCount - 1) / duration;
  }
  return packet_count <= kArrivalTimeCount ? std::optional(arrival_times_[packet_count - 1]) : std::nullopt;
}

}  // namespace braidcast
