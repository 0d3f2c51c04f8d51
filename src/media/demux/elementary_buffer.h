#pragma once

#include <deque>
#include <optional>

#include "media/demux/frame.h"
#include "media/ts/packet.h"

namespace braidcast {

struct FrameTimes {
  Ticks decode_time = 0;
  Ticks presentation_time = 0;
};

// The unparsed bytes of one elementary stream. Frames need not be aligned with PES packets, nor those with segments.
class ElementaryBuffer {
 public:
  void append_packet(TsPacket packet);

  [[nodiscard]] ByteView get_bytes() const { return bytes_; }
  // Whether the latest transport packet was padded, as only the last one of a PES packet is.
  [[nodiscard]] bool ends_pes_packet() const { return ends_pes_packet_; }
  // A PES packet's timestamps belong to the first frame that starts in it (ITU-T H.222.0, Section 2.4.3.7). Call this
  // with the offset of each frame, in order.
  std::optional<FrameTimes> take_times(std::size_t offset);
  void remove_bytes(std::size_t size);

 private:
  void read_header();

  Bytes bytes_;
  std::deque<std::pair<std::size_t, FrameTimes>> times_;  // With the offset of their PES packet's payload.
  Bytes header_;
  enum class State : std::uint8_t { kDiscarding, kHeader, kPayload } state_ = State::kDiscarding;
  bool ends_pes_packet_ = false;
};

}  // namespace braidcast
