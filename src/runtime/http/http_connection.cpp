#include "runtime/http/http_connection.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/chrono.h>
#include <poll.h>

#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/write.hpp>
#include <sstream>

#include "runtime/loop/clock.h"

namespace braidcast {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;

constexpr std::size_t kMaxHeaderSize = 32 << 10;  // As much as nginx passes on.
// For a whole header section, so also for an idle connection.
constexpr Duration kRequestTimeout = 10s;
// Without any progress. It does not apply to a body of unknown length, whose player may pause.
constexpr Duration kWriteTimeout = 30s;
constexpr Duration kCloseTimeout = 2s;
constexpr unsigned kHttp11 = 11;

}  // namespace

HttpConnection::HttpConnection(asio::ip::tcp::socket socket, const HttpHandler& handle_request)
    : socket_(std::move(socket)), handle_request_(handle_request) {}

void HttpConnection::read_request() {
  restart_timeout(kRequestTimeout);
  asio::async_read_until(socket_, asio::dynamic_buffer(input_, kMaxHeaderSize), "\r\n\r\n",
                         std::bind_front(&HttpConnection::handle_header, shared_from_this()));
}

void HttpConnection::poll_connection() {
  if (read_clock() > deadline_) return close_connection();
  if (!response_ || is_writing_) return;
  progress_time_ = read_clock();
  // While nothing is sent, only this shows that a player has left.
  pollfd request{.fd = socket_.native_handle(), .events = POLLRDHUP};
  if (!has_client_closed_ && poll(&request, 1, 0) > 0) {
    // A client that has closed only its own side may still expect an answer.
    has_client_closed_ = true;
    restart_timeout(kCloseTimeout);
  }
  if (has_client_closed_ && response_->poll_piece) return close_connection();
  continue_response();
}

void HttpConnection::close_connection() {
  boost::system::error_code error;
  socket_.close(error);
  response_.reset();
}

void HttpConnection::handle_header(const boost::system::error_code& error, std::size_t header_size) {
  if (!is_open() || (error && error != asio::error::not_found)) return close_connection();
  has_sent_header_ = is_head_request_ = is_persistent_ = false;
  response_ = error ? make_http_error(431, fmt::format("expected a header section of at most {} bytes", kMaxHeaderSize))
                    : make_response(std::string_view(input_).substr(0, header_size));
  input_.erase(0, header_size);
  deadline_ = kNever;
  continue_response();
}

HttpResponse HttpConnection::make_response(std::string_view header) {
  if (header.starts_with("\r\n")) header.remove_prefix(2);  // RFC 9112, Section 2.2.
  http::request_parser<http::empty_body> parser;
  parser.header_limit(kMaxHeaderSize);
  parser.body_limit(UINT64_MAX);
  boost::system::error_code error;
  parser.put(asio::buffer(header), error);
  if (error) return make_http_error(400, "the request is malformed: " + error.message());

  const auto& message = parser.get();
  is_head_request_ = message.method() == http::verb::head;
  is_http_10_ = message.version() < kHttp11;
  // RFC 9112, Section 9.3. No resource reads a request's body, which would otherwise be parsed as the next request.
  is_persistent_ = !is_http_10_ && message.keep_alive() && parser.is_done();
  const std::pair<std::string, std::string> target =
      absl::StrSplit(std::string(message.target()), absl::MaxSplits('?', 1));
  HttpRequest request{std::string(message.method_string()), target.first, target.second};
  for (const auto& field : message) {
    request.headers.emplace(absl::AsciiStrToLower(std::string(field.name_string())), field.value());
  }
  // RFC 9112, Sections 3.2 and 3.2.2.
  const std::size_t host_count = request.headers.count("host");
  if (host_count > 1 || (host_count == 0 && !is_http_10_)) {
    return make_http_error(400, fmt::format("the request has {} Host headers; expected 1", host_count));
  }
  if (const std::optional<HttpUrl> url = parse_http_url(request.path)) {
    request.headers.erase("host");
    request.headers.emplace("host", url->authority);
    request.path = url->path;
  }
  request.client_address = socket_.remote_endpoint(error).address().to_string();
  return handle_request_(request);
}

