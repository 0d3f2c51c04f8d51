// The frame syntax of each audio codec that a browser may decode.
#pragma once

#include <optional>
#include <string_view>

#include "media/demux/frame.h"

namespace braidcast {

struct AudioUnit {
  Bytes data;
  std::uint32_t sample_count = 0;  // 0 if the unit extends the previous one.
};

struct AudioSyntax {
  static constexpr std::size_t kMinUnitSize = 6;

  // Returns the size of the unit at the start of `data`, or 0 if none starts there. A result beyond `data` may be a
  // lower bound. `data` has at least kMinUnitSize bytes.
  std::size_t (*read_size)(ByteView data);
  // Updates `format`, which is that of the previous unit. Returns nothing if the unit cannot be decoded.
  std::optional<AudioUnit> (*read_unit)(ByteView unit, TrackFormat& format);
};

// `codec_name` is that of an ElementaryStream.
const AudioSyntax* find_audio_syntax(std::string_view codec_name);

// `channel_configuration` is the channel_config_code of the track's descriptor.
TrackFormat make_opus_format(std::uint8_t channel_configuration);

}  // namespace braidcast
