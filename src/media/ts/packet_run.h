#pragma once

#include "media/input_event.h"

namespace braidcast {

// What is known about the point before a run of packets, in ascending order of severity.
enum class Continuity : std::uint8_t {
  kContinuous,
  kAfterLoss,  // Packets are missing, repeated or out of order.
  kNewSender,  // The same stream from a new address, or a restarted encoder.
  kBroken,     // A receive buffer overflowed, or another encoder took over.
};

constexpr bool is_loss(Continuity continuity) {
  return continuity == Continuity::kAfterLoss || continuity == Continuity::kBroken;
}

// Marks where a sender continues without proof that its next byte is that of the stream.
struct SenderChange {
  Duration omitted_duration{};  // An estimate of the new media that was omitted because it might have been a repeat.
};

// Whole transport packets that reached the machine together.
struct PacketRun {
  TimePoint ingest_time{};
  Bytes packets;
  Continuity continuity = Continuity::kContinuous;
  // The next three are for InputLossDetector.
  bool is_unverified = false;         // No sequence number proves that it follows the previous run.
  bool starts_within_packet = false;  // Its first packet began in an earlier datagram.
  bool is_repeated = false;           // Its datagram equals a recent one, as a duplicate or filler data does.
  std::optional<SenderChange> sender_change;
  std::optional<InputTransport> transport;  // Set where it changes.
  std::size_t rtp_digest = 0;               // See RtpPacket. 0 for other transports.
};

}  // namespace braidcast
