#pragma once

#include "runtime/host/node_host.h"

namespace braidcast {

class Server;
struct SeederKey;

// See WebTransportConfig::server_name. A recreated container has a new host name, so that counts only if neither
// endpoint has an address.
std::string make_server_name(const Endpoint& advertised_endpoint, const Endpoint& local_endpoint,
                             const std::string& host_name);
// Lets browsers reach `server` on the port of `host`.
void accept_browsers(NodeHost& host, Server& server, const SeederKey& key, const Endpoint& advertised_endpoint);
// Makes a viewer reach its seeders as a browser does.
std::unique_ptr<Tunnel> make_client_tunnel(TunnelOutput& output);

}  // namespace braidcast
