#include "fetch/reliable/reliable_scheduler.h"

#include <algorithm>
#include <bit>

#include "fetch/reliable/copy_policy.h"
#include "fetch/reliable/reliable_job_monitor.h"
#include "fetch/reliable/reliable_selection.h"
#include "fetch/schedule/commit_requests.h"

namespace braidcast {
namespace {

constexpr Duration kMinLead = 20ms;       // A part is requested this long before it exists, for timers and jitter.
constexpr Duration kPhaseSpread = 125ms;  // About the time between two parts.
// A sender counts a send delay from the request's arrival, so a retransmitted request would wait for it again.
constexpr Duration kMaxSendDelay = 60ms;
constexpr Duration kMinSendDelay = 2ms;  // A sender takes a small job without a send delay for a repair.
constexpr int kWindowRangeCount = 8;     // On a limited link, so that no slow connection holds much of the window.
constexpr int kMinRangeSize = 8;
// Until the viewer plays, so that its first segment loads all connections evenly.
constexpr int kInitialRangeSize = kPacketsPerPart / 2;
constexpr Duration kMaxHoldDuration = 500ms;  // After a segment's end; about two retransmission timeouts.
// Of the stream's rate: what a link that is not the limit is presumed to carry, whatever it was asked for.
constexpr double kMinUnlimitedRateFactor = 1.3;
// Of the stream's rate: how fast a connection's silence lengthens its queue.
constexpr double kSilenceRateFraction = 0.3;

// A new job waits behind the outstanding ones, and behind whatever has silenced its connection. In packets.
double estimate_queue_length(TimePoint now, const FetchState& state, const Path& path) {
  const TimePoint silence_time = std::max(find_first_due_time(state, path), path.get_last_receive_time());
  const Duration silence = path.get_liveness().is_stalled() ? path.get_silence(now) : now - std::min(silence_time, now);
  int packet_count = 0;
  for (const PendingJob& job : path.get_jobs()) packet_count += std::popcount(job.packets & ~job.received);
  return packet_count + state.subscription.profile.get_rate() * kSilenceRateFraction * silence / kMaxIpPacketSize;
}

// A new connection is in TCP's slow start, and its jobs cannot move to the connections that open a moment later. It
// therefore takes one part, and two more packets for each that it has delivered.
bool has_slow_start_capacity(const SenderRate& sender) {
  double capacity = kPacketsPerPart + 2 * sender.path->get_estimates().get_long_term_loss().get_packet_count();
  for (const PendingJob& job : sender.path->get_jobs())
    capacity += 2 * std::popcount(job.received) - std::popcount(job.packets & ~job.received);
  return capacity >= kInitialRangeSize;
}

// Retransmissions also fill the window, and delay every long message as a queue does. But only a link that is the limit
// leaves a part of `segment` unrequested after its ingest, or makes the viewer give up a segment.
bool is_falling_behind(TimePoint now, const FetchState& state, const SegmentForecast& segment) {
  return now > segment.end_time + kMaxHoldDuration ||
         std::ranges::any_of(state.subscription.downloads, &Download::is_abandoned);
}

}  // namespace

TimePoint ReliableScheduler::schedule_jobs(TimePoint now) {
  is_window_full_ = false;
  if (state_.senders.empty()) return kNever;
  RateAllocation senders = allocate_rates(state_);
  // A sender on trial keeps its low share, but must be able to take over from the stalled ones.
  for (SenderRate& sender : senders) {
    if (!sender.path->is_near_capacity() && !sender.path->get_reputation().is_distrusted())
      sender.max_rate = std::max(sender.max_rate, sender.path->get_usable_rate());
  }
  const SegmentForecasts segments = select_segments(now, senders);
  TimePoint next_time = request_copies(now, senders);
  next_time = std::min(next_time, request_ranges(now, segments, senders));
  return std::min(next_time, request_commits(now, state_, senders, jobs_));
}

SegmentForecasts ReliableScheduler::select_segments(TimePoint now, const RateAllocation& senders) {
  DataRate granted_rate;
  for (const auto& path : state_.paths) {
    // A path that is no sender soon answers or is replaced. No segment is given up for that moment.
    const auto* sender = std::ranges::find(senders, path.get(), &SenderRate::path);
    granted_rate += sender != senders.end() ? sender->max_rate : path->get_grant().get_committed_rate();
  }
  const DataRate stream_rate = state_.subscription.profile.get_rate();
  DataRate link_rate = state_.delivery.get_rate(state_.shortest_rtt);
  // Below the window, the connections deliver only what they were asked for.
  if (!state_.window.is_link_limited()) link_rate = std::max(link_rate, stream_rate * kMinUnlimitedRateFactor);
  // The reason `congestion` says that the link is slower than the stream, which takes both a queue and such a rate.
  const bool is_congested = state_.window.is_link_limited() && link_rate < stream_rate && link_rate <= granted_rate;
  const SkipReason reason = state_.is_host_overloaded() ? SkipReason::kLate
                            : is_congested              ? SkipReason::kCongestion
                                                        : SkipReason::kIncomplete;

  const SegmentForecasts forecasts = forecast_segments(now, state_);
  SegmentForecasts selection = select_reliable_segments(now, state_, forecasts, std::min(link_rate, granted_rate),
                                                        now - std::min(idle_start_time_, now));
  const bool is_idle = !forecasts.empty() && std::ranges::all_of(selection, [](const SegmentForecast& forecast) {
    return forecast.download->first_request_time == kNever;
  });
  idle_start_time_ = is_idle ? std::min(idle_start_time_, now) : kNever;
  for (const SegmentForecast& forecast : forecasts) {
    const SegmentNumber segment = forecast.download->get_segment();
    const bool is_selected = std::ranges::count(selection, forecast.download, &SegmentForecast::download) > 0;
    if (!is_selected && !forecast.download->is_abandoned) jobs_.cancel_parts(now, segment, 0);
    jobs_.set_abandonment(segment, is_selected ? std::nullopt : std::optional(reason));
    if (!forecast.is_stalled) continue;
    jobs_.cancel_parts(now, segment, forecast.get_part_count());
    if (forecast.awaits_stalled_parts()) jobs_.cancel_parts(now, segment + 1, 0);
  }
  return selection;
}

TimePoint ReliableScheduler::request_copies(TimePoint now, const RateAllocation& senders) {
  TimePoint next_time = kNever;
  for (const auto& path : state_.paths) {
    for (const PendingJob& job : path->get_jobs()) {
      if (const TimePoint copy_time = compute_copy_time(state_, *path, job); copy_time > now) {
        next_time = std::min(next_time, copy_time);
        continue;
      }
      for (int count = count_copies(now, state_, job); count > 0; --count) {
        if (request_copy(now, job, senders)) jobs_.mark_copied(*path, job.id);
      }
      if (!job.is_copied) next_time = std::min(next_time, now + kRetryInterval);
    }
  }
  return next_time;
}

bool ReliableScheduler::request_copy(TimePoint now, const PendingJob& job, const RateAllocation& senders) {
  const PacketMask packets = find_needed_packets(state_, job);
  const auto has_packets = [&](const PendingJob& other) {
    return other.segment == job.segment && other.part_index == job.part_index && (other.packets & packets) != 0;
  };
  RateAllocation others;
  std::ranges::copy_if(senders, std::back_inserter(others), [&](const SenderRate& sender) {
    return std::ranges::none_of(sender.path->get_jobs(), has_packets);
  });
  PendingJob copy{.segment = job.segment,
                  .part_index = job.part_index,
                  .packets = packets,
                  .send_time = now,
                  .deadline = job.deadline};
  while (const PacketMask assigned = assign_job(now, copy, packets, others)) copy.packets &= ~assigned;
  return copy.packets != packets;
}

TimePoint ReliableScheduler::request_ranges(TimePoint now, const SegmentForecasts& segments,
                                            const RateAllocation& senders) {
  // Requests are retransmitted as often as media.
  const Duration lead = kMinLead + std::min(state_.delivery.get_mean_delay(), 2 * state_.shortest_rtt);
  for (const SegmentForecast& segment : segments) {
    const Download& download = *segment.download;
    if (now + state_.shortest_rtt > download.deadline) continue;
    for (int index = 0; index < segment.get_part_count(); ++index) {
      const TimePoint release_time = segment.predict_part_time(index) + scale_duration(kPhaseSpread, phase_);
      while (const PacketMask packets = segment.get_missing_packets(index)) {
        if (release_time > now + lead) return release_time - lead;
        const bool is_repeated =
            index < std::ssize(download.get_parts()) && (download.get_parts()[index].requested & packets) != 0;
        if (!is_repeated &&
            count_outstanding_packets(now, state_) >= std::max(compute_window_size(now, state_), kMinRangeSize)) {
          is_window_full_ = state_.window.is_link_limited() || is_falling_behind(now, state_, segment);
          return now + kRetryInterval;
        }
        const PendingJob job{.segment = download.get_segment(),
                             .part_index = static_cast<std::uint8_t>(index),
                             .packets = packets,
                             .send_time = std::clamp(release_time, now + kMinSendDelay, now + kMaxSendDelay),
                             .deadline = download.deadline};
        if (assign_job(now, job, make_position_mask(index, segment.likely_count), senders) == 0)
          return now + kRetryInterval;
      }
    }
  }
  return kNever;
}

PacketMask ReliableScheduler::assign_job(TimePoint now, PendingJob job, PacketMask likely_packets,
                                         const RateAllocation& senders) {
  const int range_size = state_.window.is_link_limited()
                             ? std::max(compute_window_size(now, state_) / kWindowRangeCount, kMinRangeSize)
                         : state_.subscription.has_played ? kPacketsPerPart
                                                          : kInitialRangeSize;
  const auto get_queue_length = [&](const SenderRate& sender) {
    return estimate_queue_length(now, state_, *sender.path);
  };
  RateAllocation candidates;
  std::ranges::copy_if(senders, std::back_inserter(candidates), has_slow_start_capacity);
  std::ranges::stable_sort(candidates, {}, get_queue_length);
  // The senders with the shortest queues take turns. Those with longer ones join only if the limits of the first
  // refuse.
  RateAllocation shortest;
  Turn turn;
  for (const auto* next = candidates.begin(); next != candidates.end() && turn.start_time > job.send_time;) {
    const double max_length = get_queue_length(*next) + kMinRangeSize;
    for (; next != candidates.end() && get_queue_length(*next) <= max_length; ++next) shortest.push_back(*next);
    turn = rotation_.select_turn(state_, shortest, job.send_time);
  }
  if (turn.sender == nullptr || turn.start_time > job.send_time) return 0;
  const Path& path = *turn.sender->path;
  job.packets = select_lowest_packets(
      job.packets, std::min({range_size, turn.sender->max_range_size, path.get_available_count(job.send_time)}));
  if (job.packets == 0) return 0;
  jobs_.add_job(now, path, job, 1);
  rotation_.charge_sender(*turn.sender, job.send_time, std::popcount(job.packets & likely_packets));
  return job.packets;
}

}  // namespace braidcast
