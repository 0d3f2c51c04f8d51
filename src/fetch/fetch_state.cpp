#include "fetch/fetch_state.h"

#include <algorithm>

namespace braidcast {
namespace {

constexpr double kMaxRequestRatio = 1.4;  // More than this is a failover, not a lasting demand.

}  // namespace

void FetchState::record_outcome(TimePoint now, const Download& download) {
  subscription.has_skipped_last = !download.has_all_parts();
  if (download.first_request_time == kNever || !subscription.has_played || !download.has_commit()) return;
  const bool is_complete = download.has_all_parts();
  // The failure of a fetch that began late says nothing about congestion.
  if (!is_complete &&
      download.first_request_time - download.ingest_time > 2 * subscription.profile.get_segment_duration())
    return;
  // Senders that report their queues limit the rate by themselves, and release it sooner than the circuit breaker.
  const bool has_full_sender = std::ranges::any_of(paths, &Path::is_near_capacity);
  link.add_segment(now, is_complete, has_full_sender ? 0ms : timeout_margin);
  const double download_ratio = std::max(static_cast<double>(download.sent_count) / download.get_packet_count(), 1.0);
  // Requests that a backlog causes are no demand: reserving for them would take the grants that other viewers lack.
  const double max_ratio = is_pool_saturated() ? subscription.request_ratio : kMaxRequestRatio;
  if (is_complete) subscription.request_ratio += (std::min(download_ratio, max_ratio) - subscription.request_ratio) / 8;
}

}  // namespace braidcast
