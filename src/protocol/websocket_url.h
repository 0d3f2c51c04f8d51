// Where a seeder accepts WebSocket connections. Its signed member record carries this, so viewers learn it from any
// seeder.
#pragma once

#include <optional>
#include <string_view>

#include "protocol/records.h"

namespace braidcast {

inline constexpr std::size_t kMaxWebSocketHostSize = 64;
inline constexpr std::string_view kWebSocketPath = "/braidcast";

struct WebSocketUrl {
  std::string host;  // A DNS name in lower case, or an IP address without brackets.
  std::uint16_t port = 0;
  bool has_tls = true;

  bool operator==(const WebSocketUrl&) const = default;
};

// Accepts "wss://HOST[:PORT]" and "ws://HOST[:PORT]", with an optional "/" or kWebSocketPath.
[[nodiscard]] std::optional<WebSocketUrl> parse_websocket_url(std::string_view text);
// Returns "HOST:PORT", with brackets around an IPv6 address.
[[nodiscard]] std::string format_authority(const WebSocketUrl& url);
// Returns the form with a port and without a path.
[[nodiscard]] std::string format_websocket_url(const WebSocketUrl& url);
// The endpoint under which a viewer knows `url`. Only the driver resolves a name, so its address is a hash.
[[nodiscard]] Endpoint make_websocket_endpoint(const WebSocketUrl& url);

[[nodiscard]] MemberRecord::Extensions encode_member_extensions(const std::optional<WebSocketUrl>& url);
// Returns nothing if the record has no URL, or a malformed one.
[[nodiscard]] std::optional<WebSocketUrl> find_websocket_url(const MemberRecord& record);

}  // namespace braidcast
