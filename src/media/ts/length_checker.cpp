#include "media/ts/length_checker.h"

#include <bitstream/mpeg/pes.h>

#include <cmath>
#include <utility>

#include "media/ts/timeline.h"

namespace braidcast {
namespace {

constexpr int kMinMatchCount = 8;
// A counter shows any smaller loss, except one of null packets, which does no harm.
constexpr double kMinMissingPacketCount = 15.5;
// A longer outage also takes a PAT, so a larger step without other evidence is a splice.
constexpr Ticks kMaxPcrStep = 500ms;

}  // namespace

bool LengthChecker::read_packet(TsPacket packet) {
  ++packet_count_;
  const std::uint16_t pid = packet.get_pid();
  if (pid == kNullPid) {
    ++null_packet_count_;
    return false;
  }
  const std::optional<std::uint64_t> pcr = packet.get_pcr();
  const bool is_pcr_early = pcr && check_pcr_distance(pcr_states_[pid], *pcr);
  return (check_pes_length(packet) || is_pcr_early) && !packet.has_discontinuity_indicator();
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

// ITU-T H.222.0, Section 2.4.2.2. Without null packets, a steady rate may be that of a still picture.
bool LengthChecker::check_pcr_distance(PcrState& state, std::uint64_t pcr) const {
  const std::optional<std::uint64_t> previous_pcr = std::exchange(state.pcr, pcr);
  const auto packet_count = static_cast<double>(packet_count_ - std::exchange(state.packet_index, packet_count_));
  const bool has_null_packets = std::exchange(state.null_packet_count, null_packet_count_) < null_packet_count_;
  if (!previous_pcr) return false;
  const Ticks step = subtract_timestamps(pcr, *previous_pcr);
  if (step <= 0s || step > kMaxPcrStep) return false;
  const auto tick_count = static_cast<double>(step.count());
  const double missing_count =
      tick_count * std::exchange(state.packets_per_tick, packet_count / tick_count) - packet_count;
  const int match_count = std::min(state.match_count + (has_null_packets ? 1 : 0), kMinMatchCount);
  return std::exchange(state.match_count, std::abs(missing_count) < 0.5 ? match_count : 0) >= kMinMatchCount &&
         missing_count > kMinMissingPacketCount;
}

}  // namespace braidcast
