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
  StreamParser parser_;
  Duration position_{};
  Duration clock_position_{};                     // At the parser's latest sample.
  Duration clock_offset_{};                       // clock_position_ minus the position of that sample.
  std::optional<Duration> first_frame_position_;  // Since that sample.
  Duration frame_interval_{};
};

}  // namespace braidcast
