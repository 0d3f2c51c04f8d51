#include "fetch/fetch_state.h"

#include <algorithm>
#include <bit>

namespace braidcast {
namespace {

constexpr double kMaxRequestRatio = 1.4;  // More than this is a failover, not a lasting demand.

}  // namespace

int FetchState::count_queued_packets(TimePoint now, const Path& path, const PendingJob& job) const {
  if (path.predict_entry_time(job) > now || !is_queued_on_link(path, job)) return 0;
  const int end_position = find_download(subscription.downloads, job.segment)->get_packet_count();
  return std::popcount(job.packets & ~job.received & make_position_mask(job.part_index, end_position));
}

void FetchState::record_outcome(const Download& download) {
  subscription.has_skipped_last = !download.has_all_parts();
  if (download.first_request_time == kNever || !subscription.has_played || !download.has_commit() ||
      !download.has_all_parts())
    return;
  const double download_ratio = std::max(static_cast<double>(download.sent_count) / download.get_packet_count(), 1.0);
  // Requests that a backlog causes are no demand: reserving for them would take the grants that other viewers lack.
  const double max_ratio = is_pool_saturated() ? subscription.request_ratio : kMaxRequestRatio;
  subscription.request_ratio += (std::min(download_ratio, max_ratio) - subscription.request_ratio) / 8;
}

}  // namespace braidcast
