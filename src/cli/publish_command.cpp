#include <CLI/CLI.hpp>

#include "cli/key_files.h"
#include "cli/publish_session.h"
#include "cli/role_options.h"
#include "cli/state_directory.h"
#include "common/error.h"
#include "protocol/wire.h"
#include "runtime/logging/log.h"
#include "runtime/revocation/revocation_database.h"
#include "runtime/storage/commit_file.h"
#include "runtime/storage/epoch_file.h"
#include "runtime/viewer/live_delay.h"

namespace braidcast {
namespace {

struct PublishOptions {
  ServerOptions server{.upload_cap_mbps = PublisherConfig{}.upload_cap.to_mbps()};
  std::string input_location;
  std::string state_directory;
  std::vector<std::string> seeders;
  std::string advertised_address;
  bool is_standby = false;
  int live_delay_ms = ViewerOptions{}.live_delay_ms;
  int segment_duration_ms = kDefaultSegmentDuration / 1ms;
  int feed_delay_ms = 0;
  const CLI::Option* feed_delay_option = nullptr;
  std::string broadcast_name;
};

constexpr int kMaxFeedDelayMs = 12'000;

BroadcastId derive_broadcast_id(const std::string& name) {
  if (name.empty()) return 0;
  return std::max<BroadcastId>(WireReader(compute_sha256(view_bytes(name))).read_u32(), 1);
}

int select_exit_status(const Publisher& publisher) {
  // A supervisor should restart a file that has a remainder.
  if (publisher.is_input_file() && !publisher.has_completed_file()) return kExitFailure;
  switch (publisher.get_input_outcome()) {
    case InputOutcome::kLate:
      return kExitLate;
    case InputOutcome::kUnknown:
      return kExitUnknown;
    default:
      return publisher.is_input_file() ? kExitIncomplete : kExitFailure;
  }
}

void configure_announcements(const PublishOptions& options, const Endpoint& local_endpoint, PublisherConfig& config) {
  if (!config.key.certificate) {
    if (options.seeders.empty() && options.advertised_address.empty()) return;
    throw UserError(
        "--seeders and --advertise need a key from stream-key; --key {} publishes the default stream, whose seeders "
        "name it with --publisher",
        options.server.key_path);
  }
  if (options.seeders.empty())
    throw UserError("--seeders is required, because --key {} is that of the named stream {}", options.server.key_path,
                    config.key.certificate->name);
  config.seeders = resolve_endpoints("--seeders", options.seeders);
  check_ip_versions("--seeders", config.seeders, local_endpoint);
  if (options.advertised_address.empty()) return;
  config.advertised_endpoint = resolve_endpoints("--advertise", {options.advertised_address}).front();
  if (is_wildcard_address(config.advertised_endpoint))
    throw UserError("--advertise is {}; expected an address at which seeders reach this publisher",
                    options.advertised_address);
}

int run_publish_command(const PublishOptions& options) {
  PublisherConfig config{.key = read_stream_key(options.server.key_path),
                         .upload_cap = DataRate::from_mbps(options.server.upload_cap_mbps),
                         .is_standby = options.is_standby,
                         .live_delay = options.live_delay_ms * 1ms,
                         .segment_duration = options.segment_duration_ms * 1ms,
                         .broadcast_id = derive_broadcast_id(options.broadcast_name)};
  if (options.feed_delay_option->count() > 0) config.feed_delay = options.feed_delay_ms * 1ms;
  const std::filesystem::path state_directory =
      select_state_directory(options.state_directory, options.server.key_path);
  const PublicKey public_key = derive_signer(config.key).get_public_key();
  EpochFile epoch_file(state_directory, public_key);
  config.saved_epoch = epoch_file.load_epoch();
  config.save_epoch = std::bind_front(&EpochFile::save_epoch, &epoch_file);
  EpochFile discontinuity_file(state_directory, public_key, "discontinuity-count", UINT32_MAX);
  config.saved_discontinuity_count = static_cast<std::uint32_t>(discontinuity_file.load_epoch());
  config.save_discontinuity_count = std::bind_front(&EpochFile::save_epoch, &discontinuity_file);
  config.saved_end_segment = EpochFile(state_directory, public_key, "end-segment").load_epoch();
  CommitFile checkpoint_file(state_directory, public_key, "checkpoint", derive_signer(config.key).get_stream());
  for (const Commit& commit : checkpoint_file.load_commits()) config.checkpoint = commit;
  config.save_checkpoint = [&](const Commit& commit) { checkpoint_file.save_commits({&commit, 1}); };
  const RoleConfig role = make_server_role_config(options.server);
  configure_announcements(options, role.host.socket.local_endpoint, config);
  // A stream key cannot read the pool's revocations.
  std::optional<RevocationDatabase> revocations;
  if (!config.key.certificate) config.revocation_storage = &revocations.emplace(state_directory, public_key);
  PublishSession session(role, config, options.input_location, options.seeders);
  const bool has_succeeded = session.run_until_finished();
  if (session.get_input().is_file_truncated()) {
    log_error("--input was truncated or overwritten while it was read, so the stream lacks the rest of that file");
    return kExitIncomplete;
  }
  if (has_succeeded) return kExitSuccess;
  return select_exit_status(session.get_publisher());
}

}  // namespace

CommandRunner configure_publish_command(CLI::App& parser) {
  const auto options = std::make_shared<PublishOptions>();
  add_server_options(parser, options->server, "The publisher key, or the key of a named stream");
  add_address_list_option(parser, "--seeders", options->seeders,
                          "For a named stream: seeders to announce it to; one live entry is enough");
  parser
      .add_option("--advertise", options->advertised_address,
                  "For a named stream: address that seeders use, if not the one that they see")
      ->type_name("HOST:PORT");
  add_state_directory_option(parser, options->state_directory);
  parser
      .add_option("--input", options->input_location,
                  "MPEG-TS file, - for standard input, or a udp://, rtp://, srt:// or rtmp:// URL")
      ->required()
      ->type_name("INPUT");
  parser.add_flag("--standby", options->is_standby,
                  "Let the other publisher start first; any publisher stands by while another is active");
  add_number_option(parser, "--live-delay-ms", options->live_delay_ms, kMinLiveDelayMs, kMaxLiveDelayMs,
                    "The viewers' longest live delay; during an outage, segments wait while they could be played");
  add_number_option(parser, "--segment-duration-ms", options->segment_duration_ms, int{kMinTargetDuration / 1ms},
                    int{kDefaultSegmentDuration / 1ms},
                    "Shorter segments allow a shorter live delay, and cost the seeders more");
  options->feed_delay_option =
      add_number_option(parser, "--feed-delay-ms", options->feed_delay_ms, 0, kMaxFeedDelayMs,
                        "Delay of a live feed from its encoder; by default the SRT latency, or 0")
          ->default_str("");
  parser
      .add_option("--broadcast-id", options->broadcast_name,
                  "Name of this broadcast; a restart continues only a stream with the same name")
      ->type_name("NAME");
  parser.footer(
      "A file or pipe is read once three seeders are registered, in real time, and its end is the end of the "
      "stream.\n\n"
      "Example:\n  braidcast publish --key keys/publisher.key --listen [::]:7000 --input udp://127.0.0.1:5000");
  return [options] { return run_publish_command(*options); };
}

}  // namespace braidcast
