#pragma once

#include "protocol/node.h"

namespace braidcast {

// Carries a host's datagrams for the endpoints of Transport::kWebSocket, on sockets of its own.
class ReliableTransport {
 public:
  virtual ~ReliableTransport() = default;

  // Discards the burst unless a connection with its destination is open.
  virtual void send_burst(const Burst& burst) = 0;
};

}  // namespace braidcast
