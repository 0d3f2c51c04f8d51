#include "seeder/final_commits.h"

#include <gmock/gmock.h>

namespace braidcast {
namespace {

Commit make_commit(SegmentNumber timeline, SegmentNumber segment, bool is_final) {
  return {.descriptor = {.segment = segment, .timeline = timeline}, .flags = {.is_end_of_stream = is_final}};
}

TEST(FinalCommitsTest, KeepsTheNewestEndsAcrossARestart) {
  std::vector<Commit> saved_commits;
  FinalCommits commits(
      {.save_commits = [&](std::span<const Commit> all) { saved_commits.assign(all.begin(), all.end()); }});
  for (SegmentNumber timeline = 100; timeline <= 7000; timeline += 100) {
    for (const SegmentNumber index : {0, 2, 1}) commits.add_commit(make_commit(timeline, timeline + index, index == 2));
  }
  const FinalCommits restored({saved_commits});
  ASSERT_EQ(restored.list_commits_since(0).size(), FinalCommits::kMaxCount);
  EXPECT_EQ(restored.list_commits_since(0).front(), make_commit(700, 702, true));
  EXPECT_EQ(restored.list_commits_since(6900).size(), 2);
}

TEST(FinalCommitsTest, ContinuationWithdrawsAnEnd) {
  FinalCommits commits({{make_commit(100, 102, true)}});
  commits.add_commit(make_commit(100, 200, false));
  EXPECT_TRUE(commits.list_commits_since(0).empty());
}

}  // namespace
}  // namespace braidcast
