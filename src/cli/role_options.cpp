#include "cli/role_options.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include <CLI/CLI.hpp>

#include "cli/decimal_option.h"
#include "cli/key_files.h"
#include "common/error.h"
#include "runtime/viewer/live_delay.h"

namespace braidcast {
namespace {

// The lower limit lets a seeder send a few packets per second; the upper one is above any single link.
constexpr double kMinUploadCapMbps = 0.1;
constexpr double kMaxUploadCapMbps = 1e6;

StreamLink read_link(const AccessOptions& options) {
  if (!options.link.empty()) return parse_stream_link(options.link);
  if (options.token_path.empty()) throw UserError("no token is given; expected a braidcast:// link or --token-file");
  return read_token_file(options.token_path);
}

}  // namespace

template <typename Number>
CLI::Option* add_number_option(CLI::App& parser, const std::string& name, Number& value, Number minimum, Number maximum,
                               const std::string& description) {
  // CLI::Range accepts NaN.
  const auto check_range = [minimum, maximum](const std::string& text) {
    Number number{};
    if (CLI::detail::lexical_cast(text, number) && number >= minimum && number <= maximum) return std::string();
    return fmt::format("the value is \"{}\"; expected {} from {} to {}", text,
                       std::is_integral_v<Number> ? "an integer" : "a number", minimum, maximum);
  };
  CLI::Option* option =
      parser.add_option(name, value, description)->transform(remove_leading_zeros)->check(check_range)->type_name("N");
  return value >= minimum ? option->capture_default_str() : option;
}
template CLI::Option* add_number_option(CLI::App&, const std::string&, int&, int, int, const std::string&);
template CLI::Option* add_number_option(CLI::App&, const std::string&, double&, double, double, const std::string&);

void add_live_delay_option(CLI::App& parser, int& live_delay_ms) {
  const auto parse_delay = [](const std::string& text) {
    if (absl::EqualsIgnoreCase(text, "auto")) return std::to_string(kAutomaticLiveDelayMs);
    if (int number = 0; absl::SimpleAtoi(text, &number) && number >= kMinLiveDelayMs && number <= kMaxLiveDelayMs)
      return std::to_string(number);
    throw CLI::ValidationError(fmt::format("the value is \"{}\"; expected an integer from {} to {}, or auto", text,
                                           kMinLiveDelayMs, kMaxLiveDelayMs));
  };
  parser
      .add_option("--live-delay-ms", live_delay_ms,
                  "Play deadline, from the ingest of a segment's first byte; auto follows the link, up to 4000")
      ->transform(parse_delay)
      ->capture_default_str()
      ->type_name("N|auto");
}

CLI::Option* add_address_list_option(CLI::App& parser, const std::string& name, std::vector<std::string>& addresses,
                                     const std::string& description) {
  // One argument per occurrence, so that a following link is not taken for an address.
  return parser.add_option(name, addresses, description)
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("HOST:PORT,");
}

CLI::Option* add_constrained_flag(CLI::App& parser, const std::string& name, bool& value,
                                  const std::string& description) {
  const auto set_value = [&parser, name, &value](std::int64_t count) {
    value = count > 0;
    if (!value) parser.get_option(name)->clear();  // CLI11 checks which options have a value, not what it is.
  };
  return parser.add_flag_function(name, set_value, description)->take_last()->check(CLI::TypeValidator<bool>(""));
}

void add_socket_options(CLI::App& parser, SocketConfig& socket) {
  parser
      .add_flag_callback(
          "--no-gro", [&socket] { socket.uses_gro = false; }, "Receive without UDP_GRO")
      ->group("Testing");
  parser
      .add_flag_callback(
          "--no-gso", [&socket] { socket.uses_gso = false; }, "Send without UDP_SEGMENT")
      ->group("Testing");
}

void add_link_option(CLI::App& parser, bool is_server, std::function<void(LinkFactory)> set_factory) {
  const auto parse_settings = [is_server, set_factory = std::move(set_factory)](const std::string& settings) {
    set_factory(is_server ? make_server_link_factory(settings) : make_viewer_link_factory(settings));
  };
  parser.add_option("--emulate-link")
      ->each(parse_settings)
      ->description(fmt::format("Link keys of a scenario's {} group, such as loss_percent=2,rtt_ms=60",
                                is_server ? "seeder" : "viewer"))
      ->type_name("KEY=VALUE,")
      ->group("Testing");
}

void add_role_options(CLI::App& parser, RoleConfig& role, bool is_server) {
  parser.add_option("--events", role.events_path, "Append one JSON line per segment event to this file")
      ->type_name("FILE");
  parser.add_option("--metrics", role.metrics_address, "Serve /metrics (Prometheus) and /health on this TCP address")
      ->type_name("HOST:PORT");
  add_socket_options(parser, role.host.socket);
  add_link_option(parser, is_server, [&role](LinkFactory factory) { role.host.make_decorator = std::move(factory); });
}

void add_server_options(CLI::App& parser, ServerOptions& options, const std::string& key_description) {
  parser.add_option("--key", options.key_path, key_description)->required()->type_name("FILE");
  parser
      .add_option("--listen", options.listen_address, "UDP address; [::]:PORT listens on all IPv4 and IPv6 addresses")
      ->required()
      ->type_name("HOST:PORT");
  add_number_option(parser, "--upload-cap-mbps", options.upload_cap_mbps, kMinUploadCapMbps, kMaxUploadCapMbps,
                    "Most that it sends in any second, in Mbit/s of IP packets")
      ->required(options.upload_cap_mbps == 0);
  add_role_options(parser, options.role, true);
}

RoleConfig make_server_role_config(const ServerOptions& options) {
  RoleConfig role = options.role;
  role.host.socket.local_endpoint = resolve_endpoint("--listen", options.listen_address);
  role.host.socket.buffer_size = kServerBufferSize;
  return role;
}

void add_access_options(CLI::App& parser, AccessOptions& options) {
  CLI::Option* link =
      parser.add_option("link", options.link, "A braidcast:// link from \"braidcast token\"")->type_name("LINK");
  parser.add_option("--token-file", options.token_path, "File that holds a viewer token or a link")
      ->excludes(link)
      ->type_name("FILE");
  add_address_list_option(parser, "--seeders", options.seeders,
                          "Bootstrap seeders, replacing the link's; one live entry is enough");
  parser
      .add_option_function<std::string>(
          "--stream", [&options](const std::string& name) { options.stream_name = name; },
          "The stream's name, such as league/match17; default: the pool's default stream")
      ->type_name("NAME");
}

std::vector<WebSocketUrl> parse_websocket_urls(const std::vector<std::string>& texts) {
  std::vector<WebSocketUrl> urls;
  for (const std::string& text : texts) {
    const auto url = parse_websocket_url(std::string(absl::StripAsciiWhitespace(text)));
    if (!url) throw UserError("--websocket-urls has \"{}\"; expected wss://NAME:PORT", text);
    urls.push_back(*url);
  }
  return urls;
}

ViewerConfig read_access(const AccessOptions& options) {
  const StreamLink link = read_link(options);
  if (options.stream_name) validate_stream_name("--stream", *options.stream_name);
  if (options.needs_stream && !options.stream_name && !link.token.credential.claims.covers_stream("")) {
    throw UserError("--stream is missing; the token covers no default stream, but names such as {0} and {0}/NAME",
                    link.token.scopes.front().prefix);
  }
  const ViewerToken token =
      options.needs_stream ? select_stream(link.token, options.stream_name.value_or("")) : link.token;
  ViewerConfig config{.token = token};
  const std::vector<std::string>& addresses = options.seeders.empty() ? link.seeders : options.seeders;
  if (!options.websocket_urls.empty()) {
    config.has_sessions = true;
    config.websocket_urls = parse_websocket_urls(options.websocket_urls);
    config.transport = Transport::kWebSocket;
    if (!options.needs_udp_seeders || addresses.empty()) return config;
  }
  if (addresses.empty()) throw UserError("no seeder is given; expected --seeders or a braidcast:// link");
  config.bootstrap_seeders =
      resolve_endpoints(options.seeders.empty() ? "a seeder in the link" : "--seeders", addresses);
  config.bootstrap_addresses = addresses;
  return config;
}

void add_viewer_options(CLI::App& parser, ViewerOptions& options) {
  add_access_options(parser, options.access);
  add_address_list_option(parser, "--websocket-urls", options.access.websocket_urls,
                          "Use WebSocket instead of UDP, with these bootstrap seeders")
      ->type_name("wss://NAME:PORT,");
  add_live_delay_option(parser, options.live_delay_ms);
  parser.add_option("--policy", options.policy, "Fetch policy; \"tfrc\" is the literal RFC 5348 baseline")
      ->capture_default_str()
      ->type_name("NAME");
}

ViewerConfig make_viewer_config(const ViewerOptions& options) {
  ViewerConfig config = read_access(options.access);
  set_live_delay(config, options.live_delay_ms);
  config.policy = parse_fetch_policy(options.policy);
  return config;
}

void check_ip_versions(std::string_view option_name, const std::vector<Endpoint>& endpoints,
                       const Endpoint& local_endpoint) {
  for (const Endpoint& endpoint : endpoints) {
    if (can_send_to(local_endpoint, endpoint)) continue;
    throw UserError("{} {} and --listen {} differ in IP version; expected the same, or --listen [::]:PORT", option_name,
                    format_endpoint(endpoint), format_endpoint(local_endpoint));
  }
}

}  // namespace braidcast
