#pragma once

#include "runtime/host/node_host.h"

namespace braidcast {

// Lets Viewer nodes reach seeders over WebSocket, as a browser without UDP does. Hosts on all threads may share the
// factory, and with it the trusted authorities and the resolved names.
ReliableTransportFactory make_websocket_dialer_factory();

}  // namespace braidcast
