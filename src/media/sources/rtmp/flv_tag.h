// The headers of FLV's audio and video tags (FLV Specification 10.1, Annex E.4, and Enhanced RTMP v2).
#pragma once

#include "media/sources/rtmp/byte_reader.h"

namespace braidcast {

struct FlvTag {
  enum class Kind : std::uint8_t { kOther, kSequenceHeader, kFrame };

  Kind kind = Kind::kOther;
  bool is_mp3 = false;  // Other audio is AAC, and all video is H.264.
  bool is_keyframe = false;
  std::int32_t composition_offset_ms = 0;  // The presentation time minus the decoding time.
  ByteView payload;
};

// The tag has another codec or a further track. The message names it.
class UnsupportedTagError : public UserError {
 public:
  using UserError::UserError;
};

// Both throw UnsupportedTagError or MalformedInputError.
FlvTag parse_video_tag(ByteView body);
FlvTag parse_audio_tag(ByteView body);

// Whether the script data `body` is an onMetaData that lists H.264. Throws MalformedInputError.
bool announces_video(ByteView body);

}  // namespace braidcast
