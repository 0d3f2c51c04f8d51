#pragma once

#include "common/random.h"

namespace braidcast {

// Drawn uniformly. One number is a range with low == high.
struct ValueRange {
  double low = 0;
  double high = low;
};

inline double draw_value(const ValueRange& range, Random& random) { return random.draw_between(range.low, range.high); }

inline ValueRange scale_range(const ValueRange& range, double scale) { return {range.low * scale, range.high * scale}; }

}  // namespace braidcast
