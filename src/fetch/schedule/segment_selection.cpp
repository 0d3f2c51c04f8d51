#include "fetch/schedule/segment_selection.h"

#include <algorithm>
#include <bit>

#include "common/assert.h"
#include "fetch/estimate/sender_rates.h"
#include "fetch/schedule/link_rate_selection.h"
#include "fetch/schedule/repair_policy.h"
#include "fetch/switch_backlog.h"

namespace braidcast {
namespace {

// What the rest of a segment may always take. Finishing it costs less than what was already sent.
constexpr Duration kNegligibleDuration = 200ms;
// Of the stream's rate. With this much, only a late start keeps a segment from arriving in time.
constexpr double kSufficientRateFactor = 1.5;
constexpr Duration kFullPoolReserve = 800ms;  // A full pool's rate is too uncertain for less, however clean the link.
constexpr Duration kCpuShortageReserve = 1600ms;
// Of the time that a segment has after its ingest, which a short live delay makes less than the reserve.
constexpr double kMaxReserveFraction = 0.55;
// A new viewer's rate is still uncertain, so it counts on only this much of its surplus over the stream's.
constexpr double kCertainSurplusFraction = 0.6;
constexpr Duration kMinStartupReserve = 600ms;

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

// A new viewer reaches the expected rate only once its first bursts have measured the link.
TimePoint compute_start_time(TimePoint now, const FetchState& state) {
  const TimePoint first_request_time =
      std::ranges::min_element(state.subscription.downloads, {}, &Download::first_request_time)->first_request_time;
  const Duration delay = scale_duration(state.rtt, 1 - state.link.get_pacing_rate() / state.link.get_expected_rate());
  return std::max(now, std::min(now, first_request_time) + delay);
}

// Whether `forecasts` all keep their repair rounds if they are requested at `rate` from `start_time` on. A new viewer
// loses nothing by starting a segment later, so it does not start on a backlog that may cost it a skip.
bool can_catch_up(const FetchState& state, std::span<const SegmentForecast> forecasts, TimePoint start_time,
                  DataRate rate) {
  const DataRate stream_rate = state.subscription.profile.get_rate();
  rate = std::min({rate, stream_rate + (rate - stream_rate) * kCertainSurplusFraction, compute_join_rate(state)});
  const bool may_overflow = state.link.may_have_shallow_queue() || state.link.get_loss() > 1.2 * kMaxRandomLoss;
  // One run of losses can take all copies of a round.
  const bool has_loss_runs = state.link.get_run_loss() > state.link.get_loss();
  const Duration reserve =
      std::max(state.rtt + state.round_duration * (may_overflow || has_loss_runs ? 3 : 2), kMinStartupReserve);
  return std::ranges::all_of(forecasts, [&](const SegmentForecast& forecast) {
    int missing_count = forecast.count_missing_packets();
    for (const PartDownload& part : forecast.download->get_parts())
      missing_count += may_overflow || has_loss_runs ? std::popcount(part.pending & ~part.get_stored_mask()) / 4 : 0;
    start_time += kMaxIpPacketSize * missing_count / rate;
    return missing_count == 0 ||
           start_time <= std::max(forecast.end_time + kNegligibleDuration, forecast.download->deadline - reserve);
  });
}

// Decides on the segments of one pass, in deadline order.
class FeasibilityTest {
 public:
  FeasibilityTest(TimePoint now, const FetchState& state)
      : now_(now),
        state_(state),
        rate_(compute_max_fetch_rate(state)),
        round_duration_(state.rtt + kRepairMargin),
        reserve_(scale_duration(round_duration_, count_repair_rounds(state.link.get_loss()))),
        gain_(std::max(scale_duration(state.subscription.profile.get_segment_duration(),
                                      1 - state.subscription.profile.get_rate() / rate_),
                       -round_duration_)),
        start_time_(compute_start_time(now, state)),
        has_started_(state.subscription.has_played),
        omitted_segment_(state.subscription.has_skipped_last ? state.subscription.downloads.front().get_segment() - 1
                                                             : UINT64_MAX) {
    for (const Download& download : state.subscription.downloads) {
      if (now >= download.deadline && download.is_abandoned) omitted_segment_ = download.get_segment();
    }
  }

