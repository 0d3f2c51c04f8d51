#include <CLI/CLI.hpp>

#include "cli/key_files.h"
#include "cli/role_options.h"
#include "cli/standard_output.h"
#include "protocol/cdn_access.h"
#include "protocol/stream_names.h"

namespace braidcast {
namespace {

constexpr int kSecondsPerHour = 60 * 60;
constexpr int kMaxLifetimeSeconds = 366 * 24 * kSecondsPerHour;

struct CredentialOptions {
  std::string token_path;
  std::optional<std::string> stream_name;
  int lifetime_s = 6 * kSecondsPerHour;
};

}  // namespace

CommandRunner configure_cdn_credential_command(CLI::App& parser) {
  const auto options = std::make_shared<CredentialOptions>();
  parser.add_option("--token-file", options->token_path, "File with a viewer token or a braidcast:// link")
      ->required()
      ->type_name("FILE");
  add_number_option(parser, "--expires-in-s", options->lifetime_s, 1, kMaxLifetimeSeconds,
                    "Seconds until the credential expires, unless its token does sooner");
  parser
      .add_option_function<std::string>(
          "--stream", [options](const std::string& name) { options->stream_name = name; },
          "The only stream that it opens; default: all streams of the token")
      ->type_name("NAME");
  parser.footer(
      "Example:\n"
      "  mpv \"https://cdn.example/stream.m3u8?credential=$(braidcast cdn-credential --token-file fan.token)\"");
  return [options] {
    ViewerToken token = read_token_file(options->token_path).token;
    if (options->stream_name) {
      validate_stream_name("--stream", *options->stream_name);
      token = select_stream(token, *options->stream_name);
    }
    const std::int64_t unix_time_s = std::chrono::ceil<std::chrono::seconds>(read_unix_time()).count();
    const CdnCredential credential =
        derive_cdn_credential(token.credential, unix_time_s + options->lifetime_s, token.stream_name);
    print_result(format_cdn_credential(add_scope_proofs(credential, token)) + '\n');
    return kExitSuccess;
  };
}

}  // namespace braidcast
