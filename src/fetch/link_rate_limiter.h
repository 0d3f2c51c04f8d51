#pragma once

#include "fetch/fetch_state.h"

namespace braidcast {

// Limits the sum of all requests through the senders' windows, whose bursts may be too slow to measure the home link.
//
// The rate starts at that of the narrowest link to which `recovery` applies, and grows only as far as it has been used
// without congestion.
class LinkRateLimiter {
 public:
  explicit LinkRateLimiter(const FetchState& state) : state_(state) {}

  // Also charges the repairs that were requested since the last call.
  void update_rate(TimePoint now);
  // Charges the packets requested since the last call, from `send_time` on. A link without recent congestion gets
  // `needed_rate` even if it has not carried that yet.
  void add_requests(TimePoint send_time, DataRate needed_rate);
  // Charges none of the packets requested so far.
  void ignore_requests() { charged_count_ = state_.requested_count; }
  // The highest rate that add_requests grants.
  [[nodiscard]] DataRate get_max_rate(TimePoint now) const;
  // When the link can take the next burst.
  [[nodiscard]] TimePoint get_idle_time() const { return idle_time_; }

 private:
  [[nodiscard]] DataRate clamp_rate(DataRate rate) const;

  const FetchState& state_;
  DataRate rate_;
  std::int64_t charged_count_ = 0;
  DataSize interval_size_;
  TimePoint interval_start_time_ = kDistantPast;
  TimePoint congestion_time_ = kDistantPast;
  TimePoint idle_time_ = kDistantPast;
};

}  // namespace braidcast
