#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "cli/key_files.h"
#include "cli/role_options.h"
#include "cli/standard_output.h"
#include "cli/stream_options.h"

namespace braidcast {
namespace {

constexpr int kSecondsPerDay = 24 * 60 * 60;
constexpr int kMaxLifetimeSeconds = 3650 * kSecondsPerDay;
constexpr int kMaxTokenCount = 2'000'000;

struct TokenOptions {
  std::string key_path;
  std::vector<std::string> seeders;
  std::vector<std::string> streams;
  int lifetime_s = kSecondsPerDay;
  std::string output_path;
  int count = 1;
  int viewer_limit = 0;
  bool is_operator = false;
  bool prints_ids = false;
};

std::function<ViewerToken(std::uint64_t token_id)> make_issuer(const TokenOptions& options) {
  const std::int64_t expiry_unix_s =
      std::chrono::ceil<std::chrono::seconds>(read_unix_time()).count() + options.lifetime_s;
  std::vector<std::string> prefixes = parse_stream_prefixes(options.streams);
  if (options.is_operator) {
    return [=, key = read_publisher_key(options.key_path)](std::uint64_t token_id) {
      return issue_viewer_token(key, token_id, expiry_unix_s, prefixes);
    };
  }
  const IssuerKey key = read_issuer_key(options.key_path);
  for (const Scope& scope : key.scopes) {
    if (options.streams.empty() && !scope.prefix.empty()) prefixes.push_back(scope.prefix);
  }
  return [=](std::uint64_t token_id) {
    return issue_viewer_token(key, token_id, expiry_unix_s, options.viewer_limit, prefixes);
  };
}

int issue_tokens(const TokenOptions& options) {
  std::vector<std::string> seeders = options.seeders;
  for (std::string& seeder : seeders) {
    absl::StripAsciiWhitespace(&seeder);
    parse_host_and_port("--seeders", seeder);
  }
  const auto issue_token = make_issuer(options);
  std::string text;
  for (int index = 0; index < options.count; ++index) {
    const std::uint64_t token_id = generate_identifier();
    const ViewerToken token = issue_token(token_id);
    if (index > 0) text += '\n';
    if (options.prints_ids) text += fmt::format("{:016x} ", token_id);
    text += seeders.empty() ? format_key(token) : format_stream_link({seeders, token});
  }
  options.output_path.empty() ? print_result(text += '\n') : create_secret_file(options.output_path, std::move(text));
  return kExitSuccess;
}

}  // namespace

CommandRunner configure_token_command(CLI::App& parser) {
  const auto options = std::make_shared<TokenOptions>();
  parser.add_option("--key", options->key_path, "The issuer key or the publisher key")->required()->type_name("FILE");
  add_number_option(parser, "--expires-in-s", options->lifetime_s, 1, kMaxLifetimeSeconds,
                    "Seconds until the token expires");
  add_stream_prefixes_option(parser, options->streams,
                             "Cover the streams with these names and below them, or all with '*'; default: the "
                             "default stream, or the streams of an issuer key that covers only some");
  add_address_list_option(parser, "--seeders", options->seeders,
                          "Bootstrap seeders; the result is then a braidcast:// link");
  parser.add_option("--output", options->output_path, "Create this file with mode 0600 instead of printing")
      ->type_name("FILE");
  add_number_option(parser, "--count", options->count, 1, kMaxTokenCount, "Tokens to issue, one per line");
  CLI::Option* viewer_limit = add_number_option(parser, "--max-viewers", options->viewer_limit, 1, kMaxViewerLimit,
                                                "Simultaneous viewers of each token; default: unlimited");
  parser.add_flag("--with-id", options->prints_ids, "Start each line with the token's ID, for \"braidcast revoke\"");
  add_constrained_flag(parser, "--operator", options->is_operator,
                       "Also allow \"braidcast status\"; needs the publisher key")
      ->excludes(viewer_limit);
  parser.footer(
      "Example:\n  braidcast token --key keys/issuer.key --expires-in-s 10800 --seeders seeder1:7100,seeder2:7100");
  return [options] { return issue_tokens(*options); };
}

}  // namespace braidcast
