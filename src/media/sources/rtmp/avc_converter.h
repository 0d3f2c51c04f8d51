#pragma once

#include <map>
#include <optional>

#include "media/demux/parameter_sets.h"
#include "media/sources/rtmp/byte_reader.h"

namespace braidcast {

// Turns H.264 with NAL unit lengths (ISO/IEC 14496-15) into access units with start codes (ITU-T H.264, Annex B). Each
// begins with a delimiter, and each at which a decoder can start has its active parameter sets. The functions throw
// MalformedInputError.
class AvcConverter {
 public:
  struct AccessUnit {
    Bytes data;
    bool is_entry_point = false;
    bool continues_picture = false;  // It is only further slices of the previous access unit.
  };

  // `header` is not empty. After a damaged one, frames are refused until new parameter sets arrive.
  void read_sequence_header(ByteView header);
  // Returns std::nullopt if `frame` has no picture. Its NAL units then precede the next one. `is_keyframe` is the
  // container's flag, and `repeats_timestamp` tells whether the previous picture has the same decoding time.
  std::optional<AccessUnit> convert_frame(ByteView frame, bool is_keyframe, bool repeats_timestamp);

  [[nodiscard]] bool has_parameter_sets() const { return parameter_sets_.has_sps_and_pps(); }

 private:
  [[nodiscard]] std::vector<ByteView> split_frame(ByteView frame) const;
  // Returns false if `unit` is no parameter set.
  bool store_parameter_set(ByteView unit);
  void read_leading_unit(ByteView unit);

  Bytes sequence_header_;
  std::size_t length_size_ = 4;
  ParameterSets parameter_sets_{false};
  // These describe the next access unit.
  Bytes delimiter_;
  Bytes leading_units_;  // Before its first slice, with start codes, except the delimiter and parameter sets.
  bool has_new_sps_ = false;
  std::map<std::uint32_t, Bytes> new_picture_sets_;
  bool has_recovery_point_ = false;
};

}  // namespace braidcast
