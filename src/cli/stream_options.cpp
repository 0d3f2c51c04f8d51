#include "cli/stream_options.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <CLI/CLI.hpp>

#include "common/error.h"
#include "protocol/keys.h"

namespace braidcast {

void add_stream_prefixes_option(CLI::App& parser, std::vector<std::string>& values, const std::string& description) {
  // CLI11's own delimiter drops empty items, so that "--streams ," would select the default.
  parser.add_option("--streams", values, description)->allow_extra_args(false)->type_name("PREFIX[,PREFIX...]");
}

std::vector<std::string> parse_stream_prefixes(const std::vector<std::string>& values) {
  std::vector<std::string> prefixes;
  for (const std::string& value : values) {
    for (const absl::string_view item : absl::StrSplit(value, ',')) {
      std::string prefix(absl::StripAsciiWhitespace(item));
      prefix == "*" ? prefix.clear() : validate_stream_name("--streams", prefix);
      if (std::ranges::any_of(prefixes, [&](const std::string& other) { return has_stream_prefix(prefix, other); }))
        continue;
      std::erase_if(prefixes, [&](const std::string& other) { return has_stream_prefix(other, prefix); });
      prefixes.push_back(std::move(prefix));
    }
  }
  if (prefixes.size() > kMaxScopeCount)
    throw UserError("--streams has {} prefixes; expected at most {}", prefixes.size(), kMaxScopeCount);
  return prefixes;
}

}  // namespace braidcast
