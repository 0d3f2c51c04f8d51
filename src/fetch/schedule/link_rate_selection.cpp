#include "fetch/schedule/link_rate_selection.h"

#include <algorithm>
#include <cmath>

namespace braidcast {
namespace {

// Of a slow link's rate: what a segment may need to be begun, and to be completed.
constexpr double kInitialRateFraction = 0.9;
constexpr double kFinalRateFraction = 1.25;

int count_other_queued_packets(const FetchState& state, const Download& download, const LinkForecast& link) {
  int packet_count = 0;
  for (const auto& path : state.paths) {
    for (const PendingJob& job : path->get_jobs()) {
      if (job.segment != download.get_segment()) packet_count += link.count_queued_packets(*path, job);
    }
  }
  return packet_count;
}

// The link's rate from which `forecast` is worth having the link to itself.
DataRate compute_required_rate(TimePoint now, const FetchState& state, const SegmentForecast& forecast,
                               const LinkForecast& link) {
  const int missing_count = forecast.count_missing_packets();
  if (missing_count == 0) return {};
  const double missing_fraction = static_cast<double>(missing_count) / forecast.likely_count;
  const Duration time_left = forecast.download->deadline - now;
  const Duration duration = std::max(time_left - scale_duration(link.reserve, missing_fraction), time_left / 4 + 1us);
  const int stored_count = forecast.download->count_stored_packets();
  const int packet_count = std::max(forecast.likely_count - stored_count, missing_count) +
                           count_other_queued_packets(state, *forecast.download, link);
  // A link that carries the stream loses nothing by an attempt: the next segment will have as much time as this one.
  const double initial_fraction = link.rate < state.subscription.profile.get_rate() ? kInitialRateFraction : 1;
  return kMaxIpPacketSize * packet_count / duration / std::lerp(kFinalRateFraction, initial_fraction, missing_fraction);
}

bool has_predecessor(const FetchState& state, const Download& download, const SegmentForecasts& selection) {
  const Download* previous = find_download(state.subscription.downloads, download.get_segment() - 1);
  if (previous == nullptr) return state.subscription.has_played && !state.subscription.has_skipped_last;
  return previous->has_all_parts() || (!selection.empty() && selection.back().download == previous);
}

}  // namespace

SegmentForecasts select_by_link_rate(TimePoint now, const FetchState& state, const SegmentForecasts& forecasts,
                                     const LinkForecast& link) {
  DataRate min_rate = kUnlimitedRate;
  for (const SegmentForecast& forecast : forecasts) {
    if (forecast.predict_part_time(0) < now && !state.subscription.needs_predecessor(*forecast.download) &&
        forecast.count_missing_packets() >= forecast.likely_count / 16)
      min_rate = std::min(min_rate, compute_required_rate(now, state, forecast, link));
  }
  SegmentForecasts selection;
  for (const SegmentForecast& forecast : forecasts) {
    const Download& download = *forecast.download;
    if (compute_required_rate(now, state, forecast, link) <= std::max(link.rate, min_rate) &&
        (!state.subscription.needs_predecessor(download) || has_predecessor(state, download, selection)))
      selection.push_back(forecast);
  }
  return selection;
}

}  // namespace braidcast
