#pragma once

#include <vector>

#include "protocol/transport_budget.h"

namespace braidcast {

// What a session may be sent before its token in the class of its handshake. More is TrafficClass::kExcess.
inline constexpr DataSize kMaxHandshakeSize{8000};

// Divides the budget for unauthenticated traffic among addresses.
class HandshakeClassifier {
 public:
  // Counts a handshake from `address_tag`. Those beyond the address's share are TrafficClass::kExcess.
  TrafficClass classify_handshake(TimePoint now, std::uint32_t address_tag) {
    expiry_times_.resize(kAddressBucketCount, kDistantPast);
    TimePoint& time = expiry_times_[address_tag % kAddressBucketCount];
    if (time >= now + kMaxBurstCount * kInterval) return TrafficClass::kExcess;
    time = std::max(time, now) + kInterval;
    return TrafficClass::kUnauthenticated;
  }

 private:
  static constexpr Duration kInterval = 2s;
  static constexpr int kMaxBurstCount = 8;
  static constexpr std::size_t kAddressBucketCount = 16'384;

  std::vector<TimePoint> expiry_times_;  // By hash of the address: when its handshakes so far stop counting.
};

}  // namespace braidcast
