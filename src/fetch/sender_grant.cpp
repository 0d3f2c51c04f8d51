#include "fetch/sender_grant.h"

#include <algorithm>
#include <cmath>

namespace braidcast {
namespace {

// A change of the desired rate below this ratio is not sent, so that the sender's answer stays comparable.
constexpr double kRateTolerance = 0.03;
// At a nearly full sender, the unneeded parts of its grants would add up to those of further viewers.
constexpr double kScarceRateTolerance = 0.005;
constexpr double kLargeRateChange = 0.15;

}  // namespace

bool SenderGrant::has_large_change() const {
  return std::abs((desired_rate_ - requested_rate_) / requested_rate_) > kLargeRateChange;
}

void SenderGrant::reset_rates(DataRate available_rate) {
  committed_rate_ = std::min(desired_rate_, available_rate);
  burst_rate_ = available_rate;
  rate_sequence_ = 0;
  was_granted_ = false;
}

void SenderGrant::receive_status(const Status& status, DataRate upload_cap) {
  committed_rate_ = std::min(status.committed_rate, upload_cap);
  burst_rate_ = std::min(status.burst_rate, upload_cap);
  was_granted_ = was_granted_ || committed_rate_ > DataRate{};
  if (status.request_sequence >= rate_sequence_) is_partial_ = committed_rate_ < requested_rate_ * (1 - kRateTolerance);
}

DataRate SenderGrant::update_requested_rate(std::uint32_t sequence, bool is_cap_scarce) {
  const double change = std::abs((desired_rate_ - requested_rate_) / requested_rate_);
  if (rate_sequence_ == 0 || change > kRateTolerance) {
    requested_rate_ = desired_rate_;
    rate_sequence_ = sequence;
  } else if (is_cap_scarce && change > kScarceRateTolerance) {
    requested_rate_ = desired_rate_;
  }
  return requested_rate_;
}

}  // namespace braidcast
