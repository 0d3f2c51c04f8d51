#pragma once

#include "media/ts/packet.h"

namespace braidcast {

// Follows the continuity counter of one PID (ITU-T H.222.0, Section 2.4.3.3).
class ContinuityCounter {
 public:
  enum class Step : std::uint8_t {
    kUnknown,  // There is no payload or no previous value, a discontinuity is signaled, or the counter never advances.
    kConsecutive,
    kDuplicate,  // A packet may be sent twice.
    kJump,
  };

  Step read_packet(TsPacket packet);

 private:
  std::optional<std::uint8_t> value_;
  Bytes payload_;  // Of the packet with `value_`.
  bool has_advanced_ = false;
  bool counts_only_payloads_ = false;  // As the standard requires. Some muxers count every packet.
};

}  // namespace braidcast
