#include "fetch/path.h"

#include <algorithm>

namespace braidcast {
namespace {

// Above this, the failover traffic of one other sender can exceed a sender's spare capacity.
constexpr double kQueueingUtilization = 0.85;

Duration compute_job_delay(TimePoint now, TimePoint time) {
  return std::clamp<Duration>(std::chrono::round<std::chrono::milliseconds>(time - now), 0ms, 60s);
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

bool Path::has_urgent_rate_change() const { return is_open() && is_near_capacity() && grant_.has_large_change(); }

DataRate Path::get_request_limit() const {
  return std::min(grant_.get_burst_rate(), allowed_rate_ / RequestBudget::kEfficiency);
}

DataRate Path::get_usable_rate() const { return get_request_limit() * RequestBudget::kEfficiency; }

void Path::open_connection(TimePoint now, const Ticket& ticket, const Credential& credential) {
  connection_.emplace(ticket, credential);
  estimates_.add_rtt(ticket.rtt);
  upload_cap_ = ticket.upload_cap;
  grant_.reset_rates(ticket.available_rate);
  status_.holdings.reset();
  status_.load = ticket.load;
  next_job_id_ = 0;
  canceled_jobs_.clear();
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

bool Path::receive_status(TimePoint now, ByteView payload) {
  std::optional<Status> status = connection_ ? connection_->accept_status(payload) : std::nullopt;
  if (!status) return false;
  if (!status->holdings) status->holdings = std::move(status_.holdings);
  if (status->omits_edge) status->edge = status_.edge;
  status_ = std::move(*status);
  record_receipt(now);
  grant_.receive_status(status_, upload_cap_);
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

void Path::receive_challenge(TimePoint now, ByteView payload) {
  if (!connection_ || !connection_->accept_challenge(payload)) return;
  unanswered_time_ = now;
  request_copy_count_ = 2;
}

void Path::receive_reset(ByteView payload) {
  if (!connection_ || !connection_->is_reset(payload)) return;
  has_failed_opening_ = !is_open();
  connection_.reset();
  grant_.reset_rates({});
  if (!has_failed_opening_) last_send_time_ = kDistantPast;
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
  has_announcements_ = state.needs_announcements;
  Request request{.desired_rate = grant_.update_requested_rate(connection_->get_next_sequence()),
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
  const int copy_count = state.has_exact_timing ? 1 : std::max(request_copy_count_, 1);
  for (int copy_index = 0; copy_index < copy_count; ++copy_index) {
    connection_->send_request(now, request, output);
    request.report.played_count = request.report.skipped_count = 0;
  }
  request_copy_count_ = std::max(request_copy_count_ - copy_count, 0);
}

}  // namespace braidcast
