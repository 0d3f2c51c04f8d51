#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "common/time.h"
#include "runtime/http/http_message.h"

namespace braidcast {

// One client of HttpServer. It adds the rules of RFC 9110 and RFC 9112 that Beast leaves to the application.
class HttpConnection : public std::enable_shared_from_this<HttpConnection> {
 public:
  // `handle_request` must outlive the connection's open socket.
  HttpConnection(boost::asio::ip::tcp::socket socket, const HttpHandler& handle_request);

  void read_request();
  // Polls the response, and applies the timeouts.
  void poll_connection();
  void close_connection();

  [[nodiscard]] bool is_open() const { return socket_.is_open(); }
  // Whether a response is in progress that is not a refusal.
  [[nodiscard]] bool is_serving() const { return response_ && response_->status / 100 != 4 && !has_client_closed_; }
  // Since when the connection has waited for its client.
  [[nodiscard]] TimePoint get_progress_time() const { return progress_time_; }

 private:
  void handle_header(const boost::system::error_code& error, std::size_t header_size);
  HttpResponse make_response(std::string_view header);
  // Does the response's next step, if that is ready.
  void continue_response();
  void send_header();
  void send_piece(const HttpResponse::Piece& piece);
  // Sends `pieces` after `prefix` and before `suffix`, and then continues the response.
  void send_pieces(std::string_view prefix, std::vector<HttpResponse::Piece> pieces, std::string_view suffix = {});
  void finish_response();
  void discard_input();
  void restart_timeout(Duration timeout);

  boost::asio::ip::tcp::socket socket_;
  const HttpHandler& handle_request_;
  std::string input_;
  std::optional<HttpResponse> response_;
  bool has_sent_header_ = false;
  bool is_head_request_ = false;
  bool is_http_10_ = false;
  bool is_persistent_ = false;
  bool has_client_closed_ = false;
  bool is_writing_ = false;
  TimePoint progress_time_;
  TimePoint deadline_ = kNever;
};

}  // namespace braidcast
