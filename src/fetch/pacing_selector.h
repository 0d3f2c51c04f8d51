#pragma once

#include "fetch/fetch_state.h"

namespace braidcast {

// Decides whether the LinkPacer requests the media: the home link needs it, and the rate and the live delay allow it.
class PacingSelector {
 public:
  explicit PacingSelector(const FetchState& state) : state_(state) {}

  // Requires a sender and a download. `base_rtt` is the longest of the senders'.
  bool select_pacing(TimePoint now, Duration base_rtt);

 private:
  [[nodiscard]] bool is_pacing_sufficient(Duration base_rtt) const;

  const FetchState& state_;
  TimePoint constraint_time_ = kDistantPast;   // When the link last showed that it needs pacing.
  TimePoint sufficiency_time_ = kDistantPast;  // When the rate and the live delay last allowed pacing.
};

}  // namespace braidcast
