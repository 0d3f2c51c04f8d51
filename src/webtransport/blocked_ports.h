#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace braidcast {

// The "bad ports" of the Fetch standard's section "Port blocking", which also apply to WebTransport.
constexpr bool is_port_blocked_by_browsers(std::uint16_t port) {
  constexpr auto kPorts = std::to_array<std::uint16_t>(
      {0,    1,    7,    9,    11,   13,   15,   17,   19,   20,   21,   22,   23,   25,   37,   42,   43,
       53,   69,   77,   79,   87,   95,   101,  102,  103,  104,  109,  110,  111,  113,  115,  117,  119,
       123,  135,  137,  139,  143,  161,  179,  389,  427,  465,  512,  513,  514,  515,  526,  530,  531,
       532,  540,  548,  554,  556,  563,  587,  601,  636,  989,  990,  993,  995,  1719, 1720, 1723, 2049,
       3659, 4045, 4190, 5060, 5061, 6000, 6566, 6665, 6666, 6667, 6668, 6669, 6679, 6697, 10080});
  return std::ranges::binary_search(kPorts, port);
}

}  // namespace braidcast
