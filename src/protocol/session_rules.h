// What WebTransport sessions and WebSocket connections have in common.
#pragma once

#include "protocol/messages.h"
#include "protocol/receive_queue.h"

namespace braidcast {

inline bool is_allowed_in_session(ByteView message) {
  if (!has_message_type(message, MessageType::kHello)) return is_viewer_message(message);
  // It authenticates the session, so it must not be one that was recorded from plain UDP.
  const auto hello = decode_message<Hello>(message);
  return hello && (hello->claims.is_in_session || hello->version != kProtocolVersion);
}

// What a server has verified of a message from a session.
struct SessionProof {
  std::uint64_t token_id = 0;
  bool has_connection = false;  // False for a Hello.
};

// The sessions of a transport. Nothing but this call authenticates one: a reply may be to an outsider's message.
class SessionRegistry {
 public:
  virtual ~SessionRegistry() = default;

  // Ignores a `peer` without a session.
  virtual void authenticate_session(TimePoint now, const Endpoint& peer, const SessionProof& proof) = 0;
};

}  // namespace braidcast
