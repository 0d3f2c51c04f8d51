#include "runtime/http/http_message.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <fmt/core.h>

// Debian has no build of Boost.URL, so this file compiles it.
#include <boost/url/src.hpp>
#include <filesystem>
#include <regex>

namespace braidcast {

std::string HttpRequest::get_header(const std::string& name) const {
  const auto header = headers.find(absl::AsciiStrToLower(name));
  return header == headers.end() ? "" : header->second;
}

std::string HttpRequest::get_parameter(const std::string& name) const {
  if (const auto parameters = boost::urls::parse_query(query)) {
    for (const auto& parameter : *parameters) {
      if (*parameter.key == name) return parameter.value.decode();
    }
  }
  return {};
}

HttpResponse make_http_response(const std::string& content_type, std::string_view text) {
  return {.headers = {{"Content-Type", content_type}},
          .body = {std::make_shared<const Bytes>(text.begin(), text.end())}};
}

HttpResponse make_file_response(const std::string& name, std::string_view content) {
  static const std::map<std::string, std::string> kContentTypes{{".css", "text/css"},
                                                                {".html", "text/html; charset=utf-8"},
                                                                {".js", "text/javascript"},
                                                                {".svg", "image/svg+xml"},
                                                                {".wasm", "application/wasm"}};
  const auto type = kContentTypes.find(std::filesystem::path(name).extension());
  return make_http_response(type == kContentTypes.end() ? "application/octet-stream" : type->second, content);
}

HttpResponse make_http_error(int status, const std::string& message) {
  HttpResponse response = make_http_response("text/plain", message + '\n');
  response.status = status;
  if (status == 503) response.headers.emplace("Retry-After", "1");
  return response;
}

std::optional<HttpResponse> check_http_method(const HttpRequest& request, const std::string& method) {
  if (request.method == method || (request.method == "HEAD" && method == "GET")) return std::nullopt;
  HttpResponse response = make_http_error(405, fmt::format("the method is {}; expected {}", request.method, method));
  response.headers.emplace("Allow", method == "GET" ? "GET, HEAD" : method);
  return response;
}

std::optional<HttpUrl> parse_http_url(std::string_view text) {
  const std::size_t scheme_size = text.find("://");
  if (scheme_size == std::string_view::npos) return std::nullopt;
  const std::string scheme = absl::AsciiStrToLower(std::string(text.substr(0, scheme_size)));
  text.remove_prefix(scheme_size + 3);
  const std::string authority = absl::AsciiStrToLower(std::string(text.substr(0, text.find_first_of("/?#"))));
  if ((scheme != "http" && scheme != "https") || authority.empty()) return std::nullopt;
  text.remove_prefix(authority.size());
  return HttpUrl{scheme, std::string(absl::StripSuffix(authority, scheme == "http" ? ":80" : ":443")),
                 std::string(text.empty() ? "/" : text)};
}

std::string decode_percent_encoding(const std::string& text) {
  static const std::regex kLiteralPercentPattern("%(?![0-9A-Fa-f]{2})");
  return boost::urls::pct_string_view(std::regex_replace(text, kLiteralPercentPattern, "%25")).decode();
}

}  // namespace braidcast
