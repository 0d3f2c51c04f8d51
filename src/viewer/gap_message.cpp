#include "viewer/gap_message.h"

#include <fmt/core.h>

#include "viewer/gap_accumulator.h"

namespace braidcast {

std::string format_gap_message(const GapEvent& gap) {
  const auto [min_duration_ms, max_duration_ms] = round_gap(gap);
  if (min_duration_ms == 0) {
    return fmt::format("continuity before segment {} is unproven: {} of media may be missing", gap.segment,
                       max_duration_ms ? fmt::format("up to {} ms", *max_duration_ms) : "an unknown duration");
  }
  std::string range = fmt::format("{}{}", max_duration_ms ? "" : "at least ", min_duration_ms);
  if (max_duration_ms && *max_duration_ms > min_duration_ms) range += fmt::format(" to {}", *max_duration_ms);
  return fmt::format("{} ms of media are missing before segment {}", range, gap.segment);
}

}  // namespace braidcast
