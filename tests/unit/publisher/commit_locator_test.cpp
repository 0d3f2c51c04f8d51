#include "publisher/commit_locator.h"

#include <gtest/gtest.h>

#include "protocol/media_digest.h"
#include "publisher/resume_point.h"

namespace braidcast {
namespace {

constexpr std::uint32_t kSegmentSize = 1880;

// Each segment consists of one repeated byte, `content`.
class CommitLocatorTest : public testing::Test {
 protected:
  void append_segment(std::uint8_t content, Duration duration = 1s) {
    buffer_.append_media(now_, Bytes(kSegmentSize, content));
    now_ += duration;
    buffer_.finish_segment(now_, {.starts_with_keyframe = duration >= kMinFrameDuration}, duration, 0);
    locator_.locate_commits();
  }

  Commit add_commit(const Commit& previous, std::uint8_t content, Duration duration = 1s) {
    const Commit commit{.descriptor = {.segment = ++segment_, .timeline = 1, .position = previous.get_end_position()},
                        .media_size = kSegmentSize,
                        .duration = duration,
                        .digest = compute_segment_digest(MacKey{}, Bytes(kSegmentSize, content)),
                        .previous_digest = previous.digest};
    locator_.add_commit(commit);
    locator_.locate_commits();
    return commit;
  }

  InputOffset find_resume_offset(const Commit& commit) {
    const TimePoint time{commit.descriptor.position};
    return find_resume_point({buffer_, locator_, false, now_}, Predecessor{commit, time, time, now_}).value().offset;
  }

  // The input joins a loop of 4 s at 9 s. Returns the commit that ends at 16 s, as the input does.
  Commit join_looped_feed() {
    Commit commit;
    for (int index = 0; index < 16; ++index) {
      if (index >= 9) append_segment(index % 4);
      commit = add_commit(commit, index % 4);
    }
    EXPECT_EQ(locator_.compute_input_lead(), 0s);
    return commit;
  }

  TimePoint now_{};
  SegmentNumber segment_ = 0;
  InputBuffer buffer_{16s};
  CommitLocator locator_{buffer_, MacKey{}};
};

TEST_F(CommitLocatorTest, FramelessSegmentThatTwoEpochsHavePublishedIsNotRepeated) {
  append_segment(1);
  append_segment(2, 1ms);
  append_segment(3);
  const Commit first = add_commit({}, 1);
  add_commit(first, 2, 1ms);
  EXPECT_EQ(find_resume_offset(add_commit(first, 2, 1ms)), 2 * kSegmentSize);
}

TEST_F(CommitLocatorTest, FramelessSegmentDoesNotMatchTheSameBytesAtAnotherPosition) {
  append_segment(1);
  for (int index = 0; index < 3; ++index) append_segment(2, 1ms);
  const Commit second = add_commit(add_commit({}, 1), 2, 1ms);
  add_commit(second, 2, 1ms);
  EXPECT_EQ(find_resume_offset(add_commit(second, 2, 1ms)), 3 * kSegmentSize);
}

TEST_F(CommitLocatorTest, KnownIssueTakeoverAfterAnInitialStillPictureRepeatsTheStream) {
  constexpr MediaTimestamp kPictureTimestamp = 126'000;
  for (std::uint8_t content = 1; content <= 3; ++content) {
    buffer_.append_media(now_, Bytes(kSegmentSize, content));
    now_ += 1s;
    buffer_.finish_segment(now_, {.starts_with_keyframe = content == 1}, 1ms, kPictureTimestamp);
  }
  Commit second = add_commit(add_commit({}, 1, 1ms), 2, 1ms);
  second.end_timestamp = kPictureTimestamp;
  EXPECT_EQ(locator_.find_location(second.descriptor.segment), nullptr);
  EXPECT_EQ(find_resume_offset(second), 0);  // It should be 2 * kSegmentSize.
}

// After a pause of the process, the commits may be read before the input, which keeps its arrival times.
TEST_F(CommitLocatorTest, BacklogOfALoopedFeedKeepsItsIteration) {
  Commit commit = join_looped_feed();
  for (int index = 16; index < 21; ++index) commit = add_commit(commit, index % 4);
  for (int index = 16; index < 21; ++index) append_segment(index % 4);
  EXPECT_EQ(locator_.compute_input_lead(), 0s);
}

TEST_F(CommitLocatorTest, DamagedSegmentOfALoopedFeedKeepsItsIteration) {
  Commit commit = join_looped_feed();
  for (int index = 16; index < 19; ++index) {
    append_segment(index < 18 ? 9 : index % 4);
    commit = add_commit(commit, index % 4);
  }
  EXPECT_EQ(locator_.compute_input_lead(), 0s);
}

// The timestamps of a loop of 4 s advance by only 1 s in an outage of 5 s.
TEST_F(CommitLocatorTest, InputOutageOfOverOneIterationKeepsTheLiveIteration) {
  Commit commit;
  for (int index = 0; index < 20; ++index) {
    if (index == 14) {
      now_ += 5s;
      buffer_.add_gap(1s);
    }
    if (index < 9 || index >= 14) append_segment(index % 4);
    commit = add_commit(commit, index % 4);
  }
  EXPECT_EQ(locator_.compute_input_lead(), 0s);
}

TEST_F(CommitLocatorTest, InputStallOfOverOneIterationMakesALaterCopy) {
  Commit commit;
  for (int index = 0; index < 20; ++index) {
    if (index == 14) now_ += 5s;
    if (index < 9) append_segment(index % 4);
    if (index >= 14) append_segment((index - 5) % 4);
    commit = add_commit(commit, index % 4);
  }
  EXPECT_EQ(locator_.compute_input_lead(), -5s);
}

}  // namespace
}  // namespace braidcast
