#include "runtime/transport/browser_tunnels.h"

#include <sys/utsname.h>

#include "serve/server.h"
#include "webtransport/webtransport_client.h"
#include "webtransport/webtransport_server.h"

namespace braidcast {
namespace {

// The grants must run out before the sessions do, whatever the bitrate, because only a Welcome can say that the pool is
// full. A browser has fewer spare sessions than senders, and each sender grants it at least kMinPartialRate.
constexpr DataRate kCapPerSession = kMinPartialRate / 2;
constexpr std::size_t kMinSessionCount = 256;
// About 250 MB once established, and more than the sessions of the browsers that one thread can serve.
constexpr std::size_t kMaxSessionCount = 32'768;

bool has_address(const Endpoint& endpoint) {
  return endpoint.address != Endpoint{}.address && endpoint.address != Endpoint::from_ipv4(0, 0).address;
}

}  // namespace

std::string make_server_name(const Endpoint& advertised_endpoint, const Endpoint& local_endpoint,
                             const std::string& host_name) {
  if (has_address(advertised_endpoint)) return format_endpoint(advertised_endpoint);
  return format_endpoint(local_endpoint) + (has_address(local_endpoint) ? "" : " " + host_name);
}

void accept_browsers(NodeHost& host, Server& server, const SeederKey& key, const Endpoint& advertised_endpoint) {
  utsname machine{};
  check_system_call(uname(&machine), "uname");
  const WebTransportConfig config{
      .pool_secret = key.pool_secret,
      .server_name = make_server_name(advertised_endpoint, host.get_socket()->get_local_endpoint(), machine.nodename),
      .read_unix_time = read_unix_time,
      .get_max_session_count = [&server] {
        const auto count = static_cast<std::size_t>(server.get_upload_cap() / kCapPerSession);
        return std::clamp(count, kMinSessionCount, kMaxSessionCount);
      }};
  host.attach_tunnel([&](TunnelOutput& output) {
    auto tunnel = std::make_unique<WebTransportServer>(config, output, server.get_output());
    server.set_session_registry(Transport::kDatagram, tunnel.get());
    return tunnel;
  });
}

std::unique_ptr<Tunnel> make_client_tunnel(TunnelOutput& output) {
  return std::make_unique<WebTransportClient>(output);
}

}  // namespace braidcast
