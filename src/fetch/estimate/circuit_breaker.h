#pragma once

#include "fetch/estimate/tfrc.h"

namespace braidcast {

// A deep queue can make segments late without dropping a packet, which the equation never sees. In the sense of
// RFC 8084, segments that fail in succession behind such a queue lower the rate.
class CircuitBreaker {
 public:
  // `delay` is that of the queue at the home link or at the senders.
  void add_segment(TimePoint now, bool is_complete, Duration delay, DataRate stream_rate);
  void add_idle_second();
  void remove_limit() { rate_ = kUnlimitedRate; }

  [[nodiscard]] DataRate get_rate() const { return rate_; }

 private:
  void raise_rate();

  DataRate rate_ = kUnlimitedRate;
  Duration delay_{};
  TimePoint failure_time_ = kDistantPast;
};

}  // namespace braidcast
