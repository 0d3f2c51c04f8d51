#include <CLI/CLI.hpp>

#include "cli/key_files.h"
#include "cli/role_options.h"
#include "common/error.h"
#include "runtime/seeder_process.h"
#include "runtime/serving_threads.h"

namespace braidcast {
namespace {

struct SeedOptions {
  ServerOptions server;
  std::vector<std::string> publishers;
  std::string advertised_address;
  int thread_count = 1;
};

int run_seed_command(const SeedOptions& options) {
  SeederConfig config{.key = read_seeder_key(options.server.key_path),
                      .publishers = resolve_endpoints("--publisher", options.publishers),
                      .upload_cap = DataRate::from_mbps(options.server.upload_cap_mbps)};
  SeederAddressNames names{options.publishers};
  if (!options.advertised_address.empty()) {
    names.advertised = {options.advertised_address};
    config.advertised_endpoint = resolve_endpoints("--advertise", names.advertised).front();
  }
  const RoleConfig role = make_server_role_config(options.server);
  const Endpoint& local_endpoint = role.host.socket.local_endpoint;
  for (const Endpoint& publisher : config.publishers) {
    if (can_send_to(local_endpoint, publisher)) continue;
    throw UserError("--publisher {} and --listen {} differ in IP version; expected the same, or --listen [::]:PORT",
                    format_endpoint(publisher), format_endpoint(local_endpoint));
  }
  return run_seeder(role, config, options.thread_count, names) ? kExitSuccess : kExitFailure;
}

}  // namespace

CommandRunner configure_seed_command(CLI::App& parser) {
  const auto options = std::make_shared<SeedOptions>();
  add_server_options(parser, options->server, "The seeder key");
  add_address_list_option(parser, "--publisher", options->publishers, "The publisher, and its standby if there is one")
      ->required();
  parser
      .add_option("--advertise", options->advertised_address,
                  "Address that viewers use, if not that of --listen, as behind a NAT")
      ->type_name("HOST:PORT");
  add_number_option(parser, "--threads", options->thread_count, 1, kMaxServingThreadCount,
                    "Threads that serve clients; they share the upload cap");
  SocketConfig& socket = options->server.role.host.socket;
  CLI::Option* zero_copy =
      parser.add_flag("--zero-copy", socket.uses_zero_copy, "Send with MSG_ZEROCOPY; for physical network cards");
  parser
      .add_option("--packet-ring", socket.packet_ring_device,
                  "Send through a PACKET_TX_RING on this device; needs CAP_NET_RAW, and bypasses the firewall")
      ->excludes(zero_copy)
      ->type_name("DEVICE");
  parser.footer(
      "Runs until SIGTERM or SIGINT, which move its viewers to other seeders first.\n\nExample:\n"
      "  braidcast seed --key keys/seeder.key --publisher origin:7000 --listen [::]:7100 --upload-cap-mbps 900");
  return [options] { return run_seed_command(*options); };
}

}  // namespace braidcast
