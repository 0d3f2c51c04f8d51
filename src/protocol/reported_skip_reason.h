// The values of QualityReport::last_skip_reason. They are those of SkipReason, and these for the viewer's own device.
#pragma once

#include <algorithm>
#include <string_view>

#include "protocol/events.h"

namespace braidcast {

enum class DeviceSkipReason : std::uint8_t { kSuspended = 64, kPlayerStalled, kWriteFailed };
inline constexpr std::array kDeviceSkipReasonNames{"suspended", "player_stalled", "write_failed"};

// Also stands for a reason of a later release.
inline constexpr std::uint8_t kUnknownSkipReason = UINT8_MAX;

// Returns an empty name for an unknown `reason`.
constexpr std::string_view format_reported_skip_reason(std::uint8_t reason) {
  if (reason < kSkipReasonNames.size()) return kSkipReasonNames[reason];
  const std::size_t index = reason - static_cast<std::size_t>(DeviceSkipReason::kSuspended);
  return index < kDeviceSkipReasonNames.size() ? kDeviceSkipReasonNames[index] : "";
}

constexpr std::uint8_t parse_reported_skip_reason(std::string_view name) {
  if (const auto* match = std::ranges::find(kSkipReasonNames, name); match != kSkipReasonNames.end())
    return static_cast<std::uint8_t>(match - kSkipReasonNames.begin());
  const auto* match = std::ranges::find(kDeviceSkipReasonNames, name);
  if (match == kDeviceSkipReasonNames.end()) return kUnknownSkipReason;
  return static_cast<std::uint8_t>(static_cast<int>(DeviceSkipReason::kSuspended) +
                                   (match - kDeviceSkipReasonNames.begin()));
}

}  // namespace braidcast
