#include "replicate/copy_assignment.h"

#include <gmock/gmock.h>

namespace braidcast {
namespace {

using enum JobPriority;
using testing::ElementsAre;
using testing::Pair;

MemberRecord make_member(int index, double cap_mbps) {
  return {Endpoint::from_ipv4(index, 1), DataRate::from_mbps(cap_mbps)};
}

// The holder-only and the copied priority of each of three candidates, sorted.
std::vector<std::pair<JobPriority, JobPriority>> assign_copies(CopyDeficit deficit,
                                                               JobPriority highest_priority = kFirstCopy) {
  deficit.candidates = {make_member(1, 20), make_member(2, 20), make_member(3, 20)};
  std::vector<std::pair<JobPriority, JobPriority>> priorities;
  for (const MemberRecord& member : deficit.candidates) {
    BackfillSegment segment{.segment = 7};
    assign_copy(deficit, member.endpoint, highest_priority, segment);
    priorities.emplace_back(segment.holder_only_priority, segment.copied_priority);
  }
  std::ranges::sort(priorities);
  return priorities;
}

TEST(CopyAssignmentTest, OneCandidateFetchesFromTheHolderAndTheNextFromThatOne) {
  EXPECT_THAT(
      assign_copies({.missing_count = 2}),
      ElementsAre(Pair(kFirstCopy, kRequiredCopy), Pair(kFallbackCopy, kRequiredCopy), Pair(kSpareCopy, kSpareCopy)));
}

TEST(CopyAssignmentTest, OriginSendsEveryMissingCopy) {
  EXPECT_THAT(
      assign_copies({.missing_count = 2, .is_at_origin = true}),
      ElementsAre(Pair(kFirstCopy, kRequiredCopy), Pair(kRequiredCopy, kRequiredCopy), Pair(kSpareCopy, kSpareCopy)));
}

TEST(CopyAssignmentTest, NoPriorityExceedsTheLimit) {
  EXPECT_THAT(
      assign_copies({.missing_count = 1}, kFallbackCopy),
      ElementsAre(Pair(kFallbackCopy, kFallbackCopy), Pair(kSpareCopy, kSpareCopy), Pair(kSpareCopy, kSpareCopy)));
}

TEST(CopyRankTest, GivesEachMemberItsOwnRankAndFirstCopiesInProportionToItsCap) {
  const std::vector members{make_member(1, 20), make_member(2, 60), make_member(3, 120)};
  std::array<int, 3> first_counts{};
  for (SegmentNumber segment = 0; segment < 2000; ++segment) {
    std::array<int, 3> ranks{};
    for (std::size_t index = 0; index < members.size(); ++index) {
      ranks[index] = compute_copy_rank(segment, members[index].endpoint, members);
      first_counts[index] += ranks[index] == 0;
    }
    ASSERT_THAT(ranks, testing::UnorderedElementsAre(0, 1, 2));
  }
  for (std::size_t index = 0; index < members.size(); ++index) {
    EXPECT_NEAR(first_counts[index], 10 * members[index].upload_cap.to_mbps(), 70);
  }
}

}  // namespace
}  // namespace braidcast
