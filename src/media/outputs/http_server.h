#pragma once

#include <httplib.h>

#include <thread>

#include "common/time.h"
#include "media/player_segment.h"

namespace braidcast {

inline constexpr const char* kTransportStreamType = "video/mp2t";
inline constexpr const char* kPlaylistType = "application/vnd.apple.mpegurl";

// Runs httplib on its own threads, and adds the rules of RFC 9110 and RFC 9112 that it leaves to the application.
class HttpServer {
 public:
  struct Config {
    std::string host;
    std::uint16_t port = 0;  // 0 selects a free port.
    std::size_t max_connection_count = 0;
    int send_buffer_size = 0;  // 0 lets the kernel choose.
  };
  // Writes a whole body, and returns whether that succeeded.
  using BodyWriter = std::function<bool(httplib::DataSink&)>;

  // One wait for a full socket. It repeats while the client is connected.
  static constexpr Duration kWriteTimeout = 250ms;

  // `handle_request` gets every well-formed request. Throws UserError if it cannot listen.
  HttpServer(const Config& config, httplib::Server::Handler handle_request);
  // Lets responses finish unless their clients have stalled.
  ~HttpServer();

  // Returns the address of the root, such as "http://127.0.0.1:8080/".
  [[nodiscard]] std::string get_url() const;

  void set_content(httplib::Response& response, const std::string& type, std::vector<SharedBytes> pieces) const;
  void set_content(httplib::Response& response, const std::string& type, std::string_view text) const;
  // Sets an error if there are no `pieces`.
  void set_media_segment(httplib::Response& response, std::vector<SharedBytes> pieces) const;
  // For a body whose length is unknown.
  static void set_stream(const httplib::Request& request, httplib::Response& response, const std::string& type,
                         const BodyWriter& write_body);
  void set_error(httplib::Response& response, int status, const std::string& message) const;
  // Returns whether the request has `method`, or HEAD for GET. Otherwise it sets an error.
  bool require_method(const httplib::Request& request, httplib::Response& response, const std::string& method) const;

  // Waits for a client that does not read for as long as it stays connected and the server runs.
  bool send_bytes(httplib::DataSink& sink, ByteView bytes) const;
  static bool is_connected(httplib::DataSink& sink);

 private:
  void configure_server(const Config& config);
  void process_request(httplib::Request& request, httplib::Response& response) const;

  std::string host_;
  int port_ = 0;
  int listening_socket_ = -1;
  httplib::Server::Handler handle_request_;
  std::atomic<bool> is_stopping_ = false;
  httplib::Server server_;
  std::jthread thread_;
};

}  // namespace braidcast
