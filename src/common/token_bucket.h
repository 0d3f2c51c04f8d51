#pragma once

#include <algorithm>

#include "common/units.h"

namespace braidcast {

// Holds up to `depth` bytes and refills at `rate`. It starts full, and its level may become negative.
class TokenBucket {
 public:
  void set_rate(TimePoint now, DataRate rate, DataSize depth) {
    const bool is_unused = update_time_ == kDistantPast;
    if (!is_unused) consume_tokens(now, {0});
    rate_ = rate;
    depth_ = static_cast<double>(depth.bytes);
    level_ = is_unused ? depth_ : std::min(level_, depth_);
    update_time_ = now;
  }

  [[nodiscard]] bool has_tokens(TimePoint now, DataSize size) const {
    return get_level(now) >= static_cast<double>(size.bytes);
  }

  // The time at which has_tokens becomes true, which may be in the past, or kNever.
  [[nodiscard]] TimePoint get_refill_time(DataSize size) const {
    const double deficit = static_cast<double>(size.bytes) - level_;
    if (deficit <= 0) return update_time_;
    if (static_cast<double>(size.bytes) > depth_ || rate_.bytes_per_second <= 0) return kNever;
    return update_time_ + from_seconds(deficit / rate_.bytes_per_second) + 2us;  // Covers both roundings.
  }

  [[nodiscard]] TimePoint get_update_time() const { return update_time_; }

  void consume_tokens(TimePoint now, DataSize size) {
    level_ = get_level(now) - static_cast<double>(size.bytes);
    update_time_ = now;
  }

 private:
  [[nodiscard]] double get_level(TimePoint now) const {
    return std::min(depth_, level_ + rate_.bytes_per_second * to_seconds(now - update_time_));
  }

  DataRate rate_;
  double depth_ = 0;
  double level_ = 0;
  TimePoint update_time_ = kDistantPast;
};

}  // namespace braidcast
