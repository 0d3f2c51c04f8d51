#include "fetch/schedule/segment_selection.h"

#include <algorithm>
#include <bit>

#include "fetch/sender_rates.h"

namespace braidcast {
namespace {

// What the rest of a segment may always take. Finishing it costs less than what was already sent.
constexpr Duration kNegligibleDuration = 200ms;
// Of the stream's rate. With this much, only a late start keeps a segment from arriving in time.
constexpr double kSufficientRateFactor = 1.5;
// A segment loses a few packets at the lower ratio. At the higher, one round of copies cannot replace them all.
constexpr double kOneRoundLoss = 0.005;
constexpr double kTwoRoundLoss = 0.05;

// The packets of known parts in jobs that are not due yet, or that wait in a sender's queue.
int count_unsent_packets(TimePoint now, const FetchState& state, const Download& download) {
  int packet_count = 0;
  for (const auto& path : state.paths) {
    for (const PendingJob& job : path->get_jobs()) {
      if (job.segment == download.get_segment() && job.part_index < download.get_known_part_count() &&
          job.send_time > now - path->get_backlog()) {
        packet_count += std::popcount(job.packets & ~job.received);
      }
    }
  }
  return packet_count;
}

}  // namespace

SegmentForecasts select_segments(TimePoint now, const FetchState& state, const SegmentForecasts& forecasts) {
  if (!state.policy.whole_skips) return forecasts;
  const DataRate rate = compute_max_fetch_rate(state);
  const double loss = state.link.get_loss();
  const int repair_round_count = loss > kTwoRoundLoss ? 2 : loss > kOneRoundLoss ? 1 : 0;
  const Duration round_duration = state.rtt + kRepairMargin;
  const Duration reserve = scale_duration(round_duration, repair_round_count + 0.5);
  const bool is_pool_full = !has_ample_spare_capacity(state);
  // How much earlier, relative to its deadline, each segment of a backlog arrives than the one before it.
  const Duration gain =
      std::max(scale_duration(state.profile.get_segment_duration(), 1 - state.profile.get_rate() / rate),
               -scale_duration(round_duration, 1));

  SegmentForecasts selection;
  // The rate applies once the first bursts have measured the link.
  TimePoint start_time =
      now + scale_duration(state.rtt, 1 - state.link.get_pacing_rate() / state.link.get_expected_rate());
  bool has_started = state.has_played || std::ranges::any_of(state.downloads, &Download::has_all_parts);
  SegmentNumber omitted_segment =
      state.has_skipped_last && !state.downloads.empty() ? state.downloads.front().get_segment() - 1 : 0;
  for (const auto* forecast = forecasts.begin(); forecast != forecasts.end(); ++forecast) {
    const Download& download = *forecast->download;
    if (download.first_request_time != kNever && selection.empty())
      start_time = std::max(now, start_time - (now - download.first_request_time));
    const int missing_count = forecast->count_missing_packets();
    const TimePoint end_time =
        start_time + kMaxIpPacketSize * (missing_count + count_unsent_packets(now, state, download)) / rate;
    const Duration slack = download.deadline - state.rtt - end_time;
    // A segment with too few repair rounds is worth an attempt if the next one will have them all. The reserve falls as
    // the segment progresses, so that an error in the rate does not waste what has arrived.
    const double missing_fraction = static_cast<double>(missing_count) / std::max(forecast->likely_count, 1);
    const Duration min_slack =
        scale_duration(!has_started ? reserve
                       : download.get_segment() == omitted_segment + 1 && is_pool_full
                           ? reserve + scale_duration(round_duration, 1)
                           : std::max<Duration>(reserve - gain - scale_duration(round_duration, 0), 0ms),
                       std::max(2 * missing_fraction - 1, 0.0));
    const bool delays_others =
        kMaxIpPacketSize * missing_count / rate > kNegligibleDuration &&
        end_time > forecast->end_time + kNegligibleDuration + (has_started ? std::max<Duration>(gain / 2, 0ms) : 0ms);
    bool is_selected =
        !delays_others ||
        slack >= std::min(min_slack, scale_duration(download.deadline - state.rtt - forecast->end_time, 0.55));
    if (is_selected && !has_started &&
        std::min(download.first_request_time, now) > forecast->end_time - kNegligibleDuration &&
        forecast + 1 != forecasts.end()) {
      // A viewer loses nothing by starting a segment later, so it does not start where its second would be at risk.
      const SegmentForecast& next = forecast[1];
      const Duration next_duration = kMaxIpPacketSize * next.count_missing_packets() / rate;
      is_selected = next_duration < kNegligibleDuration ||
                    end_time + next_duration <
                        std::max(next.end_time + kNegligibleDuration,
                                 next.download->deadline - state.rtt - reserve - scale_duration(round_duration, 1));
    }
    if (!is_selected) {
      omitted_segment = download.get_segment();
      continue;
    }
    selection.push_back(*forecast);
    start_time = end_time;
    has_started = true;
  }
  return selection;
}

SkipReason find_abandonment_reason(const FetchState& state) {
  DataRate allowed_rate;
  DataRate offered_rate;
  for (const Path* path : state.senders) {
    allowed_rate += path->get_allowed_rate();
    offered_rate +=
        path->is_grant_partial() || path->is_saturated() ? path->get_committed_rate() : path->get_burst_rate();
  }
  const DataRate required_rate = state.profile.get_rate() * kSufficientRateFactor;
  if (std::min(allowed_rate, state.link.get_link_rate()) < required_rate) return SkipReason::kCongestion;
  return offered_rate < required_rate ? SkipReason::kIncomplete : SkipReason::kLate;
}

}  // namespace braidcast
