#include "fetch/window_allocator.h"

#include <algorithm>
#include <bit>

namespace braidcast {
namespace {

// A window holds a round trip and this queue, at a rate above the viewer's share, so that the sender does not idle.
// At a saturated sender the excess would only lengthen the queue.
constexpr Duration kQueueDuration = 150ms;
constexpr double kShareFactor = 1.25;
constexpr double kMinUtilization = 0.3;  // Limits the share of an idle sender to about three times its grant.

constexpr Duration kBurstInterval = 150ms;  // At the committed rate. A Status then adds about 1% to a burst.
constexpr int kMinBurstSize = 3;
constexpr double kBudgetShare = 0.95;  // Of a path's request limit. The rest is kept for repairs.
constexpr double kRequestFailureProbability = 0.012;

constexpr Duration kHorizon = 50ms;
// A sender takes a small job without a send delay for a repair.
constexpr Duration kMinSendDelay = 2ms;
constexpr Duration kReplicationDelay = 300ms;  // From the ingest of a packet until the senders hold its part.
constexpr int kUrgentRoundCount = 3;           // The rate rises as far as needed to leave this many repair rounds.
// The rate of saturated senders is underestimated, so a segment that has begun is given up only if it lacks much more.
constexpr double kStartedDurationFactor = 0.7;
constexpr double kAmpleRateFactor = 1.3;  // Of the stream's rate.

// The packets of a segment of `packet_count` that are neither stored nor pending.
int count_unrequested_packets(const Download& download, int packet_count) {
  return std::max(packet_count - download.planned_count, 0) + download.get_missing_count();
}

}  // namespace

void WindowAllocator::update_mode(bool needs_windows) {
  needs_windows_ = needs_windows;
  // The range allocator plans only whole segments.
  const auto is_partly_planned = [&](const Download& download) {
    return !download.is_abandoned && download.planned_count > 0 &&
           download.planned_count < download.get_packet_count() && count_expected_parts(download) == kMaxPartCount;
  };
  const bool was_windowed = state_.is_windowed;
  state_.is_windowed =
      !state_.is_paced && (needs_windows || (was_windowed && std::ranges::any_of(state_.downloads, is_partly_planned)));
  if (was_windowed || !state_.is_windowed) return;
  link_.ignore_requests();
  // The link pacer marks a whole segment as planned when it begins.
  for (Download& download : state_.downloads) {
    int position = 0;
    for (int index = 0; index < std::ssize(download.get_parts()); ++index) {
      if (const PacketMask requested = download.get_part(index).requested)
        position = index * kPacketsPerPart + std::bit_width(requested);
    }
    download.planned_count = std::min(download.planned_count, position);
  }
}

// A segment whose publisher has failed never ends, and must not hold up the later ones.
int WindowAllocator::count_expected_parts(const Download& download) const {
  if (download.has_end() || download.get_segment() >= state_.newest_segment) return kMaxPartCount;
  return download.get_known_part_count() + 1;
}

WindowAllocator::Windows WindowAllocator::compute_windows() const {
  Windows windows;
  for (Path* path : state_.senders) {
    const DataRate committed_rate = path->get_committed_rate();
    const double utilization = std::max<double>(path->get_status().load.utilization, kMinUtilization);
    const double share_factor = path->is_saturated() ? kMaxGrantedUtilization : kShareFactor;
    const DataRate rate = std::min(committed_rate * (share_factor / utilization), path->get_usable_rate());
    const int burst_size =
        std::max(static_cast<int>(committed_rate * kBurstInterval / kMaxIpPacketSize), kMinBurstSize);
    Window& window =
        windows.emplace_back(path, std::max(rate * (path->get_rtt() + kQueueDuration) / kMaxIpPacketSize, 1.0),
                             std::min(burst_size, state_.rate_controller.get_max_burst_size()));
    for (const PendingJob& job : path->get_jobs()) {
      if (job.part_index < count_expected_parts(*find_download(state_.downloads, job.segment)))
        window.outstanding_count += std::popcount(job.packets & ~job.received);
    }
  }
  return windows;
}

bool WindowAllocator::is_feasible(TimePoint now, const Download& download) const {
  if (!state_.policy.whole_skips || (!download.has_end() && download.planned_count > 0)) return true;
  const DataSize size = download.has_end()
                            ? kMaxIpPacketSize * count_unrequested_packets(download, download.get_packet_count())
                            : state_.profile.get_rate() * state_.profile.get_segment_duration();
  const DataRate min_rate = load_shedder_.is_reconnecting(now) ? state_.profile.get_rate() : DataRate{};
  const double loss = state_.rate_controller.get_link_loss();
  const DataRate max_rate =
      std::min(compute_max_fetch_rate(state_), link_.get_max_rate(now) * (1 - std::min(loss, kMaxRandomLoss)));
  const Duration duration = size / std::max(max_rate, min_rate);
  const bool has_begun = download.planned_count > 0;
  if (!has_begun && load_shedder_.is_shed(download, size, now)) return false;
  // A delayed segment that leaves no repair round fails on a lossy link, and delays the next. One round is worth an
  // attempt while the senders have the capacity for its copies.
  const bool is_delayed = download.has_end() &&
                          now - download.ingest_time > 2 * state_.profile.get_segment_duration() &&
                          !state_.is_pool_saturated();
  const Duration time_left = state_.get_remaining_time(
      download, now, is_delayed ? std::min(state_.rate_controller.compute_min_repair_round_count(), 1) : 0);
  if (has_begun || is_delayed) return scale_duration(duration, has_begun ? kStartedDurationFactor : 1) <= time_left;
  // With an ample rate, an attempt that fails delays no other segment.
  if (max_rate > state_.profile.get_rate() * kAmpleRateFactor) return !download.has_end() || duration <= time_left;
  // Where the link carries only some segments, each failure keeps the circuit breaker's limit low.
  const bool is_link_limited = compute_max_link_rate(state_) < state_.profile.get_rate();
  const int repair_round_count =
      std::min(state_.rate_controller.compute_min_repair_round_count() + 1, is_link_limited ? 3 : 2);
  return duration <= state_.get_remaining_time(download, now, repair_round_count);
}

// The rate is often low for a moment, while senders are replaced, so a segment is kept until that could not help it.
bool WindowAllocator::is_lost(TimePoint now, const Download& download) const {
  // A segment of unknown size may be smaller than the mean.
  if (!download.has_end()) return false;
  int packet_count = download.get_packet_count();
  for (const PartDownload& part : download.get_parts()) packet_count -= std::popcount(part.assembler.get_stored_mask());
  return kMaxIpPacketSize * packet_count / state_.profile.get_rate() > state_.get_remaining_time(download, now, 1);
}

TimePoint WindowAllocator::compute_send_time(TimePoint now, const Download& download) const {
  const TimePoint send_time = std::max(now + kMinSendDelay, link_.get_idle_time());
  if (download.has_end() || state_.needs_windowed_repair(download)) return send_time;
  // Jobs wait at the sender for their part, but no longer than necessary, because they would leave together.
  const StreamProfile& profile = state_.profile;
  const double fraction = std::min(static_cast<double>(download.planned_count) / profile.get_high_packet_count(), 1.0);
  const Duration slack =
      state_.get_remaining_time(download, download.ingest_time + profile.get_segment_duration(), kUrgentRoundCount + 1);
  const Duration lag = std::clamp<Duration>(slack, 0ms, kReplicationDelay);
  return std::max(send_time, download.ingest_time + lag + scale_duration(profile.get_segment_duration(), fraction));
}

TimePoint WindowAllocator::allocate_downloads(TimePoint now) {
  if (state_.senders.empty()) return kNever;
  link_.update_rate(now);
  Windows windows = compute_windows();
  for (Download& download : state_.downloads) {
    if (download.is_abandoned || now >= download.deadline) continue;
    if (!needs_windows_ && download.planned_count == 0) break;
    if (download.planned_count >= download.get_packet_count() && !state_.needs_windowed_repair(download)) continue;
    if (!is_feasible(now, download)) {
      if (is_lost(now, download)) state_.abandon_download(now, download);
      continue;
    }
    const int end_position = std::min(download.get_packet_count(), count_expected_parts(download) * kPacketsPerPart);
    while (download.planned_count < end_position || state_.needs_windowed_repair(download)) {
      const TimePoint send_time = compute_send_time(now, download);
      if (send_time > now + kHorizon) return send_time - kHorizon / 2;
      // A request limit, unlike a full window, ends with time.
      if (!request_range(download, send_time, windows))
        return std::ranges::any_of(windows, &Window::has_space) ? now + kHorizon : kNever;
    }
  }
  return kNever;
}

bool WindowAllocator::request_range(Download& download, TimePoint send_time, Windows& windows) {
  std::ranges::sort(windows, {}, &Window::get_fill_ratio);
  auto* const window = std::ranges::find_if(windows, [&](const Window& candidate) {
    return candidate.has_space() && candidate.path->get_available_count(send_time, kBudgetShare) >= kMinBurstSize;
  });
  if (window == windows.end()) return false;

  const bool is_repair = state_.needs_windowed_repair(download);
  const auto find_packets = [&](int index) {
    return is_repair ? download.get_missing_packets(index)
                     : make_position_mask(index, download.get_packet_count()) &
                           ~make_position_mask(index, download.planned_count);
  };
  int part_index = 0;
  while (find_packets(part_index) == 0) ++part_index;
  const int remaining_count = std::popcount(find_packets(part_index));
  // A few packets at the end of a part are not worth a job of their own.
  const int packet_count =
      std::min(remaining_count <= window->burst_size * 3 / 2 ? remaining_count : window->burst_size,
               window->path->get_available_count(send_time));
  const PacketMask packets = select_lowest_packets(find_packets(part_index), packet_count);
  if (!is_repair) download.planned_count += packet_count;
  state_.request_packets(*window->path, download, part_index, packets, send_time,
                         state_.compute_request_copy_count(kRequestFailureProbability));
  window->outstanding_count += packet_count;
  const int segment_packet_count =
      download.has_end() ? download.get_packet_count() : state_.profile.get_high_packet_count();
  const Duration time_left = std::max(state_.get_remaining_time(download, send_time, kUrgentRoundCount), kHorizon);
  link_.add_requests(send_time,
                     kMaxIpPacketSize * count_unrequested_packets(download, segment_packet_count) / time_left);
  return true;
}

}  // namespace braidcast
