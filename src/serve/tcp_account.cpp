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

}  // namespace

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

void TcpAccount::set_queued_size(DataSize size) {
  output_.get_window().add_queued_size(size - std::exchange(queued_size_, size));
}

}  // namespace braidcast
