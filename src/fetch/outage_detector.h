#pragma once

#include "fetch/fetch_state.h"

namespace braidcast {

// How long beyond its round trip a sender may leave a poll unanswered while others are heard.
inline constexpr Duration kPollTimeout = 250ms;

// Polls a viewer's senders when nothing arrives, because no job times out until a sender has shown that its part
// exists. If no poll is answered, the home link or the whole pool is down: all senders are suspected, which ends their
// jobs and stops new ones, so the viewer sends nothing but polls until one answers.
class OutageDetector {
 public:
  // Schedules polls and marks senders as suspected. Returns when to call again.
  TimePoint check_senders(TimePoint now, const FetchState& state, Paths& paths);

 private:
  TimePoint poll_before_deadline(TimePoint now, const FetchState& state, Paths& paths);

  bool is_silent_ = false;
};

}  // namespace braidcast
