#include "fetch/schedule/burst_planner.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace braidcast {
namespace {

constexpr DataSize kStatusSize{160};          // Follows each burst.
constexpr Duration kMaxBurstDuration = 50ms;  // Of the link's time: the queueing delay that a burst causes other flows.
constexpr int kInverseDrainShare = 4;         // The narrowest link has a quarter of its rate to drain that delay.
constexpr double kTrainSizeFactor = 0.6;      // Of a burst's size. A train's losses show only at its end.
constexpr Duration kArrivalTimeError = 20ms;
constexpr Duration kLimitedHorizon = 80ms;
// Trains measure nothing, so a burst follows this many of their packets.
constexpr int kProbeIntervalPacketCount = 100;
constexpr int kLossProbeIntervalPacketCount = 20;

}  // namespace

PacketMask BurstRequest::add_packets(const Download& download, int part_index, PacketMask packets) {
  packets = pieces.size() < kStatusJobCount ? select_lowest_packets(packets, max_packet_count - packet_count) : 0;
  if (packets != 0) pieces.push_back({&download, part_index, packets});
  packet_count += std::popcount(packets);
  return packets;
}

std::pair<TimePoint, int> BurstPlanner::find_period(TimePoint earliest_time, Duration duration) const {
  const int lane_count = state_.link.needs_trains() ? kLaneCount : 1;
  std::pair period{kNever, 0};
  for (int lane = 0; lane < lane_count; ++lane)
    period = std::min(period, {lanes_[lane].find_free_time(earliest_time, duration * lane_count), lane});
  return period;
}

bool BurstPlanner::is_train() const {
  const LinkModel& link = state_.link;
  const bool needs_probes = link.needs_loss_probes() || (link.is_limited() && !link.is_policed());
  return link.needs_trains() &&
         train_packet_count_ < (needs_probes ? kLossProbeIntervalPacketCount : kProbeIntervalPacketCount);
}

int BurstPlanner::get_max_packet_count() const {
  const LinkModel& link = state_.link;
  const DataRate rate =
      is_train() ? link.get_pacing_rate() * kTrainSizeFactor : std::min(link.get_link_rate(), link.get_expected_rate());
  const double limit =
      std::min(is_train() ? kMaxBurstPacketCount : link.get_burst_size(), state_.policy.max_burst_packet_count);
  return static_cast<int>(
      std::clamp<double>(rate * kMaxBurstDuration / kMaxIpPacketSize, BurstSizer::kMinBurstSize, limit));
}

Duration BurstPlanner::get_timing_margin() const {
  if (!state_.link.has_shallow_queue()) return 0ms;
  Duration jitter{};
  for (const Path* path : state_.senders)
    jitter = std::max(jitter, path->get_rtt() - path->get_estimates().get_base_rtt());
  return std::clamp<Duration>(jitter, 5ms, 30ms);
}

TimePoint BurstPlanner::find_send_time(TimePoint earliest_time) const {
  Duration rtt{};
  for (const Path* path : state_.senders) rtt = std::max(rtt, path->get_estimates().get_base_rtt());
  return find_period(earliest_time + rtt, kMaxIpPacketSize * get_max_packet_count() / state_.link.get_pacing_rate())
             .first -
         rtt;
}

bool BurstPlanner::is_schedule_full(TimePoint now, bool is_urgent) const {
  return state_.link.is_limited() && find_send_time(now) > now + (is_urgent ? 3 : 1) * kLimitedHorizon;
}

int BurstPlanner::request_burst(TimePoint now, const Path& path, const BurstRequest& burst) {
  const DataRate rate = state_.link.get_pacing_rate();
  // Queueing and jitter disturb the smoothed round trip by more than a shallow queue absorbs.
  const Duration rtt = path.get_estimates().get_base_rtt();
  for (BurstSchedule& lane : lanes_) lane.remove_past_periods(now);
  const Duration duration = kMaxIpPacketSize * burst.packet_count / rate;
  TimePoint arrival_time = std::max(now + get_timing_margin(), burst.release_time) + rtt;
  int lane = 0;
  const auto period = find_period(arrival_time, duration);
  // A repair may queue outside its own period, and for longer if it would otherwise miss its deadline.
  const bool is_period_late = burst.is_urgent && period.first + duration + path.get_rtt() - rtt + kArrivalTimeError >
                                                     burst.pieces.front().download->deadline;
  const Duration max_queue_delay = is_period_late ? 2 * kMaxBurstDuration : kMaxBurstDuration / 2;
  const TimePoint drain_time = std::max(drain_time_, now) + duration * kInverseDrainShare;
  if (burst.is_urgent && !state_.link.has_shallow_queue() && drain_time < now + max_queue_delay * kInverseDrainShare) {
    drain_time_ = drain_time;
  } else {
    std::tie(arrival_time, lane) = period;
  }
  const Duration slot_duration = (kMaxIpPacketSize + DataSize{kStatusSize.bytes / 8}) / rate;
  const Duration lane_interval = slot_duration * kLaneCount;
  if (state_.link.needs_trains()) {
    const Duration offset = arrival_time - slot_duration * lane - slot_time_;
    slot_time_ += lane_interval * std::llround(to_seconds(offset) / to_seconds(lane_interval));
    arrival_time = slot_time_ + slot_duration * lane;
  }

  const TimePoint start_time = arrival_time - rtt;
  const Duration train_interval = is_train() ? std::min(lane_interval, kMaxTrainInterval) : 0us;
  const bool may_arrive_late = burst.is_urgent && rate > state_.subscription.profile.get_rate() * 2;
  const bool waits_for_period = start_time > std::max(now, burst.release_time) + kMaxBurstDuration;
  int packet_count = 0;
  for (const BurstRequest::Piece& piece : burst.pieces) {
    const TimePoint send_time = start_time + train_interval * packet_count;
    if (send_time > std::min(piece.download->deadline, now + RequestBudget::kHorizon)) continue;
    // The sender would drop the job, and its period on the link would stay unused.
    if ((!may_arrive_late || waits_for_period) && send_time + rtt - kArrivalTimeError > piece.download->deadline)
      continue;
    const PacketMask packets = select_lowest_packets(piece.packets, path.get_available_count(send_time));
    if (packets == 0) break;
    jobs_.add_job(now, path,
                  {.segment = piece.download->get_segment(),
                   .part_index = static_cast<std::uint8_t>(piece.part_index),
                   .packets = packets,
                   .send_time = send_time,
                   .deadline = piece.download->deadline,
                   .train_interval = train_interval,
                   .may_arrive_late = may_arrive_late},
                  burst.request_copy_count);
    packet_count += std::popcount(packets);
  }
  if (packet_count == 0) return 0;
  if (state_.policy.link_pacing)
    lanes_[lane].reserve_period(arrival_time, state_.link.needs_trains()
                                                  ? lane_interval * packet_count
                                                  : (kMaxIpPacketSize * packet_count + kStatusSize) / rate);
  const bool is_measurement = !is_train() && burst.pieces.size() == 1 && !burst.is_urgent;
  train_packet_count_ = is_measurement ? 0 : train_packet_count_ + packet_count;
  return packet_count;
}

}  // namespace braidcast
