#include <gtest/gtest.h>

#include "protocol/wire.h"

namespace braidcast {
namespace {

Commit append_commit(const std::optional<Commit>& previous, SegmentNumber timeline, Duration position) {
  Commit commit{.descriptor = {.timeline = timeline, .position = position}, .duration = 1s};
  commit.history = compute_stream_history(previous, commit);
  return commit;
}

TEST(StreamHistoryTest, EveryCommitOfAStreamNamesTheEndOfThePreviousOne) {
  Commit last = append_commit(std::nullopt, 1, 9s);
  EXPECT_EQ(append_commit(last, 2, 0s).history, StreamHistory{});
  last.flags.is_end_of_stream = true;
  const Commit second = append_commit(append_commit(last, 2, 0s), 2, 1s);
  EXPECT_EQ(second.history, (StreamHistory{1, 10s}));

  ByteArray<kMaxCommitSize> buffer;
  WireWriter(buffer).write_commit(second);
  EXPECT_EQ(WireReader(buffer).read_commit(), second);
}

TEST(StreamHistoryTest, MeasuresAnyNumberOfEndedStreams) {
  const Commit first = append_commit(std::nullopt, 1, 9s);
  Commit commit = first;
  for (const SegmentNumber timeline : {2, 3, 4}) {
    commit.flags.is_end_of_stream = true;
    commit = append_commit(commit, timeline, 3h - 1s);
    EXPECT_EQ(measure_ended_streams(first, commit), 10s + 3h * static_cast<int>(timeline - 2));
  }
  commit.history.previous_resume_position = 2h;
  commit.history.pause_count = 7;
  ByteArray<kMaxCommitSize> buffer;
  WireWriter(buffer).write_commit(commit);
  EXPECT_EQ(WireReader(buffer).read_commit(), commit);
}

TEST(StreamHistoryTest, MeasuresNothingAcrossAStreamWithoutAnEnd) {
  const Commit first = append_commit(std::nullopt, 1, 9s);
  Commit second = append_commit(first, 2, 20s);
  EXPECT_EQ(measure_ended_streams(first, second), std::nullopt);
  second.flags.is_end_of_stream = true;
  Commit third = append_commit(second, 3, 0s);
  EXPECT_EQ(measure_ended_streams(first, third), std::nullopt);
  third.flags.is_end_of_stream = true;
  EXPECT_EQ(measure_ended_streams(first, append_commit(third, 4, 0s)), std::nullopt);
}

TEST(StreamHistoryTest, OnlyALongGapSetsTheResumePosition) {
  const Commit first = append_commit(std::nullopt, 1, 0s);
  EXPECT_EQ(append_commit(first, 1, 2s).history.resume_position, 0s);
  EXPECT_EQ(append_commit(append_commit(first, 1, 40s), 1, 41s).history.resume_position, 40s);
}

}  // namespace
}  // namespace braidcast
