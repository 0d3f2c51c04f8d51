#include "media/ts/length_checker.h"

#include <bitstream/mpeg/pes.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "media/ts/timeline.h"

namespace braidcast {
namespace {

constexpr int kMinMatchCount = 8;
// A counter shows any smaller loss of media. Only exact PCRs show a smaller one of null packets.
constexpr int kMinInexactErrorCount = 16;
constexpr double kMaxRoundingTickCount = 3;
// A longer outage also takes a PAT, so a larger step without other evidence is a splice.
constexpr Ticks kMaxPcrStep = 500ms;

}  // namespace

LengthChecker::Result LengthChecker::read_packet(TsPacket packet) {
  ++packet_count_;
  const std::uint16_t pid = packet.get_pid();
  if (pid == kNullPid) {
    ++null_packet_count_;
    return {};
  }
  if (packet.has_discontinuity_indicator()) record_discontinuity();
  Result result{.has_wrong_pes_length = check_pes_length(packet)};
  if (const std::optional<std::uint64_t> pcr = packet.get_pcr()) {
    PcrState& state = pcr_states_[pid];
    result.excess_packet_count = count_excess_packets(state, *pcr);
    result.has_constant_rate = has_constant_rate(state);
  }
  return result;
}

std::optional<bool> LengthChecker::is_pes_complete(std::uint16_t pid) const {
  const auto entry = pes_states_.find(pid);
  const std::int64_t remaining_size = entry == pes_states_.end() ? -1 : entry->second.remaining_size.value_or(-1);
  return remaining_size < 0 ? std::nullopt : std::optional(remaining_size == 0);
}

bool LengthChecker::has_unconfirmed_length(std::uint16_t pid) const {
  const auto entry = pes_states_.find(pid);
  return entry != pes_states_.end() && entry->second.match_count >= kMinMatchCount &&
         entry->second.remaining_size.value_or(0) != 0;
}

void LengthChecker::record_discontinuity() {
  for (auto& [pid, state] : pes_states_) state.remaining_size.reset();
  for (auto& [pid, state] : pcr_states_) state.pcr.reset();
}

bool LengthChecker::check_pes_length(TsPacket packet) {
  const ByteView payload = packet.get_payload();
  if (payload.empty()) return false;
  PesState& state = pes_states_[packet.get_pid()];
  // A packet may be sent twice (ITU-T H.222.0, Section 2.4.3.3).
  if (std::exchange(state.counter, packet.get_continuity_counter()) == packet.get_continuity_counter()) {
    state.remaining_size.reset();
  }
  bool is_damaged = false;
  if (packet.starts_unit()) {
    if (state.remaining_size) {
      // Some muxers let the 16-bit length of a large frame wrap.
      const bool is_match = *state.remaining_size % 0x10000 == 0;
      is_damaged = !is_match && state.match_count >= kMinMatchCount;
      state.match_count = is_match ? std::min(state.match_count + 1, kMinMatchCount) : 0;
    }
    const bool has_length = !packet.is_scrambled() && payload.size() >= PES_HEADER_SIZE &&
                            pes_validate(payload.data()) && pes_get_length(payload.data()) != 0;
    state.remaining_size = has_length ? std::optional(PES_HEADER_SIZE + pes_get_length(payload.data())) : std::nullopt;
  }
  if (state.remaining_size) *state.remaining_size -= std::ssize(payload);
  return is_damaged;
}

// Without null packets, a steady rate may be that of a still picture.
bool LengthChecker::has_constant_rate(const PcrState& state) const {
  return state.match_count >= kMinMatchCount && null_packet_count_ - state.null_packet_count >= kMinMatchCount;
}

// ITU-T H.222.0, Section 2.4.2.2.
std::int64_t LengthChecker::count_excess_packets(PcrState& state, std::uint64_t pcr) const {
  const std::optional<std::uint64_t> previous_pcr = std::exchange(state.pcr, pcr);
  const std::int64_t packet_count = packet_count_ - std::exchange(state.packet_index, packet_count_);
  if (!previous_pcr) return 0;
  const Ticks step = subtract_timestamps(pcr, *previous_pcr);
  if (step <= 0s || step > kMaxPcrStep) return 0;
  const double packets_per_tick = static_cast<double>(state.total_packet_count) /
                                  static_cast<double>(std::max<std::int64_t>(state.total_tick_count, 1));
  const double excess = static_cast<double>(packet_count) - static_cast<double>(step.count()) * packets_per_tick;
  const std::int64_t excess_count = std::llround(excess);
  const bool is_exact = std::abs(std::remainder(excess, 1)) <= kMaxRoundingTickCount * packets_per_tick;
  state.has_jitter |= !is_exact && excess_count == 0 && state.match_count > 1;
  const int min_error_count = is_exact && !state.has_jitter ? 1 : kMinInexactErrorCount;
  const bool is_error = std::abs(excess_count) >= min_error_count && has_constant_rate(state) &&
                        std::abs(excess) > kMaxRoundingTickCount * packets_per_tick;
  // The rate outlasts the two errors of a delayed datagram. After more, it may have changed.
  state.error_count = is_error ? state.error_count + 1 : 0;
  if (is_error && state.error_count <= 2) return excess_count;
  if (excess_count != 0) {
    state.total_packet_count = state.total_tick_count = state.match_count = 0;
    state.null_packet_count = null_packet_count_;
  }
  state.total_packet_count += packet_count;
  state.total_tick_count += step.count();
  state.match_count += excess_count == 0 ? 1 : 0;
  return is_error ? excess_count : 0;
}

}  // namespace braidcast
