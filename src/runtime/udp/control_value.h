// The values of socket control messages; see cmsg(3).
#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <cstring>

namespace braidcast {

template <typename Value>
Value read_control_value(const cmsghdr* control) {
  Value value;
  std::memcpy(&value, CMSG_DATA(control), sizeof value);
  return value;
}

template <typename Value>
void append_control_value(msghdr& header, int level, int type, const Value& value) {
  auto* control = reinterpret_cast<cmsghdr*>(static_cast<std::uint8_t*>(header.msg_control) + header.msg_controllen);
  control->cmsg_len = CMSG_LEN(sizeof value);
  control->cmsg_level = level;
  control->cmsg_type = type;
  std::memcpy(CMSG_DATA(control), &value, sizeof value);
  header.msg_controllen += CMSG_SPACE(sizeof value);
}

}  // namespace braidcast
