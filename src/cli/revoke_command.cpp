#include <absl/strings/str_join.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "cli/key_files.h"
#include "cli/role_options.h"
#include "common/error.h"
#include "runtime/logging/log.h"
#include "runtime/revocation/revocation_submitter.h"
#include "runtime/revocation/token_list.h"
#include "serve/revocation_log.h"

namespace braidcast {
namespace {

struct RevokeOptions {
  std::string key_path;
  std::vector<std::string> seeders;
  std::vector<std::string> tokens;
  std::string token_path;
  int issuer_id = -1;  // To withdraw.
  double timeout_s = 10;
};

std::vector<std::uint64_t> read_token_list(const std::string& path, const IssuerKey& key) {
  std::ifstream file;
  if (path != "-") file.open(path);
  std::vector<std::uint64_t> token_ids;
  if (file) token_ids = read_token_ids(path == "-" ? std::cin : file, path, key);
  if (std::ferror(stdin) != 0 || (path != "-" && !file.is_open()))
    throw UserError("--token-file {}: cannot read the file: {}", path, format_errno());
  return token_ids;
}

// Sorted, so that a repeated command adds no revocation.
std::vector<std::uint64_t> collect_token_ids(const RevokeOptions& options, const IssuerKey& key) {
  std::vector<std::uint64_t> token_ids;
  if (!options.token_path.empty()) token_ids = read_token_list(options.token_path, key);
  for (std::size_t index = 0; index < options.tokens.size(); ++index)
    token_ids.push_back(parse_token_id(options.tokens[index], fmt::format("TOKEN {}", index + 1), key));
  if (token_ids.empty()) throw UserError("no token is given; expected TOKEN or a --token-file with a token");
  if (token_ids.size() > kMaxListedTokenCount)
    throw UserError("too many tokens are given; expected at most {}", kMaxListedTokenCount);
  std::ranges::sort(token_ids);
  token_ids.erase(std::unique(token_ids.begin(), token_ids.end()), token_ids.end());
  return token_ids;
}

int revoke_tokens(const RevokeOptions& options) {
  const bool is_withdrawal = options.issuer_id >= 0;
  const IssuerKey key = is_withdrawal
                            ? derive_issuer_key(read_publisher_key(options.key_path), {""}, kWithdrawalIssuerId)
                            : read_issuer_key(options.key_path);
  const RevocationSubmitterConfig config{
      key, is_withdrawal ? std::vector<std::uint64_t>(1, options.issuer_id) : collect_token_ids(options, key),
      resolve_endpoints("--seeders", options.seeders)};
  EventLoop loop;
  HostedNode<RevocationSubmitter> submitter(loop, {.handle_event = [&loop](const Event&) { loop.request_stop(); }},
                                            config);
  Timer end_timer(loop, [&loop] { loop.request_stop(); });
  end_timer.set_deadline(read_clock() + from_seconds(options.timeout_s));
  loop.run_until_stopped();

  const RevocationSubmitter& result = submitter.get_node();
  if (result.get_copy_count() == kMinRevocationCopyCount) {
    // An ID does not show whether it is a token's or a stream key's.
    log_info("revoked {}; at least {} servers confirmed that they saved the revocation",
             is_withdrawal ? fmt::format("the issuer keys with ID {} and all their tokens", options.issuer_id)
                           : fmt::format("{} ID{}", config.token_ids.size(), config.token_ids.size() == 1 ? "" : "s"),
             kMinRevocationCopyCount);
    if (key.scopes.empty()) {
      log_info("the revocations apply only to the default stream, because --key is of a version before 0.4.0");
    } else if (key.certificate.scopes.count > 0) {
      std::vector<std::string> prefixes;
      std::ranges::transform(key.scopes, std::back_inserter(prefixes), &Scope::prefix);
      log_info("the revocations apply only to the streams of --key, which are those under {}",
               absl::StrJoin(prefixes, ", "));
    }
    if (!result.has_independent_confirmations()) {
      log_warning(
          "the confirmations came through one seeder, which could forge them; to check it, list a second live one");
    }
    return kExitSuccess;
  }
  if (result.has_answer()) {
    log_error(
        "seeders answered, but {} saved every revocation within {} s, so a crash may undo some; expected {} servers; "
        "check that they run, their logs and --state-directory, and repeat this command",
        result.get_copy_count() == 0 ? "none" : "only one server", options.timeout_s, kMinRevocationCopyCount);
  } else {
    log_error(
        "no seeder answered within {} s; expected one at {} that has the same keys, the same wire version and under {} "
        "revocations, and a --key that is not withdrawn",
        options.timeout_s, format_endpoint(config.servers.front()), kMaxRevocationCount);
  }
  return kExitFailure;
}

}  // namespace

CommandRunner configure_revoke_command(CLI::App& parser) {
  const auto options = std::make_shared<RevokeOptions>();
  parser.add_option("tokens", options->tokens, "Token IDs, tokens or braidcast:// links")->type_name("TOKEN");
  parser.add_option("--key", options->key_path, "The issuer key or the publisher key")->required()->type_name("FILE");
  add_address_list_option(parser, "--seeders", options->seeders, "Any seeders; one live entry is enough")
      ->required()
      ->allow_extra_args(false);
  parser.add_option("--token-file", options->token_path, "File with one TOKEN per line, or - for standard input")
      ->type_name("FILE");
  add_number_option<int>(parser, "--issuer-id", options->issuer_id, 0, kMaxIssuerId,
                         "Withdraw the issuer keys with this ID and all their tokens; needs the publisher key")
      ->default_str("")
      ->excludes("tokens", "--token-file");
  add_number_option(parser, "--timeout-s", options->timeout_s, 0.1, 600.0, "Longest wait for the confirmations");
  parser.footer(
      "Exits with status 0 once two servers have saved the revocations, which cannot be undone.\n\nExample:\n"
      "  braidcast revoke --key keys/issuer.key --seeders seeder1:7100,seeder2:7100 9f3c1a7be02d4c58");
  return [options] { return revoke_tokens(*options); };
}

}  // namespace braidcast
