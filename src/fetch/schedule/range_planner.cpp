#include "fetch/schedule/range_planner.h"

#include <algorithm>
#include <bit>

#include "fetch/schedule/message_limit.h"
#include "fetch/schedule/repair_policy.h"

namespace braidcast {
namespace {

constexpr Duration kLead = 20ms;         // A range is requested this long before it starts, for timers and jitter.
constexpr Duration kMinSendDelay = 2ms;  // A sender takes a small job without a send delay for a repair.
// Each sender has one turn per cycle. On a link with little to spare it is shorter, because a repair waits for a turn.
constexpr Duration kMaxCycleDuration = 1s;
constexpr double kMinCycleFraction = 0.3;
// Near the deadline all senders share each part, so that none of them has a long queue.
constexpr Duration kUrgentCycleDuration = 160ms;
constexpr double kScarceLinkHeadroom = 1.6;  // Below this, the period that a lost request leaves unused is missed.
constexpr Duration kPhaseSpread = 125ms;     // The time between two full bursts.
constexpr Duration kMaxPartWait = 180ms;     // For one more part, so that a burst is full.
constexpr int kBacklogRangeBurstCount = 3;   // The shortest range while the senders have a CPU backlog.
// With more loss, most turns carry repairs, so a standing job would save no request.
constexpr double kMaxStandingJobLoss = 0.002;
constexpr double kStandingRequestRatio = 0.75;  // Requests per range, with standing jobs and their keep-alives.
// An interleaved segment has ranges of half a part, which is at most twice the bursts. A smaller segment has no range
// for each sender, and a larger one has them without interleaving.
constexpr int kInterleavedRangeSize = kPacketsPerPart / 2;
constexpr int kMinInterleavedCount = 2 * kPacketsPerPart;
constexpr int kMaxInterleavedCount = 10 * kPacketsPerPart;
constexpr Duration kInterleavedCycleDuration = 300ms;  // By then each sender's first range shows a lost request.
// Of a buffering link's time, beyond the round trip. What is queued cannot be recalled if the link fades further.
constexpr Duration kLinkWindow = 100ms;

bool is_link_window_full(TimePoint now, const FetchState& state) {
  if (!state.link.is_buffering()) return false;
  const Duration window = state.senders.front()->get_estimates().get_base_rtt() + kLead + kLinkWindow;
  int packet_count = 0;
  for (const auto& path : state.paths) {
    for (const PendingJob& job : path->get_jobs())
      packet_count += state.count_queued_packets(now + state.rtt + kLinkWindow, *path, job);
  }
  return kMaxIpPacketSize * packet_count > state.link.get_link_rate() * window ||
         state.link.get_queue().has_expired_backlog(now);
}

// Whether all of `segment` is requested at once, in short ranges. All senders then share each part as in an urgent
// cycle, so that a failure shows early, but each of them gets one request. At the low pacing rate of a new viewer, the
// segment would take all periods of the link, and its repairs would wait behind it.
bool needs_interleaving(const FetchState& state, const SegmentForecast& segment) {
  return needs_fewer_messages(state) && !segment.is_stalled && !segment.download->has_end() &&
         state.compute_round_count(segment.end_time, segment.download->deadline) <= kScarceRoundCount &&
         segment.likely_count > kMinInterleavedCount && segment.likely_count < kMaxInterleavedCount &&
         compute_link_headroom(state) >= 2 && state.link.get_pacing_rate() >= compute_wire_rate(state) * 2 &&
         !state.link.is_buffering() && state.pool_delay == 0ms && has_ample_spare_capacity(state);
}

bool allows_standing_jobs(const FetchState& state, const SenderRate& sender, double headroom, int range_size) {
  return headroom >= 2 && range_size < sender.max_range_size && state.link.get_loss() < kMaxStandingJobLoss &&
         !state.link.has_shallow_queue();
}

}  // namespace

TimePoint RangePlanner::request_ranges(const SchedulingPass& pass) {
  const Duration lead = kLead + bursts_.get_timing_margin();
  const SegmentForecast* interleaved_segment = nullptr;
  for (RangeStart start = find_range_start(pass); start.segment != nullptr; start = find_range_start(pass)) {
    const TimePoint release_time = start.segment->predict_part_time(start.part_index) + compute_lag(*start.segment);
    const TimePoint send_time = bursts_.find_send_time(std::max(pass.now, release_time));
    // The ranges of an interleaved segment share one request to each sender.
    const bool is_joined = start.segment == interleaved_segment;
    if (send_time > pass.now + lead && !is_joined) return send_time - lead;
    if (is_link_window_full(pass.now, state_)) return pass.now + kRetryInterval;
    const Turn turn = rotation_.select_turn(state_, pass.senders, is_joined ? pass.now : send_time);
    if (turn.sender == nullptr) return kNever;
    if (turn.start_time > std::max(pass.now + lead, is_joined ? send_time : kDistantPast))
      return turn.start_time - lead;
    if (!request_range(pass, turn)) return pass.now + kRetryInterval;
    if (needs_interleaving(state_, *start.segment)) interleaved_segment = start.segment;
  }
  return kNever;
}

RangePlanner::RangeStart RangePlanner::find_range_start(const SchedulingPass& pass) const {
  const TimePoint send_time = bursts_.find_send_time(pass.now);
  for (const SegmentForecast& segment : pass.segments) {
    if (state_.compute_round_count(send_time, segment.download->deadline) == 0) continue;
    const RepairBatch repairs = plan_repairs(pass.now, state_, *segment.download);
    for (int index = 0; index < segment.get_part_count(); ++index) {
      const PacketMask repaired = index < std::ssize(repairs.packets) ? repairs.packets[index] : 0;
      if (const PacketMask packets = segment.get_missing_packets(index) & ~repaired) return {&segment, index, packets};
    }
  }
  return {};
}

Duration RangePlanner::compute_lag(const SegmentForecast& segment) const {
  // A job that waits for its part leaves outside its period on the link. A shallow queue cannot absorb that, so there
  // the viewer waits until Statuses have announced most parts.
  Duration lag =
      scale_duration(kPhaseSpread, phase_) + (state_.link.has_shallow_queue() ? state_.rtt + kPhaseSpread : 0ms);
  // What has not arrived when an outage begins must outlast it, so the jobs wait at the senders for their parts.
  if (state_.link.is_variable() && !state_.link.has_shallow_queue() && !state_.is_pool_saturated()) lag = -kLead;
  const Duration slack =
      segment.download->deadline - segment.end_time - state_.rtt - state_.round_duration * (kSufficientRoundCount - 1);
  // The parts of a large segment exist earlier than predicted, by this much on average, and it needs the time most.
  const StreamProfile& profile = state_.subscription.profile;
  const double size_ratio = static_cast<double>(profile.get_mean_packet_count()) / profile.get_high_packet_count();
  const Duration size_lead = scale_duration(profile.get_segment_duration(), std::max(1 - size_ratio, 0.0) / 2);
  return std::clamp<Duration>(slack, -kLead - size_lead, lag);
}

int RangePlanner::compute_range_size(const SenderRate& sender, double headroom, bool is_urgent) const {
  const Duration cycle_duration =
      is_urgent ? kUrgentCycleDuration
                : scale_duration(kMaxCycleDuration, std::clamp(headroom - 1, kMinCycleFraction, 1.0));
  // Short bursts cost a narrow link more Statuses, and measure it worse.
  int min_size = headroom < kScarceLinkHeadroom ? bursts_.get_max_packet_count() : BurstSizer::kMinBurstSize;
  // A request for each burst would take half of the CPU time that drains the backlog.
  if (has_cpu_backlog(state_)) min_size = kBacklogRangeBurstCount * kMaxBurstPacketCount;
  return std::clamp(static_cast<int>(sender.share_rate * cycle_duration / kMaxIpPacketSize),
                    std::min(min_size, sender.max_range_size), sender.max_range_size);
}

double RangePlanner::compute_reference_range_rate(const RateAllocation& senders) const {
  const double headroom = compute_link_headroom(state_);
  const int round_count = count_reference_rounds(state_);
  double range_rate = 0;
  for (const SenderRate& sender : senders) {
    const int range_size = compute_range_size(sender, headroom, round_count <= kScarceRoundCount);
    const double request_count = allows_standing_jobs(state_, sender, headroom, range_size) ? kStandingRequestRatio : 1;
    range_rate += request_count / to_seconds(kMaxIpPacketSize * range_size / sender.share_rate);
  }
  range_rate = std::max(range_rate, 1 / to_seconds(state_.subscription.profile.get_segment_duration()));
  return range_rate * (headroom < kScarceLinkHeadroom ? compute_request_copy_count(state_, kScarceRoundCount) : 1);
}

bool RangePlanner::request_range(const SchedulingPass& pass, const Turn& turn) {
  const Path& path = *turn.sender->path;
  const double headroom = compute_link_headroom(state_);
  // On a narrow link, a long range would also delay the last repairs of an earlier segment.
  const SegmentForecast& first =
      headroom < kScarceLinkHeadroom ? pass.segments.front() : *find_range_start(pass).segment;
  const bool is_urgent = state_.compute_round_count(turn.start_time, first.download->deadline) <= kScarceRoundCount &&
                         !needs_fewer_messages(state_);
  const bool is_interleaved = needs_interleaving(state_, first);
  int range_size = compute_range_size(*turn.sender, headroom, is_urgent);
  if (is_interleaved) range_size = std::min(range_size, kInterleavedRangeSize);
  const bool has_standing_jobs =
      !is_urgent && !is_interleaved && allows_standing_jobs(state_, *turn.sender, headroom, range_size);
  int likely_count = 0;
  bool has_jobs = false;
  for (RangeStart start = find_range_start(pass); start.segment != nullptr; start = find_range_start(pass)) {
    BurstRequest burst{.max_packet_count = std::min(bursts_.get_max_packet_count(), range_size * 5 / 4)};
    if (is_interleaved) {
      burst.max_packet_count = std::min(burst.max_packet_count, range_size);
    } else {
      add_waiting_repairs(pass, path, burst);
    }
    const int unlikely_count = add_next_packets(pass.now, start, burst);
    // A range is a whole number of bursts. Packets that are unlikely to exist are not worth a request of their own.
    const int added_count = burst.packet_count - (range_size >= kMaxBurstPacketCount ? unlikely_count * 7 / 8 : 0);
    const bool is_full = likely_count + added_count > range_size + burst.max_packet_count / 2;
    if (has_jobs && (is_full || burst.release_time > pass.now + kMaxCycleDuration / 2)) break;
    if (has_jobs && (bursts_.is_schedule_full(pass.now, /*is_urgent=*/false) || is_link_window_full(pass.now, state_)))
      break;

    const int round_count = state_.compute_round_count(
        is_interleaved ? std::min(burst.release_time, pass.now + kInterleavedCycleDuration) : burst.release_time,
        burst.pieces.front().download->deadline);
    // The request of a job that waits in a stall is a poll, which is repeated until it is answered.
    const bool is_waiting = state_.subscription.is_idle(pass.now) && start.segment->is_stalled &&
                            start.part_index >= start.segment->available_part_count;
    burst.request_copy_count =
        is_waiting ? 1 : compute_range_request_copy_count(state_, round_count, headroom < kScarceLinkHeadroom);
    const int packet_count = bursts_.request_burst(pass.now, path, burst);
    has_jobs = has_jobs || packet_count > 0;
    likely_count += std::min(added_count, packet_count);
    if (packet_count < burst.packet_count) break;
    if (has_standing_jobs) request_standing_burst(pass, path, *start.segment, burst);
  }
  rotation_.charge_sender(*turn.sender, turn.start_time, likely_count);
  return has_jobs;
}

void RangePlanner::add_waiting_repairs(const SchedulingPass& pass, const Path& path, BurstRequest& burst) const {
  for (const SegmentForecast& segment : pass.segments) {
    const Download& download = *segment.download;
    const RepairBatch batch = plan_repairs(pass.now, state_, download);
    if (batch.round_count <= (has_cpu_backlog(state_) ? 1 : kScarceRoundCount)) continue;
    for (int index = 0; index < std::ssize(batch.packets); ++index)
      burst.add_packets(download, index,
                        filter_repairs(state_, download.get_parts()[index], batch.packets[index], path));
  }
}

int RangePlanner::add_next_packets(TimePoint now, const RangeStart& start, BurstRequest& burst) const {
  const SegmentForecast& segment = *start.segment;
  const Duration lag = compute_lag(segment);
  int unlikely_count = 0;
  burst.release_time = now + kMinSendDelay;
  for (int index = start.part_index; index < segment.get_part_count(); ++index) {
    const TimePoint release_time = segment.predict_part_time(index) + lag;
    const TimePoint deadline = segment.download->deadline;
    const bool may_wait = lag >= 0ms || (needs_fewer_messages(state_) &&
                                         state_.compute_round_count(release_time + kMaxPartWait / 2, deadline) ==
                                             state_.compute_round_count(burst.release_time, deadline));
    if (index > start.part_index && release_time > burst.release_time + (may_wait ? kMaxPartWait : 0ms)) break;
    const PacketMask packets = burst.add_packets(
        *segment.download, index, index == start.part_index ? start.packets : segment.get_missing_packets(index));
    if (packets == 0) break;
    unlikely_count += std::popcount(packets & ~make_position_mask(index, segment.likely_count));
    burst.release_time = std::max(burst.release_time, release_time);
  }
  return unlikely_count;
}

void RangePlanner::request_standing_burst(const SchedulingPass& pass, const Path& path, const SegmentForecast& segment,
                                          const BurstRequest& burst) {
  // Only at the live edge: a backlog goes to whichever sender is free then.
  const SegmentForecast& next = pass.segments.back();
  if (next.download->get_segment() != segment.download->get_segment() + 1 || segment.download->has_end() ||
      compute_lag(next) < 0ms)
    return;
  BurstRequest standing{.max_packet_count = burst.max_packet_count};
  for (const BurstRequest::Piece& piece : burst.pieces) {
    if (piece.download != segment.download) continue;
    standing.add_packets(*next.download, piece.part_index, piece.packets & next.get_missing_packets(piece.part_index));
    standing.release_time = next.predict_part_time(piece.part_index) + compute_lag(next);
  }
  bursts_.request_burst(pass.now, path, standing);
}

}  // namespace braidcast
