#include "fetch/path.h"

#include <algorithm>

namespace braidcast {
namespace {

// Above this, the failover traffic of one other sender can exceed a sender's spare capacity.
constexpr double kQueueingUtilization = 0.85;
// When a busy sender restarts, the Hellos of all its viewers wait in its queue, and a repetition only lengthens that.
constexpr Duration kQueuedHelloTimeout = 700ms;

constexpr int kMaxKeptPacketCount = 8;  // A repair up to this size is not worth a cancellation.

}  // namespace

Path::Path(TimePoint now, PathId id, const Endpoint& endpoint, bool is_origin, const RequestBudget& budget,
           const PollIntervals& poll_intervals)
    : endpoint_(endpoint),
      id_(id),
      is_origin_(is_origin),
      liveness_(now, poll_intervals),
      creation_time_(now),
      budget_(budget),
      rate_budget_(budget) {}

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

int Path::get_available_count(TimePoint send_time) const {
  if (!connection_ || jobs_.is_full()) return 0;
  return std::min(budget_.get_available_count(send_time, upload_cap_),
                  rate_budget_.get_available_count(send_time, get_request_limit()));
}

bool Path::is_within_upload_cap(const PendingJob& job) const {
  return std::popcount(job.packets) <= budget_.get_available_count(job.send_time, upload_cap_);
}

void Path::add_job(const PendingJob& job, int request_copy_count) {
  // The sender paces background jobs, many of which are canceled unsent.
  if (!is_background(job.priority)) {
    for (RequestBudget* budget : {&budget_, &rate_budget_})
      budget->add_packets(job.send_time, std::popcount(job.packets));
  }
  jobs_.add_job(job, connection_->get_next_sequence());
  request_copy_count_ = std::max(request_copy_count_, request_copy_count);
}

void Path::refund_job(const PendingJob& job) {
  rate_budget_.remove_packets(job.send_time, std::popcount(job.packets));
  refunded_count_ += std::popcount(job.packets);
}

void Path::cancel_job(const PendingJob& job) {
  if (!connection_) return;
  // A stalled sender answers it as soon as it continues, a round trip before it could answer a new request.
  if (job.may_arrive_late && std::popcount(job.packets) <= kMaxKeptPacketCount && !is_near_capacity() &&
      !status_.load.is_cpu_limited)
    return;
  jobs_.add_cancellation(job.id, connection_->get_next_sequence());
}

PendingJob* Path::record_packet(TimePoint now, const PacketHeader& header) {
  PendingJob* job = jobs_.record_packet(now, header);
  if (job != nullptr) liveness_.record_receipt(now);
  return job;
}

void Path::suspend_connection() {
  if (is_open()) suspended_connection_ = connection_;
  connection_.reset();
  status_ = {.request_sequence = status_.request_sequence, .load = status_.load};
  is_lagging_ = has_announcements_ = false;
  if (!is_suspected()) liveness_.restart_timer(kNever);
  liveness_.schedule_poll();
}

void Path::renew_token(const Credential& credential) {
  if (connection_) connection_->rebind_connection(credential);
  liveness_.schedule_poll();
}

void Path::open_connection(TimePoint now, const ConnectionOffer& offer, const Credential& credential) {
  connection_ = std::exchange(suspended_connection_, std::nullopt);
  if (connection_ && offer.process_id == process_id_ &&
      now - liveness_.get_acknowledged_request_time() < kConnectionIdleTimeout) {
    connection_->rebind_connection(credential);
    connection_->discard_pending_statuses();
  } else {
    connection_.emplace(offer, credential);
    grant_.reset_rates(offer.available_rate);
    jobs_.reset_ids();
  }
  if (std::exchange(process_id_, offer.process_id) != offer.process_id) estimates_.clear_delays();
  estimates_.add_rtt(offer.rtt);
  upload_cap_ = offer.upload_cap;
  status_.holdings.reset();
  status_.load = offer.load;
  // A sender that welcomes and then resets every connection must not count as answering.
  if (!has_failed_opening_) liveness_.record_receipt(now);
  request_copy_count_ = offer.load.is_cpu_limited ? 1 : 2;
}

bool Path::receive_status(TimePoint now, ByteView payload) {
  std::optional<Status> status = connection_ ? connection_->accept_status(payload) : std::nullopt;
  if (!status) return false;
  if (!status->holdings) status->holdings = std::move(status_.holdings);
  if (status->omits_edge) status->edge = status_.edge;
  const bool answers_new_request = status->request_sequence != status_.request_sequence;
  status_ = std::move(*status);
  liveness_.record_receipt(now);
  grant_.receive_status(status_, upload_cap_);
  if (const std::optional<TimePoint> request_time = find_answered_request_time()) {
    liveness_.record_acknowledgment(*request_time);
    status_.request_age = std::min(status_.request_age, now - *request_time);
    if (const auto rtt = find_rtt_sample(now); rtt && !is_reliable()) estimates_.add_rtt(*rtt);
    const auto time_us = static_cast<std::uint32_t>((*request_time + status_.request_age).time_since_epoch().count());
    if (answers_new_request) estimates_.add_request_delay(now, status_.send_time_us - time_us);
  }
  if (get_jobs().empty()) estimates_.decay_lateness();
  estimates_.add_acknowledgment(status_.request_sequence, status_.request_mask);
  // If the sender wrote this Status after the last request should have arrived, that request was lost.
  if (!jobs_.acknowledge_jobs(status_, connection_.value()) &&
      now - get_last_send_time() > get_rtt() + estimates_.get_timeout_margin())
    request_copy_count_ = 2;
  jobs_.record_sent_jobs(now, status_, estimates_);
  return true;
}

// On a slow link, every burst that measures the base delay may have met a queue, but the handshake has not.
Duration Path::compute_status_delay(TimePoint now) const {
  const Duration delay =
      estimates_.compute_queue_delay(static_cast<std::uint32_t>(now.time_since_epoch().count()) - status_.send_time_us);
  const Duration rtt = now - find_answered_request_time().value_or(now) - status_.request_age;
  // The wait in the socket of a paused process does not count.
  return std::min(std::max(delay, rtt - estimates_.get_base_rtt() - estimates_.get_request_queue_delay()),
                  now - resume_time_);
}

std::optional<Duration> Path::find_rtt_sample(TimePoint now) const {
  const std::optional<TimePoint> request_time = find_answered_request_time();
  if (!request_time || *request_time < resume_time_) return std::nullopt;
  return now - *request_time - status_.request_age;
}

std::optional<TimePoint> Path::find_answered_request_time() const {
  return connection_ ? connection_->find_request_time(status_.request_sequence) : std::nullopt;
}

void Path::receive_challenge(TimePoint now, ByteView payload) {
  if (!connection_ || !connection_->accept_challenge(payload)) return;
  liveness_.restart_timer(now);
  request_copy_count_ = 2;
}

void Path::receive_reset(ByteView payload) {
  const std::optional<Reset> reset = connection_ ? connection_->decode_reset(payload) : std::nullopt;
  if (!reset) return;
  status_.load.is_cpu_limited |= reset->is_cpu_limited;
  has_failed_opening_ = !is_open();
  connection_.reset();
  grant_.reset_rates({});
  if (has_failed_opening_) return;
  liveness_.schedule_poll();
  if (status_.load.is_cpu_limited) liveness_.restart_timer(kNever);  // Its silence counts from the first Hello.
}

void Path::record_pause(TimePoint now) {
  resume_time_ = now;
  if (get_unanswered_time() != kNever) liveness_.restart_timer(now);
  for (PendingJob& job : get_jobs()) job.spans_pause = true;
}

TimePoint Path::get_next_send_time() const {
  if (has_lost_connection() && status_.load.is_cpu_limited && get_unanswered_time() != kNever)
    return get_last_send_time() + kQueuedHelloTimeout;
  return connection_ && request_copy_count_ > 0 ? kDistantPast : get_poll_time();
}

void Path::send_message(TimePoint now, const ClientState& state, const Handshaker& handshaker, NodeOutput& output) {
  const bool is_poll = get_unanswered_time() != kNever || now >= get_poll_time();
  liveness_.record_send(now, is_poll);
  if (!connection_) {
    handshaker.send_hello(now, endpoint_, 0, state.is_playing);
    return;
  }
  has_announcements_ = state.needs_announcements;
  const bool is_cap_scarce = is_full() && !status_.load.is_cpu_limited;
  Request request{.desired_rate = grant_.update_requested_rate(connection_->get_next_sequence(), is_cap_scarce),
                  .pacing_rate = state.pacing_rate,
                  .needs_status = is_poll,
                  .needs_announcements = state.needs_announcements,
                  .is_playing = state.is_playing,
                  .report = state.report,
                  .known_segment = state.known_segment,
                  .session_age = handshaker.get_session_age(now),
                  .viewer_age = handshaker.get_viewer_age(now),
                  .required_rate = grant_.get_required_rate()};
  // The sender counts from the request's arrival, and a packet sent within the last round trip would be late.
  const Duration transit_time = state.is_playing ? get_rtt() * 3 / 4 : 0ms;
  if (state.has_exact_timing)
    request.timing = RequestTiming{.origin_time_us = estimates_.predict_request_arrival_us(now)};
  jobs_.fill_request(now, transit_time, request);
  if (endpoint_.is_reliable()) request_copy_count_ = 0;
  const int copy_count = state.has_exact_timing ? 1 : get_request_copy_count();
  for (int copy_index = 0; copy_index < copy_count; ++copy_index) {
    connection_->send_request(now, request, output);
    request.report.played_count = request.report.skipped_count = 0;
  }
  request_copy_count_ = std::max(request_copy_count_ - copy_count, 0);
}

}  // namespace braidcast
