#pragma once

#include <mutex>

#include "media/outputs/access_checker.h"
#include "runtime/http/http_message.h"
#include "runtime/udp/udp_socket.h"

namespace braidcast {

// A CDN origin's /access, which tells the CDN whether a request's credential is valid. Thread-safe.
class AccessEndpoint {
 public:
  explicit AccessEndpoint(const ViewerToken& token);

  void set_token(const ViewerToken& token);
  void set_seeders(std::vector<Endpoint> seeders);
  // The response must not outlive this object.
  HttpResponse handle_request(const HttpRequest& request, std::string stream_name);

 private:
  std::optional<HttpResponse> poll_response(std::uint64_t check_id, const std::string& stream_name);
  void send_query(const Endpoint& seeder, ByteView message) const;

  bool has_operator_token_;
  UdpSocket socket_;
  std::mutex mutex_;
  AccessChecker checker_;
};

}  // namespace braidcast