  // `later` are the forecasts that follow it.
  bool add_segment(const SegmentForecast& forecast, std::span<const SegmentForecast> later) {
    const int missing_count = forecast.count_missing_packets();
    const TimePoint end_time =
        start_time_ + compute_duration(missing_count + count_unsent_packets(now_, state_, *forecast.download));
    if (lacks_keyframe(*forecast.download) || !leaves_repair_time(forecast, missing_count, end_time) ||
        state_.subscription.backlog_cutoff.is_dropped(state_, *forecast.download) ||
        (!has_started_ && is_backlog(forecast, missing_count) && !can_catch_up(state_, later, end_time, rate_))) {
      omitted_segment_ = forecast.download->get_segment();
      return false;
    }
    start_time_ = end_time;
    // A start before a backlog is put off. The next segment is then the first, and must not inherit that backlog.
    has_started_ = has_started_ || !state_.can_defer_start(forecast.download->deadline) ||
                   can_catch_up(state_, later, end_time, rate_);
    return true;
  }

 private:
  [[nodiscard]] Duration compute_duration(int packet_count) const { return kMaxIpPacketSize * packet_count / rate_; }

  // A new viewer could not play it, and its download would take the CPU time that the next keyframe needs.
  [[nodiscard]] bool lacks_keyframe(const Download& download) const {
    return !state_.subscription.has_played && state_.pool_delay > 0ms && omitted_segment_ != UINT64_MAX &&
           download.get_segment() == omitted_segment_ + 1 && state_.subscription.needs_predecessor(download);
  }

  [[nodiscard]] bool is_negligible(const SegmentForecast& forecast, int missing_count) const {
    return compute_duration(missing_count) <= kNegligibleDuration &&
           missing_count <= forecast.likely_count * (has_started_ ? 0.8 : 0.5);
  }

  [[nodiscard]] bool is_backlog(const SegmentForecast& forecast, int missing_count) const {
    // In a full pool the rate falls by the moment, and waiting for a better one would never end.
    const Duration min_delay = std::ranges::any_of(state_.senders, &Path::is_full)
                                   ? state_.subscription.profile.get_segment_duration()
                                   : -kNegligibleDuration;
    return std::min(forecast.download->first_request_time, now_) > forecast.end_time + min_delay &&
           !is_negligible(forecast, missing_count);
  }

  [[nodiscard]] Duration compute_reserve(const Download& download) const {
    // Senders serve the jobs near their deadlines first, so a late segment arrives faster than `rate_` predicts.
    if (state_.subscription.backlog_cutoff.is_required(download)) return 0ms;
    if (can_start_on_cpu_backlog(state_)) return std::max(reserve_, kFullPoolReserve);
    // Seeders that lack CPU time take many seconds to drain one second of backlog, so viewers start without one.
    if (state_.pool_delay > 0ms && (!has_started_ || download.get_segment() == omitted_segment_ + 1))
      return kCpuShortageReserve;
    if (!has_started_ && std::ranges::none_of(state_.senders, &Path::is_full))
      return std::max(reserve_ - gain_, state_.rtt * 5 / 4);
    // All viewers of a full pool resume together. If each took the oldest segment that it can, none would have time
    // left.
    if ((!has_started_ || download.get_segment() == omitted_segment_ + 1) && !has_ample_spare_capacity(state_))
      return std::max(reserve_ + round_duration_, kFullPoolReserve);
    // A segment with too few repair rounds is worth an attempt if the next one will have no fewer.
    Duration reserve = gain_ > -kTimerMargin ? std::min(reserve_, round_duration_ * 9 / 5) : reserve_;
    if (state_.is_pool_saturated()) reserve = std::max(reserve_, kFullPoolReserve);
    // On a narrow link, the copies of a last round take the whole gain, so the viewer would stay behind.
    const bool is_link_limited =
        has_ample_spare_capacity(state_) &&
        state_.link.get_expected_rate() < state_.subscription.profile.get_rate() * kSufficientRateFactor;
    const Duration net_gain = is_link_limited ? std::min<Duration>(gain_, 0ms) : gain_;
    return std::max<Duration>(reserve - net_gain, 0ms);
  }

