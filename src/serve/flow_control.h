#pragma once

#include "protocol/messages.h"

namespace braidcast {

// Lets a reliable transport hold back a connection's bursts, so that they wait as jobs and not as bytes in a socket.
class FlowControl {
 public:
  virtual ~FlowControl() = default;

  // Precedes each burst. After false, the connection `id` waits for Server::resume_connection or for another address.
  virtual bool poll_writable(const Endpoint& destination, ConnectionId id) = 0;
  // Follows each renewal or release of a grant. Returns the part of the cap that all grants on this transport take
  // beyond their committed rates.
  virtual DataRate reserve_overhead(const Endpoint& destination, ConnectionId id, DataRate committed_rate) = 0;
};

}  // namespace braidcast
