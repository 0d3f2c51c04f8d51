#include "serve/tcp_account.h"

#include <algorithm>
#include <utility>

namespace braidcast {
namespace {

// A crowd is admitted before its loss is known, so a new connection counts as one of the worst supported links.
constexpr DataSize kInitialSentSize{200'000};
constexpr DataSize kInitialRetransmittedSize{20'000};
// A worse connection must not be able to reserve the whole cap.
constexpr double kMaxLoss = 0.2;
constexpr Duration kMaxRtt = 400ms;
// How long a byte counts as queued beyond its round trip: until it is paced, and until its acknowledgement is noticed.
constexpr Duration kQueueDelay = 30ms;
// As durations of a token's committed rates. A connection that has sent nothing for the first has left that much of the
// cap unused. The second covers a lossy link's retransmissions and its viewer's repeated jobs.
constexpr Duration kCoveredQueueDuration = 1s;
constexpr Duration kMaxQueueDuration = 2s;
// Two bursts, but only a small part of a small cap.
constexpr DataSize kMaxTolerance{160'000};
constexpr Duration kMaxToleranceDuration = 50ms;
// Longer than TCP takes to repair a loss on the worst link.
constexpr Duration kMaxDeliveryDuration = 2s;

}  // namespace

TcpAccount::~TcpAccount() {
  discard_queue();
  leave_totals();
}

void TcpAccount::set_token(std::uint64_t token_id) {
  if (token_id_ == token_id) return;
  leave_totals();
  token_id_ = token_id;
  join_totals();
}

void TcpAccount::set_committed_rate(DataRate rate) {
  totals_->committed_rate += rate - std::exchange(committed_rate_, rate);
}

bool TcpAccount::can_queue_burst() const { return !exceeds_share(compute_queue_limit()); }

bool TcpAccount::can_queue_message() const { return !exceeds_share(compute_queue_limit() + get_tolerance()); }

bool TcpAccount::must_yield(TimePoint now) const {
  return queued_size_ > DataSize{} && mark_time_ < now - kMaxDeliveryDuration &&
         exceeds_share(totals_->committed_rate * kCoveredQueueDuration + get_tolerance());
}

void TcpAccount::add_message(std::size_t payload_size, DataSize paced_size) {
  paced_size_ += paced_size;
  total_size_ += estimate_ip_size(payload_size);
  set_queued_size(queued_size_ + estimate_ip_size(payload_size));
}

void TcpAccount::update_state(TimePoint now, const TcpSendState& state) {
  const DataSize sent_size = state.sent_ip_size - std::exchange(state_, state).sent_ip_size;
  output_.get_window().add_sent_size(now - state.idle_duration, sent_size);
  total_size_ = state.sent_ip_size + estimate_ip_size(state.unsent_size);
  set_queued_size(estimate_ip_size(state.unsent_size + state.unacknowledged_size));
  if (state.acknowledged_size < marked_size_) return;
  marked_size_ = state.acknowledged_size + state.unacknowledged_size + state.unsent_size;
  mark_time_ = now;
}

DataSize TcpAccount::take_unpaced_size() {
  const DataSize size = std::max(total_size_ - paced_size_, DataSize{});
  paced_size_ += size;
  return size;
}

double TcpAccount::compute_overhead_ratio() const {
  const double loss =
      (state_.retransmitted_size + kInitialRetransmittedSize) / (state_.sent_ip_size + kInitialSentSize);
  const double queue_ratio = to_seconds(std::min(state_.min_rtt, kMaxRtt) + kQueueDelay);
  return (1 + queue_ratio) / (1 - std::min(loss, kMaxLoss)) * state_.ip_size_ratio - 1;
}

bool TcpAccount::exceeds_share(DataSize share) const {
  return output_.get_window().is_congested() && totals_->queued_size > share;
}

// Beyond what its committed rates cover, a token leaves as much headroom as it has queued.
DataSize TcpAccount::compute_queue_limit() const {
  const DataRate rate = totals_->committed_rate;
  return std::max(rate * kCoveredQueueDuration,
                  std::min(rate * kMaxQueueDuration, output_.get_window().get_headroom()));
}

DataSize TcpAccount::get_tolerance() const {
  return std::min(kMaxTolerance, output_.get_window().get_limit() * kMaxToleranceDuration);
}

void TcpAccount::set_queued_size(DataSize size) {
  const DataSize change = size - std::exchange(queued_size_, size);
  output_.get_window().add_queued_size(change);
  totals_->queued_size += change;
}

void TcpAccount::join_totals() {
  totals_ = &ledger_[token_id_];
  totals_->queued_size += queued_size_;
  totals_->committed_rate += committed_rate_;
  ++totals_->account_count;
}

void TcpAccount::leave_totals() {
  totals_->queued_size -= queued_size_;
  totals_->committed_rate -= committed_rate_;
  if (--totals_->account_count == 0) ledger_.erase(token_id_);
}

}  // namespace braidcast
