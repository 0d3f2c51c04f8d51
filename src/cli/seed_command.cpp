#include <CLI/CLI.hpp>

#include "cli/command_line.h"
#include "cli/key_files.h"
#include "cli/role_options.h"
#include "cli/state_directory.h"
#include "cli/websocket_options.h"
#include "common/error.h"
#include "runtime/logging/output_check.h"
#include "runtime/loop/core_count.h"
#include "runtime/revocation/revocation_database.h"
#include "runtime/seeder/memory_limit.h"
#include "runtime/seeder/seeder_process.h"
#include "runtime/seeder/serving_threads.h"
#include "runtime/storage/commit_file.h"

namespace braidcast {
namespace {

struct SeedOptions {
  ServerOptions server;
  WebSocketOptions websocket;
  SessionLogSettings session_log;
  std::vector<std::string> publishers;
  std::vector<std::string> peers;
  std::string advertised_address;
  std::string state_directory;
  std::string site;
  int thread_count = 0;
  int memory_mib = 0;
  std::string zero_copy_mode = "auto";
};

void add_seed_options(CLI::App& parser, const std::shared_ptr<SeedOptions>& options) {
  add_server_options(parser, options->server, "The seeder key");
  add_state_directory_option(parser, options->state_directory);
  add_address_list_option(parser, "--publisher", options->publishers,
                          "The publisher of the default stream, and its standby if there is one");
  add_address_list_option(
      parser, "--peers", options->peers,
      "Seeders from which it learns of named streams; one live entry is enough, and it may list itself");
  parser
      .add_option("--advertise", options->advertised_address,
                  "Address that viewers use, if not that of --listen, as behind a NAT")
      ->type_name("HOST:PORT");
  parser.add_option("--site", options->site, "Name of its data center; about three copies of a stream enter each")
      ->type_name("NAME");
  add_websocket_options(parser, options->websocket);
  CLI::Option* session_log =
      parser
          .add_option("--session-log", options->session_log.path, "Append the viewers' sessions, for audience-report")
          ->type_name("FILE");
  add_constrained_flag(parser, "--session-log-addresses", options->session_log.has_addresses,
                       "Also record the viewers' addresses")
      ->needs(session_log);
  add_number_option(
      parser, "--threads", options->thread_count, 1, kMaxServingThreadCount,
      "Threads that serve clients; they share the upload cap. Default: one per 4 Gbit/s of it, up to one per core");
  add_number_option(parser, "--memory-mib", options->memory_mib, 1, 1 << 24,
                    "Its memory, of which new streams may fill half. Default: the machine's, or its cgroup's limit");
  SocketConfig& socket = options->server.role.host.socket;
  const auto set_zero_copy_mode = [options, &parser](const std::string& mode) {
    options->zero_copy_mode = mode;
    if (mode == "on") return;  // Only that excludes --packet-ring.
    parser.get_option("--zero-copy")->remove_excludes(parser.get_option("--packet-ring"));
    parser.get_option("--packet-ring")->remove_excludes(parser.get_option("--zero-copy"));
  };
  CLI::Option* zero_copy =
      parser
          .add_option_function<std::string>("--zero-copy", set_zero_copy_mode,
                                            "Send with MSG_ZEROCOPY; auto splices where the kernel would copy")
          ->check(CLI::IsMember({"auto", "on", "off"}))
          ->default_str(options->zero_copy_mode)
          ->type_name("MODE");
  parser
      .add_option("--packet-ring", socket.packet_ring_device,
                  "Send through a PACKET_TX_RING on this device; needs CAP_NET_RAW, and bypasses the firewall")
      ->excludes(zero_copy)
      ->type_name("DEVICE");
}

// Without the key and the storage.
SeederSettings make_settings(const SeedOptions& options, const Endpoint& local_endpoint) {
  if (options.publishers.empty() && options.peers.empty()) throw UserError("--publisher or --peers is required");
  SeederConfig config{.publishers = resolve_endpoints("--publisher", options.publishers),
                      .upload_cap = DataRate::from_mbps(options.server.upload_cap_mbps),
                      .site = compute_site_id(options.site),
                      .pool_tag = compute_pool_tag(options.publishers.empty() ? options.peers : options.publishers),
                      .peers = resolve_endpoints("--peers", options.peers)};
  SeederAddressNames names{.publishers = options.publishers, .peers = options.peers};
  if (!options.advertised_address.empty()) {
    names.advertised = {options.advertised_address};
    config.advertised_endpoint = resolve_endpoints("--advertise", names.advertised).front();
  }
  check_ip_versions("--publisher", config.publishers, local_endpoint);
  check_ip_versions("--peers", config.peers, local_endpoint);
  return {config, names, load_websocket_settings(options.websocket)};
}

SeederSettings reload_settings(const WebSocketOptions& running_websocket, const Endpoint& local_endpoint) {
  const auto options = std::make_shared<SeedOptions>();
  parse_command_again([&](CLI::App& parser) { add_seed_options(parser, options); },
                      {"--upload-cap-mbps", "--publisher", "--peers"});
  // Changes to these options take a restart, so only the contents of their files are reloaded.
  options->websocket = running_websocket;
  return make_settings(*options, local_endpoint);
}

int run_seed_command(const SeedOptions& options, bool has_config_file) {
  RoleConfig role = make_server_role_config(options.server);
  role.session_log = options.session_log;
  check_distinct_outputs("--session-log", role.session_log.path, "--events", role.events_path);
  const Endpoint local_endpoint = role.host.socket.local_endpoint;
  auto [config, names, websocket] = make_settings(options, local_endpoint);
  config.key = read_seeder_key(options.server.key_path);
  config.memory_size = options.memory_mib > 0 ? DataSize{std::int64_t{options.memory_mib} << 20} : read_memory_limit();
  RevocationDatabase revocations(select_state_directory(options.state_directory, options.server.key_path),
                                 config.key.publisher_public_key);
  config.revocation_storage = &revocations;
  CommitFile final_commit_file(select_state_directory(options.state_directory, options.server.key_path),
                               config.key.publisher_public_key, "final-commits");
  config.final_commit_storage = {final_commit_file.load_commits(/*includes_other_streams=*/true),
                                 std::bind_front(&CommitFile::save_commits, &final_commit_file)};
  CommitFile epoch_commit_file(select_state_directory(options.state_directory, options.server.key_path),
                               config.key.publisher_public_key, "epoch-commits");
  config.epoch_commit_storage = {epoch_commit_file.load_commits(/*includes_other_streams=*/true),
                                 std::bind_front(&CommitFile::save_commits, &epoch_commit_file)};
  if (options.zero_copy_mode != "off") {
    role.host.socket.zero_copy_mode = options.zero_copy_mode == "on" ? ZeroCopyMode::kOn : ZeroCopyMode::kAuto;
  }
  int thread_count = options.thread_count;
  if (thread_count == 0)
    thread_count = role.host.make_decorator ? 1 : choose_serving_thread_count(config.upload_cap, count_usable_cores());
  std::function<SeederSettings()> reload;
  if (has_config_file) {
    reload = std::bind_front(reload_settings, options.websocket, local_endpoint);
  } else if (!options.websocket.certificate_path.empty()) {
    reload = std::bind_front(make_settings, options, local_endpoint);
  }
  return run_seeder(role, config, std::min(thread_count, kMaxServingThreadCount), names, reload, websocket)
             ? kExitSuccess
             : kExitFailure;
}

}  // namespace

CommandRunner configure_seed_command(CLI::App& parser) {
  const auto options = std::make_shared<SeedOptions>();
  add_seed_options(parser, options);
  parser.footer(
      "Runs until SIGTERM or SIGINT, which move its viewers to other seeders first.\n\nExample:\n"
      "  braidcast seed --key keys/seeder.key --publisher origin:7000 --listen [::]:7100 --upload-cap-mbps 900");
  return [options, &parser] { return run_seed_command(*options, parser.count("--config") > 0); };
}

}  // namespace braidcast
