#include "common/endpoint.h"

#include <fmt/core.h>

#ifdef _WIN32
#include <ws2tcpip.h>
#else
#include <arpa/inet.h>
#endif

namespace braidcast {

std::string format_endpoint(const Endpoint& endpoint) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  if (endpoint.is_ipv4()) {
    return fmt::format("{}:{}", inet_ntop(AF_INET, &endpoint.address[12], text.data(), text.size()), endpoint.port);
  }
  return fmt::format("[{}]:{}", inet_ntop(AF_INET6, endpoint.address.data(), text.data(), text.size()), endpoint.port);
}

}  // namespace braidcast
