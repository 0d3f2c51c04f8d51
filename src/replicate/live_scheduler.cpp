#include "replicate/live_scheduler.h"

#include <algorithm>
#include <bit>

#include "replicate/origin_preference.h"

namespace braidcast {
namespace {

constexpr int kStandingPartCount = 8;  // How far the jobs at the origin run ahead in a segment of the default duration.
constexpr int kStandingRequestCopyCount = 3;
constexpr int kCommitRequestCopyCount = 2;
constexpr Duration kRetryInterval = 40ms;  // While the sources' limits refuse a job.
constexpr Duration kCommitGracePeriod = 250ms;
constexpr double kCostPerJob = 0.03;  // Also the range of the random term, which spreads jobs over equal sources.
// A peer's pending jobs are limited to what a round trip carries at this multiple of the stream's rate. The first peer
// to announce a backlog would otherwise send all of it to each of its clients, while the others are idle.
constexpr double kPeerRateFactor = 8;

bool is_window_full(const FetchState& state, const Path& path) {
  if (path.is_origin()) return false;
  int packet_count = 0;
  for (const PendingJob& job : path.get_jobs()) {
    if (!is_background(job.priority)) packet_count += std::popcount(job.packets & ~job.received);
  }
  return packet_count >= kPacketsPerPart &&
         kMaxIpPacketSize * packet_count >= state.subscription.profile.get_rate() * kPeerRateFactor * path.get_rtt();
}

// How many parts from `first_index` on get standing jobs. Each counts toward the origin's cap, even if its part never
// exists, so a small cap or a short segment gets jobs only for the parts that are likely.
int count_standing_parts(const StreamProfile& profile, const Path& origin, int first_index) {
  const int likely_count = (profile.get_high_packet_count() - 1) / kPacketsPerPart + 1;
  const int count = 2 * profile.get_segment_duration() >= kDefaultSegmentDuration
                        ? kStandingPartCount
                        : std::min(likely_count + 1, kStandingPartCount);
  const DataSize max_requested_size = kMaxIpPacketSize * kPacketsPerPart * (likely_count + count);
  if (max_requested_size * 2 < origin.get_upload_cap() * profile.get_segment_duration()) return count;
  return std::clamp(likely_count - first_index, 1, count);
}

}  // namespace

TimePoint LiveScheduler::schedule_jobs(TimePoint now) {
  if (state_.senders.empty()) return kNever;
  absl::InlinedVector<const Download*, 12> downloads;
  for (const Download& download : state_.subscription.downloads) {
    if (now < download.deadline) downloads.push_back(&download);
  }
  std::ranges::stable_sort(downloads, {}, &Download::deadline);
  const auto* origin = std::ranges::find_if(state_.senders, &Path::is_origin);
  TimePoint next_time = kNever;
  for (const Download* download : downloads) {
    if (!download->is_backfill) {
      if (origin != state_.senders.end()) request_standing_jobs(now, **origin, *download);
      request_missing_packets(now, *download);
      if (download->get_missing_count() > 0) next_time = std::min(next_time, now + kRetryInterval);
    }
    next_time = std::min(next_time, request_commit(now, *download));
  }
  return next_time;
}

PathList LiveScheduler::rank_sources() {
  absl::InlinedVector<std::pair<double, const Path*>, 12> costs;
  for (const Path* path : state_.senders) {
    const Duration delay = path->get_estimates().get_timeout_margin() + path->get_backlog() + path->get_rtt() / 10;
    const double job_count = static_cast<double>(path->get_jobs().size()) + random_.draw_fraction();
    costs.emplace_back(state_.estimate_loss(*path) + to_seconds(delay) + kCostPerJob * job_count, path);
  }
  std::ranges::sort(costs, {}, &std::pair<double, const Path*>::first);
  PathList sources;
  for (const auto& [cost, path] : costs) sources.push_back(path);
  return sources;
}

void LiveScheduler::request_standing_jobs(TimePoint now, const Path& origin, const Download& download) {
  const SegmentNumber newest_segment = std::max(state_.subscription.newest_segment, origin.get_status().edge.segment);
  if (download.has_end() || download.get_segment() < newest_segment) return;
  const auto is_pending = [&](int index) {
    return index < std::ssize(download.get_parts()) && download.get_parts()[index].pending != 0;
  };
  const int first_index = download.get_known_part_count();
  const int part_count = count_standing_parts(state_.subscription.profile, origin, first_index);
  // Extends in steps, so that most parts cost no request of their own.
  if (is_pending(std::min(first_index + part_count / 4, kMaxPartCount - 1))) return;
  for (int index = first_index; index < std::min(first_index + part_count, kMaxPartCount); ++index) {
    if (!is_pending(index) && origin.get_available_count(now) >= kPacketsPerPart)
      request_packets(now, origin, download, index, ~PacketMask{0}, kStandingRequestCopyCount);
  }
}

void LiveScheduler::request_missing_packets(TimePoint now, const Download& download) {
  if (download.get_missing_count() == 0) return;
  PathList sources = rank_sources();
  const int part_count = download.get_known_part_count();
  // Seeders that begin with different parts can exchange them.
  const int first_index = static_cast<int>(random_.draw_index(part_count));
  for (int offset = 0; offset < part_count; ++offset) {
    const int part_index = (first_index + offset) % part_count;
    const PacketMask packets = download.get_missing_packets(part_index);
    if (packets != 0) request_part(now, download, part_index, packets, sources);
    // Whole parts go to the sources in turn.
    if (std::popcount(packets) > kPacketsPerPart / 4) std::ranges::rotate(sources, sources.begin() + 1);
  }
}

void LiveScheduler::request_part(TimePoint now, const Download& download, int part_index, PacketMask packets,
                                 const PathList& sources) {
  const SegmentNumber segment = download.get_segment();
  const PartDownload& part = download.get_parts()[part_index];
  // The peers' capacity is left to the segments that the origin lacks.
  const bool prefers_origin = (part.requested & packets) == 0 && std::ranges::any_of(sources, [&](const Path* path) {
                                return path->is_origin() && path->holds_part(segment, part_index);
                              });
  for (const bool accepts_any_source : {false, true}) {
    for (const Path* path : sources) {
      if (!path->holds_part(segment, part_index) || is_reserved_for_origin(state_, *path, segment, part_index))
        continue;
      if (part.get_stored_mask() == 0 && is_window_full(state_, *path)) continue;
      if (prefers_origin && !accepts_any_source && !path->is_origin()) continue;
      const PacketMask avoided =
          accepts_any_source ? 0 : part.find_packets_of_sender(packets, path->get_id()) & ~part.pending;
      const PacketMask selected = select_lowest_packets(packets & ~avoided, path->get_available_count(now));
      if (selected != 0) request_packets(now, *path, download, part_index, selected, 1);
      packets &= ~selected;
      if (packets == 0) return;
    }
  }
}

// Every source attaches a new commit to one Status, so a request is needed only when those are overdue or lost.
TimePoint LiveScheduler::request_commit(TimePoint now, const Download& download) {
  if (download.has_commit()) return kNever;
  const SegmentNumber segment = download.get_segment();
  TimePoint expected_time = segment < state_.subscription.newest_segment ? kDistantPast : kNever;
  if (download.has_end()) expected_time = download.get_end_known_time();
  const Duration retry_interval = std::max(state_.round_duration, kCommitGracePeriod);
  const TimePoint request_time =
      std::max(expected_time + kCommitGracePeriod, download.commit_request_time + retry_interval);
  const bool is_announced = now >= download.commit_request_time + state_.round_duration &&
                            std::ranges::any_of(state_.senders, [&](const Path* path) {
                              return !path->is_origin() && path->holds_part(segment, kCommitPartIndex);
                            });
  if (now < request_time && !is_announced) return request_time;
  for (const Path* path : rank_sources()) {
    if (!path->holds_part(segment, kCommitPartIndex) || path->get_available_count(now) == 0) continue;
    jobs_.add_commit_job(now, *path, segment, now + retry_interval + path->get_rtt(), kCommitRequestCopyCount);
    break;
  }
  return now + retry_interval;
}

void LiveScheduler::request_packets(TimePoint now, const Path& path, const Download& download, int part_index,
                                    PacketMask packets, int request_copy_count) {
  jobs_.add_job(now, path,
                {download.get_segment(), static_cast<std::uint8_t>(part_index), packets, now, download.deadline},
                request_copy_count);
}

}  // namespace braidcast
