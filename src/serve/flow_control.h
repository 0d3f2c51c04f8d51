#pragma once

#include "protocol/messages.h"

namespace braidcast {

// Lets a reliable transport hold back a connection's bursts, so that they wait as jobs and not as bytes in a socket.
class FlowControl {
 public:
  virtual ~FlowControl() = default;

  // Precedes each burst. After false, the connection `id` waits for Server::resume_connection or for another address.
  virtual bool poll_writable(const Endpoint& destination, ConnectionId id) = 0;
};

}  // namespace braidcast
