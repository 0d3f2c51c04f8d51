#include "fetch/reliable/reliable_selection.h"

#include <algorithm>
#include <bit>
#include <iterator>

#include "fetch/schedule/link_rate_selection.h"
#include "fetch/schedule/segment_selection.h"

namespace braidcast {
namespace {

// Of the rate: what a segment may need to be begun, and to be continued.
constexpr double kInitialRateFraction = 0.8;
constexpr double kContinuedRateFactor = 1.3;
// A new viewer loses nothing by starting a segment later, and does not know its loss yet.
constexpr int kStartupRttCount = 7;
constexpr int kCommitRttCount = 2;  // From a segment's end until a viewer has its commit, after a retransmission.
// A link with less queued beyond its round trip is about to idle. It then gets a segment with this much ingest left.
constexpr Duration kIdleQueueDuration = 100ms;
constexpr Duration kMinProbeIngestTime = 300ms;
// While a request's delay suggests a longer route. Only further requests on all paths can confirm that, and eight of
// the earlier round trips may be less than one of the new ones. A fading downlink delays no request.
constexpr Duration kRouteChangeWindowDuration = 1500ms;

// A slow link delays the evidence of a part by its whole queue, so the predicted parts count too.
int count_existing_packets(TimePoint now, const FetchState& state, const Download& download) {
  const StreamProfile& profile = state.subscription.profile;
  if (download.has_end()) return download.get_packet_count();
  const Duration ingested_duration =
      std::clamp<Duration>(now - download.ingest_time, 0ms, profile.get_segment_duration());
  return std::max(static_cast<int>(profile.get_rate() * ingested_duration / kMaxIpPacketSize),
                  (download.get_known_part_count() + 1) * kPacketsPerPart);
}

// The outstanding packets of `job`, if its part exists.
int count_job_packets(TimePoint now, const FetchState& state, const PendingJob& job) {
  const int end_position =
      count_existing_packets(now, state, *find_download(state.subscription.downloads, job.segment));
  return job.part_index * kPacketsPerPart < end_position ? std::popcount(job.packets & ~job.received) : 0;
}

LinkForecast forecast_link(TimePoint now, const FetchState& state, DataRate rate) {
  return {.rate = rate,
          .reserve = state.shortest_rtt + state.delivery.get_mean_delay(),
          .count_queued_packets = [now, &state](const Path& /*path*/, const PendingJob& job) {
            return count_job_packets(now, state, job);
          }};
}

// Whether a new viewer may find a segment with more time left than `forecast`, and loses nothing by waiting for it.
bool gains_by_later_start(const FetchState& state, const SegmentForecast& forecast, Duration idle_duration) {
  const Subscription& subscription = state.subscription;
  const SegmentNumber segment = forecast.download->get_segment();
  // A viewer that has awaited the stream has no latest start time, and would report its first segment as skipped.
  if (subscription.latest_start_time == kDistantPast && segment == subscription.newest_epoch) return false;
  // A whole segment duration has offered nothing better than the newest segment, and the next one would not either.
  return idle_duration <= subscription.profile.get_segment_duration() || segment < subscription.newest_segment;
}

}  // namespace

int count_outstanding_packets(TimePoint now, const FetchState& state) {
  int packet_count = 0;
  for (const auto& path : state.paths) {
    for (const PendingJob& job : path->get_jobs()) packet_count += count_job_packets(now, state, job);
  }
  return packet_count;
}

Duration find_base_rtt(const FetchState& state) {
  Duration rtt = state.shortest_rtt;
  Duration route_rtt = Duration::max();
  for (const auto& path : state.paths) {
    if (!path->is_open()) continue;
    const PathEstimates& estimates = path->get_estimates();
    rtt = std::min(rtt, estimates.get_base_rtt());
    // A longer route delays the requests too, which a full downlink does not.
    route_rtt = std::min(route_rtt, estimates.get_base_rtt() + 2 * estimates.get_request_queue_delay());
  }
  return std::max(route_rtt == Duration::max() ? rtt : route_rtt, state.window.get_base_rtt());
}

int compute_window_size(TimePoint now, const FetchState& state) {
  const Duration rtt = find_base_rtt(state);
  Duration duration = state.window.compute_duration(now, rtt);
  const auto has_delayed_request = [&](const auto& path) {
    return path->get_estimates().get_request_queue_delay() > rtt;
  };
  if (!state.window.is_link_limited() && std::ranges::any_of(state.paths, has_delayed_request))
    duration = std::max(duration, kRouteChangeWindowDuration);
  return static_cast<int>(state.delivery.get_rate(rtt) * duration / kMaxIpPacketSize);
}

bool can_start_after_commit(const FetchState& state, Duration time_left) {
  return state.subscription.profile.get_segment_duration() +
             (kCommitRttCount + kStartupRttCount) * state.shortest_rtt <=
         time_left;
}

SegmentForecasts select_reliable_segments(TimePoint now, const FetchState& state, const SegmentForecasts& forecasts,
                                          DataRate rate, Duration idle_duration) {
  if (!state.policy.whole_skips) return forecasts;
  SegmentForecasts candidates;
  std::ranges::copy_if(select_by_host_load(now, state, forecasts), std::back_inserter(candidates),
                       [&](const SegmentForecast& forecast) {
                         return !state.subscription.backlog_cutoff.is_dropped(state, *forecast.download);
                       });
  if (state.window.is_link_limited())
    return select_by_link_rate(now, state, candidates, forecast_link(now, state, rate));
  int queued_count = count_outstanding_packets(now, state);
  bool has_started =
      state.subscription.has_played || std::ranges::any_of(state.subscription.downloads, &Download::has_all_parts);
  SegmentForecasts selection;
  for (const SegmentForecast& forecast : candidates) {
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
      const int rtt_count = !has_started && gains_by_later_start(state, forecast, idle_duration) ? kStartupRttCount : 1;
      is_feasible = is_probe || now + duration + state.shortest_rtt * rtt_count < download.deadline;
    }
    if (!is_feasible) continue;
    queued_count += missing_count;
    has_started = true;
    selection.push_back(forecast);
  }
  return selection;
}

}  // namespace braidcast
