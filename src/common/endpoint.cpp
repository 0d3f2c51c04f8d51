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

std::optional<ByteArray<16>> parse_ip_address(const std::string& text) {
  ByteArray<16> address = Endpoint::from_ipv4(0, 0).address;
  if (text.find('\0') != std::string::npos) return std::nullopt;
  if (inet_pton(AF_INET, text.c_str(), &address[12]) == 1 || inet_pton(AF_INET6, text.c_str(), address.data()) == 1)
    return address;
  return std::nullopt;
}

}  // namespace braidcast
