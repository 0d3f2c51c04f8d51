#pragma once

#include <optional>

#include "media/sources/rtmp/byte_reader.h"

namespace braidcast {

// Gives raw AAC frames the ADTS header that MPEG-TS needs (ISO/IEC 14496-3, Annex 1.A). The functions throw
// MalformedInputError.
class AdtsConverter {
 public:
  // `header` is an AudioSpecificConfig. Throws UserError if ADTS cannot express it. After a damaged one, frames are
  // refused until the next one.
  void read_sequence_header(ByteView header);
  [[nodiscard]] Bytes convert_frame(ByteView frame) const;

 private:
  struct Format {
    std::uint8_t object_type = 0;
    std::uint8_t frequency_index = 0;
    std::uint8_t channel_configuration = 0;
    Bytes program_config;  // The element that precedes each frame, if the channel configuration is 0.
  };

  std::optional<Format> format_;
};

}  // namespace braidcast
