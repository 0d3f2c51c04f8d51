#pragma once

#include <absl/container/flat_hash_map.h>

#include "serve/shedding_order.h"

namespace braidcast {

// Compares what a token is sent with the sum of its committed rates. Unlike a connection's bucket, which starts full,
// its state outlasts the connections.
class TokenPacer {
 public:
  void add_sent_size(TimePoint now, std::uint64_t token_id, const TokenUsage& usage, DataSize size) {
    if (now - purge_time_ > kOrdinaryCreditDuration) {
      absl::erase_if(refill_times_, [&](const auto& entry) { return now - entry.second > kOrdinaryCreditDuration; });
      purge_time_ = now;
    }
    if (usage.committed_rate == DataRate{}) return;
    TimePoint& time = refill_times_.try_emplace(token_id, kDistantPast).first->second;
    const Duration credit_duration = usage.is_ordinary() ? kOrdinaryCreditDuration : kLargeCreditDuration;
    time = std::min<TimePoint>(std::max(time, now - credit_duration) + size / usage.committed_rate, now + 1s);
  }

  // From when the token is within its rate.
  [[nodiscard]] TimePoint get_refill_time(std::uint64_t token_id) const {
    const auto entry = refill_times_.find(token_id);
    return entry == refill_times_.end() ? kDistantPast : entry->second;
  }

 private:
  static constexpr Duration kOrdinaryCreditDuration = 8s;  // The deepest bucket of a connection.
  static constexpr Duration kLargeCreditDuration = 250ms;  // The bursts of many viewers average out.

  absl::flat_hash_map<std::uint64_t, TimePoint> refill_times_;
  TimePoint purge_time_ = kDistantPast;
};

}  // namespace braidcast
