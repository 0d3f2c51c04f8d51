#include "fetch/schedule/request_scheduler.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "fetch/schedule/commit_requests.h"
#include "fetch/schedule/segment_selection.h"

namespace braidcast {
namespace {

constexpr Duration kLead = 20ms;  // A range is requested this long before it starts, which covers timers and jitter.
constexpr Duration kMinSendDelay = 2ms;    // A sender takes a small job without a send delay for a repair.
constexpr Duration kRetryInterval = 40ms;  // While the senders' limits refuse a job.
// Each sender has one turn per cycle. On a link with little to spare it is shorter, because a repair waits for a turn.
constexpr Duration kMaxCycleDuration = 1s;
constexpr double kMinCycleFraction = 0.3;
constexpr Duration kPhaseSpread = 125ms;  // The time between two full bursts.
constexpr int kReservedRoundCount = 5;    // No lag is worth one of these.
constexpr Duration kCopySpacing = 25ms;   // So that one run of losses does not take all copies.
constexpr int kProbePacketCount = 6;      // Enough for an arrival rate despite random loss.
constexpr Duration kProbeInterval = 150ms;

// Those of `packets` that `path` should be asked for. A sender that has lost a packet is likelier to lose it again.
PacketMask filter_repairs(const FetchState& state, const PartDownload& part, PacketMask packets, const Path& path) {
  const PacketMask lost_here = part.find_packets_of_sender(packets, path.get_id());
  return state.policy.repair_elsewhere ? packets & ~lost_here : lost_here;
}

}  // namespace

TimePoint RequestScheduler::schedule_jobs(TimePoint now) {
  if (state_.senders.empty()) return kNever;
  senders_ = allocate_rates(state_);
  spare_fraction_ = std::min(compute_link_headroom(state_) - 1, 1.0);
  const SegmentForecasts forecasts = forecast_segments(now, state_);
  segments_ = select_segments(now, state_, forecasts);
  abandon_other_segments(forecasts);

  TimePoint next_time = kNever;
  for (const SegmentForecast& segment : segments_)
    next_time = std::min(next_time, request_due_repairs(now, *segment.download));
  next_time = std::min(next_time, request_ranges(now));
  next_time = std::min(next_time, request_commits(now, state_, senders_, jobs_));
  return std::min(next_time, request_probe(now));
}

void RequestScheduler::abandon_other_segments(const SegmentForecasts& forecasts) {
  for (const SegmentForecast& forecast : forecasts) {
    const SegmentNumber segment = forecast.download->get_segment();
    const bool is_selected = std::ranges::count(segments_, forecast.download, &SegmentForecast::download) > 0;
    jobs_.set_abandonment(segment, is_selected ? std::nullopt : std::optional(find_abandonment_reason(state_)));
    if (forecast.is_stalled) jobs_.cancel_parts(segment, forecast.get_part_count());
  }
}

TimePoint RequestScheduler::request_due_repairs(TimePoint now, const Download& download) {
  const RepairBatch batch = plan_repairs(now, state_, download);
  if (now < batch.due_time) return batch.due_time;
  const auto count_copies = [&](bool was_repaired) {
    return std::min(compute_repair_copy_count(state_.link.get_loss(), batch.round_count, was_repaired),
                    batch.max_copy_count);
  };
  RepairBatch repeated = batch;
  for (std::size_t index = 0; index < batch.packets.size(); ++index)
    repeated.packets[index] &= download.get_parts()[index].requested_twice;
  for (int copy_index = 0; copy_index < count_copies(true); ++copy_index)
    request_repair_copy(now, download, copy_index < count_copies(false) ? batch : repeated, copy_index);
  const RepairBatch rest = plan_repairs(now, state_, download);
  return rest.packet_count > 0 ? now + kRetryInterval : rest.due_time;
}

void RequestScheduler::request_repair_copy(TimePoint now, const Download& download, RepairBatch batch, int copy_index) {
  // The first pass over the senders honors who lost a packet; the second takes anyone.
  for (std::size_t step = 0; step < 2 * senders_.size(); ++step) {
    const SenderRate& sender = senders_[(copy_index + step) % senders_.size()];
    Path& path = *sender.path;
    const Duration slack = download.deadline - now - path.get_rtt();
    if (slack < -path.get_rtt() / 10) continue;
    // A job with a send delay would wait in the sender's queue instead of passing it.
    const bool is_spaced = batch.round_count <= 1 && path.get_backlog() <= kMinBacklog;
    const Duration spacing = is_spaced ? std::clamp<Duration>((slack - kRetryInterval) / 8, 0ms, kCopySpacing) : 0ms;
    BurstRequest burst{.release_time = now + spacing * copy_index,
                       .is_urgent = true,
                       .request_copy_count = compute_request_copy_count(state_, batch.round_count)};
    const int max_count = std::min(bursts_.get_max_packet_count(), sender.max_range_size);
    for (int index = 0; index < std::ssize(batch.packets); ++index) {
      PacketMask packets = batch.packets[index];
      if (step < senders_.size() && copy_index == 0)
        packets = filter_repairs(state_, download.get_parts()[index], packets, path);
      if (packets != 0)
        batch.packets[index] &=
            ~burst.add_packets(download, index, packets, std::min(max_count, path.get_available_count(now)));
    }
    if (burst.packet_count > 0) rotation_.charge_sender(sender, now, bursts_.request_burst(now, path, burst));
  }
}

RequestScheduler::RangeStart RequestScheduler::find_range_start(TimePoint now) const {
  for (const SegmentForecast& segment : segments_) {
    if (state_.compute_round_count(bursts_.find_send_time(now), segment.download->deadline) == 0) continue;
    const RepairBatch repairs = plan_repairs(now, state_, *segment.download);
    for (int index = 0; index < segment.get_part_count(); ++index) {
      const PacketMask packets =
          segment.get_missing_packets(index) & ~(index < std::ssize(repairs.packets) ? repairs.packets[index] : 0);
      if (packets != 0) return {&segment, index, packets};
    }
  }
  return {};
}

Duration RequestScheduler::compute_lag(const SegmentForecast& segment) const {
  // A job that waits for its part leaves outside its period on the link. A shallow queue cannot absorb that, so there
  // the viewer waits until Statuses have announced most parts.
  const Duration lag =
      scale_duration(kPhaseSpread, phase_) + (state_.link.has_shallow_queue() ? state_.rtt + kPhaseSpread : 0ms);
  const Duration slack =
      segment.download->deadline - segment.end_time - state_.rtt - state_.round_duration * kReservedRoundCount;
  return std::clamp<Duration>(slack, -kLead, lag);
}

TimePoint RequestScheduler::request_ranges(TimePoint now) {
  const Duration lead = kLead + bursts_.get_timing_margin();
  while (true) {
    const RangeStart start = find_range_start(now);
    if (start.segment == nullptr) return kNever;
    const TimePoint release_time = start.segment->predict_part_time(start.part_index) + compute_lag(*start.segment);
    const TimePoint send_time = bursts_.find_send_time(std::max(now, release_time));
    if (send_time > now + lead) return send_time - lead;
    Turn turn = rotation_.select_turn(state_, senders_, send_time);
    if (turn.start_time > now + lead) return turn.sender == nullptr ? kNever : turn.start_time - lead;
    if (!request_range(now, turn)) return now + kRetryInterval;
    request_time_ = now;
  }
}

int RequestScheduler::compute_range_size(const SenderRate& sender) const {
  const Duration cycle_duration = scale_duration(kMaxCycleDuration, std::max(spare_fraction_, kMinCycleFraction));
  const int packet_count = static_cast<int>(sender.share_rate * cycle_duration / kMaxIpPacketSize);
  return std::clamp(packet_count, BurstSizer::kMinBurstSize, sender.max_range_size);
}

bool RequestScheduler::request_range(TimePoint now, const Turn& turn) {
  Path& path = *turn.sender->path;
  const int range_size = compute_range_size(*turn.sender);
  int likely_count = 0;
  bool has_jobs = false;
  for (RangeStart start = find_range_start(now); start.segment != nullptr; start = find_range_start(now)) {
    const SegmentForecast& segment = *start.segment;
    const int burst_size = std::min(bursts_.get_max_packet_count(), range_size * 5 / 4);
    // A range is a whole number of bursts. Packets that are unlikely to exist are not worth a request of their own.
    const bool is_unlikely = (start.packets & make_position_mask(start.part_index, segment.likely_count)) == 0;
    if (likely_count + burst_size / 2 > range_size + (is_unlikely ? burst_size : 0)) break;

    const Duration lag = compute_lag(segment);
    BurstRequest burst;
    add_waiting_repairs(now, path, burst, burst_size);
    int unlikely_count = 0;
    int last_index = start.part_index;
    for (int index = start.part_index; index < segment.get_part_count(); ++index) {
      const PacketMask packets =
          burst.add_packets(*segment.download, index,
                            index == start.part_index ? start.packets : segment.get_missing_packets(index), burst_size);
      if (packets == 0) break;
      unlikely_count += std::popcount(packets & ~make_position_mask(index, segment.likely_count));
      last_index = index;
      // Waiting for a further part would cost these packets a repair round.
      if (lag < 0ms && index + 1 >= segment.available_part_count &&
          segment.predict_part_time(index + 1) > std::max(now, segment.predict_part_time(index)))
        break;
    }
    burst.release_time = std::max(segment.predict_part_time(last_index) + lag, now + kMinSendDelay);
    if (has_jobs && burst.release_time > now + kMaxCycleDuration / 2) break;
    // A lost request costs about two rounds, and on a link with little to spare also its period there.
    const int round_count = state_.compute_round_count(burst.release_time, burst.pieces.front().download->deadline);
    burst.request_copy_count =
        compute_request_copy_count(state_, spare_fraction_ < 0.6 ? std::min(round_count, 3) : round_count - 0);
    if (round_count <= 3 && burst.request_copy_count > 1) burst.request_copy_count += 2;
    const int packet_count = bursts_.request_burst(now, path, burst);
    has_jobs = has_jobs || packet_count > 0;
    likely_count += std::max(packet_count - unlikely_count * 3 / 4, 0);
    if (packet_count < burst.packet_count) break;
  }
  rotation_.charge_sender(*turn.sender, turn.start_time, likely_count);
  return has_jobs;
}

void RequestScheduler::add_waiting_repairs(TimePoint now, const Path& path, BurstRequest& burst,
                                           int max_packet_count) const {
  for (const SegmentForecast& segment : segments_) {
    const Download& download = *segment.download;
    const RepairBatch batch = plan_repairs(now, state_, download);
    if (batch.round_count <= 3) continue;  // These need copies.
    for (int index = 0; index < std::ssize(batch.packets); ++index)
      burst.add_packets(download, index,
                        filter_repairs(state_, download.get_parts()[index], batch.packets[index], path),
                        max_packet_count);
  }
}

// While a limit of the home link leaves the viewer idle, nothing else would show that the link carries the stream
// again.
TimePoint RequestScheduler::request_probe(TimePoint now) {
  const auto download = std::ranges::find_if(state_.downloads, [&](const Download& candidate) {
    return candidate.is_abandoned && candidate.has_commit() && state_.compute_round_count(now, candidate.deadline) > 0;
  });
  if (!state_.link.is_limited() || download == state_.downloads.end()) return kNever;
  const Duration interval =
      std::max(kProbeInterval, kMaxIpPacketSize * kProbePacketCount * 5 / state_.profile.get_rate());
  if (now >= request_time_ + interval) {
    BurstRequest burst{.is_probe = true};
    burst.add_packets(*download, 0, ~PacketMask{0}, kProbePacketCount);
    bursts_.request_burst(now, *senders_[probe_count_++ % senders_.size()].path, burst);
    request_time_ = now;
  }
  return request_time_ + interval;
}

}  // namespace braidcast