  [[nodiscard]] bool leaves_repair_time(const SegmentForecast& forecast, int missing_count, TimePoint end_time) const {
    // An attempt that delays no other segment costs nothing.
    const Duration tolerance = kNegligibleDuration * (has_started_ && gain_ > 0ms ? 2 : 1);
    if (is_negligible(forecast, missing_count) || end_time <= forecast.end_time + tolerance) return true;
    // The reserve falls as the segment progresses, so that an error in the rate does not waste what has arrived.
    const double missing_fraction = static_cast<double>(missing_count) / forecast.likely_count;
    const Duration reserve =
        scale_duration(compute_reserve(*forecast.download), std::max(2 * missing_fraction - 1, 0.0));
    const TimePoint latest_time = forecast.download->deadline - state_.rtt;
    return end_time <=
           latest_time - std::min(reserve, scale_duration(latest_time - forecast.end_time, kMaxReserveFraction));
  }

  TimePoint now_;
  const FetchState& state_;
  DataRate rate_;
  Duration round_duration_;
  Duration reserve_;  // For the repairs of one segment.
  Duration gain_;  // How much earlier, relative to its deadline, each segment of a backlog arrives than the one before.
  TimePoint start_time_;
  bool has_started_;
  SegmentNumber omitted_segment_;
};

// Whether a new viewer has let a whole segment pass for a better moment to start, and none has come.
bool is_start_overdue(TimePoint now, const FetchState& state) {
  const Subscription& subscription = state.subscription;
  return !subscription.has_played && subscription.has_skipped_last && now > subscription.latest_start_time &&
         state.pool_delay == 0ms && std::ranges::none_of(subscription.downloads, &Download::has_all_parts);
}

LinkForecast forecast_link(TimePoint now, const FetchState& state) {
  // The viewer's own queue counts as packets, and that of other flows as delay.
  const Duration rtt = state.link.is_buffering() ? state.senders.front()->get_estimates().get_base_rtt() : state.rtt;
  return {.rate = state.link.is_buffering() ? state.link.get_delivery_rate() : compute_max_fetch_rate(state),
          .reserve = rtt + scale_duration(rtt + kRepairMargin, count_repair_rounds(state.link.get_loss())),
          .count_queued_packets = [now, &state](const Path& path, const PendingJob& job) {
            return state.count_queued_packets(now, path, job);
          }};
}

}  // namespace

SegmentForecasts select_by_host_load(TimePoint now, const FetchState& state, const SegmentForecasts& forecasts) {
  SegmentForecasts selection;
  std::ranges::copy_if(forecasts, std::back_inserter(selection), [&](const SegmentForecast& forecast) {
    return !state.overload_control.is_omitted(now, state, *forecast.download) &&
           !state.queue_backoff.is_omitted(*forecast.download);
  });
  return selection;
}

SegmentForecasts select_segments(TimePoint now, const FetchState& state, const SegmentForecasts& all_forecasts) {
  if (!state.policy.whole_skips) return all_forecasts;
  SegmentForecasts forecasts = select_by_host_load(now, state, all_forecasts);
  if (forecasts.empty()) return forecasts;
  BRAIDCAST_ASSERT(std::ranges::is_sorted(forecasts, {},
                                          [](const SegmentForecast& forecast) { return forecast.download->deadline; }));
  const bool is_rate_uncertain = state.link.is_buffering() || is_start_overdue(now, state);
  if ((is_rate_uncertain || state.link.get_link_rate() < compute_wire_rate(state)) && has_ample_spare_capacity(state))
    return select_by_link_rate(now, state, forecasts, forecast_link(now, state));
  FeasibilityTest test(now, state);
  SegmentForecasts selection;
  for (const SegmentForecast& forecast : forecasts) {
    if (test.add_segment(forecast, {&forecast + 1, forecasts.end()})) selection.push_back(forecast);
  }
  return selection;
}

bool can_start_playing(TimePoint now, const FetchState& state) {
  return !state.senders.empty() &&
         can_catch_up(state, forecast_segments(now, state), now, compute_max_fetch_rate(state));
}

SkipReason find_abandonment_reason(const FetchState& state) {
  if (state.is_host_overloaded()) return SkipReason::kLate;
  DataRate allowed_rate;
  for (const Path* path : state.senders) allowed_rate += path->get_allowed_rate();
  const DataRate required_rate = state.subscription.profile.get_rate() * kSufficientRateFactor;
  // Without a sender, rate control has allowed nothing, but is not the cause.
  const bool is_congested =
      !state.senders.empty() && std::min(allowed_rate, state.link.get_link_rate()) < required_rate;
  return is_congested ? SkipReason::kCongestion : SkipReason::kIncomplete;
}

}  // namespace braidcast
