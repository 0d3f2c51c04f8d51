#include "replicate/replica_fetcher.h"

#include <bit>

#include "fetch/client_report.h"
#include "replicate/origin_preference.h"

namespace braidcast {
namespace {

void mark_announced_parts(TimePoint now, const Path& path, Download& download) {
  const std::optional<Holdings>& holdings = path.get_status().holdings;
  if (!holdings || download.has_commit() || path.get_reputation().is_corrupt()) return;
  for (const Holdings::Partial& partial : holdings->partial) {
    if (partial.segment != download.get_segment()) continue;
    download.mark_known(now, static_cast<int>(std::bit_width(partial.part_mask)) - 1);
  }
}

}  // namespace

void ReplicaFetcher::add_segment(TimePoint now, SegmentNumber segment, TimePoint deadline) {
  const bool is_new = !has_segment(segment);
  Fetcher::add_segment(now, segment, deadline);
  if (!is_new) return;
  for (const auto& path : get_paths())
    mark_announced_parts(now, *path, *find_download(get_mutable_state().subscription.downloads, segment));
}

void ReplicaFetcher::apply_status(TimePoint now, Path& path) {
  for (Download& download : get_mutable_state().subscription.downloads) mark_announced_parts(now, path, download);
  schedule_timeout(now);
}

void ReplicaFetcher::update_jobs(TimePoint now) {
  get_job_table().finish_jobs(now, job_monitor_);
  update_senders();
  // The origin may have returned after an outage.
  for (const auto& path : get_paths()) {
    get_job_table().cancel_jobs(*path, [&](const PendingJob& job) {
      return job.part_index != kCommitPartIndex &&
             is_reserved_for_origin(get_state(), *path, job.segment, job.part_index);
    });
  }
  schedule_timeout(backfill_scheduler_.update_jobs(now));
  schedule_timeout(live_scheduler_.schedule_jobs(now));
}

void ReplicaFetcher::send_requests(TimePoint now) {
  for (auto& path : get_paths()) {
    if (!path->has_announcements()) path->schedule_request();
    if (now >= path->get_next_send_time())
      send_message(now, *path,
                   {.needs_announcements = true, .report = make_client_report(*path, get_state().senders, {})});
    schedule_timeout(path->get_next_send_time());
  }
}

}  // namespace braidcast
