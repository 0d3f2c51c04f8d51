#include "fetch/repair_planner.h"

#include <algorithm>
#include <bit>

#include "fetch/origin_preference.h"

namespace braidcast {
namespace {

constexpr int kMaxCopyCount = 9;
constexpr std::size_t kMaxCommitJobCount = 3;  // For one commit at one sender.
constexpr int kMaxBatchPacketCount = 240;
constexpr int kSaturatedBatchDivisor = 8;  // Of a segment's size: the limit of a batch while the pool is saturated.
constexpr int kLargeBatchSize = 48;        // More packets than random loss takes from a few bursts.
// Repairs wait, to share a request and a burst, as long as that leaves this many rounds or costs none.
constexpr int kBatchingRoundCount = 6;
constexpr Duration kBatchingMargin = 40ms;
constexpr Duration kOutageReserve = 1300ms;  // Short rounds alone would not outlast a brief outage.
constexpr Duration kFinalRoundMargin = 35ms;
constexpr Duration kCopySpacing = 25ms;
constexpr double kContendedRepairShare = 0.35;                // The equation limits each path then.
constexpr double kMinRepairShare = 0.15;                      // Of a link that the stream fills.
constexpr DataRate kMinRepairLimit = DataRate::from_mbps(4);  // For a segment far larger than those before it.
constexpr Duration kMaxBatchingDelay = 400ms;
constexpr Duration kRetryInterval = 40ms;  // While the senders' limits refuse a repair.

PacketMask find_packets_of_sender(const PartDownload& part, PacketMask packets, PathId sender) {
  PacketMask result = 0;
  for (; packets != 0; packets &= packets - 1) {
    if (part.senders[std::countr_zero(packets)] == sender) result |= packets & -packets;
  }
  return result;
}

}  // namespace

int compute_repair_copy_count(double loss, int round_count, bool was_repaired) {
  // The acceptable probability that all copies of this round fail, by rounds left. A first repair concerns many
  // packets.
  constexpr std::array kFirstRepairRisks{5e-7, 0.15, 0.3};
  constexpr std::array kLaterRepairRisks{3e-7, 2e-3, 2e-2, 5e-2, 0.15};
  const auto risks = was_repaired ? std::span<const double>(kLaterRepairRisks) : kFirstRepairRisks;
  if (round_count > std::ssize(risks)) return 1;
  // Even a clean path may fail, because its sender may die.
  const double failure_probability = std::clamp(loss, 0.01, 0.5);
  const double copy_count = std::log(risks[std::max(round_count, 1) - 1]) / std::log(failure_probability);
  return std::clamp(static_cast<int>(std::ceil(copy_count)), 1, kMaxCopyCount);
}

TimePoint RepairPlanner::request_repairs(TimePoint now) {
  if (std::exchange(state_.has_lost_all_jobs, false)) {
    // The repairs that were scheduled will not arrive, so they must not keep their replacements off the link.
    idle_time_ = kDistantPast;
    large_batch_budget_ = {};
  }
  if (state_.senders.empty()) return kNever;
  absl::InlinedVector<Download*, 8> downloads;
  for (Download& download : state_.downloads) {
    if (!download.is_abandoned && now < download.deadline) downloads.push_back(&download);
  }
  // A viewer's deadlines are in segment order already.
  if (state_.is_replica) std::ranges::stable_sort(downloads, {}, &Download::deadline);
  TimePoint next_time = kNever;
  for (Download* download : downloads) {
    next_time = std::min(next_time, schedule_final_round(now, *download));
    if (!state_.is_paced) next_time = std::min(next_time, repair_download(now, *download));
    next_time = std::min(next_time, request_commit(now, *download));
  }
  return next_time;
}

int RepairPlanner::get_available_count(const RequestBudget& budget, TimePoint send_time) const {
  if (state_.is_replica) return kMaxPacketCount;
  const StreamProfile& profile = state_.profile;
  const DataRate link_rate = state_.rate_controller.get_link_rate();
  const DataRate peak_rate = kMaxIpPacketSize * profile.get_high_packet_count() / profile.get_segment_duration();
  // Whatever goes wrong, repairs stay within the stream's own peak rate and the link's spare rate.
  const DataRate limit =
      std::min(std::max(link_rate - profile.get_rate(),
                        link_rate * (state_.rate_controller.is_contended() ? kContendedRepairShare : kMinRepairShare)),
               std::max(peak_rate, kMinRepairLimit));
  return budget.get_available_count(send_time, limit / RequestBudget::kEfficiency);
}

// A job that is still pending at the last moment for a request cannot be repaired if it fails, so it counts as failed.
TimePoint RepairPlanner::schedule_final_round(TimePoint now, Download& download) {
  if (download.has_final_requests || !state_.policy.repair_copies || state_.is_replica || download.has_all_parts())
    return kNever;
  const TimePoint call_time = download.deadline - state_.rtt - kFinalRoundMargin;
  if (now < call_time) return call_time;
  download.has_final_requests = true;
  download.repair_time = now;
  // Saturated senders have many pending packets in their queues, where copies would only follow them.
  int pending_count = 0;
  for (const PartDownload& part : download.get_parts()) pending_count += std::popcount(part.pending & ~part.hedged);
  if (state_.is_pool_saturated() && pending_count > kMaxPriorityRepairCount) return kNever;
  for (int part_index = 0; part_index < std::ssize(download.get_parts()); ++part_index) {
    PartDownload& part = download.get_part(part_index);
    part.pending &= part.hedged;
  }
  return kNever;
}

RepairPlanner::Ranking RepairPlanner::rank_senders(TimePoint now, const Download& download, int round_count) {
  Ranking ranking;
  for (Path* path : state_.senders) {
    if (now + path->get_rtt() * 9 / 10 > download.deadline) continue;
    // The random term spreads repairs over senders that are about equally good.
    double cost = state_.estimate_loss(*path) + state_.random.draw_between(0.0, 0.03);
    cost += path->get_estimates().get_timeout_margin() / 1.0s + path->get_rtt() / (round_count <= 3 ? 1.0s : 10.0s);
    cost += path->get_backlog() / 1.0s;
    if (state_.is_replica) cost += 0.03 * static_cast<double>(path->get_jobs().size());
    ranking.push_back({path, cost});
  }
  std::ranges::sort(ranking, {}, &Choice::cost);
  return ranking;
}

TimePoint RepairPlanner::repair_download(TimePoint now, Download& download) {
  const int missing_count = download.get_missing_count();
  download.refused_count = std::min(download.refused_count, missing_count);
  if (missing_count == 0) return download.repair_time = kNever;
  const int round_count = state_.compute_round_count(now, download.deadline);
  if (round_count > 1 && state_.needs_windowed_repair(download)) return download.repair_time = kNever;
  const bool is_large = missing_count > (round_count > 2 ? kLargeBatchSize : kMaxBatchPacketCount / 2);
  if (download.repair_time == kNever) {
    // Half of the time that neither a round nor the reserve needs.
    const Duration time_left = download.deadline - now - state_.rtt - kBatchingMargin;
    const Duration unneeded_time =
        round_count > kBatchingRoundCount
            ? time_left - std::max(state_.round_duration * (kBatchingRoundCount - 1), kOutageReserve)
            : time_left - state_.round_duration * (round_count - 1);
    const Duration spare_time =
        std::max<Duration>(unneeded_time / 2, round_count > kBatchingRoundCount ? state_.round_duration / 4 : 0ms);
    download.repair_time =
        now + (state_.is_replica || is_large ? 0ms : std::clamp<Duration>(spare_time, 0ms, kMaxBatchingDelay));
  }
  if (now < download.repair_time) return download.repair_time;

  Batch batch{.now = now,
              .round_count = round_count,
              .request_copy_count = state_.compute_request_copy_count(round_count <= 2   ? 0.0015
                                                                      : round_count <= 6 ? 0.012
                                                                                         : 0.15,
                                                                      round_count <= 1),
              .ranking = rank_senders(now, download, round_count),
              .budget = is_large ? &large_batch_budget_ : &small_batch_budget_};
  // Paced repairs do not wait behind those of a segment with a later deadline.
  if (missing_count > state_.rate_controller.get_max_burst_size() || is_large) {
    if (std::exchange(paced_segment_, download.get_segment()) > download.get_segment()) idle_time_ = now;
  }
  if (is_large && !state_.is_replica) {
    // As after an outage. Unpaced, this would overflow the home link and cost the next segment too.
    const DataSize size = kMaxIpPacketSize * missing_count;
    const Duration time_left = download.deadline - state_.rtt - std::max(now, idle_time_);
    const DataRate max_rate = std::min(state_.profile.get_rate() * 1.5, state_.rate_controller.get_link_rate());
    if (state_.policy.whole_skips && size > max_rate * time_left * 2 && !download.has_final_requests) {
      state_.abandon_download(now, download);
      return kNever;
    }
    if (download.has_final_requests) return download.repair_time = kNever;
    const Duration duration = std::max<Duration>(time_left - state_.round_duration * 3, 100ms);
    batch.pacing_rate = std::min(std::max(size / duration, state_.profile.get_rate() / 2), max_rate);
  } else if (!state_.is_replica && round_count > 3 && missing_count > state_.rate_controller.get_max_burst_size()) {
    batch.pacing_rate = state_.profile.get_rate() / 2;
  }

  const double loss = state_.rate_controller.get_link_loss();
  // Copies of a large batch would only add to the congestion or the outage that caused it.
  const int max_packet_count =
      state_.is_pool_saturated()
          ? std::max(kMaxCopyCount, state_.profile.get_high_packet_count() / kSaturatedBatchDivisor)
          : kMaxBatchPacketCount;
  const int max_copy_count = state_.policy.repair_copies ? std::max(max_packet_count / missing_count, 1) : 1;
  for (int part_index = 0; part_index < std::ssize(download.get_parts()); ++part_index) {
    const PacketMask missing = download.get_missing_packets(part_index);
    if (missing == 0) continue;
    PartDownload& part = download.get_part(part_index);
    const PacketMask requested = part.requested;
    for (const bool was_repaired : {true, false}) {
      const PacketMask packets = missing & (was_repaired ? part.requested_twice : ~part.requested_twice);
      if (packets == 0) continue;
      const int copy_count = std::min(compute_repair_copy_count(loss, round_count, was_repaired), max_copy_count);
      request_copies(batch, download, part_index, packets, copy_count);
      if (round_count <= 1) part.hedged |= packets;
    }
    part.requested_twice |= missing & requested & part.pending;
  }
  download.refused_count = download.get_missing_count();
  // A seeder retries whenever a peer announces a part.
  download.repair_time = download.refused_count == 0 ? kNever : now + (state_.is_replica ? 0ms : kRetryInterval);
  return download.repair_time == kNever ? kNever : now + kRetryInterval;
}

void RepairPlanner::request_copies(Batch& batch, Download& download, int part_index, PacketMask packets,
                                   int copy_count) {
  const PartDownload& part = download.get_part(part_index);
  const std::size_t sender_count = batch.ranking.size();
  const int max_burst_size = state_.is_replica ? kPacketsPerPart : state_.rate_controller.get_max_burst_size();
  // A seeder leaves its peers' capacity to the segments that the origin lacks.
  const bool prefers_origin =
      (part.requested & packets) == 0 && std::ranges::any_of(state_.senders, [&](const Path* path) {
        return path->is_origin() && path->holds_part(download.get_segment(), part_index);
      });
  for (int copy_index = 0; copy_index < copy_count; ++copy_index) {
    PacketMask remaining = packets;
    // The first pass over the senders honors the preference about who lost a packet; the second takes anyone.
    for (std::size_t step = 0; step < 2 * sender_count && remaining != 0; ++step) {
      Path& path = *batch.ranking[(copy_index + step) % sender_count].path;
      if (!path.holds_part(download.get_segment(), part_index)) continue;
      if (is_reserved_for_origin(state_, path, download.get_segment(), part_index)) continue;
      if (prefers_origin && step < sender_count && !path.is_origin()) continue;
      PacketMask selected = remaining;
      if (step < sender_count && copy_count == 1) {
        const PacketMask lost_here = find_packets_of_sender(part, remaining, path.get_id());
        selected = state_.policy.repair_elsewhere ? remaining & ~lost_here : lost_here;
      }
      const bool is_paced = batch.pacing_rate > DataRate{};
      // Copies are spaced as far as the deadline allows, so that one run of losses does not take them all.
      // A job with a send delay would wait in the sender's queue instead of passing it.
      const Duration spacing =
          batch.round_count > 1 || path.get_backlog() > kMinBacklog
              ? 0ms
              : std::clamp<Duration>((download.deadline - batch.now - path.get_rtt() - kBatchingMargin) / copy_count,
                                     0ms, kCopySpacing);
      const TimePoint send_time = is_paced ? std::max(batch.now, idle_time_) : batch.now + spacing * copy_index;
      if (selected == 0 || send_time > std::min(download.deadline, batch.now + RequestBudget::kHorizon)) continue;
      const int link_count = get_available_count(*batch.budget, send_time);
      selected =
          select_lowest_packets(selected, std::min({path.get_available_count(send_time), link_count, max_burst_size}));
      if (selected == 0) continue;
      state_.request_packets(path, download, part_index, selected, send_time, batch.request_copy_count);
      batch.budget->add_packets(send_time, std::popcount(selected));
      remaining &= ~selected;
      if (is_paced) idle_time_ = send_time + kMaxIpPacketSize * std::popcount(selected) / batch.pacing_rate;
    }
  }
  // Whole parts go to the senders in turn.
  if (sender_count > 1 && std::popcount(packets) > kPacketsPerPart / 4) {
    std::ranges::rotate(batch.ranking, batch.ranking.begin() + 1);
  }
}

TimePoint RepairPlanner::request_commit(TimePoint now, Download& download) {
  if (download.has_commit()) return kNever;
  // Every sender attaches a new commit to one Status, so a request is needed only when those are overdue or lost.
  const int round_count = state_.compute_round_count(now, download.deadline);
  const Duration grace_period = round_count > 3 ? 250ms : 0ms;
  TimePoint expected_time = download.ingest_time + state_.profile.get_segment_duration() + state_.rtt + 100ms;
  if (state_.is_replica) expected_time = download.get_segment() < state_.newest_segment ? kDistantPast : kNever;
  if (download.has_end()) expected_time = download.get_known_time((download.get_packet_count() - 1) / kPacketsPerPart);
  const Duration retry_interval = std::max(state_.round_duration, grace_period);
  const TimePoint request_time = std::max(expected_time + grace_period, download.commit_request_time + retry_interval);
  const bool is_announced = state_.is_replica && now >= download.commit_request_time + state_.round_duration &&
                            std::ranges::any_of(state_.senders, [&](const Path* path) {
                              return !path->is_origin() && path->holds_part(download.get_segment(), kCommitPartIndex);
                            });
  if (now < request_time && !is_announced) return request_time;

  download.commit_request_time = now;
  int copy_count = compute_repair_copy_count(state_.rate_controller.get_link_loss(), round_count - 1, true);
  const Ranking ranking = rank_senders(now, download, round_count);
  // After an outage of the pool, a viewer may have a single sender.
  for (std::size_t step = 0; step < ranking.size() * (state_.is_replica ? 1 : kMaxCommitJobCount); ++step) {
    Path& path = *ranking[step % ranking.size()].path;
    if (!path.holds_part(download.get_segment(), kCommitPartIndex) || path.get_available_count(now) == 0) continue;
    path.add_job({.segment = download.get_segment(),
                  .part_index = kCommitPartIndex,
                  .send_time = now,
                  // It waits at the sender until the next request has arrived there.
                  .deadline = now + retry_interval + path.get_rtt()},
                 state_.compute_request_copy_count(0.012));
    if (--copy_count == 0) break;
  }
  return now + retry_interval;
}

}  // namespace braidcast
