#pragma once

#include "media/ts/stream_parser.h"

namespace braidcast {

// The clock by which a stream is paced: its PCR, continued by the timestamps of its frames wherever a PCR is overdue.
class PacingClock {
 public:
  // Returns the reading that `packet` has, if any. The positions never decrease.
  std::optional<ClockSample> read_packet(TsPacket packet);

  [[nodiscard]] bool is_table(TsPacket packet) const {
    return packet.get_pid() < kFirstElementaryPid || packet.get_pid() == parser_.get_tables().get_program().pmt_pid;
  }

 private:
  // A change to or from a substitute boundary stream. The frames replace the parser's clock, which may jump in either
  // direction, until there is a new PCR that is not delayed.
  struct Transition {
    std::optional<Duration> pcr_position;
    bool has_continuous_pcr = false;  // It continued during the pause, so it is not delayed with the frames.
  };

  std::optional<ClockSample> advance_transition(TsPacket packet, const PacketAnalysis& analysis);

  StreamParser parser_;
  std::optional<Transition> transition_;
  Duration position_{};
  Duration clock_position_{};                     // At the parser's latest sample.
  Duration clock_offset_{};                       // clock_position_ minus the position of that sample.
  std::optional<Duration> first_frame_position_;  // Since that sample.
  Duration frame_interval_{};
};

}  // namespace braidcast
