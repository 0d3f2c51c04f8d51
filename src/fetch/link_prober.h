#pragma once

#include "fetch/fetch_state.h"

namespace braidcast {

// Requests small bursts of a skipped segment while a limit of the home link leaves the viewer idle. Without them,
// nothing would show that the link carries the stream again.
class LinkProber {
 public:
  explicit LinkProber(FetchState& state) : state_(state) {}

  // Returns when to call again.
  TimePoint request_probe(TimePoint now);

 private:
  FetchState& state_;
  TimePoint probe_time_ = kDistantPast;
};

}  // namespace braidcast