void HttpConnection::continue_response() {
  if (response_->poll_response) {
    std::optional<HttpResponse> response = response_->poll_response();
    if (!response) return;
    response->headers.merge(response_->headers);
    response_ = std::move(response);
  }
  if (!std::exchange(has_sent_header_, true)) return send_header();
  if (!response_->poll_piece) return finish_response();
  if (const std::optional<HttpResponse::Piece> piece = response_->poll_piece()) send_piece(*piece);
}

void HttpConnection::send_header() {
  http::response<http::empty_body> message(static_cast<http::status>(response_->status), kHttp11);
  message.set(http::field::date, fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT", fmt::gmtime(std::time(nullptr))));
  message.set(http::field::accept_ranges, "none");  // ffmpeg sends "Range: bytes=0-" for a live stream.
  message.set(http::field::cache_control, "no-store");
  message.set("X-Content-Type-Options", "nosniff");
  for (const auto& [name, value] : response_->headers) message.set(name, value);
  message.keep_alive(is_persistent_);
  if (response_->poll_piece) {
    message.set("X-Accel-Buffering", "no");  // Otherwise nginx holds back the end of each piece.
    message.chunked(!is_http_10_);           // RFC 9112, Section 6.1: the end of the connection ends that body.
  } else if (response_->status != 204) {     // RFC 9110, Section 8.6.
    std::size_t size = 0;
    for (const HttpResponse::Piece& piece : response_->body) size += piece->size();
    message.content_length(size);
  }
  if (is_head_request_) response_ = HttpResponse{response_->status};
  std::ostringstream text;
  text << message.base();
  send_pieces(text.view(), std::move(response_->body));
}

void HttpConnection::send_piece(const HttpResponse::Piece& piece) {
  if (!piece) {
    response_->poll_piece = nullptr;
    send_pieces(is_http_10_ ? "" : "0\r\n\r\n", {});
  } else if (is_http_10_ || piece->empty()) {
    send_pieces("", {piece});
  } else {
    send_pieces(fmt::format("{:x}\r\n", piece->size()), {piece}, "\r\n");
  }
}

void HttpConnection::send_pieces(std::string_view prefix, std::vector<HttpResponse::Piece> pieces,
                                 std::string_view suffix) {
  pieces.insert(pieces.begin(), std::make_shared<const Bytes>(prefix.begin(), prefix.end()));
  pieces.push_back(std::make_shared<const Bytes>(suffix.begin(), suffix.end()));
  std::vector<asio::const_buffer> buffers(pieces.size());
  std::ranges::transform(pieces, buffers.begin(), [](const auto& piece) { return asio::buffer(*piece); });
  // Asio calls it before each system call.
  const auto limit_write = [this](const boost::system::error_code& error, std::size_t size) {
    restart_timeout(kWriteTimeout);
    if (response_ && response_->poll_piece) deadline_ = kNever;
    return asio::transfer_all()(error, size);
  };
  is_writing_ = true;
  asio::async_write(
      socket_, buffers, limit_write,
      [self = shared_from_this(), pieces = std::move(pieces)](const boost::system::error_code& error, std::size_t) {
        self->is_writing_ = false;
        error || !self->is_open() ? self->close_connection() : self->continue_response();
      });
}

void HttpConnection::finish_response() {
  response_.reset();
  if (is_persistent_) return read_request();
  // RFC 9112, Section 9.6: a close with unread input would reset the connection, and could destroy the response.
  boost::system::error_code error;
  socket_.shutdown(asio::socket_base::shutdown_send, error);
  restart_timeout(kCloseTimeout);
  input_.resize(kMaxHeaderSize);
  discard_input();
}

void HttpConnection::discard_input() {
  socket_.async_read_some(asio::buffer(input_),
                          [self = shared_from_this()](const boost::system::error_code& error, std::size_t) {
                            error ? self->close_connection() : self->discard_input();
                          });
}

void HttpConnection::restart_timeout(Duration timeout) {
  progress_time_ = read_clock();
  deadline_ = progress_time_ + timeout;
}

}  // namespace braidcast
