#include "fetch/window_allocator.h"

#include <algorithm>
#include <bit>

namespace braidcast {
namespace {

// The senders' mean cap, in multiples of the stream's rate. A larger sender averages over enough viewers.
constexpr double kEntryCapRatio = 3;
constexpr double kExitCapRatio = 4.5;

// A window holds a round trip and this queue, at a rate above the viewer's share, so that the sender does not idle.
constexpr Duration kQueueDuration = 150ms;
constexpr double kShareFactor = 1.25;
constexpr double kMinUtilization = 0.3;  // Limits the share of an idle sender to about three times its grant.

constexpr Duration kBurstInterval = 150ms;  // At the committed rate. A Status then adds about 1% to a burst.
constexpr int kMinBurstSize = 3;
constexpr double kBudgetShare = 0.95;  // Of a path's request limit. The rest is kept for repairs.
constexpr double kRequestFailureProbability = 0.012;

constexpr double kMaxRateFactor = 2;  // Of the stream's rate, while there is a backlog.
constexpr Duration kHorizon = 50ms;
// A sender takes a small job without a send delay for a repair.
constexpr Duration kMinSendDelay = 2ms;
constexpr Duration kReplicationDelay = 100ms;
// The rate of saturated senders is underestimated, so a segment that has begun is given up only if it lacks much more.
constexpr double kStartedDurationFactor = 0.7;

}  // namespace

void WindowAllocator::update_mode() {
  if (state_.is_replica || !state_.policy.sender_windows || state_.senders.empty()) return;
  DataRate total_cap;
  for (const Path* path : state_.senders) total_cap += path->get_upload_cap();
  const double cap_ratio = total_cap / state_.profile.get_rate() / static_cast<double>(state_.senders.size());
  state_.is_windowed = !state_.is_paced && cap_ratio < (state_.is_windowed ? kExitCapRatio : kEntryCapRatio);
}

WindowAllocator::Windows WindowAllocator::compute_windows() const {
  Windows windows;
  for (Path* path : state_.senders) {
    const DataRate committed_rate = path->get_committed_rate();
    const double utilization = std::max<double>(path->get_status().load.utilization, kMinUtilization);
    const DataRate rate = std::min(committed_rate * (kShareFactor / utilization), path->get_usable_rate());
    const int burst_size =
        std::max(static_cast<int>(committed_rate * kBurstInterval / kMaxIpPacketSize), kMinBurstSize);
    Window& window =
        windows.emplace_back(path, std::max(rate * (path->get_rtt() + kQueueDuration) / kMaxIpPacketSize, 1.0),
                             std::min(burst_size, state_.rate_controller.get_max_burst_size()));
    for (const PendingJob& job : path->get_jobs())
      window.outstanding_count += std::popcount(job.packets & ~job.received);
  }
  return windows;
}

bool WindowAllocator::is_feasible(TimePoint now, const Download& download) const {
  if (!download.has_end() || !state_.policy.whole_skips) return true;
  const DataSize size = kMaxIpPacketSize * (download.get_packet_count() - download.planned_count);
  const DataRate min_rate = load_shedder_.is_reconnecting(now) ? state_.profile.get_rate() : DataRate{};
  const Duration duration = size / std::max(compute_max_fetch_rate(state_), min_rate);
  const Duration time_left = download.deadline - now - state_.rtt;
  if (download.planned_count > 0) return scale_duration(duration, kStartedDurationFactor) <= time_left;
  if (load_shedder_.is_shed(download, size, now)) return false;
  const int repair_round_count = state_.rate_controller.get_link_loss() > 0.005 ? 2 : 1;
  return duration + state_.round_duration * repair_round_count <= time_left;
}

TimePoint WindowAllocator::compute_send_time(TimePoint now, const Download& download) const {
  const TimePoint send_time = std::max(now + kMinSendDelay, idle_time_);
  if (download.has_end()) return send_time;
  // Jobs wait at the sender for their part, but no longer than necessary, because they would leave together.
  const StreamProfile& profile = state_.profile;
  const double fraction = std::min(static_cast<double>(download.planned_count) / profile.get_high_packet_count(), 1.0);
  return std::max(send_time,
                  download.ingest_time + kReplicationDelay + scale_duration(profile.get_segment_duration(), fraction));
}

TimePoint WindowAllocator::allocate_downloads(TimePoint now) {
  if (state_.senders.empty()) return kNever;
  Windows windows = compute_windows();
  for (Download& download : state_.downloads) {
    if (download.is_abandoned || now >= download.deadline || download.planned_count >= download.get_packet_count())
      continue;
    if (!is_feasible(now, download)) {
      state_.abandon_download(now, download);
      continue;
    }
    while (download.planned_count < download.get_packet_count()) {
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

  const int position = download.planned_count;
  const int part_index = position / kPacketsPerPart;
  const int remaining_count = std::min((part_index + 1) * kPacketsPerPart, download.get_packet_count()) - position;
  // A few packets at the end of a part are not worth a job of their own.
  const int packet_count =
      std::min(remaining_count <= window->burst_size * 3 / 2 ? remaining_count : window->burst_size,
               window->path->get_available_count(send_time));
  download.planned_count += packet_count;
  const PacketMask packets =
      make_position_mask(part_index, download.planned_count) & ~make_position_mask(part_index, position);
  state_.request_packets(*window->path, download, part_index, packets, send_time,
                         state_.compute_request_copy_count(kRequestFailureProbability));
  window->outstanding_count += packet_count;
  const DataRate link_rate = std::min(compute_max_link_rate(state_), state_.profile.get_rate() * kMaxRateFactor);
  idle_time_ = send_time + kMaxIpPacketSize * packet_count / link_rate;
  return true;
}

}  // namespace braidcast
