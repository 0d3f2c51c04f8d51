#include "cli/websocket_options.h"

#include <CLI/CLI.hpp>

#include "common/error.h"
#include "runtime/logging/log.h"
#include "webtransport/blocked_ports.h"

namespace braidcast {
namespace {

WebSocketUrl make_url(const WebSocketOptions& options, const Endpoint& local_endpoint) {
  const bool has_tls = !options.certificate_path.empty();
  // A page that was loaded over HTTPS cannot open a connection without TLS to another machine.
  if (!has_tls && !is_loopback_address(local_endpoint)) {
    throw UserError("--websocket-listen {} needs --tls-certificate and --tls-key, unless it is a loopback address",
                    options.listen_address);
  }
  std::string authority = options.host.empty() ? format_endpoint(local_endpoint) : options.host;
  if (authority.ends_with(']') || authority.find(':') == std::string::npos)
    authority += fmt::format(":{}", local_endpoint.port);
  const auto url = parse_websocket_url((has_tls ? "wss://" : "ws://") + authority);
  if (!url) {
    throw UserError("--websocket-host is \"{}\"; expected NAME or NAME:PORT, with a name of up to {} characters",
                    options.host, kMaxWebSocketHostSize);
  }
  if (is_port_blocked_by_browsers(url->port)) log_warning("browsers refuse to connect to port {}", url->port);
  return *url;
}

}  // namespace

void add_websocket_options(CLI::App& parser, WebSocketOptions& options) {
  CLI::Option* listen =
      parser.add_option("--websocket-listen", options.listen_address, "TCP address for viewers without UDP")
          ->type_name("HOST:PORT");
  CLI::Option* host = parser
                          .add_option("--websocket-host", options.host,
                                      "This seeder's name in the certificate, and the port if viewers use another")
                          ->needs(listen)
                          ->type_name("NAME[:PORT]");
  CLI::Option* certificate =
      parser.add_option("--tls-certificate", options.certificate_path, "PEM certificate chain; SIGHUP reads it again")
          ->needs(host)
          ->type_name("FILE");
  certificate->needs(
      parser.add_option("--tls-key", options.key_path, "Its PEM private key")->needs(certificate)->type_name("FILE"));
}

std::optional<WebSocketSettings> load_websocket_settings(const WebSocketOptions& options) {
  if (options.listen_address.empty()) return std::nullopt;
  const Endpoint local_endpoint = resolve_endpoint("--websocket-listen", options.listen_address);
  if (local_endpoint.port == 0) throw UserError("--websocket-listen has port 0; expected a port such as 443");
  WebSocketSettings settings{local_endpoint, make_url(options, local_endpoint)};
  if (settings.url.has_tls) {
    settings.certificate =
        load_server_certificate(options.certificate_path, options.key_path, settings.url.host, read_unix_time());
  }
  return settings;
}

}  // namespace braidcast
