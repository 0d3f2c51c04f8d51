#pragma once

#include "fetch/fetch_state.h"

namespace braidcast {

// Whether a viewer that has switched streams may start on a backlog, although its senders are short of CPU time. They
// have admitted it already, and serve the oldest media first, so it catches up like the viewers that have not switched.
// Senders without uncommitted capacity would not drain that backlog. See journal/site-loss.md.
inline bool can_start_on_cpu_backlog(const FetchState& state) {
  constexpr double kMaxUtilization = 0.85;
  double total_utilization = 0;
  for (const auto& path : state.paths) total_utilization += path->get_status().load.utilization;
  return state.subscription.follows_playback && !state.subscription.has_played && state.pool_delay > 0ms &&
         total_utilization < kMaxUtilization * static_cast<double>(state.paths.size());
}

}  // namespace braidcast
