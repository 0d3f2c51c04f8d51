#pragma once

#include "common/time.h"
#include "runtime/http/http_message.h"

namespace braidcast {

// An HTTP/1.1 server on which no client gets a thread, or more than a fixed amount of memory and time.
class HttpServer {
 public:
  struct Config {
    std::string option_name;  // For error messages.
    std::string host;
    std::uint16_t port = 0;  // 0 selects a free port.
    // A further connection replaces one of these.
    std::size_t max_connection_count = 64;
    int send_buffer_size = 0;  // 0 lets the kernel choose.
    // How long the destructor lets responses finish.
    Duration shutdown_timeout{};
  };

  // `handle_request` gets every well-formed request on the server's thread, and must not block. Throws UserError if it
  // cannot listen.
  HttpServer(const Config& config, HttpHandler handle_request);
  ~HttpServer();

  [[nodiscard]] std::uint16_t get_port() const;
  // Returns the address of the root, such as "http://127.0.0.1:8080/".
  [[nodiscard]] std::string get_url() const;

 private:
  class Listener;

  std::string host_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace braidcast
