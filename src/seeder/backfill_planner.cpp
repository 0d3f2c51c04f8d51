#include "seeder/backfill_planner.h"

#include <algorithm>
#include <cmath>
#include <set>

namespace braidcast {
namespace {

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
  if (own_record == members.end()) return static_cast<int>(members.size());
  const double own_score = compute_copy_score(segment, *own_record);
  return static_cast<int>(std::ranges::count_if(
      members, [&](const MemberRecord& member) { return compute_copy_score(segment, member) < own_score; }));
}

void BackfillPlanner::update_plan(TimePoint now, SegmentNumber end_segment, SegmentNumber newest_published_segment) {
  std::set<SegmentNumber, std::greater<>> missing_segments;
  const SegmentSet settled_segments = store_.get_window().get_holdings().published;
  for (const auto& path : fetcher_.get_paths()) {
    const std::optional<Holdings>& holdings = path->get_status().holdings;
    if (!holdings || holdings->published == settled_segments) continue;
    for (const SegmentNumber segment : holdings->published.list_segments()) {
      if (segment <= newest_published_segment && !settled_segments.has_segment(segment) && !store_.is_settled(segment))
        missing_segments.insert(segment);
    }
  }
  newest_missing_segment_ = missing_segments.empty() ? 0 : *missing_segments.begin();
  // A holder that has missed a segment's commit does not announce it as published.
  const std::vector<const Invitation*> invitations = monitor_.find_invitations(now);
  for (const Invitation* invitation : invitations) {
    for (const SegmentNumber segment : invitation->segments.list_segments()) {
      if (!store_.has_stored_segment(segment)) missing_segments.insert(segment);
    }
  }

  std::vector<BackfillSegment> segments;
  for (const SegmentNumber number : missing_segments) {
    const Download* download = fetcher_.find_segment(number);
    if (number >= end_segment || (download != nullptr && !download->is_backfill)) continue;
    BackfillSegment& segment =
        segments.emplace_back(BackfillSegment{number, store_.get_window().get_part_mask(number)});
    if (number + kJoinSegmentCount > newest_published_segment) {
      segment.sole_source_priority = segment.shared_priority = BackfillPriority::kJoin;
    }
    assign_copy(now, invitations, segment);
  }
  fetcher_.set_backfill_segments(now, std::move(segments));
}

void BackfillPlanner::assign_copy(TimePoint now, std::span<const Invitation* const> invitations,
                                  BackfillSegment& segment) const {
  const auto invitation = std::ranges::find_if(
      invitations, [&](const Invitation* each) { return each->segments.has_segment(segment.segment); });
  std::vector<MemberRecord> candidates;
  int holder_count = 0;
  if (invitation != invitations.end()) {
    candidates = (*invitation)->group;
    for (const auto& path : fetcher_.get_paths()) {
      // The announcements of other peers may be those of a seeder that has failed.
      if (!is_participant(invitations, path->get_endpoint()) ||
          !path->announces_part(segment.segment, kCommitPartIndex))
        continue;
      ++holder_count;
      std::erase_if(candidates, [&](const MemberRecord& member) { return member.endpoint == path->get_endpoint(); });
    }
    holder_count = std::max(holder_count, 1);
    segment.sole_source_priority = BackfillPriority::kSpareCopy;
  } else if (monitor_.is_missing_from_peers(now, segment.segment)) {
    // Only the origin may have it, which invites no one.
    candidates = *members_.get_members();
  }
  const Endpoint endpoint = monitor_.get_own_endpoint().value_or(Endpoint{});
  const int rank = compute_copy_rank(segment.segment, endpoint, candidates);
  if (rank == std::ssize(candidates) || rank + holder_count >= kMinHolderCount) return;
  // A segment of which no sender has the commit was most likely discarded, so it goes last.
  const bool is_published = std::ranges::any_of(
      fetcher_.get_paths(), [&](const auto& path) { return path->announces_part(segment.segment, kCommitPartIndex); });
  segment.sole_source_priority = rank == 0 && is_published ? BackfillPriority::kFirstCopy : BackfillPriority::kTakeover;
  segment.shared_priority = is_published ? BackfillPriority::kRequiredCopy : BackfillPriority::kTakeover;
}

}  // namespace braidcast
