#include "fetch/sender_trial.h"

#include <algorithm>

namespace braidcast {
namespace {

// Of an equal share. It doubles with each segment that the sender delivers, so the fifth has a full share.
constexpr double kInitialShare = 0.125;
// Of an equal share: a few packets of each segment, which show whether the fault has ended.
constexpr double kDistrustedShare = 1.0 / 32;
// Of the fetch rate: what the other senders must be able to deliver, so that a trial costs no margin for a failure.
constexpr double kMinEstablishedRateFactor = 1.5;

// The packets that `path` has delivered, in equal shares of a segment. Its trial ends at 1.
double compute_trial_progress(const FetchState& state, const Path& path) {
  const LossEstimator& packets = path.get_estimates().get_long_term_loss();
  const double share_packet_count =
      state.profile.get_rate() * state.profile.get_segment_duration() / kMaxIpPacketSize / std::ssize(state.senders);
  return packets.get_packet_count() * (1 - packets.get_loss()) / share_packet_count;
}

}  // namespace

bool is_on_trial(const FetchState& state, const Path& path) {
  return !path.is_distrusted() && compute_trial_progress(state, path) < 1;
}

void limit_trial_rates(const FetchState& state, DataRate fetch_rate, SenderRates& max_rates) {
  // A shallow queue needs the bursts of all senders.
  if (state.rate_controller.has_shallow_queue()) return;
  SenderRates limited_rates = max_rates;
  DataRate established_rate;
  for (std::size_t index = 0; index < max_rates.size(); ++index) {
    const Path& path = *state.senders[index];
    const double share =
        path.is_distrusted() ? kDistrustedShare : std::max(compute_trial_progress(state, path), kInitialShare);
    if (share < 1) {
      const DataRate share_rate = fetch_rate / static_cast<double>(max_rates.size());
      limited_rates[index] = std::min(max_rates[index], share_rate * share);
    } else {
      established_rate += max_rates[index];
    }
  }
  if (established_rate >= fetch_rate * kMinEstablishedRateFactor) max_rates = limited_rates;
}

}  // namespace braidcast
