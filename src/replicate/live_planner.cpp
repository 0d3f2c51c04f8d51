#include "replicate/live_planner.h"

#include <algorithm>
#include <utility>

namespace braidcast {
namespace {

// More than the segments that can await a quorum at once.
constexpr Duration kMaxLiveDuration = 8s;
constexpr Duration kMaxBacklogDuration = 3s;
// Deadlines are extended as needed, and only order the work.
constexpr Duration kDeadlineDelay = 5s;
constexpr Duration kStallTimeout = 2s;
// A request takes one round trip from the news of a segment, and that news one more if a packet is lost.
constexpr int kLookaheadRttCount = 2;
constexpr SegmentNumber kMaxLookaheadCount = 12;  // Their standing jobs fit kMaxPendingJobCount.

}  // namespace

SegmentNumber LivePlanner::update_plan(TimePoint now, const HeartbeatReply* active_publisher_reply,
                                       bool starts_fetches) {
  // The live range ends with a segment that has no part yet, so that requests for it are waiting when it begins.
  SegmentNumber first_live = std::max(position_.epoch, position_.get_newest_commit_segment() + 1);
  SegmentNumber last_live = position_.next_segment;
  if (active_publisher_reply != nullptr) {
    // Older ones that await their quorum are left to the backfill, so that a whole pool does not fetch them at once.
    const SegmentNumber open_segment =
        std::max(active_publisher_reply->first_pending_segment + 1, active_publisher_reply->next_segment) - 1;
    first_live = std::max(first_live, open_segment);
    last_live = std::max(last_live, open_segment);
  }
  first_live = std::max(first_live, last_live - std::min(last_live, position_.count_segments(kMaxLiveDuration)));
  if (position_.has_stream_ended()) last_live = 0;
  const auto is_live = [&](SegmentNumber segment) { return segment >= first_live && segment <= last_live; };

  std::erase_if(fetches_, [&](const auto& entry) {
    const auto& [segment, fetch] = entry;
    const bool is_stalled = !is_live(segment) && now - fetch.progress_time > kStallTimeout;
    if (!store_.is_settled(segment) && !is_stalled) return false;
    fetcher_.remove_segment(now, segment);
    return true;
  });

  // Every viewer waits for a successor's backlog, although its commits overtake it.
  const bool is_new_epoch = std::exchange(epoch_, position_.epoch) != position_.epoch;
  const bool has_backlog = is_new_epoch && last_live <= epoch_ + position_.count_segments(kMaxBacklogDuration);
  const SegmentNumber last_requested = last_live == 0 ? 0 : last_live + count_lookahead_segments();
  for (SegmentNumber segment = has_backlog ? epoch_ : first_live; segment <= last_requested; ++segment) {
    if (starts_fetches || fetches_.contains(segment)) start_fetch(now, segment);
    // Waiting at the live edge is no stall, or a seeder that was cut off would drop the segment on reconnecting.
    record_progress(now, segment);
  }
  return first_live;
}

void LivePlanner::cancel_fetches(TimePoint now, SegmentNumber end_segment) {
  while (!fetches_.empty() && fetches_.begin()->first < end_segment) {
    const SegmentNumber segment = fetches_.extract(fetches_.begin()).key();
    for (auto& path : fetcher_.get_paths()) {
      path->cancel_jobs([&](const PendingJob& job) { return job.segment == segment; });
    }
    fetcher_.remove_segment(now, segment);
  }
}

void LivePlanner::record_progress(TimePoint now, SegmentNumber segment) {
  if (const auto entry = fetches_.find(segment); entry != fetches_.end()) entry->second.progress_time = now;
}

SegmentNumber LivePlanner::count_lookahead_segments() const {
  Duration rtt{};
  for (const Path* path : fetcher_.get_state().senders) rtt = std::max(rtt, path->get_rtt());
  // The first part of a stream precedes its first commit by a round trip.
  const Duration segment_duration =
      position_.ingest_record ? position_.ingest_record->descriptor.target_duration : position_.get_target_duration();
  return std::min<SegmentNumber>(kLookaheadRttCount * rtt / segment_duration, kMaxLookaheadCount);
}

void LivePlanner::start_fetch(TimePoint now, SegmentNumber segment) {
  Fetch& fetch = fetches_.try_emplace(segment, Fetch{now, now}).first->second;
  if (fetch.deadline - now > kStallTimeout) return;
  // Segments are published in order, so the deadlines of the later ones move too.
  TimePoint deadline = now + kDeadlineDelay;
  for (auto entry = fetches_.find(segment); entry != fetches_.end(); ++entry) {
    entry->second.deadline = deadline += 1ms;
    fetcher_.add_segment(now, entry->first, deadline);
  }
}

}  // namespace braidcast
