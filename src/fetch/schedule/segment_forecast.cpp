#include "fetch/schedule/segment_forecast.h"

#include <algorithm>
#include <bit>

#include "fetch/estimate/sender_rates.h"

namespace braidcast {
namespace {

constexpr Duration kReplicationDelay = 30ms;  // From the end of a part's ingest until the senders usually hold it.
constexpr Duration kStallTimeout = 500ms;
constexpr Duration kQueueDuration = 100ms;
constexpr Duration kNegligibleTransferDuration = 200ms;  // If it ends too late, it hardly delays the next segment.
// An edge's part index is not signed, so a false one must not fill the schedule with packets that do not exist.
constexpr int kMaxUnprovenPartCount = 4;

Edge find_newest_edge(const FetchState& state) {
  Edge newest;
  for (const Path* path : state.senders) {
    const Edge& edge = path->get_status().edge;
    // The edge of an epoch that the viewer has not adopted does not show that the present one's segments have ended.
    if (const SegmentNumber epoch = path->get_status().clock.epoch;
        epoch > state.subscription.newest_epoch && edge.segment >= epoch)
      continue;
    if (std::pair{edge.segment, edge.part_index} > std::pair{newest.segment, newest.part_index}) newest = edge;
  }
  return newest;
}

// Whether `packet_count` packets could arrive in time if the stall ended just as a cancellation reached the senders.
bool can_await_packets(TimePoint now, const FetchState& state, const Download& download, int packet_count) {
  const bool needs_repair = packet_count * state.link.get_loss() > 2;
  const Duration repair_duration = needs_repair ? state.rtt : 0ms;
  // Waiting jobs leave in one burst, which may be faster than this estimate, unless small senders split them.
  Duration transfer_duration = kMaxIpPacketSize * packet_count / compute_max_fetch_rate(state);
  if (transfer_duration <= kNegligibleTransferDuration && !has_small_senders(state)) transfer_duration = 0ms;
  return now + state.rtt + transfer_duration + repair_duration < download.deadline;
}

// The jobs that wait in a stall overflow a narrow link when it ends, so there a stall must be noticed within the
// segment.
// A failed sender or a fade would delay the part too.
bool is_next_part_overdue(TimePoint now, const FetchState& state, const Download& download) {
  const int known_count = download.get_known_part_count();
  return known_count > 0 &&
         now > download.get_known_time(known_count - 1) + state.subscription.profile.get_part_timeout() &&
         !state.link.is_variable() && !state.link.is_limited() && compute_link_headroom(state) < 2 &&
         state.senders.size() == state.paths.size();
}

SegmentForecast forecast_segment(TimePoint now, const FetchState& state, const Edge& edge, const Download& download) {
  const StreamProfile& profile = state.subscription.profile;
  SegmentForecast forecast{.download = &download,
                           .available_part_count = kMaxPartCount,
                           .likely_count = download.get_packet_count(),
                           .requestable_count = download.get_packet_count(),
                           .end_time = download.ingest_time + profile.get_segment_duration() + kReplicationDelay};
  if (download.has_end()) return forecast;

  const bool is_edge = download.get_segment() == edge.segment;
  const bool has_last_part = is_edge && edge.is_last_part;
  const bool is_ingested =
      has_last_part || download.get_segment() < std::max(state.subscription.newest_segment, edge.segment);
  const int known_count = download.get_known_part_count();
  const int part_count =
      std::clamp(is_edge ? edge.part_index + 1 : 0, known_count, known_count + kMaxUnprovenPartCount);
  const int announced_count = part_count * kPacketsPerPart;
  if (!is_ingested) forecast.available_part_count = part_count;
  // The Statuses that show its end may still be in the home link's queue.
  const TimePoint stall_time = forecast.end_time + state.rtt + kStallTimeout;
  const bool may_be_queued = state.may_delay_statuses() && state.link.get_queue().may_hold(stall_time);
  forecast.is_stalled =
      !is_ingested && ((now > stall_time && !may_be_queued) ||
                       (is_edge && part_count == known_count && is_next_part_overdue(now, state, download)));

  int count = profile.get_high_packet_count();
  const int awaited_count = profile.get_mean_packet_count() - announced_count;
  const bool is_infeasible =
      forecast.is_stalled && awaited_count > kPacketsPerPart && !can_await_packets(now, state, download, awaited_count);
  if (has_last_part || is_infeasible) {
    count = announced_count;
  } else if (forecast.is_stalled) {
    // The jobs that wait will all leave at once when the stall ends, so they must fit the home link's queue.
    const double queue_count =
        state.link.has_shallow_queue() ? 0 : state.link.get_link_rate() * kQueueDuration / kMaxIpPacketSize;
    count = announced_count +
            static_cast<int>(std::max<double>(std::min<double>(queue_count, count - announced_count), kPacketsPerPart));
  } else if (announced_count >= count) {
    count = announced_count + kMaxUnprovenPartCount * kPacketsPerPart;
  } else if (is_edge && (compute_link_headroom(state) < 2 || has_small_senders(state))) {
    // A narrow link or a small sender cannot spare the time of a job for packets that do not exist. The next part was
    // not complete when the last Status left, which bounds the size unless the segment's rate rises.
    const Duration elapsed =
        std::ranges::max(state.senders, {}, &Path::get_last_receive_time)->get_last_receive_time() - state.rtt -
        kReplicationDelay - download.ingest_time;
    const double max_count = (announced_count + kPacketsPerPart) * to_seconds(profile.get_segment_duration()) /
                             to_seconds(std::clamp<Duration>(elapsed, 1ms, profile.get_segment_duration()));
    count = static_cast<int>(std::min<double>(count, max_count));
  }
  forecast.requestable_count = is_ingested || state.policy.early_fetch ? std::min(count, kMaxPacketCount) : 0;
  forecast.likely_count = std::min(std::max(profile.get_mean_packet_count(), announced_count - kPacketsPerPart / 2),
                                   forecast.requestable_count);
  return forecast;
}

}  // namespace

PacketMask SegmentForecast::get_missing_packets(int part_index) const {
  const PacketMask packets = make_position_mask(part_index, requestable_count);
  if (part_index >= std::ssize(download->get_parts())) return packets;
  const PartDownload& part = download->get_parts()[part_index];
  return packets & ~part.get_stored_mask() & ~part.pending;
}

int SegmentForecast::count_missing_packets() const {
  int packet_count = 0;
  for (int part_index = 0; part_index < get_part_count(); ++part_index)
    packet_count += std::popcount(get_missing_packets(part_index) & make_position_mask(part_index, likely_count));
  return packet_count;
}

TimePoint SegmentForecast::predict_part_time(int part_index) const {
  if (part_index < available_part_count) return kDistantPast;
  const double remaining_fraction = std::max(1 - (part_index + 1.0) * kPacketsPerPart / std::max(likely_count, 1), 0.0);
  return end_time - scale_duration(end_time - kReplicationDelay - download->ingest_time, remaining_fraction);
}

SegmentForecasts forecast_segments(TimePoint now, const FetchState& state) {
  const Edge edge = find_newest_edge(state);
  SegmentForecasts forecasts;
  for (const Download& download : state.subscription.downloads) {
    if (now >= download.deadline || download.has_all_parts()) continue;
    forecasts.push_back(forecast_segment(now, state, edge, download));
    if (forecasts.back().awaits_stalled_parts()) break;
  }
  // The segments of two epochs may overlap in time.
  std::ranges::sort(forecasts, {}, [](const SegmentForecast& forecast) {
    return std::pair{forecast.download->deadline, forecast.download->get_segment()};
  });
  return forecasts;
}

}  // namespace braidcast
