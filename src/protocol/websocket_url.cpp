#include "protocol/websocket_url.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "protocol/wire.h"

namespace braidcast {
namespace {

// A viewer inserts the host into a URL, so it must not contain a character that ends the authority.
bool is_valid_url(const WebSocketUrl& url) {
  const bool is_name = url.host.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-._") == std::string::npos;
  return url.port != 0 && !url.host.empty() && url.host.size() <= kMaxWebSocketHostSize &&
         (is_name || parse_ip_address(url.host));
}

char to_lower_case(char character) {
  return character >= 'A' && character <= 'Z' ? static_cast<char>(character - 'A' + 'a') : character;
}

// `prefix` is in lower case, and matches either case.
bool remove_prefix(std::string_view& text, std::string_view prefix) {
  if (!std::ranges::equal(text.substr(0, prefix.size()), prefix, {}, to_lower_case)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

}  // namespace

std::optional<WebSocketUrl> parse_websocket_url(std::string_view text) {
  WebSocketUrl url{.has_tls = remove_prefix(text, "wss://")};
  if (!url.has_tls && !remove_prefix(text, "ws://")) return std::nullopt;
  const std::size_t path_offset = std::min(text.find('/'), text.size());
  if (const std::string_view path = text.substr(path_offset); path.size() > 1 && path != kWebSocketPath)
    return std::nullopt;
  text = text.substr(0, path_offset);

  const bool has_brackets = remove_prefix(text, "[");
  url.host = text.substr(0, text.find(has_brackets ? ']' : ':'));
  text.remove_prefix(url.host.size());
  if (has_brackets && (!remove_prefix(text, "]") || url.host.find(':') == std::string::npos)) return std::nullopt;
  std::ranges::transform(url.host, url.host.begin(), to_lower_case);
  url.port = url.has_tls ? 443 : 80;
  if (!text.empty()) {
    if (!remove_prefix(text, ":")) return std::nullopt;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), url.port);
    if (error != std::errc{} || end != text.data() + text.size()) return std::nullopt;
  }
  return is_valid_url(url) ? std::optional(url) : std::nullopt;
}

std::string format_authority(const WebSocketUrl& url) {
  const bool is_ipv6 = url.host.find(':') != std::string::npos;
  return fmt::format("{}:{}", is_ipv6 ? "[" + url.host + "]" : url.host, url.port);
}

std::string format_websocket_url(const WebSocketUrl& url) {
  return (url.has_tls ? "wss://" : "ws://") + format_authority(url);
}

Endpoint make_websocket_endpoint(const WebSocketUrl& url) {
  Endpoint endpoint{.port = url.port, .transport = Transport::kWebSocket};
  if (const auto address = parse_ip_address(url.host)) {
    endpoint.address = *address;
  } else {
    std::copy_n(compute_sha256(view_bytes(url.host)).begin(), endpoint.address.size(), endpoint.address.begin());
  }
  return endpoint;
}

MemberRecord::Extensions encode_member_extensions(const std::optional<WebSocketUrl>& url) {
  if (!url) return MemberRecord::Extensions::make_default();
  MemberRecord::Extensions extensions;
  WireWriter writer(extensions.bytes);
  writer.write_extension(ExtensionType::kWebSocketUrl, [&] {
    writer.write_u8(pack_flags(url->has_tls));
    writer.write_u16(url->port);
    writer.write_bytes(view_bytes(url->host));
  });
  if (are_test_extensions_enabled.load(std::memory_order_relaxed))
    writer.write_extension(ExtensionType::kTest, [&] { writer.write_zeros(writer.get_remaining_size()); });
  extensions.size = static_cast<std::uint8_t>(writer.get_written().size());
  return extensions;
}

std::optional<WebSocketUrl> find_websocket_url(const MemberRecord& record) {
  std::optional<WebSocketUrl> result;
  WireReader reader(ByteView(record.extensions.bytes).first(record.extensions.size));
  reader.read_extensions([&](ExtensionType type, WireReader& value) {
    if (type != ExtensionType::kWebSocketUrl) return false;
    WebSocketUrl url;
    value.read_flags(url.has_tls);
    url.port = value.read_u16();
    const ByteView host = value.read_bytes(value.get_remaining_size());
    url.host.assign(host.begin(), host.end());
    if (value.is_valid() && is_valid_url(url)) result = std::move(url);
    return true;
  });
  return result;
}

}  // namespace braidcast
