#pragma once

#include "runtime/loop/event_loop.h"
#include "runtime/udp/receive_batch.h"
#include "testbed/lab/lab_plan.h"

namespace braidcast {

// Sends a datagram to each other host in turn, and counts the hosts that it hears. An overlay network that connects two
// hosts on demand would otherwise add seconds to the first packets of viewers and seeders.
class HostPinger {
 public:
  // Throws UserError if its port is in use.
  HostPinger(EventLoop& loop, const LabLayout& layout);

  [[nodiscard]] int count_unheard_hosts();

 private:
  void send_ping();
  void receive_pings();

  const LabLayout& layout_;
  UdpSocket socket_;
  ReceiveBatch batch_;
  Timer timer_;
  std::vector<bool> is_heard_;  // By host index.
  int destination_index_;
};

}  // namespace braidcast
