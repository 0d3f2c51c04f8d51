#include "fetch/schedule/repair_policy.h"

#include <algorithm>
#include <array>
#include <bit>
#include <climits>
#include <cmath>
#include <span>

#include "fetch/schedule/message_limit.h"
#include "fetch/switch_backlog.h"

namespace braidcast {
namespace {

constexpr int kMaxRequestCopyCount = 12;  // 10% loss in runs of four takes them all once in 240 times.
// Copies can congest an uplink, whose delay then leaves all requests few rounds. So it carries fewer if it has ever
// queued a request for longer than jitter explains, and fewer still while its queue is long.
constexpr Duration kNarrowUplinkDelay = 30ms;
constexpr int kNarrowUplinkCopyCount = 6;
constexpr Duration kCongestedUplinkDelay = 100ms;
constexpr int kCongestedUplinkCopyCount = 2;
constexpr int kCpuBacklogCopyCount = 3;
constexpr int kCpuBacklogRequestCopyCount = 2;
constexpr Duration kLongPoolDelay = 1100ms;
// Of a segment's size: the most that a batch and its copies may request, and the same in a saturated pool.
constexpr double kMaxBatchFraction = 0.6;
constexpr double kSaturatedBatchFraction = 0.3;
// Of the home link's time: the most that a batch and its copies take, and the same in the last round.
constexpr Duration kMaxBatchDuration = 80ms;
constexpr Duration kMaxLastBatchDuration = 280ms;
constexpr Duration kMaxWaitDuration = 400ms;
// Each round that follows a lost request divides the probability of a skip by 100.
constexpr double kRoundFailureProbability = 0.01;
// A range has so many packets that its repair needs further rounds, and they get few copies.
constexpr double kRangeRepairRoundCount = 2;
// A request with at most this many rounds gets the copies for this risk of a skip, at any level of the budget.
constexpr int kFinalRoundCount = 2;
constexpr double kMaxFinalRoundRisk = 1e-4;
// The same for one more round, if a segment is shorter than the round trip. One request then carries most of it.
constexpr double kMaxShortSegmentRisk = 5e-3;
constexpr Duration kMaxFinalRoundRtt = 1s;  // Above this, those copies would be up to six times the reference rate.
constexpr int kMaxSpreadSenderCount = 3;  // Under a scarce budget. Each sender costs a message in the other direction.
constexpr Duration kLinkWaitDuration = 70ms;  // In a shallow queue, a repair waits for a free period.
// With less time left, a stall of the pool may take all further rounds, so a repair that has failed gets copies.
constexpr Duration kStallReserve = 2100ms;
constexpr Duration kOutageDuration = 2500ms;  // Of the home link. A segment that is complete this early survives one.
// On a narrow link, copies delay the next segment. A batch gets those that this risk needs, or this many packets.
constexpr double kNarrowLinkRisk = 1e-3;
// The same if the live delay leaves the next segment no round to spare, so that this delay is likely to cost it.
constexpr double kShortDelayRisk = 0.03;
constexpr int kNegligiblePacketCount = 16;

bool is_uplink_narrow(const FetchState& state) {
  return std::ranges::any_of(state.paths, [](const auto& path) {
    return path->get_estimates().get_max_request_queue_delay() > kNarrowUplinkDelay;
  });
}

bool is_uplink_congested(const FetchState& state) {
  return std::ranges::any_of(state.senders, [](const auto& path) {
    return path->get_estimates().get_request_queue_delay() > kCongestedUplinkDelay;
  });
}

int compute_narrow_link_copy_count(const FetchState& state, int packet_count, double risk) {
  // The copies of one packet are `packet_count` packets apart. This is their loss in a two-state Markov chain.
  const double mean_loss = state.link.get_loss();
  const double correlation = std::max(state.link.get_run_loss() - mean_loss, 0.0) / (1 - mean_loss);
  const double loss = std::clamp(mean_loss + (1 - mean_loss) * std::pow(correlation, packet_count), 0.01, 0.5);
  const double copy_count = std::ceil(std::log(risk / packet_count) / std::log(loss));
  return std::max(static_cast<int>(copy_count), kNegligiblePacketCount / packet_count);
}

TimePoint compute_due_time(const FetchState& state, const Download& download, TimePoint loss_time,
                           TimePoint final_time) {
  const int round_count = std::clamp(state.compute_round_count(loss_time, download.deadline), 1, kSufficientRoundCount);
  // Later rounds may be longer than predicted, so half of the time that costs no round stays unused.
  const Duration spare_time = final_time - state.round_duration * (round_count - 1) - loss_time;
  const TimePoint due_time = loss_time + std::clamp<Duration>(spare_time / 2, 0ms, kMaxWaitDuration);
  // After an outage, a poll and a request take a round each.
  const TimePoint reserve_time = download.deadline - kOutageDuration - 2 * state.round_duration;
  const TimePoint ingest_end_time = download.ingest_time + state.subscription.profile.get_segment_duration();
  if (reserve_time < ingest_end_time + 2 * state.rtt || state.pool_delay > 0ms) return due_time;
  return std::min(due_time, std::max(reserve_time - 3 * state.round_duration, ingest_end_time));
}

// In a long backlog all lossy viewers reach their last rounds, and their copies would take the CPU time that drains it.
// Few segments after the cutoff come that late, so they are exempt.
int compute_cpu_copy_limit(const FetchState& state, int round_count, bool is_required) {
  if (state.pool_delay > kLongPoolDelay && !(is_required && round_count <= 2))
    return round_count <= 1 ? kCpuBacklogCopyCount : 1;
  if (!has_cpu_backlog(state) || round_count <= 1) return kMaxCopyCount;
  return round_count == 2 ? kCpuBacklogCopyCount : 1;
}

// No later request can compensate for the last rounds, so an empty budget must not remove their copies.
double compute_acceptable_risk(const FetchState& state, int round_count) {
  const double risk = state.message_budget.get_acceptable_risk();
  if (is_overload_suspected(state) || state.shortest_rtt > kMaxFinalRoundRtt || round_count > kScarceRoundCount)
    return risk;
  if (round_count <= kFinalRoundCount) return std::min(risk, kMaxFinalRoundRisk);
  const bool is_segment_short = state.subscription.profile.get_segment_duration() < state.shortest_rtt;
  return is_segment_short ? std::min(risk, kMaxShortSegmentRisk) : risk;
}

// How many messages the budget affords for a request with `round_count` rounds, whose loss leaves `spare_round_count`.
int count_affordable_messages(const FetchState& state, int round_count, double spare_round_count) {
  if (!needs_fewer_messages(state)) return INT_MAX;
  const double skip_probability = std::pow(kRoundFailureProbability, spare_round_count);
  // Even a clean path may fail, because its sender may die.
  const double loss = std::clamp(state.link.get_loss(), 0.01, kMaxRandomLoss);
  const double run_loss = has_loss_runs(state) ? std::min(state.link.get_run_loss(), 0.9) : loss;
  const double excess = std::log(skip_probability * loss / compute_acceptable_risk(state, round_count));
  return 1 + static_cast<int>(std::ceil(std::max(excess, 0.0) / -std::log(run_loss)));
}

}  // namespace

bool has_loss_runs(const FetchState& state) { return state.link.get_run_loss() > state.link.get_loss(); }

RequestSpread spread_requests(const FetchState& state, int round_count, int copy_count, int sender_count) {
  const int request_copy_count = compute_request_copy_count(state, round_count);
  // In a last round, the loss of one request also takes copies that the other senders' do not make up for.
  const double spare_round_count = round_count <= 1 ? -0.5 : std::min(round_count - 1, kScarceRoundCount);
  const int message_count = count_affordable_messages(state, round_count, spare_round_count);
  // The packets that the first sender has lost go to a further one.
  if (message_count >= std::min(copy_count + 1, sender_count) * request_copy_count)
    return {sender_count, sender_count * request_copy_count};
  sender_count = std::min({copy_count, message_count, sender_count, kMaxSpreadSenderCount});
  return {sender_count, std::min(message_count, sender_count * request_copy_count)};
}

bool has_cpu_backlog(const FetchState& state) {
  return (state.pool_delay > 0ms && state.is_pool_saturated()) || state.host.is_saturated();
}

int compute_repair_copy_count(double loss, int round_count, bool was_repaired) {
  // The acceptable probability that all copies of this round fail, by rounds left. A first repair concerns many
  // packets.
  constexpr std::array kFirstRepairRisks{5e-8, 0.15, 0.3};
  constexpr std::array kLaterRepairRisks{5e-8, 2e-3, 2e-2, 5e-2, 0.15};
  const auto risks = was_repaired ? std::span<const double>(kLaterRepairRisks) : kFirstRepairRisks;
  if (round_count > std::ssize(risks)) return 1;
  // Even a clean path may fail, because its sender may die.
  const double failure_probability = std::clamp(loss, 0.01, 0.5);
  const double copy_count = std::log(risks[std::max(round_count, 1) - 1]) / std::log(failure_probability);
  return std::clamp(static_cast<int>(std::ceil(copy_count)), 1, kMaxCopyCount);
}

int compute_request_copy_count(const FetchState& state, int round_count) {
  // A copy costs a seeder CPU time, but none of its upload cap.
  // Under a backlog, only a request that no other can follow is worth one.
  if (!state.policy.request_copies || state.host.is_saturated() || (has_cpu_backlog(state) && round_count > 1) ||
      (state.pool_delay > 0ms && round_count > kScarceRoundCount))
    return 1;
  const double risk = round_count <= kScarceRoundCount ? 0.0015 : round_count <= kSufficientRoundCount ? 0.015 : 1;
  // The client cannot measure the uplink's loss quickly, and presumes that it equals the downlink's random loss. Copies
  // follow each other, so one run of losses may take them all; that is worth allowing for only in the last rounds.
  const double loss = std::min(state.link.get_loss(), kMaxRandomLoss);
  const bool is_narrow = is_uplink_narrow(state);
  const double copy_loss = round_count <= (is_narrow ? 1 : kScarceRoundCount) ? state.link.get_run_loss() : loss;
  const int max_copy_count = has_cpu_backlog(state)       ? kCpuBacklogRequestCopyCount
                             : is_uplink_congested(state) ? kCongestedUplinkCopyCount
                             : is_narrow                  ? kNarrowUplinkCopyCount
                                                          : kMaxRequestCopyCount;
  int copy_count = 1;
  for (double probability = loss; probability > risk && copy_count < max_copy_count; probability *= copy_loss)
    ++copy_count;
  return copy_count;
}

int compute_range_request_copy_count(const FetchState& state, int round_count, bool is_link_scarce) {
  const int effective_count = is_link_scarce ? std::min(round_count, kScarceRoundCount) : round_count;
  const int copy_count = compute_request_copy_count(state, effective_count);
  const double spare_round_count = std::min(effective_count - 1, kScarceRoundCount) - kRangeRepairRoundCount;
  const bool has_extra_copies = round_count <= kScarceRoundCount && copy_count > 1 && !has_cpu_backlog(state);
  return std::min(has_extra_copies ? copy_count + 2 : copy_count,
                  count_affordable_messages(state, round_count, std::max(spare_round_count, 0.0)));
}

PacketMask filter_repairs(const FetchState& state, const PartDownload& part, PacketMask packets, const Path& path) {
  const PacketMask lost_here = part.find_packets_of_sender(packets, path.get_id());
  return state.policy.repair_elsewhere ? packets & ~lost_here : lost_here;
}

RepairBatch plan_repairs(TimePoint now, const FetchState& state, const Download& download) {
  const TimePoint deadline = download.deadline - (state.link.has_shallow_queue() ? kLinkWaitDuration : 0ms);
  const TimePoint final_time = deadline - state.rtt - kTimerMargin;
  if (download.loss_time == kNever && now < final_time) return {.due_time = final_time};
  const bool is_saturated = state.is_pool_saturated();
  RepairBatch batch{.round_count = state.compute_round_count(now, deadline),
                    .due_time = now < final_time ? final_time : kNever};
  // A job that is still pending at the last moment for a request cannot be repaired if it fails, so it counts as
  // failed. On a buffering link, a copy would only queue behind it.
  const bool repeats_pending = now >= final_time && state.policy.repair_copies && !state.link.is_buffering() &&
                               !state.subscription.is_unfinished(now, download);
  bool has_failed_repair = false;
  for (int part_index = 0; part_index < download.get_known_part_count(); ++part_index) {
    const PartDownload& part = download.get_parts()[part_index];
    const PacketMask pending = part.pending & (repeats_pending ? part.hedged : ~PacketMask{0});
    batch.packets.push_back(make_position_mask(part_index, download.get_packet_count()) & part.requested &
                            ~part.get_stored_mask() & ~pending);
    has_failed_repair = has_failed_repair || (batch.packets.back() & part.requested_twice) != 0;
    batch.packet_count += std::popcount(batch.packets.back());
  }
  const int max_count = std::max(static_cast<int>(state.subscription.profile.get_mean_packet_count() *
                                                  (is_saturated ? kSaturatedBatchFraction : kMaxBatchFraction)),
                                 2 * kMaxCopyCount);
  if (batch.packet_count == 0 ||
      batch.packet_count > (batch.round_count > 2 ? std::min(max_count, kMaxBurstPacketCount) : max_count) / 2) {
    return {.due_time = batch.due_time};
  }
  // Copies take no more of a narrow link than it has to spare for this segment.
  const int spare_count =
      static_cast<int>(state.link.get_pacing_rate() *
                       (batch.round_count <= 1 ? kMaxLastBatchDuration : kMaxBatchDuration) / kMaxIpPacketSize);
  if (state.policy.repair_copies)
    batch.max_copy_count =
        std::max((is_saturated && batch.round_count > 1 ? std::max(max_count / 4, kMaxCopyCount)
                                                        : std::clamp(spare_count, 2 * kMaxCopyCount, max_count)) /
                     batch.packet_count,
                 1);
  const StreamProfile& profile = state.subscription.profile;
  const bool delays_scarce_rounds =
      state.link.get_link_rate() < profile.get_rate() * 2.5 &&
      state.compute_round_count(download.ingest_time + profile.get_segment_duration(), deadline) <= kScarceRoundCount;
  if (delays_scarce_rounds || state.link.get_pacing_rate() < profile.get_rate() * 2) {
    const double risk = delays_scarce_rounds ? kShortDelayRisk : kNarrowLinkRisk;
    batch.max_copy_count =
        std::min(batch.max_copy_count, compute_narrow_link_copy_count(state, batch.packet_count, risk));
  }
  // On a buffering link, a large batch is more likely to be late than lost, and its copies would delay the next
  // segment.
  if (state.link.is_buffering())
    batch.max_copy_count = std::min(batch.max_copy_count, std::max(2 * kNegligiblePacketCount / batch.packet_count, 1));
  // The player waits for this segment, so its deadline is no measure of the time that is left.
  if (can_start_on_cpu_backlog(state) && download.has_end()) {
    batch.due_time = now;
    batch.round_count = std::min(batch.round_count, 2);
    batch.max_copy_count = std::min(batch.max_copy_count, kCpuBacklogCopyCount);
    return batch;
  }
  const bool is_required = state.subscription.backlog_cutoff.is_required(download);
  batch.max_copy_count = std::min(batch.max_copy_count, compute_cpu_copy_limit(state, batch.round_count, is_required));
  batch.due_time =
      std::min(final_time, compute_due_time(state, download, std::min(download.loss_time, now), final_time));
  if (kMaxIpPacketSize * batch.packet_count / state.link.get_pacing_rate() > kTimerMargin / 2 &&
      batch.round_count <= kScarceRoundCount)
    batch.due_time = now;
  const bool has_spare_capacity =
      !is_saturated && state.link.get_pacing_rate() > state.subscription.profile.get_rate() * 2;
  batch.lacks_copies =
      has_spare_capacity && !has_cpu_backlog(state) && batch.round_count <= 1 && now < final_time &&
      batch.max_copy_count < compute_narrow_link_copy_count(state, batch.packet_count, kNarrowLinkRisk) &&
      batch.packet_count > kNegligiblePacketCount;
  // A short live delay outlasts no stall anyway.
  const bool is_old = now - download.ingest_time > state.subscription.profile.get_segment_duration() * 7 / 4;
  if (has_failed_repair && is_old && batch.round_count >= kScarceRoundCount &&
      download.deadline - now < kStallReserve && has_spare_capacity && !needs_fewer_messages(state)) {
    batch.min_repeated_copy_count = download.deadline - now < kStallReserve * 3 / 4 ? 3 : 2;
    batch.due_time = now;
  }
  if (has_cpu_backlog(state)) {
    const TimePoint batched_time = std::min(download.loss_time, now) + kMaxWaitDuration;
    const Duration reserve = scale_duration(state.round_duration, is_required ? 2.5 : 1.5);
    batch.due_time = std::max(batch.due_time, std::min(batched_time, final_time - reserve));
  }
  return batch;
}

}  // namespace braidcast
