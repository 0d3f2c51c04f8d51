#include "fetch/host_overload_control.h"

#include <algorithm>
#include <bit>

#include "fetch/fetch_state.h"

namespace braidcast {
namespace {

// A pass of the scheduler requests about this much media, so a longer delay limits the rate to less than the stream's.
constexpr Duration kMediaPerPass = 200ms;
constexpr Duration kMaxBackoff = 1s;
constexpr double kMaxBackoffFactor = 2;
// Above this delay, a backoff slows down with its square. It still ends, because the delay may not be the viewers'.
constexpr Duration kMaxFullSpeedDelay = 50ms;
constexpr double kMinBackoffSpeed = 1.0 / 16;
constexpr double kMaxBackoffSpeed = 2;  // On a host that has recovered, so that each backoff ends within 2 s.
// A host that is on time for 1 to 2 times this long has carried most of the viewers that had backed off.
constexpr Duration kFullRecoveryDuration = 600ms;
// A shorter shortage is probably not the viewers' own load. A longer one raises the recovery duration by half its
// excess.
constexpr Duration kMaxTransientDuration = 600ms;
constexpr Duration kConfirmationDelay = 1ms;
// Between the timeouts that measure the host during a backoff.
constexpr Duration kMinSamplingInterval = 50ms;
constexpr Duration kMaxSamplingInterval = 250ms;
// After a saturation, until the segments that depend on an omitted one have passed.
constexpr Duration kMaxKeyframeWait = 10s;
constexpr Duration kKeyframeMargin = 500ms;  // During a backoff, only the next poll shows an unpredicted keyframe.

bool has_begun(const Download& download) {
  return (download.first_request_time != kNever && !download.is_abandoned) || download.count_stored_packets() > 0;
}

// From the first request of a segment to its last repair, apart from the transfer, on a host with `delay`.
Duration compute_repair_duration(const FetchState& state, Duration delay) {
  // The round trip includes a part of the delay.
  Duration round_duration = state.rtt;
  for (const Path* path : state.senders)
    round_duration = std::max(round_duration, path->get_estimates().get_base_rtt() + delay);
  return scale_duration(round_duration, 1 + count_repair_rounds(state.link.get_loss()));
}

// Whether each keyframe, present or future, keeps its repair rounds and a margin if it begins `delay` late.
bool can_delay_keyframes(TimePoint now, const FetchState& state, Duration delay) {
  const Subscription& subscription = state.subscription;
  const Duration required_duration =
      delay + kKeyframeMargin + subscription.profile.get_segment_duration() + compute_repair_duration(state, 0ms);
  return !subscription.downloads.empty() && std::ranges::all_of(subscription.downloads, [&](const Download& download) {
    const bool is_pending =
        now < download.deadline && !has_begun(download) && !subscription.needs_predecessor(download);
    return std::max(download.ingest_time, is_pending ? now : kDistantPast) + required_duration < download.deadline;
  });
}

// Whether enough passes are left to request the rest of `download`, and to read the last answer.
bool can_finish_segment(TimePoint now, const FetchState& state, const Download& download) {
  const StreamProfile& profile = state.subscription.profile;
  const int packet_count = download.has_end() ? download.get_packet_count() : profile.get_mean_packet_count();
  int missing_count = packet_count;
  for (const PartDownload& part : download.get_parts())
    missing_count -= std::popcount(part.get_stored_mask() | part.pending);
  // The rate is uncertain, and an omission wastes what has arrived.
  constexpr double kMinPassFraction = 0.75;
  const double pass_count = kMinPassFraction * std::max(missing_count, 0) / std::max(packet_count, 1) *
                            to_seconds(profile.get_segment_duration()) / to_seconds(kMediaPerPass);
  const Duration delay = state.host.get_delay();
  return now + scale_duration(delay, pass_count) + std::max(delay, state.rtt) / 2 < download.deadline;
}

}  // namespace

bool HostOverloadControl::can_begin_segment(TimePoint now, const FetchState& state, const Download& download) const {
  const Duration segment_duration = state.subscription.profile.get_segment_duration();
  // The viewers that resume will saturate the host again.
  const bool expects_saturation = is_backing_off() && !has_host_recovered(now, state);
  const Duration delay = std::max(state.host.get_delay(), expects_saturation ? kMediaPerPass : Duration{});
  // The viewer keeps up, and the next segment would have no more time.
  if (delay <= kMediaPerPass && now < download.ingest_time + segment_duration * 3 / 4) return true;
  const double delay_ratio = to_seconds(delay) / to_seconds(kMediaPerPass);
  const Duration transfer_duration =
      scale_duration(segment_duration, std::max(delay_ratio, 1.0) + delay_ratio * margin_);
  return std::max(now, download.ingest_time) + transfer_duration + compute_repair_duration(state, delay) <
         download.deadline;
}

bool HostOverloadControl::has_host_recovered(TimePoint now, const FetchState& state) const {
  const Duration recovery_duration =
      std::clamp((state.host.get_shortage_duration() - kMaxTransientDuration) / 2, Duration{}, kFullRecoveryDuration);
  return now >= state.host.get_saturation_time() + scale_duration(recovery_duration, 1 + margin_);
}

void HostOverloadControl::start_backoff(TimePoint now) {
  backoff_ = random_.draw_between(Duration{1}, kMaxBackoff);
  update_time_ = now;
}

TimePoint HostOverloadControl::update_backoff(TimePoint now, const FetchState& state) {
  const Subscription& subscription = state.subscription;
  const auto is_candidate = [&](const Download& download) { return now < download.deadline && !has_begun(download); };
  if (!is_backing_off()) {
    const auto is_missed = [&](const Download& download) {
      return is_candidate(download) && !download.is_abandoned && download.ingest_time >= min_ingest_time_ &&
             !can_begin_segment(now, state, download);
    };
    // A host that only stops the process now and then runs the next timeout on time, if that is soon enough.
    if (!state.host.is_saturated() || std::ranges::none_of(subscription.downloads, is_missed))
      return state.host.is_late() ? now + kConfirmationDelay : kNever;
    start_backoff(now);
    // The longer its delay, the fewer viewers the host carries, so the more slowly they must return.
    const double delay_ratio = to_seconds(state.host.get_delay()) / to_seconds(kMediaPerPass);
    backoff_ = scale_duration(backoff_, std::clamp(delay_ratio, 1.0, kMaxBackoffFactor));
  }
  const Duration delay = state.host.get_delay();
  // A saturated host also runs a single timeout on time, which says nothing about the time before it.
  const bool was_saturated = !state.host.is_saturated() && state.host.get_saturation_time() >= update_time_;
  const Duration elapsed = was_saturated ? 0ms : now - update_time_;
  update_time_ = now;
  // A backoff elapses mainly while the viewer could begin a segment at once, so that the others see its load in time.
  const auto first = std::ranges::find_if(subscription.downloads, [&](const Download& download) {
    return is_candidate(download) && download.ingest_time < now && !subscription.needs_predecessor(download) &&
           can_begin_segment(now, state, download);
  });
  if (first != subscription.downloads.end()) {
    const double ratio = to_seconds(kMaxFullSpeedDelay) / to_seconds(std::max(delay, kMaxFullSpeedDelay));
    const double speed = has_host_recovered(now, state) ? kMaxBackoffSpeed : std::max(ratio * ratio, kMinBackoffSpeed);
    backoff_ -= scale_duration(elapsed, speed);
    // The estimate of an ingest time moves with the clock's.
    min_ingest_time_ = first->ingest_time - subscription.profile.get_segment_duration() / 2;
  } else {
    backoff_ -= scale_duration(elapsed, kMinBackoffSpeed);
  }
  // On a recovered host, the rest of a backoff only spreads the viewers' starts, so it must cost no playable segment.
  if (has_host_recovered(now, state) &&
      !can_delay_keyframes(now, state, scale_duration(backoff_, 1 / kMaxBackoffSpeed)))
    backoff_ = 0ms;
  return is_backing_off() ? now + std::clamp(2 * delay, kMinSamplingInterval, kMaxSamplingInterval) : kNever;
}

void HostOverloadControl::record_outcome(TimePoint now, const FetchState& state, const Download& download) {
  if (state.host.is_saturated() && !is_backing_off() && has_begun(download) && !download.has_all_parts() &&
      download.ingest_time >= min_ingest_time_)
    start_backoff(now);
}

bool HostOverloadControl::is_omitted(TimePoint now, const FetchState& state, const Download& download) const {
  const Subscription& subscription = state.subscription;
  const Duration keyframe_wait = state.host.get_shortage_duration() > kMaxTransientDuration ? kMaxKeyframeWait : 0ms;
  if (!is_backing_off() && now > state.host.get_saturation_time() + keyframe_wait) return false;
  if (subscription.needs_predecessor(download)) {
    const Download* previous = find_download(subscription.downloads, download.get_segment() - 1);
    if (previous == nullptr ? subscription.has_skipped_last
                            : !previous->has_all_parts() && is_omitted(now, state, *previous))
      return true;
  }
  if (has_begun(download)) return state.host.is_saturated() && !can_finish_segment(now, state, download);
  return is_backing_off() || (download.ingest_time < min_ingest_time_ && !has_host_recovered(now, state));
}

}  // namespace braidcast
