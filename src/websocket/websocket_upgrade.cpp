#include "websocket/websocket_upgrade.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <openssl/sha.h>

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/websocket/rfc6455.hpp>

#include "protocol/wire.h"
#include "websocket/stream_error.h"

namespace braidcast {
namespace {

namespace http = boost::beast::http;

constexpr std::size_t kKeySize = 16;
constexpr std::size_t kEncodedKeySize = 24;

std::string encode_base64(ByteView bytes) { return absl::Base64Escape(std::string(bytes.begin(), bytes.end())); }

std::string compute_accept_value(std::string_view key) {
  const std::string input = fmt::format("{}258EAFA5-E914-47DA-95CA-C5AB0DC85B11", key);
  ByteArray<SHA_DIGEST_LENGTH> digest{};
  SHA1(view_bytes(input).data(), input.size(), digest.data());
  return encode_base64(digest);
}

template <bool kIsRequest>
std::optional<http::message<kIsRequest, http::empty_body>> parse_header(std::string_view text) {
  http::parser<kIsRequest, http::empty_body> parser;
  parser.header_limit(static_cast<std::uint32_t>(text.size()));
  boost::beast::error_code error;
  parser.put(boost::asio::buffer(text), error);
  if (error || !parser.is_header_done()) return std::nullopt;
  return parser.release();
}

UpgradeResponse make_refusal(std::string_view status) {
  return {fmt::format("HTTP/1.1 {}\r\nSec-WebSocket-Version: 13\r\nConnection: close\r\nContent-Length: 0\r\n\r\n",
                      status)};
}

}  // namespace

std::string generate_upgrade_key() { return encode_base64(ByteView(generate_secret()).first(kKeySize)); }

std::string format_upgrade_request(const WebSocketUrl& url, std::string_view key) {
  return fmt::format(
      "GET {} HTTP/1.1\r\nHost: {}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Key: {}\r\n"
      "Sec-WebSocket-Version: 13\r\n\r\n",
      kWebSocketPath, format_authority(url), key);
}

// Any origin is accepted, because access rests on the token in the Hello and not on a cookie.
UpgradeResponse answer_upgrade_request(std::string_view request) {
  const auto header = parse_header<true>(request);
  if (!header) return make_refusal("400 Bad Request");
  const std::string_view target = header->target();
  if (target.substr(0, target.find('?')) != kWebSocketPath) return make_refusal("404 Not Found");
  if (!boost::beast::websocket::is_upgrade(*header) || (*header)[http::field::sec_websocket_version] != "13")
    return make_refusal("426 Upgrade Required");
  const std::string_view key = (*header)[http::field::sec_websocket_key];
  if (key.size() != kEncodedKeySize || header->count(http::field::host) != 1) return make_refusal("400 Bad Request");
  return {fmt::format("HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                      "Sec-WebSocket-Accept: {}\r\n\r\n",
                      compute_accept_value(key)),
          true};
}

void check_upgrade_response(std::string_view response, std::string_view key) {
  const auto header = parse_header<false>(response);
  if (!header) throw StreamError("the HTTP response is malformed");
  if (header->result() != http::status::switching_protocols)
    throw StreamError(fmt::format("the HTTP status is {}; expected 101", header->result_int()));
  if ((*header)[http::field::sec_websocket_accept] != compute_accept_value(key))
    throw StreamError("Sec-WebSocket-Accept does not match the key");
  if (!boost::beast::iequals((*header)[http::field::upgrade], "websocket") ||
      !http::token_list((*header)[http::field::connection]).exists("upgrade"))
    throw StreamError("the HTTP response lacks Upgrade: websocket or Connection: Upgrade");
  if (!(*header)[http::field::sec_websocket_extensions].empty() ||
      !(*header)[http::field::sec_websocket_protocol].empty())
    throw StreamError("the server has selected a WebSocket extension or subprotocol; expected none");
}

}  // namespace braidcast
