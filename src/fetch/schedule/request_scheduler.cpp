#include "fetch/schedule/request_scheduler.h"

#include <algorithm>

#include "fetch/schedule/commit_requests.h"
#include "fetch/schedule/message_limit.h"
#include "fetch/schedule/segment_selection.h"

namespace braidcast {
namespace {

constexpr Duration kCopySpacing = 25ms;  // So that one run of losses does not take all copies.

// A sender merges the jobs of one burst, so a further copy of these might not be sent.
PacketMask find_unsent_packets(TimePoint now, const Path& path, SegmentNumber segment, int part_index) {
  PacketMask packets = 0;
  for (const PendingJob& job : path.get_jobs()) {
    if (job.segment == segment && job.part_index == part_index && job.send_time >= now) packets |= job.packets;
  }
  return packets;
}

}  // namespace

TimePoint RequestScheduler::schedule_jobs(TimePoint now) {
  if (state_.senders.empty()) return kNever;
  const SegmentForecasts forecasts = forecast_segments(now, state_);
  const SchedulingPass pass{now, allocate_rates(state_), select_segments(now, state_, forecasts)};
  abandon_other_segments(now, forecasts, pass.segments);

  budget_.set_rate(now, compute_message_limit(state_, ranges_.compute_reference_range_rate(pass.senders)));
  if (is_overload_suspected(state_) && now < budget_.get_refill_time()) return budget_.get_refill_time();

  TimePoint next_time = request_due_repairs(pass);
  next_time = std::min(next_time, ranges_.request_ranges(pass));
  return std::min(next_time, request_commits(now, state_, pass.senders, jobs_));
}

void RequestScheduler::abandon_other_segments(TimePoint now, const SegmentForecasts& forecasts,
                                              const SegmentForecasts& selection) {
  for (const SegmentForecast& forecast : forecasts) {
    const SegmentNumber segment = forecast.download->get_segment();
    const bool is_selected = std::ranges::count(selection, forecast.download, &SegmentForecast::download) > 0;
    jobs_.set_abandonment(segment, is_selected ? std::nullopt : std::optional(find_abandonment_reason(state_)));
    const bool is_dropped = state_.subscription.backlog_cutoff.is_dropped(state_, *forecast.download);
    if (!is_selected && (is_dropped || (has_cpu_backlog(state_) && state_.subscription.has_skipped_last)))
      jobs_.cancel_parts(now, segment, 0);
    if (!forecast.is_stalled) continue;
    jobs_.cancel_parts(now, segment, forecast.get_part_count());
    if (forecast.awaits_stalled_parts()) jobs_.cancel_parts(now, segment + 1, 0);
  }
}

TimePoint RequestScheduler::request_due_repairs(const SchedulingPass& pass) {
  TimePoint next_time = kNever;
  bool has_request = false;
  for (const SegmentForecast& segment : pass.segments) {
    RepairBatch batch = plan_repairs(pass.now, state_, *segment.download);
    // The repairs of later segments join the messages that leave anyway.
    if (pass.now >= batch.due_time || (has_request && needs_fewer_messages(state_) && batch.round_count > 1)) {
      request_repairs(pass, *segment.download, batch);
      // A batch that is too late for every sender causes no request.
      has_request = std::ranges::any_of(
          pass.senders, [&](const SenderRate& sender) { return sender.path->get_next_send_time() <= pass.now; });
      batch = plan_repairs(pass.now, state_, *segment.download);
      if (batch.packet_count > 0) batch.due_time = pass.now + kRetryInterval;
    }
    next_time = std::min(next_time, batch.due_time);
  }
  return next_time;
}

void RequestScheduler::request_repairs(const SchedulingPass& pass, const Download& download, const RepairBatch& batch) {
  if (batch.packet_count == 0) return;
  // With few requests, two senders are likelier to answer than one, and may save the last round's messages.
  const int min_copy_count = batch.round_count == 2 && needs_fewer_messages(state_) ? 2 : 1;
  const auto count_copies = [&](bool was_repaired) {
    return std::min(std::max(compute_repair_copy_count(state_.link.get_loss(), batch.round_count, was_repaired),
                             was_repaired ? batch.min_repeated_copy_count : min_copy_count),
                    batch.max_copy_count);
  };
  RepairBatch repeated = batch;
  for (std::size_t index = 0; index < batch.packets.size(); ++index)
    repeated.packets[index] &= download.get_parts()[index].requested_twice;
  const int copy_count = count_copies(std::ranges::any_of(repeated.packets, std::identity{}));
  const RequestSpread spread =
      spread_requests(state_, batch.round_count, copy_count, static_cast<int>(pass.senders.size()));
  for (int copy_index = 0; copy_index < copy_count; ++copy_index)
    request_repair_copy(pass, download, copy_index < count_copies(false) ? batch : repeated, copy_index, spread);
  if (batch.lacks_copies) jobs_.clear_hedges(download.get_segment(), batch.packets);
}

void RequestScheduler::request_repair_copy(const SchedulingPass& pass, const Download& download, RepairBatch batch,
                                           int copy_index, const RequestSpread& spread) {
  const TimePoint now = pass.now;
  const int sender_count = spread.sender_count;
  // The first copy goes to one of the first two senders, and one failure must not take the next copy too.
  const int first_index = copy_index + (copy_index > 0 && sender_count == std::ssize(pass.senders) ? 1 : 0);
  // The first cycle over the senders of `spread` avoids one that lost a packet or has a copy of it; the second takes
  // anyone. The other senders follow.
  for (int step = 0;
       step < sender_count + std::ssize(pass.senders) && !bursts_.is_schedule_full(now, /*is_urgent=*/true); ++step) {
    const int sender_index = step < 2 * sender_count ? (first_index + step) % sender_count : step - sender_count;
    const SenderRate& sender = pass.senders[sender_index];
    const Path& path = *sender.path;
    const Duration slack = download.deadline - now - path.get_rtt();
    if (slack < -path.get_rtt() / 10) continue;
    // A job with a send delay would wait in the sender's queue instead of passing it.
    const bool is_spaced = batch.round_count <= 1 && path.get_backlog() <= kMinBacklog &&
                           (!needs_fewer_messages(state_) || has_loss_runs(state_));
    const Duration spacing =
        is_spaced ? std::clamp<Duration>((slack - kTimerMargin) / kMaxCopyCount, 0ms, kCopySpacing) : 0ms;
    BurstRequest burst{.max_packet_count = std::min(
                           {bursts_.get_max_packet_count(), sender.max_range_size, path.get_available_count(now)}),
                       .release_time = now + spacing * copy_index,
                       .is_urgent = true,
                       .request_copy_count = spread.get_request_copy_count(sender_index)};
    for (int index = 0; index < std::ssize(batch.packets); ++index) {
      PacketMask packets = batch.packets[index];
      if (step < sender_count) {
        packets = copy_index == 0 ? filter_repairs(state_, download.get_parts()[index], packets, path)
                                  : packets & ~find_unsent_packets(now, path, download.get_segment(), index);
      }
      batch.packets[index] &= ~burst.add_packets(download, index, packets);
    }
    if (burst.packet_count > 0) rotation_.charge_sender(sender, now, bursts_.request_burst(now, path, burst));
  }
}

}  // namespace braidcast
