#pragma once

#include <map>

#include "media/ts/packet.h"

namespace braidcast {

// Finds lost packets without the continuity counters, by the lengths that a stream declares: that of a PES packet, and
// in a constant-rate multiplex the distance between two PCRs. It relies on either only after it has held many times.
class LengthChecker {
 public:
  // Returns whether packets are missing before `packet`.
  bool read_packet(TsPacket packet);
  // Forgets the open PES packets and PCR intervals, so that a known loss or splice is not reported again.
  void record_discontinuity();

 private:
  struct PesState {
    std::optional<std::int64_t> remaining_size;  // Of the open PES packet, if it declares a length.
    std::optional<std::uint8_t> counter;
    int match_count = 0;
  };
  struct PcrState {
    std::optional<std::uint64_t> pcr;
    std::int64_t packet_index = 0;
    std::int64_t null_packet_count = 0;
    double packets_per_tick = 0;
    int match_count = 0;  // Of intervals with null packets.
  };

  bool check_pes_length(TsPacket packet);
  bool check_pcr_distance(PcrState& state, std::uint64_t pcr) const;

  std::map<std::uint16_t, PesState> pes_states_;
  std::map<std::uint16_t, PcrState> pcr_states_;
  std::int64_t packet_count_ = 0;
  std::int64_t null_packet_count_ = 0;
};

}  // namespace braidcast
