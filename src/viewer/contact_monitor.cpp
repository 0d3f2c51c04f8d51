#include "viewer/contact_monitor.h"

#include <algorithm>

#include "fetch/pool_delay.h"

namespace braidcast {
namespace {

// Bursts arrive many times a second, so a longer silence on all paths is the home link's, or an idle stream.
constexpr Duration kContactTimeout = 500ms;
constexpr Duration kResumptionDuration = 1500ms;

}  // namespace

void ContactMonitor::record_contact(TimePoint time) {
  // If all senders are dead, only probes are answered, and the gaps between those are no outage.
  const bool was_link_proven = std::ranges::any_of(state_.paths, [&](const auto& path) { return is_silent(*path); });
  if (time - contact_time_ > kContactTimeout && !was_link_proven) contact_start_time_ = time;
  contact_time_ = time;
}

void ContactMonitor::record_receipts(TimePoint now) {
  for (const auto& path : state_.paths) {
    const TimePoint receive_time = now - path->get_silence(now);
    if (path->is_open() && receive_time > contact_time_) record_contact(receive_time);
  }
}

bool ContactMonitor::is_silent(const Path& path) const {
  if (state_.is_answer_queued(path)) return false;
  return contact_time_ - path.get_unanswered_time() > path.get_rtt() + kPollTimeout + compute_pool_delay(state_.paths);
}

bool ContactMonitor::is_pool_resuming(TimePoint now) const {
  const auto is_reconnecting = [&](const auto& path) {
    return path->has_lost_connection() && path->get_status().load.is_cpu_limited &&
           now - path->get_unanswered_time() < kResumptionDuration;
  };
  if (std::ranges::any_of(state_.paths, is_reconnecting)) return true;
  return now - contact_start_time_ < kResumptionDuration && std::ranges::any_of(state_.paths, [&](const auto& path) {
           return path->get_creation_time() < contact_start_time_ - kContactTimeout && path->is_saturated() &&
                  path->get_status().load.is_cpu_limited && path->get_last_receive_time() >= contact_start_time_ &&
                  path->get_grant().get_committed_rate() > DataRate{};
         });
}

bool ContactMonitor::is_dead(const Path& path) const {
  if (state_.is_answer_queued(path)) return false;
  const TimePoint silence_start_time = std::max(path.get_unanswered_time(), contact_start_time_);
  return contact_time_ - silence_start_time > 2 * path.get_rtt() + kContactTimeout + compute_pool_delay(state_.paths);
}

}  // namespace braidcast
