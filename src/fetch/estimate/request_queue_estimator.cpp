#include "fetch/estimate/request_queue_estimator.h"

#include <utility>

namespace braidcast {
namespace {

constexpr Duration kLastingExcessWindow = 10s;
constexpr Duration kMaxDelayWindow = 60s;

}  // namespace

void RequestQueueEstimator::add_sample(TimePoint now, Duration excess) {
  if (now >= min_end_time_) {
    min_end_time_ = now + kLastingExcessWindow;
    lasting_excess_ = std::exchange(min_excess_, excess);
  }
  min_excess_ = std::min(min_excess_, excess);
  lasting_excess_ = std::min(lasting_excess_, excess);
  delay_ = excess - lasting_excess_;
  if (now >= max_end_time_) {
    max_end_time_ = now + kMaxDelayWindow;
    previous_max_delay_ = std::exchange(max_delay_, {});
  }
  max_delay_ = std::max(max_delay_, delay_);
}

}  // namespace braidcast
