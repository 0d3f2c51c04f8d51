#pragma once

#include <optional>

#include "media/demux/frame.h"
#include "media/ts/packet.h"

namespace braidcast {

// A splice_info_section of ANSI/SCTE 35.
struct SpliceCue {
  Bytes section;
  std::uint8_t command_type = 0;
  std::optional<Ticks> time;  // With pts_adjustment. A command without it applies at once.
  // These are of splice_insert.
  std::optional<std::uint32_t> event_id;
  bool is_canceled = false;
  bool is_out_of_network = false;
  std::optional<Ticks> duration;
};

// Reads the cues of one PID, except for splice_null, which only shows that the PID is in use.
class SpliceParser {
 public:
  void read_packet(TsPacket packet, std::vector<SpliceCue>& cues);

 private:
  void append_payload(ByteView payload, std::vector<SpliceCue>& cues);

  Bytes sections_;
};

}  // namespace braidcast
