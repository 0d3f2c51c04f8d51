// The requests and responses of HttpServer.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "common/bytes.h"

namespace braidcast {

using HttpHeaders = std::multimap<std::string, std::string>;

struct HttpRequest {
  std::string method;
  std::string path;
  std::string query;
  HttpHeaders headers;  // With names in lower case.
  std::string client_address;

  // Both return an empty string for an absent name.
  [[nodiscard]] std::string get_header(const std::string& name) const;
  [[nodiscard]] std::string get_parameter(const std::string& name) const;
};

struct HttpResponse {
  using Piece = std::shared_ptr<const Bytes>;

  int status = 200;
  HttpHeaders headers;
  std::vector<Piece> body;
  // The server polls these on its thread for as long as they return std::nullopt, so they must not block.
  // If set, it gives the actual response.
  std::function<std::optional<HttpResponse>()> poll_response;
  // If set, it gives the next piece of a body of unknown length after the previous one is sent, or null at the end.
  std::function<std::optional<Piece>()> poll_piece;
};

using HttpHandler = std::function<HttpResponse(const HttpRequest&)>;

HttpResponse make_http_response(const std::string& content_type, std::string_view text);
// The extension of `name` selects the content type.
HttpResponse make_file_response(const std::string& name, std::string_view content);
HttpResponse make_http_error(int status, const std::string& message);
// Returns an error unless the request has `method`, or HEAD for GET.
std::optional<HttpResponse> check_http_method(const HttpRequest& request, const std::string& method);

struct HttpUrl {
  std::string scheme;     // In lower case, like `authority`.
  std::string authority;  // The host, and the port unless it is the scheme's default.
  std::string path;       // Not empty.
};

// Returns std::nullopt unless `text` is an absolute http or https URL.
std::optional<HttpUrl> parse_http_url(std::string_view text);

// A "%" that no two hex digits follow stands for itself.
std::string decode_percent_encoding(const std::string& text);

}  // namespace braidcast
