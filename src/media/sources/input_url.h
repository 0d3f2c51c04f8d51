#pragma once

#include <sys/socket.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

namespace braidcast {

struct ResolvedAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);

  [[nodiscard]] sockaddr* get_pointer() { return reinterpret_cast<sockaddr*>(&storage); }
  [[nodiscard]] const sockaddr* get_pointer() const { return reinterpret_cast<const sockaddr*>(&storage); }
  [[nodiscard]] std::string format_address() const;
};

// SCHEME://[[SOURCE]@][HOST]:PORT[?NAME=VALUE[&...]], or rtmp://[HOST][:PORT]/APP/STREAM_KEY. The functions throw
// UserError; no message contains an option's value unless it is known not to be a secret.
struct InputUrl {
  std::string scheme;  // In lower case.
  std::string host;    // Without brackets; "0.0.0.0" if omitted.
  std::string port;
  std::map<std::string, std::string> options;  // SOURCE is the option "source".
  std::string path;                            // APP/STREAM_KEY, which is a secret.
  std::string display_name;                    // The URL without its options and path.

  void check_option_names(const std::vector<std::string_view>& known_names) const;
  [[nodiscard]] std::optional<std::string> find_option(const std::string& name) const;
  [[nodiscard]] bool has_wildcard_host() const { return host == "0.0.0.0" || host == "::"; }
  // Prefers IPv4, as the other addresses of the product do.
  [[nodiscard]] ResolvedAddress resolve_host(const std::string& name) const;
  [[nodiscard]] ResolvedAddress resolve_address() const { return resolve_host(host); }
};

// Returns std::nullopt if `location` is a path.
std::optional<InputUrl> parse_input_url(const std::string& location);

}  // namespace braidcast
