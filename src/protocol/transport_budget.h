#pragma once

#include "common/units.h"

namespace braidcast {

// Lets a transport below a server count its own IP bytes against the server's upload cap.
class TransportBudget {
 public:
  virtual ~TransportBudget() = default;

  // Whether a packet that the server did not cause may be sent now.
  [[nodiscard]] virtual bool has_budget(TimePoint now, bool is_authenticated) const = 0;
  virtual void consume_budget(TimePoint now, DataSize size, bool is_authenticated) = 0;
  // For the burst that the server is sending. It takes no time: one later than the server's would stop its next burst.
  virtual void add_burst_overhead(DataSize size) = 0;
};

}  // namespace braidcast
