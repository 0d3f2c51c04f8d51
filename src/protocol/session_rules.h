// What WebTransport sessions and WebSocket connections have in common.
#pragma once

#include "protocol/messages.h"
#include "protocol/receive_queue.h"

namespace braidcast {

inline bool is_allowed_in_session(ByteView message) {
  if (!has_message_type(message, MessageType::kHello)) return is_viewer_message(message);
  // Its Welcome authenticates the session, so it must not be one that was recorded from plain UDP.
  const auto hello = decode_message<Hello>(message);
  return hello && (hello->claims.is_in_session || hello->version != kProtocolVersion);
}

// A server sends only these two to a client without a valid credential.
inline bool proves_credential(ByteView reply) {
  return !has_message_type(reply, MessageType::kRefusal) && !has_message_type(reply, MessageType::kReset);
}

}  // namespace braidcast
