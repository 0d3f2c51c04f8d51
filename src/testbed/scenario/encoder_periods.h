#pragma once

#include "testbed/scenario/table_reader.h"

namespace braidcast {

// Reads the `[[encoder]]` tables of `reader`, and returns them by start time. Throws UserError.
std::vector<EncoderPeriod> read_encoder_periods(TableReader& reader, const StreamSettings& stream);

}  // namespace braidcast
