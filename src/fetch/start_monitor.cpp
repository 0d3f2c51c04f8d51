#include "fetch/start_monitor.h"

#include <fmt/core.h>

#include "fetch/estimate/sender_rates.h"

namespace braidcast {

void StartMonitor::record_outcome(const FetchState& state, const Download& download) {
  // A stopped source, a full pool and silent seeders have their own messages.
  if (state.subscription.has_played || download.has_all_parts() ||
      download.get_segment() > state.subscription.newest_segment || state.paths.empty() || state.is_pool_saturated())
    return;
  missed_duration_ += state.subscription.profile.get_segment_duration();
  if (missed_duration_ < warning_duration_) return;
  warning_duration_ += kWarningInterval;
  const DataRate wire_rate = compute_wire_rate(state);
  std::string message = fmt::format(
      "cannot start: {} s of the stream did not arrive in time; it needs {:.1f} Mbit/s, the loss is {:.0f}% and the "
      "round trip is {} ms",
      missed_duration_ / 1s, wire_rate.to_mbps(), state.link.get_loss() * 100, state.rtt / 1ms);
  if (const double headroom = compute_link_headroom(state); headroom < 2)
    message += fmt::format("; the link carries about {:.1f} Mbit/s", (wire_rate * headroom).to_mbps());
  if (state.is_host_overloaded()) message += "; this machine lacks CPU time";
  output_.emit_event(LogEvent{LogEvent::Level::kWarning, std::move(message)});
}

}  // namespace braidcast
