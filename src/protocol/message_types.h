// The header of every datagram, which a host reads to dispatch it without decoding: a u8 type and a u32 stream number.
#pragma once

#include <cstring>
#include <optional>

#include "common/bytes.h"
#include "protocol/identifiers.h"

namespace braidcast {

// In messages.h.
enum class MessageType : std::uint8_t {
  kMedia = 1,
  kHello,
  kWelcome,
  kRefusal,
  kRequest,
  kStatus,
  kChallenge,
  kReset,
  kCorruptionReport,
  kStreamList,
  kFirstControl = 0x20,
};

// In control_messages.h.
enum class ControlType : std::uint8_t {
  kHeartbeat = static_cast<std::uint8_t>(MessageType::kFirstControl),
  kHeartbeatReply,
  kHeartbeatRefusal,
  kNotice,
  kRelay,
  kInventory,
  kUplinkProbe,
  kRevocation,  // This and the next are in token_messages.h.
  kViewerReport,
  kEpochReport,
  kCatalog = 0x30,  // This and the next two are in catalog_messages.h.
  kLeaseRequest,
  kLeaseReply,
  kAccessQuery = 0x38,  // This and the next are in cdn_access.h.
  kAccessAnswer,
  kSurveyQuery,  // This and the next are in survey_messages.h.
  kSurveyAnswer,
};

inline constexpr std::size_t kMessageHeaderSize = 1 + sizeof(StreamNumber);
// The UDP payload that fits the IPv6 minimum MTU. A message to a viewer has at most kPacketSize bytes.
inline constexpr std::size_t kMaxMessageSize = 1232;

// Returns std::nullopt if `payload` is shorter than a header. The result is not yet authenticated.
inline std::optional<StreamNumber> peek_stream(ByteView payload) {
  if (payload.size() < kMessageHeaderSize) return std::nullopt;
  StreamNumber stream = 0;
  std::memcpy(&stream, &payload[1], sizeof stream);
  return stream;
}

// `Type` is MessageType or ControlType.
template <typename Type>
constexpr bool has_message_type(ByteView payload, Type type) {
  return !payload.empty() && payload[0] == static_cast<std::uint8_t>(type);
}

constexpr bool is_control_message(ByteView payload) {
  return !payload.empty() && payload[0] >= static_cast<std::uint8_t>(MessageType::kFirstControl);
}

// Whether viewers send messages of this type. A transport that serves only viewers passes on no other.
constexpr bool is_viewer_message(ByteView payload) {
  return has_message_type(payload, MessageType::kRequest) || has_message_type(payload, MessageType::kHello) ||
         has_message_type(payload, MessageType::kCorruptionReport) ||
         has_message_type(payload, ControlType::kEpochReport);
}

}  // namespace braidcast
