#pragma once

#include "webtransport/handshake_order.h"

namespace braidcast {

// As a HandshakeScheduler does on an idle thread.
inline void run_all_handshakes(TimePoint now, HandshakeSource& source) {
  while (source.run_handshake(now, TrafficClass::kUnauthenticated) || source.run_handshake(now, TrafficClass::kExcess))
    continue;
}

}  // namespace braidcast
