#include "fetch/link_prober.h"

#include <algorithm>

namespace braidcast {
namespace {

constexpr int kProbePacketCount = 6;  // Enough for an arrival rate despite random loss.
constexpr Duration kMinProbeInterval = 150ms;
constexpr double kMaxProbeShare = 0.2;  // Of the stream's rate.

}  // namespace

TimePoint LinkProber::request_probe(TimePoint now) {
  if (!state_.rate_controller.is_limited() || state_.senders.empty()) return kNever;
  const Duration interval =
      std::max(kMaxIpPacketSize * kProbePacketCount / (state_.profile.get_rate() * kMaxProbeShare), kMinProbeInterval);
  for (const auto& path : state_.paths) {
    for (const PendingJob& job : path->get_jobs()) {
      if (job.packets != 0 && job.send_time <= now + interval) probe_time_ = std::max(probe_time_, job.send_time);
    }
  }
  if (now < probe_time_ + interval) return probe_time_ + interval;
  const auto download = std::ranges::find_if(state_.downloads, [&](const Download& candidate) {
    return candidate.is_abandoned && candidate.has_commit() && candidate.get_packet_count() > kProbePacketCount &&
           state_.compute_round_count(now, candidate.deadline) > 0;
  });
  Path* path =
      std::ranges::max(state_.senders, {}, [&](const Path* sender) { return sender->get_available_count(now); });
  if (download != state_.downloads.end() && path->get_available_count(now) >= kProbePacketCount)
    state_.request_packets(*path, *download, 0, make_prefix_mask(kProbePacketCount), now, 1);
  probe_time_ = now;
  return now + interval;
}

}  // namespace braidcast
