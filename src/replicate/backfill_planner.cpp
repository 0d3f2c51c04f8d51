#include "replicate/backfill_planner.h"

#include <algorithm>
#include <cmath>

namespace braidcast {
namespace {

// Parts and announcements arrive thousands of times a second, and a plan ranks every member for every segment.
constexpr Duration kMinUpdateInterval = 20ms;
// A holder knows neither when a deficit began nor exactly when a segment expires, so it also lists some that need no
// copy.
constexpr int kExpiringSegmentCount = 2;

// Of the 2 s in which three holders must be restored.
constexpr Duration kMaxOriginBusyDuration = 1s;

// Weighted rendezvous hashing: exponentially distributed, at a rate of the upload cap.
double compute_copy_score(SegmentNumber segment, const MemberRecord& member) {
  std::uint64_t hash = Random(segment).draw_bits() ^ member.endpoint.port;
  for (const std::uint64_t word : std::bit_cast<std::array<std::uint64_t, 2>>(member.endpoint.address)) {
    hash = Random(hash).draw_bits() ^ word;
  }
  return -std::log1p(-Random(hash).draw_fraction()) / member.upload_cap.to_mbps();
}

bool is_participant(std::span<const Invitation* const> invitations, const Endpoint& endpoint) {
  return std::ranges::any_of(invitations, [&](const Invitation* invitation) {
    return invitation->holder == endpoint ||
           std::ranges::find(invitation->group, endpoint, &MemberRecord::endpoint) != invitation->group.end();
  });
}

}  // namespace

int compute_copy_rank(SegmentNumber segment, const Endpoint& endpoint, std::span<const MemberRecord> members) {
  const auto own_record = std::ranges::find(members, endpoint, &MemberRecord::endpoint);
  if (own_record == members.end()) return kMaxCopyRank;
  const double own_score = compute_copy_score(segment, *own_record);
  int rank = 0;
  for (auto member = members.begin(); member != members.end() && rank < kMaxCopyRank; ++member) {
    rank += compute_copy_score(segment, *member) < own_score;
  }
  return rank;
}

bool is_announced(const Paths& paths, SegmentNumber segment) {
  return std::ranges::any_of(paths, [&](const auto& path) { return path->announces_segment(segment); });
}

void BackfillPlanner::update_plan(TimePoint now, const BackfillScope& scope) {
  is_update_due_ = now < next_update_time_;
  if (is_update_due_) return;
  const std::vector<const Invitation*> invitations = monitor_.find_invitations(now);
  // The newest segments cannot be published before a longer backlog is.
  const bool serves_newest_first =
      has_fast_origin(scope.fed_count) && scope.first_pending_segment + kJoinSegmentCount + 1 >= scope.end_segment;
  std::vector<BackfillSegment> segments;
  for (const SegmentNumber number : find_missing_segments(scope, invitations)) {
    const Download* download = fetcher_.find_segment(number);
    if (number >= scope.end_segment || (download != nullptr && !download->is_backfill)) continue;
    BackfillSegment& segment =
        segments.emplace_back(BackfillSegment{number, store_.get_window().get_part_mask(number)});
    if (scope.serves_viewers && number + kJoinSegmentCount > scope.newest_published_segment) {
      segment.holder_only_priority = segment.shared_priority = JobPriority::kJoin;
    }
    segment.is_first_at_origin = serves_newest_first && number + kJoinSegmentCount >= scope.end_segment;
    if (number < scope.first_pending_segment) {
      assign_copy(now, invitations, segment);
    } else {
      assign_pending_copy(invitations, segment);
    }
  }
  if (!segments.empty()) next_update_time_ = now + kMinUpdateInterval;
  fetcher_.set_backfill_segments(now, std::move(segments));
}

std::set<SegmentNumber, std::greater<>> BackfillPlanner::find_missing_segments(const BackfillScope& scope,
                                                                               Invitations invitations) {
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
  for (const Invitation* invitation : invitations) {
    for (const SegmentNumber segment : invitation->segments.list_segments()) {
      if (!store_.has_stored_segment(segment)) segments.insert(segment);
    }
  }
  return segments;
}

bool BackfillPlanner::has_fast_origin(int fed_count) const {
  const StreamProfile& profile = fetcher_.get_state().profile;
  return std::ranges::any_of(fetcher_.get_paths(), [&](const auto& path) {
    const std::optional<Holdings>& holdings = path->get_status().holdings;
    if (!path->is_origin() || !holdings || fed_count == 0) return false;
    const int copy_count =
        static_cast<int>(kJoinSegmentCount) * fed_count + kMinHolderCount * holdings->published.count_segments();
    return profile.get_rate() * profile.get_segment_duration() * copy_count <
           path->get_burst_rate() * (1 - path->get_loss()) * kMaxOriginBusyDuration;
  });
}

int BackfillPlanner::compute_own_rank(SegmentNumber segment, std::span<const MemberRecord> members) const {
  return compute_copy_rank(segment, monitor_.get_own_endpoint().value_or(Endpoint{}), members);
}

void BackfillPlanner::assign_pending_copy(Invitations invitations, BackfillSegment& segment) const {
  const auto is_origin_source = [&](const auto& path) {
    return path->is_origin() && path->get_announced_parts(segment.segment) != 0;
  };
  if (invitations.empty() || std::ranges::any_of(fetcher_.get_paths(), is_origin_source)) {
    if (compute_own_rank(segment.segment, *members_.get_members()) == kMaxCopyRank) return;
    segment.holder_only_priority = segment.shared_priority = JobPriority::kFirstCopy;
  } else {
    const bool is_first = compute_own_rank(segment.segment, invitations.front()->group) == 0;
    segment.holder_only_priority = is_first ? JobPriority::kFirstCopy : JobPriority::kFallbackCopy;
    segment.shared_priority = JobPriority::kRequiredCopy;
  }
}

void BackfillPlanner::assign_copy(TimePoint now, Invitations invitations, BackfillSegment& segment) const {
  const auto invitation = std::ranges::find_if(
      invitations, [&](const Invitation* each) { return each->segments.has_segment(segment.segment); });
  std::vector<MemberRecord> candidates;
  int holder_count = 0;
  if (invitation != invitations.end()) {
    candidates = (*invitation)->group;
    for (const auto& path : fetcher_.get_paths()) {
      // The announcements of other peers may be those of a seeder that has failed.
      if (!is_participant(invitations, path->get_endpoint()) || !path->announces_segment(segment.segment)) continue;
      ++holder_count;
      std::erase_if(candidates, [&](const MemberRecord& member) { return member.endpoint == path->get_endpoint(); });
    }
    holder_count = std::max(holder_count, 1);
    const int copy_count = static_cast<int>((*invitation)->group.size() - candidates.size());
    segment.holder_count = std::clamp(holder_count - copy_count, 1, kMinHolderCount - 1);
    segment.holder_only_priority = JobPriority::kSpareCopy;
    const auto is_older = [&](SegmentNumber other) { return other < segment.segment; };
    segment.may_expire =
        std::ranges::count_if((*invitation)->segments.list_segments(), is_older) < kExpiringSegmentCount;
  } else if (monitor_.is_missing_from_peers(now, segment.segment)) {
    // Only the origin may have it, which invites no one.
    candidates = *members_.get_members();
  }
  // The other seeders' spare copies restore holders too, if each takes the scarce segments in its own order.
  if (!candidates.empty()) {
    segment.spare_order =
        compute_copy_score(segment.segment, {monitor_.get_own_endpoint().value_or(Endpoint{}), DataRate::from_mbps(1)});
  }
  const int rank = compute_own_rank(segment.segment, candidates);
  // With two holders the second seeder needs no copy, but still replaces a slow first one.
  if (rank == 1 && segment.holder_count > 1) {
    segment.holder_only_priority = JobPriority::kFallbackCopy;
    segment.shared_priority = std::min(segment.shared_priority, JobPriority::kFallbackCopy);
  }
  if (rank >= kMinHolderCount - holder_count) return;
  // A segment of which no sender has the commit was most likely discarded, so it goes last.
  const bool is_published = is_announced(fetcher_.get_paths(), segment.segment);
  segment.shared_priority = is_published ? JobPriority::kRequiredCopy : JobPriority::kFallbackCopy;
  // A peer's part waits for the first seeder to pass it on. The origin's need not.
  segment.holder_only_priority = holder_count == 0 ? segment.shared_priority : JobPriority::kFallbackCopy;
  if (rank == 0 && is_published) segment.holder_only_priority = JobPriority::kFirstCopy;
}

}  // namespace braidcast
