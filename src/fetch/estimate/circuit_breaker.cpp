#include "fetch/estimate/circuit_breaker.h"

#include <algorithm>
#include <utility>

namespace braidcast {
namespace {

constexpr Duration kMinDelay = 60ms;
constexpr Duration kFailureWindow = 5s;
constexpr double kDecrease = 0.75;
constexpr double kMinRateFactor = 0.4;  // Of the stream's rate.
constexpr double kGrowth = 1.1;         // Per complete segment, and per idle second.
constexpr double kFastGrowth = 1.5;     // Once the queue has drained.

}  // namespace

void CircuitBreaker::add_segment(TimePoint now, bool is_complete, Duration delay, DataRate stream_rate) {
  delay_ = delay;
  if (is_complete) {
    raise_rate();
    if (rate_ > stream_rate * 2) remove_limit();
  } else if (delay > kMinDelay && now - std::exchange(failure_time_, now) < kFailureWindow) {
    rate_ = std::max(std::min(rate_, stream_rate) * kDecrease, stream_rate * kMinRateFactor);
  }
}

void CircuitBreaker::add_idle_second() {
  delay_ /= 2;  // No segment measures it meanwhile.
  raise_rate();
}

void CircuitBreaker::raise_rate() {
  rate_ = std::min(rate_ * (delay_ > kMinDelay / 2 ? kGrowth : kFastGrowth), kUnlimitedRate);
}

}  // namespace braidcast
