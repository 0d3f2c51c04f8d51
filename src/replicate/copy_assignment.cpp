#include "replicate/copy_assignment.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "common/random.h"

namespace braidcast {

double compute_copy_score(SegmentNumber segment, const MemberRecord& member) {
  std::uint64_t hash = Random(segment).draw_bits() ^ member.endpoint.port;
  for (const std::uint64_t word : std::bit_cast<std::array<std::uint64_t, 2>>(member.endpoint.address)) {
    hash = Random(hash).draw_bits() ^ word;
  }
  return -std::log1p(-Random(hash).draw_fraction()) / member.upload_cap.to_mbps();
}

int compute_copy_rank(SegmentNumber segment, const Endpoint& endpoint, std::span<const MemberRecord> members) {
  const auto own_record = std::ranges::find(members, endpoint, &MemberRecord::endpoint);
  if (own_record == members.end()) return kMaxMissingCopyCount;
  const double own_score = compute_copy_score(segment, *own_record);
  int rank = 0;
  for (auto member = members.begin(); member != members.end() && rank < kMaxMissingCopyCount; ++member) {
    rank += compute_copy_score(segment, *member) < own_score;
  }
  return rank;
}

void assign_copy(const CopyDeficit& deficit, const Endpoint& endpoint, JobPriority highest_priority,
                 BackfillSegment& segment) {
  const int rank = compute_copy_rank(segment.segment, endpoint, deficit.candidates);
  if (rank >= deficit.missing_count) return;
  const JobPriority later_priority = deficit.is_at_origin ? JobPriority::kRequiredCopy : JobPriority::kFallbackCopy;
  segment.holder_only_priority = std::max(rank == 0 ? JobPriority::kFirstCopy : later_priority, highest_priority);
  segment.copied_priority = std::max(JobPriority::kRequiredCopy, highest_priority);
}

}  // namespace braidcast
