#pragma once

#include "common/bytes.h"
#include "common/time.h"

namespace braidcast {

// What the transport knows about the point before a run of packets, in ascending order of severity.
enum class Continuity : std::uint8_t {
  kContinuous,
  kAfterLoss,  // Sequence numbers are missing.
  kNewSender,  // The same stream from a new address, or a restarted encoder: the packets tell which.
  kBroken,     // A receive buffer overflowed, or another encoder took over.
};

// Whole transport packets that reached the machine together.
struct PacketRun {
  TimePoint ingest_time{};
  Bytes packets;
  Continuity continuity = Continuity::kContinuous;
};

}  // namespace braidcast
