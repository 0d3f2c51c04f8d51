#include "fetch/liveness_monitor.h"

namespace braidcast {

bool LivenessMonitor::is_in_lost_request(const PendingJob& job) const {
  return !job.is_acknowledged && job.received == 0 && job.repeat_time <= job.send_time &&
         job.request_sequence <= lost_request_sequence_;
}

TimePoint LivenessMonitor::compute_poll_time(Duration rtt, bool is_open, bool is_lagging) const {
  if (needs_poll_) return kDistantPast;
  if (unanswered_time_ != kNever) {
    return last_send_time_ +
           std::clamp(scale_duration(last_send_time_ - unanswered_time_, intervals_.silence_fraction),
                      intervals_.min_retry, intervals_.max_retry) +
           (is_suspected_ ? 0ms : scale_duration(rtt, intervals_.silence_fraction));
  }
  if (is_suspected_ || !is_open) return kDistantPast;
  if (status_due_time_ != kNever) return status_due_time_;
  // The sender closes an idle connection, so a request that it has not acknowledged does not count.
  const TimePoint unconfirmed_time = acknowledged_request_time_ + intervals_.keep_alive + rtt + intervals_.max_retry;
  return std::min(last_send_time_ + (is_lagging ? intervals_.max_retry : intervals_.keep_alive),
                  std::max(unconfirmed_time, last_send_time_ + intervals_.min_retry));
}

void LivenessMonitor::record_send(TimePoint now, bool needs_answer) {
  if (needs_answer) unanswered_time_ = std::min(unanswered_time_, now + answer_delay_);
  last_send_time_ = now;
  needs_poll_ = false;
}

void LivenessMonitor::record_receipt(TimePoint now) {
  last_receive_time_ = now;
  unanswered_time_ = kNever;
  status_due_time_ = kNever;
  silent_packet_count_ = 0;
  lost_request_sequence_ = 0;
  is_suspected_ = false;
}

void LivenessMonitor::record_lost_request(const PendingJob& job) {
  lost_request_sequence_ = std::max(lost_request_sequence_, job.request_sequence);
  needs_poll_ = needs_poll_ || unanswered_time_ == kNever;
}

}  // namespace braidcast
