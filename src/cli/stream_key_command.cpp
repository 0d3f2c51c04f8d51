#include <CLI/CLI.hpp>

#include "cli/key_files.h"
#include "cli/role_options.h"
#include "common/error.h"
#include "runtime/logging/log.h"

namespace braidcast {
namespace {

constexpr int kMaxLifetimeSeconds = 3650 * 24 * 60 * 60;

struct StreamKeyOptions {
  std::string key_path;
  std::string stream_name;
  std::string output_path;
  std::string replaced_path;
  int lifetime_s = 0;
};

int create_stream_key(const StreamKeyOptions& options) {
  validate_stream_name("--stream", options.stream_name);
  const Duration unix_time = read_unix_time();
  StreamCertificate certificate{.name = options.stream_name,
                                .id = generate_identifier(),
                                .issue_unix_ms = static_cast<std::uint64_t>(unix_time / 1ms),
                                .expiry_unix_s = static_cast<std::uint64_t>(
                                    options.lifetime_s == 0 ? 0 : unix_time / 1s + 1 + options.lifetime_s)};
  const PublisherKey publisher_key = read_publisher_key(options.key_path);
  if (!options.replaced_path.empty()) {
    const StreamKey replaced = read_stream_key(options.replaced_path);
    if (!replaced.certificate || replaced.certificate->name != options.stream_name ||
        replaced.pool_public_key != StreamKey(publisher_key).pool_public_key) {
      throw UserError("--replaces is {}; expected a key of stream {} that --key has issued", options.replaced_path,
                      options.stream_name);
    }
    certificate.set_replaced_key(*replaced.certificate);
    certificate.issue_unix_ms = std::max(certificate.issue_unix_ms, replaced.certificate->issue_unix_ms + 1);
  }
  const StreamKey key = issue_stream_key(publisher_key, certificate);
  create_secret_file(options.output_path, format_key(key));
  log_info("wrote the key of stream {} to {}; its ID is {:016x}", certificate.name, options.output_path,
           key.certificate.value().get_key().revocation_id);
  if (const std::optional<CertifiedKey> replaced = certificate.find_replaced_key())
    log_info("once its publisher has taken over, revoke the replaced key {:016x}", replaced->revocation_id);
  return kExitSuccess;
}

}  // namespace

CommandRunner configure_stream_key_command(CLI::App& parser) {
  const auto options = std::make_shared<StreamKeyOptions>();
  parser.add_option("--key", options->key_path, "The publisher key")->required()->type_name("FILE");
  parser.add_option("--stream", options->stream_name, "The stream's name, such as league/match17")
      ->required()
      ->type_name("NAME");
  parser.add_option("--output", options->output_path, "Create this file with mode 0600")->required()->type_name("FILE");
  parser
      .add_option("--replaces", options->replaced_path, "The stream's present key; both are valid until it is revoked")
      ->type_name("FILE");
  add_number_option(parser, "--expires-in-s", options->lifetime_s, 1, kMaxLifetimeSeconds,
                    "Seconds until the key expires; default: never");
  parser.footer(
      "The result publishes only that stream, and cannot issue tokens. A publisher and its standby share one file.\n"
      "Example:\n  braidcast stream-key --key keys/publisher.key --stream league/match17 --output match17.key");
  return [options] { return create_stream_key(*options); };
}

}  // namespace braidcast
