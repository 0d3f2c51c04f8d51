#pragma once

#include "runtime/udp/udp_socket.h"

namespace braidcast {

// Distributes the datagrams of the port of `socket` by classify_datagram, and those of viewers also over the threads.
// Each thread must have bound one socket per ReceiveQueue, in order. Needs no privilege.
void attach_steering_program(const UdpSocket& socket, std::uint32_t thread_count);

}  // namespace braidcast
