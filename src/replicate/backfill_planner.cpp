#include "replicate/backfill_planner.h"

#include <algorithm>

namespace braidcast {
namespace {

// Parts and announcements arrive thousands of times a second, and a plan ranks every member for every segment.
constexpr Duration kMinUpdateInterval = 20ms;
// Of the 2 s in which three holders must be restored.
constexpr Duration kMaxOriginBusyDuration = 1s;

bool is_participant(std::span<const ReplicationRequest* const> replication_requests, const Endpoint& endpoint) {
  return std::ranges::any_of(replication_requests, [&](const ReplicationRequest* replication_request) {
    return replication_request->holder == endpoint ||
           std::ranges::find(replication_request->group, endpoint, &MemberRecord::endpoint) !=
               replication_request->group.end();
  });
}

}  // namespace

bool is_announced(const Paths& paths, SegmentNumber segment) {
  return std::ranges::any_of(paths, [&](const auto& path) { return path->announces_segment(segment); });
}

void BackfillPlanner::update_plan(TimePoint now, const BackfillScope& scope) {
  is_update_due_ = now < next_update_time_;
  if (is_update_due_) return;
  const std::vector<const ReplicationRequest*> replication_requests = monitor_.find_replication_requests(now);
  start_time_ = std::min(start_time_, now);
  has_awaited_origin_ |= scope.fed_count == 0 && now - start_time_ > kMaxOriginBusyDuration / 2;
  // The newest segments cannot be published before a longer backlog is.
  const bool serves_newest_first =
      has_fast_origin(scope) && scope.first_pending_segment + scope.join_segment_count + 1 >= scope.end_segment;
  const Endpoint own_endpoint = monitor_.get_own_endpoint().value_or(Endpoint{});
  std::vector<BackfillSegment> segments;
  for (const SegmentNumber number : find_missing_segments(scope, replication_requests)) {
    const Download* download = fetcher_.find_segment(number);
    if (number >= scope.end_segment || (download != nullptr && !download->is_backfill)) continue;
    BackfillSegment& segment =
        segments.emplace_back(BackfillSegment{number, store_.get_window().get_part_mask(number)});
    const bool is_newest = number + scope.join_segment_count > scope.newest_published_segment;
    if (is_newest && scope.serves_viewers) segment.holder_only_priority = segment.copied_priority = JobPriority::kJoin;
    // Seeders that catch up together take different segments first, which they can then exchange.
    if (!is_newest) segment.score = compute_copy_score(number, {own_endpoint, DataRate::from_mbps(1)});
    const bool is_pending = number >= scope.first_pending_segment;
    // One that is not pending and whose commit no sender has was most likely discarded.
    const bool is_needed = is_pending || is_announced(fetcher_.get_paths(), number);
    assign_copy(is_pending ? find_quorum_deficit(replication_requests, number)
                           : find_holder_deficit(now, replication_requests, segment),
                own_endpoint, is_needed ? JobPriority::kFirstCopy : JobPriority::kFallbackCopy, segment);
    if (!serves_newest_first) continue;
    if (number + scope.join_segment_count >= scope.end_segment) segment.origin_rank = 1;
    // The 2 s for restoring holders may have begun with this process, long before the origin returned.
    if (is_restoration(segment.copied_priority) && has_awaited_origin_) segment.origin_rank = 0;
  }
  if (!segments.empty()) next_update_time_ = now + kMinUpdateInterval;
  // The first-ranked members and one more never wait, because a required copy may be late.
  std::erase_if(segments, [&](const BackfillSegment& segment) {
    return !scope.has_spare_cpu && segment.holder_only_priority == JobPriority::kSpareCopy &&
           compute_copy_rank(segment.segment, own_endpoint, *members_.get_members()) > kMinHolderCount;
  });
  fetcher_.set_backfill_segments(now, std::move(segments));
}

std::set<SegmentNumber, std::greater<>> BackfillPlanner::find_missing_segments(
    const BackfillScope& scope, ReplicationRequests replication_requests) {
  std::set<SegmentNumber, std::greater<>> segments;
  const SegmentSet settled_segments = store_.get_window().get_holdings().published;
  newest_missing_segment_ = 0;
  for (const auto& path : fetcher_.get_paths()) {
    const std::optional<Holdings>& holdings = path->get_status().holdings;
    if (!holdings) continue;
    for (const Holdings::Partial& partial : holdings->partial) {
      if (partial.segment >= scope.first_pending_segment) segments.insert(partial.segment);
    }
    if (holdings->published == settled_segments) continue;
    for (const SegmentNumber segment : holdings->published.list_segments()) {
      // Announcements are not signed, so they count only up to a number that is.
      if (segment > scope.newest_published_segment || settled_segments.has_segment(segment) ||
          store_.is_settled(segment))
        continue;
      segments.insert(segment);
      newest_missing_segment_ = std::max(newest_missing_segment_, segment);
    }
  }
  // A holder that has missed a segment's commit does not announce it as published.
  for (const ReplicationRequest* replication_request : replication_requests) {
    for (const SegmentNumber segment : replication_request->segments.list_segments()) {
      if (!store_.has_stored_segment(segment)) segments.insert(segment);
    }
  }
  return segments;
}

bool BackfillPlanner::has_fast_origin(const BackfillScope& scope) const {
  const StreamProfile& profile = fetcher_.get_state().subscription.profile;
  return std::ranges::any_of(fetcher_.get_paths(), [&](const auto& path) {
    const std::optional<Holdings>& holdings = path->get_status().holdings;
    if (!path->is_origin() || !holdings || scope.fed_count == 0) return false;
    const int copy_count = static_cast<int>(scope.join_segment_count) * scope.fed_count +
                           kMinHolderCount * holdings->published.count_segments();
    return profile.get_rate() * profile.get_segment_duration() * copy_count <
           path->get_grant().get_burst_rate() * (1 - path->get_loss()) * kMaxOriginBusyDuration;
  });
}

CopyDeficit BackfillPlanner::find_quorum_deficit(ReplicationRequests replication_requests,
                                                 SegmentNumber segment) const {
  const bool is_at_origin =
      replication_requests.empty() || std::ranges::any_of(fetcher_.get_paths(), [&](const auto& path) {
        return path->is_origin() && path->get_announced_parts(segment) != 0;
      });
  return {kMaxMissingCopyCount, is_at_origin ? *members_.get_members() : replication_requests.front()->group,
          is_at_origin};
}

CopyDeficit BackfillPlanner::find_holder_deficit(TimePoint now, ReplicationRequests replication_requests,
                                                 BackfillSegment& segment) const {
  const auto replication_request = std::ranges::find_if(replication_requests, [&](const ReplicationRequest* each) {
    return each->segments.has_segment(segment.segment);
  });
  if (replication_request == replication_requests.end()) {
    // Only the origin may have it, which sends no replication requests.
    if (!monitor_.is_missing_from_peers(now, segment.segment)) return {};
    return {kMinHolderCount, *members_.get_members(), true};
  }
  std::vector<MemberRecord> candidates = (*replication_request)->group;
  int holder_count = 0;
  for (const auto& path : fetcher_.get_paths()) {
    // The announcements of other peers may be those of a seeder that has failed.
    if (!is_participant(replication_requests, path->get_endpoint()) || !path->announces_segment(segment.segment))
      continue;
    ++holder_count;
    std::erase_if(candidates, [&](const MemberRecord& member) { return member.endpoint == path->get_endpoint(); });
  }
  const int copy_count = static_cast<int>((*replication_request)->group.size() - candidates.size());
  segment.holder_count = std::clamp(holder_count - copy_count, 1, kMinHolderCount - 1);
  return {kMinHolderCount - std::max(holder_count, 1), std::move(candidates)};
}

}  // namespace braidcast
