#pragma once

#include "media/ts/program_tracker.h"

namespace braidcast {

// `messages` is an SEI NAL unit without its header.
bool has_recovery_point(ByteView messages);

// Removes the next start code and unit from `rest`, and returns the unit, which may be incomplete.
ByteView take_unit(ByteView& rest);

// Returns whether a decoder can start at the access unit whose first bytes are `prefix`, or std::nullopt if that takes
// more bytes. IDR pictures qualify, and so do open-GOP I pictures and intra-refresh recovery points that come with
// their parameter sets. For a video codec that is not parsed, `has_random_access_indicator` decides.
std::optional<bool> detect_keyframe(StreamKind kind, ByteView prefix, bool has_random_access_indicator);

// Whether the access unit that starts with `prefix` is H.264 or HEVC without an SPS or without a PPS.
bool lacks_parameter_sets(StreamKind kind, ByteView prefix);

}  // namespace braidcast
