// Options that several commands share.
#pragma once

#include "cli/command.h"
#include "runtime/address/stream_link.h"
#include "runtime/host/role_process.h"
#include "testbed/lab/link_option.h"
#include "viewer/viewer.h"

namespace CLI {
class Option;
}

namespace braidcast {

// Adds an option that accepts a number from `minimum` to `maximum`. Defined for int and double.
template <typename Number>
CLI::Option* add_number_option(CLI::App& parser, const std::string& name, Number& value, Number minimum, Number maximum,
                               const std::string& description);
// Adds --live-delay-ms, which takes a number, or "auto" for kAutomaticLiveDelayMs.
void add_live_delay_option(CLI::App& parser, int& live_delay_ms);
// Adds an option that accepts comma-separated addresses.
CLI::Option* add_address_list_option(CLI::App& parser, const std::string& name, std::vector<std::string>& addresses,
                                     const std::string& description);
// Adds a flag that excludes or needs other options, which it must not do as --FLAG=false.
CLI::Option* add_constrained_flag(CLI::App& parser, const std::string& name, bool& value,
                                  const std::string& description);

// --no-gro and --no-gso.
void add_socket_options(CLI::App& parser, SocketConfig& socket);
// --emulate-link, whose link goes to `set_factory`.
void add_link_option(CLI::App& parser, bool is_server, std::function<void(LinkFactory)> set_factory);
// Both, with --events and --metrics.
void add_role_options(CLI::App& parser, RoleConfig& role, bool is_server = false);

// What the publisher and a seeder have in common.
struct ServerOptions {
  RoleConfig role;
  std::string key_path;
  std::string listen_address;
  double upload_cap_mbps = 0;
};
// --upload-cap-mbps is required unless `options` holds a default.
void add_server_options(CLI::App& parser, ServerOptions& options, const std::string& key_description);
// Resolves --listen. Throws UserError.
RoleConfig make_server_role_config(const ServerOptions& options);

// Where a client gets its token and its first seeders.
struct AccessOptions {
  std::string link;
  std::string token_path;
  std::vector<std::string> seeders;
  std::optional<std::string> stream_name;
  std::vector<std::string> websocket_urls;  // Only for viewers.
  bool needs_udp_seeders = false;           // With `websocket_urls`, read_access also resolves any other seeders.
  bool needs_stream =
      true;  // Otherwise the token of read_access selects no stream, and need not cover the default one.
};
void add_access_options(CLI::App& parser, AccessOptions& options);
// Returns a configuration with the token and the resolved seeders. Throws UserError.
ViewerConfig read_access(const AccessOptions& options);
// For --websocket-urls. Throws UserError.
std::vector<WebSocketUrl> parse_websocket_urls(const std::vector<std::string>& texts);

struct ViewerOptions {
  AccessOptions access;
  int live_delay_ms = 4000;
  std::string policy = "default";
};
void add_viewer_options(CLI::App& parser, ViewerOptions& options);
ViewerConfig make_viewer_config(const ViewerOptions& options);

// Throws a UserError unless a socket at `local_endpoint` can send to all `endpoints`, which `option_name` lists.
void check_ip_versions(std::string_view option_name, const std::vector<Endpoint>& endpoints,
                       const Endpoint& local_endpoint);

}  // namespace braidcast
