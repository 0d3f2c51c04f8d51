#include "fetch/path.h"

#include <algorithm>
#include <bit>

namespace braidcast {
namespace {

// A change of the desired rate below this ratio is not sent, so that the sender's answer stays comparable.
constexpr double kRateTolerance = 0.03;
constexpr double kUrgentRateChange = 0.15;
// Above this, the failover traffic of one other sender can exceed a sender's spare capacity.
constexpr double kQueueingUtilization = 0.85;

Duration compute_job_delay(TimePoint now, TimePoint time) {
  return std::clamp<Duration>(std::chrono::round<std::chrono::milliseconds>(time - now), 0ms, 60s);
}

bool is_one_range(PacketMask packets, PacketMask next_part_packets) {
  return std::countl_one(packets) > 0 && std::countr_one(next_part_packets) > 0 &&
         std::popcount(packets) + std::popcount(next_part_packets) <= kMaxBurstPacketCount;
}

}  // namespace

Path::Path(TimePoint now, PathId id, const Endpoint& endpoint, bool is_origin, const RequestBudget& budget,
           const PollIntervals& poll_intervals)
    : endpoint_(endpoint),
      id_(id),
      is_origin_(is_origin),
      last_receive_time_(now),
      creation_time_(now),
      budget_(budget),
      rate_budget_(budget),
      poll_intervals_(poll_intervals) {}

std::uint64_t Path::get_announced_parts(SegmentNumber segment) const {
  if (announces_segment(segment)) return UINT64_MAX;
  if (!status_.holdings) return 0;
  const auto* partial = std::ranges::find(status_.holdings->partial, segment, &Holdings::Partial::segment);
  return partial == status_.holdings->partial.end() ? 0 : partial->part_mask;
}

bool Path::holds_part(SegmentNumber segment, int part_index) const {
  if (!status_.holdings) return true;
  const bool is_from_origin = is_origin_ && segment >= status_.clock.epoch;
  if (part_index == kCommitPartIndex) return is_from_origin || announces_segment(segment);
  return (is_from_origin && segment >= status_.edge.segment) || (get_announced_parts(segment) >> part_index & 1) != 0;
}

bool Path::is_full() const { return is_saturated() || status_.load.utilization > kQueueingUtilization; }

bool Path::has_urgent_rate_change() const {
  return is_open() && is_near_capacity() &&
         std::abs((desired_rate_ - requested_rate_) / requested_rate_) > kUrgentRateChange;
}

DataRate Path::get_request_limit() const { return std::min(burst_rate_, allowed_rate_ / RequestBudget::kEfficiency); }

DataRate Path::get_usable_rate() const { return get_request_limit() * RequestBudget::kEfficiency; }

int Path::get_available_count(TimePoint send_time, double share) const {
  // Every request repeats all unacknowledged jobs, so they must fit in one.
  const bool is_full = jobs_.size() >= kMaxRequestJobCount &&
                       (jobs_.size() >= kMaxPendingJobCount ||
                        std::ranges::count(jobs_, false, &PendingJob::is_acknowledged) >= kMaxRequestJobCount);
  if (!connection_ || is_full) return 0;
  return std::min(budget_.get_available_count(send_time, upload_cap_),
                  rate_budget_.get_available_count(send_time, get_request_limit() * share));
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
  canceled_jobs_.push_back(job.id);
  cancellation_sequence_ = connection_->get_next_sequence();
}

void Path::open_connection(TimePoint now, const Ticket& ticket, const Credential& credential) {
  connection_.emplace(ticket, credential);
  estimates_.add_rtt(ticket.rtt);
  upload_cap_ = ticket.upload_cap;
  // Provisional, for the jobs of the opening request.
  committed_rate_ = std::min(desired_rate_, ticket.available_rate);
  burst_rate_ = ticket.available_rate;
  status_.holdings.reset();
  status_.load = ticket.load;
  next_job_id_ = 0;
  canceled_jobs_.clear();
  rate_sequence_ = 0;
  was_granted_ = false;
  // A sender that welcomes and then resets every connection must not count as answering.
  if (!has_failed_opening_) record_receipt(now);
  request_copy_count_ = 2;
}

void Path::record_receipt(TimePoint now) {
  last_receive_time_ = now;
  unanswered_time_ = kNever;
  silent_packet_count_ = 0;
  lost_request_sequence_ = 0;
  is_suspected_ = false;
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

void Path::record_job_end(const PendingJob& job) {
  const bool has_failed = 3 * std::popcount(job.packets & ~job.received) >= std::popcount(job.packets);
  failed_job_ratio_ += ((has_failed ? 1.0F : 0.0F) - failed_job_ratio_) / 4;
}

bool Path::receive_status(TimePoint now, ByteView payload) {
  std::optional<Status> status = connection_ ? connection_->accept_status(payload) : std::nullopt;
  if (!status) return false;
  if (!status->holdings) status->holdings = std::move(status_.holdings);
  if (status->omits_edge) status->edge = status_.edge;
  status_ = std::move(*status);
  record_receipt(now);
  committed_rate_ = std::min(status_.committed_rate, upload_cap_);
  was_granted_ = was_granted_ || committed_rate_ > DataRate{};
  burst_rate_ = std::min(status_.burst_rate, upload_cap_);
  if (status_.request_sequence >= rate_sequence_) {
    is_grant_partial_ = committed_rate_ < requested_rate_ * (1 - kRateTolerance);
  }
  if (status_.request_sequence >= cancellation_sequence_) canceled_jobs_.clear();
  if (const std::optional<TimePoint> request_time = find_answered_request_time()) {
    acknowledged_request_time_ = *request_time;
    status_.request_age = std::min(status_.request_age, now - *request_time);
    if (*request_time >= resume_time_) estimates_.add_rtt(now - *request_time - status_.request_age);
  }
  if (jobs_.empty()) estimates_.decay_lateness();
  estimates_.add_acknowledgment(status_.request_sequence, status_.request_mask);
  acknowledge_jobs(now);
  record_sent_jobs(now);
  return true;
}

std::optional<TimePoint> Path::find_answered_request_time() const {
  return connection_ ? connection_->find_request_time(status_.request_sequence) : std::nullopt;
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

void Path::receive_challenge(TimePoint now, ByteView payload) {
  if (!connection_ || !connection_->accept_challenge(payload)) return;
  unanswered_time_ = now;
  request_copy_count_ = 2;
}

void Path::receive_reset(ByteView payload) {
  if (!connection_ || !connection_->is_reset(payload)) return;
  has_failed_opening_ = !is_open();
  connection_.reset();
  committed_rate_ = burst_rate_ = {};
  if (!has_failed_opening_) last_send_time_ = kDistantPast;
}

void Path::add_corrupt_packet(TimePoint now) {
  is_corrupt_ = !is_last_resort_;
  last_corruption_time_ = now;
}

void Path::restart_polls(TimePoint now) {
  overdue_count_ = 0;
  if (unanswered_time_ == kNever) return;
  unanswered_time_ = now;
  needs_poll_ = true;
}

void Path::record_pause(TimePoint now) {
  resume_time_ = now;
  if (unanswered_time_ != kNever) unanswered_time_ = now;
  for (PendingJob& job : jobs_) job.spans_pause = true;
}

TimePoint Path::get_poll_time() const {
  if (needs_poll_) return kDistantPast;
  if (unanswered_time_ != kNever) {
    return last_send_time_ +
           std::clamp(scale_duration(last_send_time_ - unanswered_time_, poll_intervals_.silence_fraction),
                      poll_intervals_.min_retry, poll_intervals_.max_retry) +
           (is_suspected_ ? 0ms : scale_duration(get_rtt(), poll_intervals_.silence_fraction));
  }
  if (is_suspected_ || !is_open()) return kDistantPast;
  // The sender closes an idle connection, so a request that it has not acknowledged does not count.
  const TimePoint unconfirmed_time =
      acknowledged_request_time_ + poll_intervals_.keep_alive + get_rtt() + poll_intervals_.max_retry;
  return std::min(last_send_time_ + (is_lagging_ ? poll_intervals_.max_retry : poll_intervals_.keep_alive),
                  std::max(unconfirmed_time, last_send_time_ + poll_intervals_.min_retry));
}

TimePoint Path::get_next_send_time() const {
  return connection_ && request_copy_count_ > 0 ? kDistantPast : get_poll_time();
}

void Path::send_message(TimePoint now, const ClientState& state, const Handshaker& handshaker, NodeOutput& output) {
  const bool is_poll = unanswered_time_ != kNever || now >= get_poll_time();
  if (is_poll) unanswered_time_ = std::min(unanswered_time_, now);
  last_send_time_ = now;
  needs_poll_ = false;
  if (!connection_) {
    handshaker.send_hello(now, endpoint_, 0, state.is_playing);
    return;
  }
  if (rate_sequence_ == 0 || std::abs((desired_rate_ - requested_rate_) / requested_rate_) > kRateTolerance) {
    requested_rate_ = desired_rate_;
    rate_sequence_ = connection_->get_next_sequence();
  }
  has_announcements_ = state.needs_announcements;
  Request request{.desired_rate = requested_rate_,
                  .pacing_rate = state.pacing_rate,
                  .needs_status = is_poll,
                  .needs_announcements = state.needs_announcements,
                  .is_playing = state.is_playing,
                  .report = state.report,
                  .canceled_jobs = canceled_jobs_,
                  .known_segment = state.known_segment,
                  .session_age = handshaker.get_session_age(now)};
  // The sender counts from the request's arrival, and a packet sent within the last round trip would be late.
  const Duration transit_time = state.is_playing ? get_rtt() * 3 / 4 : 0ms;
  if (state.has_exact_timing)
    request.timing = RequestTiming{.origin_time_us = estimates_.predict_request_arrival_us(now)};
  for (const PendingJob& job : jobs_) {
    if (job.is_acknowledged) continue;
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
  const int copy_count = state.has_exact_timing ? 1 : std::max(request_copy_count_, 1);
  for (int copy_index = 0; copy_index < copy_count; ++copy_index) {
    connection_->send_request(now, request, output);
    request.report.played_count = request.report.skipped_count = 0;
  }
  request_copy_count_ = std::max(request_copy_count_ - copy_count, 0);
}

}  // namespace braidcast
