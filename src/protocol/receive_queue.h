// A seeder has three receive queues, so that no number of viewers can displace or delay replication, and no number of
// handshakes can displace the requests of connected viewers. See journal/overload.md.
#pragma once

#include "protocol/messages.h"

namespace braidcast {

enum class ReceiveQueue : std::uint8_t {
  kControl,    // From publishers and seeders.
  kViewer,     // Of viewers' connections.
  kHandshake,  // Viewers' Hellos.
};

struct ReceiveQueueLimits {
  DataSize buffer_size;    // As SO_RCVBUF. A small datagram takes about 415 bytes of it.
  int max_read_count = 0;  // Datagrams between two calls of process_timeouts.
};

// By ReceiveQueue.
inline constexpr std::array<ReceiveQueueLimits, 3> kReceiveQueues{
    {{{8 << 20}, 512}, {{8 << 20}, 1024}, {{1 << 20}, 16}}};

// A server that lacks CPU time discards an older Request undecoded: the client has repeated it.
inline constexpr Duration kMaxRequestAge = 1500ms;

// The lowest bit of the byte at this offset is the client's Claims::Role. In a connection ID, the server has set it.
inline constexpr std::size_t kHelloRoleOffset = 18;
inline constexpr std::size_t kConnectionRoleOffset = kMessageHeaderSize + 1;
// The low byte of the nonce or of the connection ID, which selects the thread.
inline constexpr std::size_t kHelloThreadOffset = 10;
inline constexpr std::size_t kConnectionThreadOffset = kMessageHeaderSize;
// RFC 9000, Sections 17.2 and 17.3.
inline constexpr std::uint8_t kMinQuicShortHeaderByte = 0x40;
inline constexpr std::uint8_t kMinQuicLongHeaderByte = 0x80;
inline constexpr std::size_t kQuicLongHeaderIdOffset = 6;
inline constexpr std::size_t kQuicShortHeaderIdOffset = 1;

// attach_steering_program makes the kernel compute the same.
inline ReceiveQueue classify_datagram(ByteView payload) {
  if (payload.size() < 2) return ReceiveQueue::kControl;
  if (payload[0] >= kMinQuicLongHeaderByte)
    return payload.size() > kQuicLongHeaderIdOffset ? ReceiveQueue::kHandshake : ReceiveQueue::kControl;
  if (payload[0] >= kMinQuicShortHeaderByte) return ReceiveQueue::kViewer;
  const auto is_viewer = [&](std::size_t offset) { return payload.size() > offset && (payload[offset] & 1) == 0; };
  const auto type = static_cast<MessageType>(payload[0]);
  if (type == MessageType::kHello && is_viewer(kHelloRoleOffset)) return ReceiveQueue::kHandshake;
  const bool has_connection = type == MessageType::kRequest || type == MessageType::kCorruptionReport;
  return has_connection && is_viewer(kConnectionRoleOffset) ? ReceiveQueue::kViewer : ReceiveQueue::kControl;
}

}  // namespace braidcast
