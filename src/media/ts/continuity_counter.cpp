#include "media/ts/continuity_counter.h"

#include <algorithm>
#include <utility>

namespace braidcast {

ContinuityCounter::Step ContinuityCounter::read_packet(TsPacket packet) {
  const std::uint8_t value = packet.get_continuity_counter();
  const bool is_repeated = value_ == value;
  const bool is_consecutive = value_ && !ts_check_discontinuity(value, *value_);
  const ByteView payload = packet.get_payload();
  if (payload.empty()) {
    counts_only_payloads_ |= is_repeated;
    if (is_consecutive && !counts_only_payloads_) value_ = value;
    if (packet.has_discontinuity_indicator()) value_.reset();
    return Step::kUnknown;
  }
  if (is_repeated && std::ranges::equal(payload, payload_)) return Step::kDuplicate;
  payload_.assign(payload.begin(), payload.end());
  // The indicator permits a jump (Section 2.4.3.5).
  if (!std::exchange(value_, value) || packet.has_discontinuity_indicator()) return Step::kUnknown;
  has_advanced_ |= is_consecutive;
  if (is_consecutive) return Step::kConsecutive;
  return !is_repeated || std::exchange(has_advanced_, false) ? Step::kJump : Step::kUnknown;
}

}  // namespace braidcast
