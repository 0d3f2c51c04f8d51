#include "fetch/message_budget.h"

#include <algorithm>
#include <cmath>

namespace braidcast {
namespace {

constexpr double kScarceLevel = 0.8;
// Below this, no request has copies, so the rest carries new jobs through a fault.
constexpr double kReserveLevel = 0.1;
constexpr double kMinLevel = -0.1;  // Bounds the time without new jobs.
// The acceptable risk is the product of two factors. The first changes slowly, so the requests of one segment hardly
// raise the price of the next ones. The second lets a nearly full bucket afford every copy.
constexpr double kBaseRisk = 1e-4;
constexpr double kSurplusRisk = 1e-10;
constexpr int kSurplusExponent = 8;

}  // namespace

void MessageBudget::set_rate(TimePoint now, double rate) {
  if (now > update_time_) level_ = std::min(level_ + to_seconds(now - update_time_) / to_seconds(kDepth), 1.0);
  update_time_ = now;
  rate_ = rate;
}

void MessageBudget::charge_messages(int message_count) {
  if (rate_ > 0) level_ = std::max(level_ - message_count / (rate_ * to_seconds(kDepth)), kMinLevel);
}

TimePoint MessageBudget::get_refill_time() const {
  return level_ >= 0 ? kDistantPast : update_time_ + scale_duration(kDepth, -level_) + 1ms;
}

bool MessageBudget::is_scarce() const { return level_ < kScarceLevel; }

double MessageBudget::get_acceptable_risk() const {
  const double spare_fraction = (level_ - kReserveLevel) / (1 - kReserveLevel);
  return std::pow(kBaseRisk, spare_fraction) * std::pow(kSurplusRisk, std::pow(spare_fraction, kSurplusExponent));
}

}  // namespace braidcast
