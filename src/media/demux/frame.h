// What the demultiplexer produces: the samples and sample descriptions of an MP4 track (ISO/IEC 14496-12).
#pragma once

#include <memory>
#include <string>

#include "common/bytes.h"

namespace braidcast {

using Ticks = std::int64_t;  // Of the 90 kHz clock.
inline constexpr Ticks kTicksPerSecond = 90'000;

// Returns `timestamp` - `reference` for timestamps that wrap at 2^33.
constexpr Ticks subtract_timestamps(Ticks timestamp, Ticks reference) {
  constexpr Ticks kModulus = Ticks{1} << 33;
  return ((timestamp - reference + kModulus / 2) & (kModulus - 1)) - kModulus / 2;
}

enum class NalRole : std::uint8_t {
  kPrefix,  // It precedes the slices of its picture.
  kFirstSlice,
  kContinuation,
};

struct TrackFormat {
  std::string codec;    // As in RFC 6381. Empty if no browser can decode the format.
  Bytes configuration;  // The body of the codec's configuration box. For AAC, the AudioSpecificConfig.
  std::uint32_t width = 0;
  std::uint32_t height = 0;
  std::array<std::uint32_t, 2> pixel_aspect_ratio{1, 1};
  std::uint32_t sample_rate = 0;
  std::uint32_t channel_count = 0;

  bool operator==(const TrackFormat&) const = default;
};

struct Frame {
  Bytes data;  // For video, NAL units that each follow their size as a big-endian 32-bit integer.
  std::shared_ptr<const TrackFormat> format;
  Ticks decode_time = 0;  // Both times may wrap.
  Ticks presentation_time = 0;
  Ticks duration = 0;              // Of video: until the next frame's `decode_time`.
  std::uint32_t sample_count = 0;  // Of audio.
  bool is_keyframe = false;
  // These two are for a decoder that starts at the latest keyframe, if that is not an IDR picture. See h264_entry.h.
  Bytes entry_data;            // Replaces `data` unless it is empty.
  std::vector<Bytes> lead_in;  // Pictures to decode before this keyframe, and not to show.
};

}  // namespace braidcast
