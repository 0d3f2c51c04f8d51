#include "media/outputs/http_server.h"

#include <absl/strings/ascii.h>
#include <fmt/chrono.h>

#include "common/error.h"
#include "common/file_descriptor.h"
#include "media/outputs/origin_check.h"

namespace braidcast {
namespace {

constexpr Duration kRequestTimeout = 1s;      // Idle connections hold a thread, and delay shutdown.
constexpr std::size_t kWriteSize = 16 << 10;  // Fits a socket that is writable.

enum class SocketState : std::uint8_t { kWritable, kFull, kClosed };

// httplib reports both failures alike: a closed connection at once, and a full one after the write timeout.
SocketState wait_for_socket(httplib::DataSink& sink) {
  const auto start_time = std::chrono::steady_clock::now();
  if (sink.is_writable()) return SocketState::kWritable;
  const bool has_waited = std::chrono::steady_clock::now() - start_time >= HttpServer::kWriteTimeout / 2;
  return has_waited ? SocketState::kFull : SocketState::kClosed;
}

void replace_header(httplib::Headers& headers, const std::string& name, const std::string& value) {
  headers.erase(name);
  headers.emplace(name, value);
}

// RFC 9112, Section 9.3. No resource reads a request's body, which would otherwise be parsed as the next request.
bool is_persistent(const httplib::Request& request) {
  const std::string content_length = request.get_header_value("Content-Length");
  return request.version == "HTTP/1.1" && !request.has_header("Transfer-Encoding") &&
         (content_length.empty() || content_length == "0") &&
         absl::AsciiStrToLower(request.get_header_value("Connection")).find("close") == std::string::npos;
}

void finish_response(const httplib::Request& request, httplib::Response& response) {
  response.set_header("Date", fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT", fmt::gmtime(std::time(nullptr))));
  response.set_header("X-Content-Type-Options", "nosniff");
  replace_header(response.headers, "Accept-Ranges", "none");
  if (!response.has_header("Cache-Control")) response.set_header("Cache-Control", "no-store");
  if (response.status == 204) response.headers.erase("Content-Length");  // RFC 9110, Section 8.6.
  if (is_persistent(request)) return;
  response.headers.erase("Keep-Alive");
  replace_header(response.headers, "Connection", "close");
  // A provider's failure is the only way to make httplib close a connection.
  if (!response.content_provider_) return;
  response.content_provider_ = [provide_content = std::move(response.content_provider_)](
                                   std::size_t offset, std::size_t size, httplib::DataSink& sink) {
    provide_content(offset, size, sink);
    return false;
  };
}

}  // namespace

HttpServer::HttpServer(const Config& config, httplib::Server::Handler handle_request)
    : host_(config.host), handle_request_(std::move(handle_request)) {
  configure_server(config);
  errno = 0;
  port_ = config.port == 0 ? server_.bind_to_any_port(host_) : config.port;
  if (config.port == 0 ? port_ < 0 : !server_.bind_to_port(host_, port_)) {
    throw UserError("cannot listen for HTTP on host \"{}\", port {}: {}", host_, config.port,
                    errno == EADDRINUSE || errno == EACCES ? format_errno() : "no such address on this machine");
  }
  listen(listening_socket_, SOMAXCONN);  // httplib's backlog is 5, fewer than the connections of one page load.
  thread_ = std::jthread([this] { server_.listen_after_bind(); });
  while (!server_.is_running()) std::this_thread::yield();  // Until then, stop would have no effect.
}

HttpServer::~HttpServer() {
  is_stopping_ = true;
  server_.stop();
}

std::string HttpServer::get_url() const {
  const std::string host = host_ == "0.0.0.0" || host_ == "::" ? "localhost" : host_;
  return fmt::format("http://{}:{}/", host.find(':') == std::string::npos ? host : '[' + host + ']', port_);
}

void HttpServer::configure_server(const Config& config) {
  // httplib needs one thread per open connection.
  server_.new_task_queue = [count = config.max_connection_count] { return new httplib::ThreadPool(count); };
  // Replaces httplib's SO_REUSEPORT, with which a second viewer would silently share the port.
  server_.set_socket_options([this, buffer_size = config.send_buffer_size](int socket) {
    listening_socket_ = socket;
    const int is_enabled = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
    if (buffer_size > 0) setsockopt(socket, SOL_SOCKET, SO_SNDBUF, &buffer_size, sizeof(buffer_size));
  });
  server_.set_tcp_nodelay(true);
  server_.set_write_timeout(kWriteTimeout);
  server_.set_read_timeout(kRequestTimeout);
  server_.set_keep_alive_timeout(std::chrono::ceil<std::chrono::seconds>(kRequestTimeout).count());
  const auto route_request = [this](const httplib::Request& request, httplib::Response& response) {
    process_request(const_cast<httplib::Request&>(request), response);
    return httplib::Server::HandlerResponse::Handled;
  };
  server_.set_pre_routing_handler(route_request);
  // httplib refuses a Range that it cannot parse before routing. RFC 9110, Section 14.2 requires ignoring it.
  server_.set_error_handler(httplib::Server::HandlerWithResponse([=](const auto& request, auto& response) {
    return response.status == 416 ? route_request(request, response) : httplib::Server::HandlerResponse::Unhandled;
  }));
  server_.set_post_routing_handler(finish_response);
}

void HttpServer::process_request(httplib::Request& request, httplib::Response& response) const {
  response.status = 200;
  request.ranges.clear();  // ffmpeg sends "Range: bytes=0-" for a live stream.
  // RFC 9112, Sections 3.2 and 3.2.2.
  const std::size_t host_count = request.get_header_value_count("Host");
  if (host_count > 1 || (host_count == 0 && request.version != "HTTP/1.0")) {
    return set_error(response, 400, fmt::format("the request has {} Host headers; expected 1", host_count));
  }
  if (const std::optional<HttpUrl> url = parse_http_url(request.path)) {
    replace_header(request.headers, "Host", url->authority);
    request.path = url->path;
  }
  handle_request_(request, response);
}

// A provider also keeps httplib from compressing the body, which takes longer than sending it on a local link.
void HttpServer::set_content(httplib::Response& response, const std::string& type,
                             std::vector<SharedBytes> pieces) const {
  std::size_t size = 0;
  for (const SharedBytes& piece : pieces) size += piece->size();
  response.set_content_provider(
      size, type, [this, pieces = std::move(pieces)](std::size_t, std::size_t, httplib::DataSink& sink) {
        return std::ranges::all_of(pieces, [&](const SharedBytes& piece) { return send_bytes(sink, *piece); });
      });
}

void HttpServer::set_content(httplib::Response& response, const std::string& type, std::string_view text) const {
  set_content(response, type, {std::make_shared<const Bytes>(text.begin(), text.end())});
}

void HttpServer::set_media_segment(httplib::Response& response, std::vector<SharedBytes> pieces) const {
  if (pieces.empty()) return set_error(response, 404, "the media segment is not in the live window");
  set_content(response, kTransportStreamType, std::move(pieces));
}

void HttpServer::set_stream(const httplib::Request& request, httplib::Response& response, const std::string& type,
                            const BodyWriter& write_body) {
  response.set_header("X-Accel-Buffering", "no");  // Otherwise nginx holds back the end of each segment.
  const auto provide_content = [write_body](std::size_t, httplib::DataSink& sink) {
    if (!write_body(sink)) return false;
    sink.done();
    return true;
  };
  // RFC 9112, Section 6.1: for HTTP/1.0, the end of the connection ends the body.
  if (request.version == "HTTP/1.0") return response.set_content_provider(type, provide_content);
  response.set_chunked_content_provider(type, provide_content);
}

void HttpServer::set_error(httplib::Response& response, int status, const std::string& message) const {
  response.status = status;
  if (status == 503) response.set_header("Retry-After", "1");
  set_content(response, "text/plain", message + '\n');
}

bool HttpServer::require_method(const httplib::Request& request, httplib::Response& response,
                                const std::string& method) const {
  if (request.method == method || (request.method == "HEAD" && method == "GET")) return true;
  response.set_header("Allow", method == "GET" ? "GET, HEAD" : method);
  set_error(response, 405, fmt::format("the method is {}; expected {}", request.method, method));
  return false;
}

bool HttpServer::send_bytes(httplib::DataSink& sink, ByteView bytes) const {
  while (!bytes.empty()) {
    const SocketState state = wait_for_socket(sink);
    if (state == SocketState::kFull && !is_stopping_) continue;
    const std::size_t size = std::min(bytes.size(), kWriteSize);
    if (state != SocketState::kWritable || !sink.write(reinterpret_cast<const char*>(bytes.data()), size)) return false;
    bytes = bytes.subspan(size);
  }
  return true;
}

bool HttpServer::is_connected(httplib::DataSink& sink) { return wait_for_socket(sink) != SocketState::kClosed; }

}  // namespace braidcast
