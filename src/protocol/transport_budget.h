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
};

}  // namespace braidcast
