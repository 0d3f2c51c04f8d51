// A blocking HTTP/1.1 client for tests of local servers.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <functional>
#include <limits>
#include <string>

#include "runtime/http/http_message.h"

namespace braidcast {

struct ClientRequest {
  std::string path;
  HttpHeaders headers;
  boost::beast::http::verb method = boost::beast::http::verb::get;
  // Runs after the response's header, before the body is read.
  std::function<void()> handle_header = [] {};
};

struct ClientResponse {
  int status = 0;
  boost::beast::http::fields headers;
  std::string body;  // As far as it arrived.

  [[nodiscard]] bool has_header(const std::string& name) const { return headers.count(name) > 0; }
  [[nodiscard]] std::string get_header_value(const std::string& name) const { return std::string(headers[name]); }
};

// Sends `request` to the port of `url` on 127.0.0.1. Throws if no response header arrives.
inline ClientResponse fetch_response(const std::string& url, const ClientRequest& request) {
  namespace http = boost::beast::http;
  const auto port = static_cast<std::uint16_t>(std::stoi(url.substr(url.rfind(':') + 1)));
  boost::asio::io_context context;
  boost::asio::ip::tcp::socket socket(context);
  socket.connect({boost::asio::ip::address_v4::loopback(), port});

  http::request<http::empty_body> message(request.method, request.path, 11);
  message.set(http::field::host, "127.0.0.1:" + std::to_string(port));
  for (const auto& [name, value] : request.headers) message.set(name, value);
  message.prepare_payload();
  http::write(socket, message);

  boost::beast::flat_buffer buffer;
  buffer.reserve(1 << 16);  // The size of one read.
  http::response_parser<http::string_body> parser;
  parser.body_limit(std::numeric_limits<std::uint64_t>::max());
  http::read_header(socket, buffer, parser);
  request.handle_header();
  boost::system::error_code truncation;
  http::read(socket, buffer, parser, truncation);
  return {static_cast<int>(parser.get().result_int()), parser.get().base(), parser.get().body()};
}

}  // namespace braidcast
