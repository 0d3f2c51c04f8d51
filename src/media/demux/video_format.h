#pragma once

#include "media/demux/frame.h"
#include "media/ts/h264_bits.h"

namespace braidcast {

// Both take the NAL units of all parameter sets, ordered by type, and describe `sequence_set`, which is one of them.
// The result's `codec` is empty if that is invalid.
TrackFormat make_h264_format(ByteView sequence_set, const std::vector<ByteView>& parameter_sets);
TrackFormat make_hevc_format(ByteView sequence_set, const std::vector<ByteView>& parameter_sets);

// For an HEVC parameter set.
void skip_profile_tier_level(NalBits& reader, std::uint32_t sub_layer_count);

}  // namespace braidcast
