#pragma once

#include <string>

#include "common/bytes.h"

namespace braidcast {

// Enough to see alignment after a partial first packet, at any packet size.
inline constexpr std::size_t kFormatProbeSize = 2048;

// Names the format of `prefix`, which is not MPEG-TS with 188-byte packets, in words that follow "input is".
std::string_view identify_format(ByteView prefix);

// Throws UserError, naming the format and the remedy, unless `prefix` is the start of MPEG-TS with 188-byte packets.
// `prefix` has at least kFormatProbeSize bytes, or is the whole input.
void check_input_format(const std::string& input_name, ByteView prefix);

}  // namespace braidcast
