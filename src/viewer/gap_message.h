#pragma once

#include <string>

#include "protocol/events.h"

namespace braidcast {

// Describes `gap` for a log. A minimum of 0 proves no loss, so the message then claims none.
std::string format_gap_message(const GapEvent& gap);

}  // namespace braidcast
