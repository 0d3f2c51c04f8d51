#pragma once

#include "media/demux/audio_syntax.h"
#include "media/demux/elementary_buffer.h"

namespace braidcast {

// Splits one audio stream into frames.
class AudioParser {
 public:
  // `format` is for a codec whose frames do not state it.
  explicit AudioParser(const AudioSyntax& syntax, TrackFormat format = {})
      : syntax_(&syntax), format_(std::make_shared<const TrackFormat>(std::move(format))) {}

  void read_packet(TsPacket packet) { buffer_.append_packet(packet); }
  // Returns the frames that have become complete, but none that no browser can decode.
  std::vector<Frame> take_frames();
  // Call at a break in the input.
  void discard_input();

 private:
  void read_unit(std::size_t offset, std::size_t size, std::vector<Frame>& frames);

  const AudioSyntax* syntax_;
  std::shared_ptr<const TrackFormat> format_;
  ElementaryBuffer buffer_;
  bool is_synchronized_ = false;     // A unit ended at the start of `buffer_`.
  std::optional<double> next_time_;  // In ticks, of which a frame need not last a whole number.
};

}  // namespace braidcast
