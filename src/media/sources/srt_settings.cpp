#include "media/sources/srt_settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <set>

#include "common/error.h"
#include "runtime/http/http_message.h"

namespace braidcast {
namespace {

constexpr std::size_t kMinPassphraseSize = 10;
constexpr std::size_t kMaxPassphraseSize = 79;
constexpr std::size_t kMaxStreamIdSize = 512;
// Starts a list of KEY=VALUE pairs, in SRT's access control syntax.
constexpr std::string_view kPairListPrefix = "#!::";

std::set<std::string> split_pairs(const std::string& stream_id) {
  return absl::StrSplit(stream_id.substr(kPairListPrefix.size()), ',', absl::SkipEmpty());
}

}  // namespace

bool SrtSettings::accepts_stream_id(const std::string& caller_stream_id) const {
  const auto is_match = [&](const std::string& text) {
    if (!stream_id.starts_with(kPairListPrefix) || !text.starts_with(kPairListPrefix)) return text == stream_id;
    return std::ranges::includes(split_pairs(text), split_pairs(stream_id));
  };
  // Some callers send the value from their URL without decoding it.
  return stream_id.empty() || is_match(caller_stream_id) || is_match(decode_percent_encoding(caller_stream_id));
}

SrtSettings parse_srt_settings(const InputUrl& url) {
  if (url.find_option("latency")) {
    throw UserError("input {} has the option latency, whose unit differs between tools; use latency_ms",
                    url.display_name);
  }
  url.check_option_names({"mode", "passphrase", "streamid", "latency_ms"});
  const std::string mode =
      absl::AsciiStrToLower(url.find_option("mode").value_or(url.has_wildcard_host() ? "listener" : "caller"));
  if (mode != "listener" && mode != "caller") {
    throw UserError("input {} has mode=\"{}\"; expected listener or caller", url.display_name, mode);
  }
  SrtSettings settings{.is_listener = mode == "listener",
                       .passphrase = url.find_option("passphrase").value_or(""),
                       .stream_id = decode_percent_encoding(url.find_option("streamid").value_or(""))};
  if (settings.stream_id.size() > kMaxStreamIdSize) {
    throw UserError("input {} has a streamid of {} bytes; expected at most {}", url.display_name,
                    settings.stream_id.size(), kMaxStreamIdSize);
  }
  const std::size_t size = settings.passphrase.size();
  if (url.find_option("passphrase") && (size < kMinPassphraseSize || size > kMaxPassphraseSize)) {
    throw UserError("input {} has a passphrase of {} characters; expected {} to {}", url.display_name, size,
                    kMinPassphraseSize, kMaxPassphraseSize);
  }
  const std::optional<std::string> latency = url.find_option("latency_ms");
  if (latency && (!absl::SimpleAtoi(*latency, &settings.latency_ms) || settings.latency_ms < 0 ||
                  settings.latency_ms > kMaxSrtLatencyMs)) {
    throw UserError("input {} has latency_ms=\"{}\"; expected 0 to {}", url.display_name, *latency, kMaxSrtLatencyMs);
  }
  return settings;
}

}  // namespace braidcast
