#include "media/sources/input_url.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <netdb.h>

#include <cstring>
#include <regex>

#include "common/error.h"

namespace braidcast {
namespace {

// Leaves only the scheme, the host and the port in `text`.
std::string extract_rtmp_path(std::string& text, std::size_t host_offset) {
  constexpr std::size_t kMaxPathSize = 120;  // FFmpeg-based relays read a stream key into 128 bytes.
  const std::size_t offset = std::min(text.find('/', host_offset), text.size());
  std::string path = text.substr(std::min(offset + 1, text.size()));
  text.resize(offset);
  static const std::regex kPath("[!-.0-~]+/[!-~]+");
  if (path.size() > kMaxPathSize || !std::regex_match(path, kPath)) {
    throw UserError("input {} has no valid path; expected /APP/STREAM_KEY, with up to {} ASCII characters and no space",
                    text, kMaxPathSize);
  }
  if (text.ends_with(']') || text.find(':', host_offset) == std::string::npos) text += ":1935";
  return path;
}

}  // namespace

std::string ResolvedAddress::format_address() const {
  char host[NI_MAXHOST] = "";
  char port[NI_MAXSERV] = "";
  getnameinfo(get_pointer(), size, host, sizeof(host), port, sizeof(port), NI_NUMERICHOST | NI_NUMERICSERV);
  return storage.ss_family == AF_INET6 ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

void InputUrl::check_option_names(const std::vector<std::string_view>& known_names) const {
  for (const auto& [name, value] : options) {
    if (std::ranges::find(known_names, name) == known_names.end()) {
      throw UserError("input {} has the unknown option \"{}\"; expected one of: {}", display_name, name,
                      fmt::join(known_names, ", "));
    }
  }
}

std::optional<std::string> InputUrl::find_option(const std::string& name) const {
  const auto option = options.find(name);
  return option == options.end() ? std::nullopt : std::optional(option->second);
}

ResolvedAddress InputUrl::resolve_host(const std::string& name) const {
  const addrinfo hints{.ai_socktype = SOCK_DGRAM};
  addrinfo* results = nullptr;
  if (const int error = getaddrinfo(name.c_str(), port.c_str(), &hints, &results)) {
    throw UserError("input {}: cannot resolve host \"{}\": {}", display_name, name, gai_strerror(error));
  }
  const addrinfo* best = results;
  while (best->ai_family != AF_INET && best->ai_next != nullptr) best = best->ai_next;
  ResolvedAddress address{.size = best->ai_addrlen};
  std::memcpy(&address.storage, best->ai_addr, best->ai_addrlen);
  freeaddrinfo(results);
  return address;
}

std::optional<InputUrl> parse_input_url(const std::string& location) {
  std::string text(absl::StripAsciiWhitespace(location));
  const std::size_t separator = text.find("://");
  if (separator == std::string::npos || text.find('/') < separator) return std::nullopt;

  InputUrl url{.scheme = absl::AsciiStrToLower(text.substr(0, separator))};
  if (url.scheme != "udp" && url.scheme != "rtp" && url.scheme != "srt" && url.scheme != "rtmp") {
    throw UserError(
        "input has the scheme {}://; expected udp://, rtp://, srt://, rtmp://, a file or -. Other protocols come "
        "through a "
        "pipe: ffmpeg -i URL -c copy -f mpegts - | braidcast publish --input - ...",
        url.scheme);
  }
  if (url.scheme == "rtmp") url.path = extract_rtmp_path(text, separator + 3);
  const std::pair<std::string, std::string> parts = absl::StrSplit(text, absl::MaxSplits('?', 1));
  url.display_name = parts.first;

  static const std::regex kAuthority(
      R"((?:\[[^\]]{1,64}\]@|[^:@/\[]{0,253}@)?(?:\[([^\]]{1,64})\]|([^:@/\[]{0,253})):([0-9]{1,5})/?)");
  const std::string authority = parts.first.substr(std::min(separator + 3, parts.first.size()));
  std::smatch match;
  if (!std::regex_match(authority, match, kAuthority) || std::stoi(match[3]) < 1 || std::stoi(match[3]) > UINT16_MAX) {
    throw UserError("input is \"{}\"; expected {}://HOST:PORT with a port from 1 to 65535", parts.first, url.scheme);
  }
  url.host = match[1].str() + match[2].str();
  if (url.host.empty()) url.host = "0.0.0.0";
  url.port = match[3];
  for (const absl::string_view option : absl::StrSplit(parts.second, '&', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> entry = absl::StrSplit(option, absl::MaxSplits('=', 1));
    url.options[absl::AsciiStrToLower(entry.first)] = entry.second;
  }
  if (const std::size_t size = authority.find('@'); size != std::string::npos && size > 0) {
    url.options["source"] += ',' + authority.substr(0, size);
  }
  return url;
}

}  // namespace braidcast
