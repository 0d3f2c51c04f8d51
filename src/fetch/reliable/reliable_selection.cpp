#include "fetch/reliable/reliable_selection.h"

#include <algorithm>
#include <bit>

namespace braidcast {
namespace {

// Of the rate: what a segment may need to be begun, and to be continued.
constexpr double kInitialRateFraction = 0.8;
constexpr double kContinuedRateFactor = 1.3;
// A new viewer loses nothing by starting a segment later, and does not know its loss yet.
constexpr int kStartupRttCount = 7;
// On a limited link, the connections' shares are unequal, so the last job ends well after the mean.
constexpr Duration kLimitedLinkReserve = 600ms;
// A link with less queued beyond its round trip is about to idle. It then gets a segment with this much ingest left.
constexpr Duration kIdleQueueDuration = 100ms;
constexpr Duration kMinProbeIngestTime = 300ms;

// A slow link delays the evidence of a part by its whole queue, so the predicted parts count too.
int count_existing_packets(TimePoint now, const FetchState& state, const Download& download) {
  const StreamProfile& profile = state.subscription.profile;
  if (download.has_end()) return download.get_packet_count();
  const Duration ingested_duration =
      std::clamp<Duration>(now - download.ingest_time, 0ms, profile.get_segment_duration());
  return std::max(static_cast<int>(profile.get_rate() * ingested_duration / kMaxIpPacketSize),
                  (download.get_known_part_count() + 1) * kPacketsPerPart);
}

}  // namespace

int count_outstanding_packets(TimePoint now, const FetchState& state) {
  int packet_count = 0;
  for (const auto& path : state.paths) {
    for (const PendingJob& job : path->get_jobs()) {
      const int end_position =
          count_existing_packets(now, state, *find_download(state.subscription.downloads, job.segment));
      if (job.part_index * kPacketsPerPart < end_position) packet_count += std::popcount(job.packets & ~job.received);
    }
  }
  return packet_count;
}

Duration find_base_rtt(const FetchState& state) {
  Duration rtt = state.shortest_rtt;
  for (const auto& path : state.paths) {
    if (path->is_open()) rtt = std::min(rtt, path->get_estimates().get_base_rtt());
  }
  return rtt;
}

int compute_window_size(TimePoint now, const FetchState& state) {
  const Duration rtt = find_base_rtt(state);
  return static_cast<int>(state.delivery.get_rate(rtt) * state.window.compute_duration(now, rtt) / kMaxIpPacketSize);
}

SegmentForecasts select_reliable_segments(TimePoint now, const FetchState& state, const SegmentForecasts& forecasts,
                                          DataRate rate) {
  if (!state.policy.whole_skips) return forecasts;
  int queued_count = count_outstanding_packets(now, state);
  const Duration link_reserve = state.window.is_link_limited() ? kLimitedLinkReserve : 0ms;
  bool has_started =
      state.subscription.has_played || std::ranges::any_of(state.subscription.downloads, &Download::has_all_parts);
  SegmentForecasts selection;
  for (const SegmentForecast& forecast : forecasts) {
    const Download& download = *forecast.download;
    const int missing_count = forecast.count_missing_packets();
    bool is_feasible = false;
    if (download.first_request_time != kNever && !download.is_abandoned) {
      is_feasible = 4 * missing_count < forecast.likely_count ||
                    now + kMaxIpPacketSize * missing_count / (rate * kContinuedRateFactor) < download.deadline;
    } else {
      const Duration duration = kMaxIpPacketSize * (queued_count + missing_count) / (rate * kInitialRateFraction);
      // An idle link costs nothing, and only packets can show that it has become faster.
      const bool is_probe = kMaxIpPacketSize * queued_count < rate * (state.shortest_rtt + kIdleQueueDuration) &&
                            now < forecast.end_time - kMinProbeIngestTime;
      is_feasible = is_probe || now + duration + link_reserve +
                                        scale_duration(state.shortest_rtt, has_started ? 1 : kStartupRttCount) <
                                    download.deadline;
    }
    if (!is_feasible || state.subscription.backlog_cutoff.is_dropped(state, download)) continue;
    queued_count += missing_count;
    has_started = true;
    selection.push_back(forecast);
  }
  return selection;
}

}  // namespace braidcast
