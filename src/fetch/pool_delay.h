#pragma once

#include <algorithm>

#include "fetch/path.h"

namespace braidcast {

// Such a sender stamps a whole batch of bursts with one time, and sends them at the rate of its CPU. That would pass
// for a queue on the home link.
inline bool has_cpu_backlog(const Path& path) { return path.is_saturated() && path.get_status().load.is_cpu_limited; }

// What to add to each timeout while most senders are short of CPU time. They send no backlog notices, and a viewer that
// took their delay for a failure would multiply its messages. See journal/overload.md.
inline Duration compute_pool_delay(const Paths& paths) {
  constexpr Duration kBacklogGrowth = 400ms;  // Since the latest Status.
  Duration backlog{};
  int limited_count = 0;
  for (const auto& path : paths) {
    if (!path->get_status().load.is_cpu_limited) continue;
    backlog = std::max(backlog, path->get_backlog());
    ++limited_count;
  }
  return 2 * limited_count > std::ssize(paths) ? std::min<Duration>(backlog, 2s) + kBacklogGrowth : Duration{};
}

// Whether senders that are short of CPU time have all fallen silent. They must read whatever they are sent meanwhile.
inline bool is_pool_stalled(TimePoint now, const Paths& paths, Duration pool_delay) {
  return pool_delay > 0ms &&
         std::ranges::all_of(paths, [&](const auto& path) { return path->get_silence(now) > 300ms; });
}

}  // namespace braidcast
