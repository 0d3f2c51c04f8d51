#include "fetch/window_selector.h"

namespace braidcast {
namespace {

// The senders' mean cap, in multiples of the stream's rate. A larger sender averages over enough viewers.
constexpr double kEntryCapRatio = 3;
constexpr double kExitCapRatio = 4.5;
// Windows double the requests, which must not go to a busy sender that is large enough to be limited by its CPU.
constexpr double kMaxBusyCapRatio = 40;

// Up to this, the queues from a failover end when the viewers have replaced the sender.
constexpr double kMaxFailoverUtilization = 1.2;
constexpr Duration kBusyMemory = 5s;  // Windows keep the queues short, which hides the need for them.
// A window waits for its previous packets, which costs a repair round that a short live delay does not have.
constexpr int kMinRoundCount = 3;

double compute_cap_ratio(const FetchState& state) {
  DataRate total_cap;
  for (const Path* path : state.senders) total_cap += path->get_upload_cap();
  return total_cap / state.profile.get_rate() / static_cast<double>(state.senders.size());
}

// Whether jobs wait in a sender's queue, or will once the shares of the failed senders have moved to the others.
bool is_pool_busy(const Paths& paths) {
  double total_utilization = 0;
  int working_count = 0;
  for (const auto& path : paths) {
    if (!path->is_open()) continue;
    if (path->is_saturated()) return true;
    total_utilization += path->get_status().load.utilization;
    if (!path->is_suspected() && !path->get_status().load.is_draining) ++working_count;
  }
  return total_utilization > working_count * kMaxFailoverUtilization;
}

}  // namespace

bool WindowSelector::select_windows(TimePoint now) {
  if (state_.is_replica || !state_.policy.sender_windows || !state_.profile.has_samples()) return false;
  if (!state_.senders.empty()) cap_ratio_ = compute_cap_ratio(state_);
  state_.has_small_senders = cap_ratio_ < (state_.has_small_senders ? kExitCapRatio : kEntryCapRatio);
  if (cap_ratio_ < kMaxBusyCapRatio && is_pool_busy(state_.paths) && !state_.downloads.empty() &&
      state_.count_live_rounds() >= kMinRoundCount)
    busy_time_ = now;
  return state_.has_small_senders || now - busy_time_ < kBusyMemory;
}

}  // namespace braidcast
