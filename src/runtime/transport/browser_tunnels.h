#pragma once

#include "runtime/host/node_host.h"

namespace braidcast {

class Server;
struct SeederKey;

// Lets browsers reach `server` on the port of `host`.
void accept_browsers(NodeHost& host, Server& server, const SeederKey& key, DataRate upload_cap);
// Makes a viewer reach its seeders as a browser does.
std::unique_ptr<Tunnel> make_client_tunnel(TunnelOutput& output);

}  // namespace braidcast
