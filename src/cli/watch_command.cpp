#include <CLI/CLI.hpp>
#include <filesystem>

#include "cli/key_files.h"
#include "cli/origin_session.h"
#include "cli/role_options.h"
#include "cli/standard_output.h"
#include "cli/stream_listing.h"
#include "cli/stream_options.h"
#include "cli/watch_session.h"
#include "common/error.h"
#include "runtime/transport/websocket_dialer.h"

namespace braidcast {
namespace {

struct WatchOptions {
  RoleConfig role;
  ViewerOptions viewer;
  std::string output_path;
  std::string http_address;
  std::vector<std::string> public_urls;
  std::string cdn_origin_address;
  std::string cdn_secret_path;
  std::vector<std::string> stream_prefixes;
  bool lists_streams = false;
};

// Without a host, it is on loopback.
HostAndPort parse_http_address(std::string_view option_name, const std::string& text) {
  return parse_host_and_port(option_name, (text.starts_with(':') ? "127.0.0.1" : "") + text);
}

// Whether it is, or would be created as, a regular file.
bool is_recording(const std::string& output_path) {
  std::error_code error;
  const auto status = std::filesystem::status(output_path == "-" ? "/dev/stdout" : output_path, error);
  return !output_path.empty() && (!exists(status) || is_regular_file(status));
}

void check_outputs_for_streams(const WatchOptions& options) {
  if (options.cdn_origin_address.empty()) {
    if (options.http_address.empty()) throw UserError("--streams needs --http, --cdn-origin or --list-streams");
    if (is_recording(options.output_path))
      throw UserError("--output is a recording, which holds one stream; with --streams, expected a pipe to a player");
  } else if (!options.http_address.empty() || !options.output_path.empty() || !options.role.events_path.empty() ||
             options.viewer.access.stream_name) {
    throw UserError("--cdn-origin with --streams excludes --stream, --http, --output and --events");
  }
}

int run_watch_command(WatchOptions options) {
  const std::vector<std::string> prefixes = parse_stream_prefixes(options.stream_prefixes);
  if (!prefixes.empty() && !options.lists_streams) check_outputs_for_streams(options);
  const bool is_origin_of_streams = !prefixes.empty() && !options.cdn_origin_address.empty();
  options.viewer.access.needs_stream = !options.lists_streams && !is_origin_of_streams;
  options.viewer.access.needs_udp_seeders = !options.cdn_origin_address.empty();  // For /access.
  WatchConfig config{options.role, make_viewer_config(options.viewer), options.output_path};
  config.token_path = options.viewer.access.token_path;
  config.stream_prefixes = prefixes;
  check_stream_prefixes(config.viewer.token, prefixes);
  if (config.viewer.transport == Transport::kWebSocket)
    config.role.host.make_reliable_transport = make_websocket_dialer_factory();
  if (options.lists_streams) {
    const std::vector<std::string> listed_prefixes = prefixes.empty() ? std::vector<std::string>{""} : prefixes;
    print_result(format_stream_list(fetch_stream_list(config.viewer, config.role.host, listed_prefixes)));
    return kExitSuccess;
  }
  if (!options.http_address.empty()) {
    const HostAndPort address = parse_http_address("--http", options.http_address);
    config.http = {.host = address.host, .port = address.port, .public_urls = options.public_urls};
  }
  if (!options.cdn_origin_address.empty()) {
    const HostAndPort address = parse_http_address("--cdn-origin", options.cdn_origin_address);
    config.cdn_origin = {address.host, address.port, read_cdn_secrets(options.cdn_secret_path)};
    config.cdn_origin->token = config.viewer.token;
    config.cdn_origin->stream_prefixes = prefixes;
    config.cdn_secret_path = options.cdn_secret_path;
  }
  if (is_origin_of_streams) return OriginSession(config).run_until_finished() ? kExitSuccess : kExitFailure;
  if (!config.http && !config.cdn_origin && config.output_path.empty()) {
    if (isatty(STDOUT_FILENO) == 1) {
      config.http.emplace();
    } else {
      config.output_path = "-";
    }
  }
  config.viewer.outlives_stream = config.output_path.empty();
  return WatchSession(config).run_until_finished() ? kExitSuccess : kExitFailure;
}

}  // namespace

CommandRunner configure_watch_command(CLI::App& parser) {
  const auto options = std::make_shared<WatchOptions>();
  add_viewer_options(parser, options->viewer);
  parser.add_option("--output", options->output_path, "Write MPEG-TS to this file, or to standard output with -")
      ->type_name("FILE");
  CLI::Option* http = parser
                          .add_option("--http", options->http_address,
                                      "Serve a player page, MPEG-TS and HLS; :PORT listens on loopback")
                          ->type_name("HOST:PORT");
  add_address_list_option(parser, "--http-public-url", options->public_urls, "The page's address behind a proxy")
      ->needs(http)
      ->type_name("URL,");
  CLI::Option* origin = parser.add_option("--cdn-origin", options->cdn_origin_address, "Serve cacheable HLS to a CDN")
                            ->type_name("HOST:PORT");
  origin->needs(parser
                    .add_option("--cdn-secret-file", options->cdn_secret_path,
                                "File with the secret that the CDN sends as X-Origin-Secret")
                    ->needs(origin)
                    ->type_name("FILE"));
  add_stream_prefixes_option(parser, options->stream_prefixes,
                             "The streams that --cdn-origin serves, or to which clients of --http may switch");
  add_constrained_flag(parser, "--list-streams", options->lists_streams, "Print the token's streams as JSON, and exit")
      ->excludes("--stream", "--output", "--http", "--cdn-origin");
  add_role_options(parser, options->role);
  parser.footer(
      "Without an output option, it writes to standard output, or serves the page on a free loopback port if\n"
      "standard output is a terminal.\n\nExample:\n"
      "  braidcast watch --token-file keys/viewer.token --seeders seeder1:7100 --output - | mpv --profile=low-latency "
      "--cache=no "
      "-");
  return [options] { return run_watch_command(*options); };
}

}  // namespace braidcast
