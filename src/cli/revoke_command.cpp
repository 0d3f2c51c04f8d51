#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>

#include <CLI/CLI.hpp>
#include <charconv>
#include <fstream>

#include "cli/key_files.h"
#include "cli/role_options.h"
#include "common/error.h"
#include "runtime/logging/log.h"
#include "runtime/revocation/revocation_submitter.h"
#include "serve/revocation_log.h"

namespace braidcast {
namespace {

constexpr std::size_t kTokenIdDigitCount = 16;
constexpr std::string_view kTokenPrefix = "braidcast-viewer-v";
constexpr std::size_t kMinTokenSize = 80;
constexpr std::size_t kMaxTokenCount = 2'000'000;

struct RevokeOptions {
  std::string key_path;
  std::vector<std::string> seeders;
  std::vector<std::string> tokens;
  std::string token_path;
  double timeout_s = 10;
};

// Returns the fragment if `text` is one URL. Any other text before a `#` stays, because it may name another token.
std::string_view strip_page_address(std::string_view text) {
  const std::size_t index = text.find("#braidcast-");
  if (index == std::string_view::npos) return text;
  const std::string address(text.substr(0, index));
  const bool has_scheme =
      absl::StartsWithIgnoreCase(address, "http://") || absl::StartsWithIgnoreCase(address, "https://");
  const bool has_separator = address.find_first_of(has_scheme ? " \t\r\n" : " \t\r\n,;|") != std::string::npos;
  const std::size_t token_index = address.find(kTokenPrefix);
  const bool has_token = token_index != std::string::npos && index - token_index >= kMinTokenSize;
  return has_separator || has_token ? text : text.substr(index + 1);
}

// `text` is a token ID, a token, a link, a page's address or a line of `token --with-id`. `source` names it in an
// error.
std::uint64_t parse_token_id(std::string_view text, const std::string& source, const IssuerKey& key) {
  std::uint64_t token_id = 0;
  const std::size_t digit_count = std::from_chars(text.begin(), text.end(), token_id, 16).ptr - text.begin();
  const bool has_id = digit_count == kTokenIdDigitCount;
  if (has_id) text.remove_prefix(digit_count);
  if (has_id && text.empty()) return token_id;
  text.remove_prefix(std::min(text.find_first_not_of(" \t,;"), text.size()));
  text = strip_page_address(text);
  if (text.find(kTokenPrefix) != text.rfind(kTokenPrefix))
    throw UserError("{} has several tokens, so nothing was revoked; expected one", source);
  try {
    const ViewerToken token = parse_stream_link(text).token;
    if (token.publisher_public_key != key.publisher_public_key) throw UserError("it belongs to another set of keys");
    const std::uint64_t claimed_id = token.credential.claims.token_id;
    if (has_id && claimed_id != token_id) throw UserError("its token has the ID {:016x}", claimed_id);
    return claimed_id;
  } catch (const UserError& error) {
    throw UserError("{} is neither an ID of {} hex digits nor a token of --key, so nothing was revoked: {}", source,
                    kTokenIdDigitCount, error.what());
  }
}

void read_token_ids(const std::string& path, const IssuerKey& key, std::vector<std::uint64_t>& token_ids) {
  std::ifstream named_file;
  if (path != "-") named_file.open(path);
  std::istream& file = path == "-" ? std::cin : named_file;
  std::string line;
  for (int line_number = 1; token_ids.size() <= kMaxTokenCount && std::getline(file, line); ++line_number) {
    const std::string text(absl::StripAsciiWhitespace(absl::StripPrefix(line, "\xEF\xBB\xBF")));
    if (!text.empty()) token_ids.push_back(parse_token_id(text, fmt::format("line {} of {}", line_number, path), key));
  }
  if ((file.fail() && !file.eof()) || std::ferror(stdin) != 0)
    throw UserError("--token-file {}: cannot read the file: {}", path, format_errno());
}

// Sorted, so that a repeated command adds no revocation.
std::vector<std::uint64_t> collect_token_ids(const RevokeOptions& options, const IssuerKey& key) {
  std::vector<std::uint64_t> token_ids(options.tokens.size());
  for (std::size_t index = 0; index < options.tokens.size(); ++index) {
    token_ids[index] = parse_token_id(options.tokens[index], fmt::format("TOKEN {}", index + 1), key);
  }
  if (!options.token_path.empty()) read_token_ids(options.token_path, key, token_ids);
  if (token_ids.empty()) throw UserError("no token is given; expected TOKEN or a --token-file with a token");
  if (token_ids.size() > kMaxTokenCount)
    throw UserError("too many tokens are given; expected at most {}", kMaxTokenCount);
  std::ranges::sort(token_ids);
  token_ids.erase(std::unique(token_ids.begin(), token_ids.end()), token_ids.end());
  return token_ids;
}

int revoke_tokens(const RevokeOptions& options) {
  const IssuerKey key = read_issuer_key(options.key_path);
  const RevocationSubmitterConfig config{key, collect_token_ids(options, key),
                                         resolve_endpoints("--seeders", options.seeders)};
  EventLoop loop;
  HostedNode<RevocationSubmitter> submitter(loop, {.handle_event = [&loop](const Event&) { loop.request_stop(); }},
                                            config);
  Timer end_timer(loop, [&loop] { loop.request_stop(); });
  end_timer.set_deadline(read_clock() + from_seconds(options.timeout_s));
  loop.run_until_stopped();

  const RevocationSubmitter& result = submitter.get_node();
  if (result.get_copy_count() == kMinRevocationCopyCount) {
    log_info("revoked {} tokens; at least {} servers confirmed that they saved them", config.token_ids.size(),
             kMinRevocationCopyCount);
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
        "revocations",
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
  add_number_option(parser, "--timeout-s", options->timeout_s, 0.1, 600.0, "Longest wait for the confirmations");
  parser.footer(
      "Exits with status 0 once two servers have saved the revocations, which cannot be undone.\n\nExample:\n"
      "  braidcast revoke --key keys/issuer.key --seeders seeder1:7100,seeder2:7100 9f3c1a7be02d4c58");
  return [options] { return revoke_tokens(*options); };
}

}  // namespace braidcast
