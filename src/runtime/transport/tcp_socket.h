// Non-blocking TCP sockets for WebSocket connections.
#pragma once

#include "common/endpoint.h"
#include "common/file_descriptor.h"
#include "serve/tcp_account.h"

namespace braidcast {

// Only the first listener of a process claims its port, and the others have `shares_port`. Throws UserError.
FileDescriptor open_tcp_listener(const Endpoint& local_endpoint, bool shares_port);
// Starts to connect from the address of `local_endpoint`. Throws std::system_error.
FileDescriptor connect_tcp_socket(Endpoint local_endpoint, const Endpoint& remote_endpoint);

TcpSendState read_tcp_send_state(int descriptor, bool is_ipv4);
// Returns BBR to its startup, with the present congestion window. Has no effect on another algorithm.
void restart_bbr(int descriptor, Duration min_rtt);
// Whether the peer has closed or reset the connection, even if some of its bytes are unread.
bool has_peer_closed(int descriptor);

// The socket is writable only below half of `unsent_size`. 0 removes that limit.
void set_unsent_limit(int descriptor, int unsent_size);
// Closing the socket then frees the kernel's buffers at once.
void discard_unsent_bytes_at_close(int descriptor);

}  // namespace braidcast
