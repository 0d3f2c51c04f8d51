#pragma once

#include <string>

#include "common/units.h"

namespace braidcast {

// A stream that the pool carries and a token covers.
struct StreamListEntry {
  std::string name;      // Empty for the default stream.
  bool is_live = false;  // It has not ended, and has had a new segment within 10 s.
  DataRate media_rate;

  bool operator==(const StreamListEntry&) const = default;
};

}  // namespace braidcast
