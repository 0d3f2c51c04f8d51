#pragma once

#include "common/units.h"

namespace braidcast {

enum class TrafficClass : std::uint8_t {
  kAuthenticated,    // Has a share of the cap while media waits.
  kUnauthenticated,  // Has a small share of the cap, and more while the cap is not in use.
  kExcess,           // The same, but yields that share to kUnauthenticated.
};

// Lets a transport below a server count its own IP bytes against the server's upload cap.
class TransportBudget {
 public:
  virtual ~TransportBudget() = default;

  // Whether a packet that the server did not cause may be sent now.
  [[nodiscard]] virtual bool has_budget(TimePoint now, TrafficClass traffic_class) const = 0;
  virtual void consume_budget(TimePoint now, DataSize size, TrafficClass traffic_class) = 0;
  // For the burst that the server is sending. It takes no time: one later than the server's would stop its next burst.
  virtual void add_burst_overhead(DataSize size) = 0;
};

}  // namespace braidcast
