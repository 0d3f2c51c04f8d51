#include "fetch/schedule/message_limit.h"

#include <algorithm>
#include <cmath>

#include "fetch/estimate/sender_rates.h"
#include "fetch/schedule/repair_policy.h"

namespace braidcast {
namespace {

constexpr Duration kReferenceRtt = 100ms;
constexpr Duration kMaxSupportedRtt = 350ms;  // 300 ms, and jitter.
constexpr Duration kReferenceRoundDuration = 150ms;
constexpr int kFewRoundCount = kScarceRoundCount + 1;  // The repairs of such a segment have scarce rounds.
constexpr double kLimitFactor = 1.9;  // Of the reference. The rest of a factor of 2 is for the polls of silent senders.
// Of the stream's rate. On a narrower link a long range delays repairs, so only a scarce budget justifies one.
constexpr double kMinSavingHeadroom = 2;
// While the round trip adds no copies, only faults exceed the reference rate, as they do on the reference link.
constexpr double kFaultFactor = 12;
// A run of losses takes consecutive requests, so the same risk needs this many times the copies.
constexpr double kLossRunFactor = 4;
constexpr double kHeavyRunLoss = 0.05;  // Less loss gets a proportional part of that factor.
// With few rounds, the repairs of a round wait for no range, and go to more than one sender.
constexpr double kRequestsPerUrgentRound = 1.7;
constexpr double kLateBurstFraction = 0.25;  // Of a segment's bursts: those whose losses are repaired at once.

// From the end of a segment's ingest until its deadline.
Duration get_repair_duration(const FetchState& state) {
  if (state.subscription.downloads.empty()) return 1h;
  const Download& download = state.subscription.downloads.back();
  return download.deadline - download.ingest_time - state.subscription.profile.get_segment_duration();
}

// The same at the reference round trip, where an automatic delay is shorter.
Duration compute_reference_repair_duration(const FetchState& state) {
  const Duration duration = get_repair_duration(state);
  if (!state.has_automatic_delay || state.round_duration <= kReferenceRoundDuration) return duration;
  return std::min(duration, kReferenceRoundDuration * kSufficientRoundCount);
}

// Whether the round trip leaves each segment at most `max_round_count` rounds, and clearly fewer than the reference.
bool is_round_trip_long(const FetchState& state, int max_round_count) {
  // The queue of one slow sender is a fault, and no property of the viewer's link.
  const Duration slack = std::max<Duration>(get_repair_duration(state) - state.shortest_rtt - kTimerMargin, 0ms);
  const Duration round_duration = state.round_duration - state.rtt + state.shortest_rtt;
  const auto round_count = 1 + slack / std::max<Duration>(round_duration, 1ms);
  return round_count <= max_round_count && count_reference_rounds(state) > round_count + 1;
}

}  // namespace

int count_reference_rounds(const FetchState& state) {
  return 1 + static_cast<int>(
                 std::max<Duration>(compute_reference_repair_duration(state) - kReferenceRtt - 2 * kTimerMargin, 0ms) /
                 kReferenceRoundDuration);
}

bool is_overload_suspected(const FetchState& state) {
  return state.pool_delay > 0ms || state.queue_backoff.has_queue();
}

bool needs_fewer_messages(const FetchState& state) {
  // The rules for a CPU backlog of the senders already save messages, and keep the rounds that the backlog needs.
  if (state.pool_delay > 0ms && !state.message_budget.is_half_spent()) return false;
  // On the supported links, the copies are what keeps the promise at a short live delay.
  if (state.shortest_rtt <= kMaxSupportedRtt && !is_overload_suspected(state)) return false;
  return state.message_budget.is_scarce() ||
         (is_round_trip_long(state, kFewRoundCount) &&
          state.link.get_link_rate() > compute_wire_rate(state) * kMinSavingHeadroom);
}

double compute_message_limit(const FetchState& state, double range_rate) {
  const double loss = std::clamp(state.link.get_loss(), 1e-6, kMaxRandomLoss);
  const Duration batch_duration = std::clamp<Duration>(compute_reference_repair_duration(state), 100ms, 1s);
  const double packet_count = state.subscription.profile.get_rate() * batch_duration / kMaxIpPacketSize;
  // Each round of repairs leaves the fraction `loss` of the packets.
  const int round_count = count_reference_rounds(state);
  const double round_rate = std::log1p(packet_count * loss) / -std::log(loss) / to_seconds(batch_duration) *
                            (round_count <= kSufficientRoundCount ? kRequestsPerUrgentRound : 1);
  const double lossy_burst_rate =
      packet_count / to_seconds(batch_duration) / kMaxBurstPacketCount * (1 - std::pow(1 - loss, kMaxBurstPacketCount));
  const double repair_rate = std::max(round_rate, lossy_burst_rate * kLateBurstFraction);
  // A lost request costs a poll and a new request.
  const double request_rate =
      (range_rate + repair_rate) * compute_request_copy_count(state, round_count) * (1 + 2 * loss);
  const double run_factor = has_loss_runs(state) ? 1 + (kLossRunFactor - 1) * std::min(loss / kHeavyRunLoss, 1.0) : 1;
  const double fault_factor = is_round_trip_long(state, kSufficientRoundCount) ? 1 : kFaultFactor;
  return kLimitFactor * fault_factor * request_rate * run_factor;
}

}  // namespace braidcast
