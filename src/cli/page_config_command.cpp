#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "cli/key_files.h"
#include "cli/page_config.h"
#include "cli/role_options.h"
#include "cli/standard_output.h"
#include "common/error.h"
#include "runtime/address/socket_address.h"
#include "runtime/logging/log.h"
#include "webtransport/blocked_ports.h"
#include "webtransport/certificate.h"

namespace braidcast {
namespace {

// The hashes take 37 kB. A shorter list would need a renewal that nothing reminds the operator of.
constexpr std::chrono::years kValidity{10};

struct PageOptions {
  std::string key_path;
  std::vector<std::string> seeders;
  std::vector<std::string> websocket_urls;
  PageConfig config;
};

void check_seeder_ports(const std::vector<Endpoint>& seeders) {
  std::size_t blocked_count = 0;
  for (const Endpoint& seeder : seeders) {
    if (!is_port_blocked_by_browsers(seeder.port)) continue;
    log_warning("browsers refuse to connect to port {} of the seeder {}", seeder.port, format_endpoint(seeder));
    ++blocked_count;
  }
  if (blocked_count == seeders.size())
    throw UserError("--seeders has only ports that browsers block; expected another port, such as 7100");
}

void check_websocket_ports(const std::vector<WebSocketUrl>& urls) {
  for (const WebSocketUrl& url : urls) {
    if (!is_port_blocked_by_browsers(url.port)) continue;
    throw UserError("--websocket-urls has {}, whose port browsers block; expected another port, such as 443",
                    format_websocket_url(url));
  }
}

}  // namespace

std::string format_page_config(const PageConfig& config, const SeederKey& key) {
  const Duration now = read_unix_time();
  // The page offers the hashes of the neighboring periods too.
  const std::int64_t first_index = now / kCertificatePeriod - 1;
  const std::int64_t last_index = (now + kValidity) / kCertificatePeriod + 1;
  std::vector<std::string> hashes;
  for (std::int64_t index = first_index; index <= last_index; ++index) {
    hashes.push_back(format_hex(compute_sha256(derive_certificate(key.pool_secret, index).certificate)));
  }
  nlohmann::ordered_json root{{"version", 1}, {"live_delay_ms", config.live_delay_ms}, {"hls_url", config.hls_url}};
  if (config.live_delay_ms == kAutomaticLiveDelayMs) root["live_delay_ms"] = "auto";
  if (!config.renewal_url.empty()) root["renewal_url"] = config.renewal_url;
  for (const Endpoint& seeder : config.seeders) root["seeders"].push_back(format_endpoint(seeder));
  for (const WebSocketUrl& url : config.websocket_urls) root["websocket_urls"].push_back(format_websocket_url(url));
  root["certificates"] = {
      {"period_s", kCertificatePeriod.count()}, {"first_period_index", first_index}, {"sha256", hashes}};
  return root.dump(1) + "\n";
}

CommandRunner configure_page_config_command(CLI::App& parser) {
  const auto options = std::make_shared<PageOptions>();
  parser.add_option("--key", options->key_path, "The seeder key")->required()->type_name("FILE");
  add_address_list_option(parser, "--seeders", options->seeders, "Bootstrap seeders; names are resolved now")
      ->required();
  add_address_list_option(parser, "--websocket-urls", options->websocket_urls,
                          "Bootstrap seeders for fans without UDP or WebTransport")
      ->type_name("wss://NAME:PORT,...");
  parser.add_option("--hls-url", options->config.hls_url, "Playlist for fans who can use neither transport")
      ->type_name("URL");
  parser.add_option("--renewal-url", options->config.renewal_url, "Where the page posts a token to get its successor")
      ->type_name("URL");
  add_live_delay_option(parser, options->config.live_delay_ms);
  parser.footer(
      "Example:\n  braidcast page-config --key keys/seeder.key --seeders seeder1:7100,seeder2:7100 > braidcast.json");
  return [options] {
    options->config.seeders = resolve_endpoints("--seeders", options->seeders);
    check_seeder_ports(options->config.seeders);
    options->config.websocket_urls = parse_websocket_urls(options->websocket_urls);
    check_websocket_ports(options->config.websocket_urls);
    print_result(format_page_config(options->config, read_seeder_key(options->key_path)));
    return kExitSuccess;
  };
}

}  // namespace braidcast
