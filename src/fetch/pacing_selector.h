#pragma once

#include "fetch/fetch_state.h"

namespace braidcast {

// Decides whether the LinkPacer requests the media: the home link needs it, and the rate allows it.
class PacingSelector {
 public:
  explicit PacingSelector(const FetchState& state) : state_(state) {}

  // Requires a sender and a download.
  bool select_pacing(TimePoint now);

 private:
  const FetchState& state_;
  TimePoint constraint_time_ = kDistantPast;   // When the link last showed that it needs pacing.
  TimePoint sufficiency_time_ = kDistantPast;  // When the rate last allowed pacing.
};

}  // namespace braidcast
