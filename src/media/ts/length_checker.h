#pragma once

#include <map>

#include "media/ts/packet.h"

namespace braidcast {

// Finds lost packets without the continuity counters, by the lengths that a stream declares: that of a PES packet, and
// in a constant-rate multiplex the distance between two PCRs. It relies on either only after it has held many times.
class LengthChecker {
 public:
  struct Result {
    bool has_wrong_pes_length = false;  // In the PES packet before the one that this packet starts.
    // These are set at a PCR.
    std::int64_t excess_packet_count = 0;  // Since the previous one. Negative if packets are missing.
    bool has_constant_rate = false;        // The next one will be checked.
  };

  Result read_packet(TsPacket packet);
  // Whether the latest PES packet on `pid` has ended, if its length tells.
  [[nodiscard]] std::optional<bool> is_pes_complete(std::uint16_t pid) const;
  // Whether that packet declares a reliable length, and has another one so far.
  [[nodiscard]] bool has_unconfirmed_length(std::uint16_t pid) const;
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
    std::int64_t null_packet_count = 0;  // Before the matching intervals.
    // Of the latest intervals that had one rate.
    std::int64_t total_packet_count = 0;
    std::int64_t total_tick_count = 0;
    std::int64_t match_count = 0;
    bool has_jitter = false;  // A PCR of that rate was off by a fraction of a packet.
    int error_count = 0;      // In succession.
  };

  bool check_pes_length(TsPacket packet);
  [[nodiscard]] bool has_constant_rate(const PcrState& state) const;
  std::int64_t count_excess_packets(PcrState& state, std::uint64_t pcr) const;

  std::map<std::uint16_t, PesState> pes_states_;
  std::map<std::uint16_t, PcrState> pcr_states_;
  std::int64_t packet_count_ = 0;
  std::int64_t null_packet_count_ = 0;
};

}  // namespace braidcast
