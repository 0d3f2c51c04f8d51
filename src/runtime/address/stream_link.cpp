#include "runtime/address/stream_link.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "common/error.h"
#include "runtime/address/socket_address.h"

namespace braidcast {
namespace {

constexpr absl::string_view kScheme = "braidcast://";

}  // namespace

std::string format_stream_link(const StreamLink& link) {
  return fmt::format("{}{}/{}", kScheme.data(), absl::StrJoin(link.seeders, ","), format_key(link.token));
}

StreamLink parse_stream_link(std::string_view text) {
  absl::string_view link = absl::StripAsciiWhitespace(absl::StripPrefix({text.data(), text.size()}, "\xEF\xBB\xBF"));
  if (!absl::StartsWithIgnoreCase(link, kScheme)) return {.token = parse_viewer_token(text)};
  link.remove_prefix(kScheme.size());
  const std::size_t separator = link.find('/');
  if (separator == absl::string_view::npos) {
    throw UserError("the link has no token; expected braidcast://HOST:PORT[,HOST:PORT...]/TOKEN");
  }
  StreamLink result{.seeders = absl::StrSplit(link.substr(0, separator), ','),
                    .token = parse_viewer_token(std::string(link.substr(separator + 1)))};
  for (const std::string& seeder : result.seeders) parse_host_and_port("a seeder in the link", seeder);
  return result;
}

}  // namespace braidcast
