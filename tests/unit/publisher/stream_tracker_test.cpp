#include "publisher/stream_tracker.h"

#include <gtest/gtest.h>

#include "protocol/media_digest.h"
#include "publisher/file_cursor.h"
#include "publisher/succession.h"
#include "support/sample_segment.h"

namespace braidcast {
namespace {

constexpr std::uint32_t kSegmentSize = 1880;
constexpr std::uint32_t kFlow = 7;  // Of every commit.

// `content` is the seed of a segment's bytes. Commits are dated by their positions.
class StreamTrackerTest : public testing::Test {
 protected:
  StreamTrackerTest() {
    tracker_.record_input_start(false);
    tracker_.set_clock_offset(1, 0s);
  }

  void append_segment(int content, Duration duration = 1s, MediaTimestamp end_timestamp = 0) {
    buffer_.append_media(now_, sample::generate_media(kSegmentSize, content));
    now_ += duration;
    buffer_.finish_segment(now_, {.starts_with_keyframe = duration >= kCutTolerance}, duration, end_timestamp);
    tracker_.update_locks(now_);
  }

  Commit make_commit(const Commit& previous, ByteView media, Duration duration) {
    const Duration position = previous.get_end_position();
    return {.descriptor = {++segment_, 1, 0, StreamTime{position}, 1, position},
            .media_size = static_cast<std::uint32_t>(media.size()),
            .duration = duration,
            .digest = compute_segment_digest(MacKey{}, media),
            .previous_digest = previous.digest,
            .flags = {.starts_with_keyframe = duration == 1s},
            .run = 1,
            .offset = previous.get_end_offset(),
            .head_digest = compute_head_digest(MacKey{}, media),
            .file_fingerprint = previous.file_fingerprint,
            .feed = {kFlow}};
  }

  Commit add_commit(const Commit& previous, int content, Duration duration = 1s) {
    const Commit commit = make_commit(previous, sample::generate_media(kSegmentSize, content), duration);
    tracker_.add_commit(commit);
    tracker_.update_locks(now_);
    return commit;
  }

  Succession plan_takeover(const Commit& commit) {
    tracker_.update_locks(now_);
    const TimePoint time{commit.descriptor.ingest_time.time_since_epoch()};
    return plan_succession({config_, buffer_, tracker_, now_}, Predecessor{commit, time, time, now_}).value();
  }

  // The input joins a loop of 4 s at 9 s. Returns the commit that ends at 16 s, as the input does.
  Commit join_looped_feed() {
    tracker_.set_transport(0s, kFlow);
    Commit commit;
    now_ += 9s;
    for (int index = 0; index < 16; ++index) {
      if (index >= 9) append_segment(index % 4);
      commit = add_commit(commit, index % 4);
    }
    EXPECT_EQ(tracker_.compute_input_lead(), 0s);
    return commit;
  }

  TimePoint now_{};
  SegmentNumber segment_ = 0;
  InputConfig config_{.is_input_finite = true};
  InputBuffer buffer_{16s};
  PublishedRanges ranges_;
  StreamTracker tracker_{config_, buffer_, ranges_};
};

TEST_F(StreamTrackerTest, FramelessSegmentThatTwoEpochsHavePublishedIsNotRepeated) {
  append_segment(1);
  append_segment(2, 1ms);
  append_segment(3);
  const Commit first = add_commit({}, 1);
  add_commit(first, 2, 1ms);
  EXPECT_EQ(plan_takeover(add_commit(first, 2, 1ms)).offset, 2 * kSegmentSize);
}

// The commit is the third quarter of the file's first segment. The parameter is the offset from which that is read.
class ShortCommitTest : public StreamTrackerTest, public testing::WithParamInterface<std::uint32_t> {};

TEST_P(ShortCommitTest, IsPlacedWithinALongerSegmentOfAFileByItsTimestamp) {
  config_.file = InputFile{1, 10 * kSegmentSize};
  const auto media = sample::generate_media(4 * kSegmentSize, 1);
  const Commit previous{.media_size = 2 * kSegmentSize, .duration = 500ms, .file_fingerprint = 1};
  Commit commit = make_commit(previous, ByteView(media).subspan(2 * kSegmentSize, kSegmentSize), 250ms);
  commit.end_timestamp = 90 * (1000 + 750);
  tracker_.add_commit(commit);
  buffer_.restart_at(GetParam());
  buffer_.append_media(now_, ByteView(media).subspan(GetParam()));
  tracker_.update_locks(now_);
  buffer_.finish_segment(now_, {.starts_with_keyframe = true}, 1s, 90 * (1000 + 1000));
  tracker_.update_locks(now_);
  const StreamTracker::Location* location = tracker_.find_location(commit.descriptor.segment);
  ASSERT_NE(location, nullptr);
  EXPECT_EQ(location->position_offset, 0s);
}

INSTANTIATE_TEST_SUITE_P(Offsets, ShortCommitTest, testing::Values(0, 2 * kSegmentSize));

TEST_F(StreamTrackerTest, FramelessSegmentDoesNotMatchTheSameBytesAtAnotherOffset) {
  for (const int content : {0, 1}) append_segment(content);
  for (int index = 0; index < 3; ++index) append_segment(2, 1ms);
  const Commit third = add_commit(add_commit(add_commit({}, 0), 1), 2, 1ms);
  add_commit(third, 2, 1ms);
  EXPECT_EQ(plan_takeover(add_commit(third, 2, 1ms)).offset, 4 * kSegmentSize);
}

TEST_F(StreamTrackerTest, TakeoverInAnInitialStillPictureContinuesTheRun) {
  Commit commit;
  for (int content = 0; content < 3; ++content) {
    if (content < 2) {
      commit = make_commit(commit, sample::generate_media(kSegmentSize, content), 1ms);
      commit.descriptor.ingest_time = StreamTime{now_.time_since_epoch()};
      commit.end_timestamp = 126'000;
      tracker_.add_commit(commit);
    }
    append_segment(content, 1ms, 126'000);
    now_ += 1s;
  }
  EXPECT_EQ(plan_takeover(commit).offset, 2 * kSegmentSize);
  EXPECT_EQ(plan_takeover(commit).junction, Junction::kSameRun);
}

// After a pause of the process, the commits may be read before the input, which keeps its arrival times.
TEST_F(StreamTrackerTest, BacklogOfALoopedFeedKeepsItsIteration) {
  Commit commit = join_looped_feed();
  for (int index = 16; index < 21; ++index) commit = add_commit(commit, index % 4);
  for (int index = 16; index < 21; ++index) append_segment(index % 4);
  EXPECT_EQ(tracker_.compute_input_lead(), 0s);
}

TEST_F(StreamTrackerTest, DamagedSegmentOfALoopedFeedKeepsItsIteration) {
  Commit commit = join_looped_feed();
  for (int index = 16; index < 19; ++index) {
    append_segment(index < 18 ? 9 : index % 4);
    commit = add_commit(commit, index % 4);
  }
  EXPECT_EQ(tracker_.compute_input_lead(), 0s);
}

TEST_F(StreamTrackerTest, InputOutageOfOverOneIterationKeepsTheLiveIteration) {
  tracker_.set_transport(0s, kFlow);
  Commit commit;
  for (int index = 0; index < 20; ++index) {
    if (index == 14) {
      now_ += 5s;
      buffer_.add_gap({1s, 1s, 5s}, Junction::kBreak);
    }
    if (index < 9 || index >= 14) append_segment(index % 4);
    commit = add_commit(commit, index % 4);
  }
  EXPECT_EQ(tracker_.compute_input_lead(), 0s);
}

TEST_F(StreamTrackerTest, InputStallOfOverOneIterationMakesALaterCopy) {
  tracker_.set_transport(0s, kFlow);
  Commit commit;
  for (int index = 0; index < 20; ++index) {
    if (index == 14) now_ += 5s;
    if (index < 9) append_segment(index % 4);
    if (index >= 14) append_segment((index - 5) % 4);
    commit = add_commit(commit, index % 4);
  }
  EXPECT_EQ(tracker_.compute_input_lead(), -5s);
}

// A takeover has cut the segment at 12 s in two, and the input joins the loop of 5 s two iterations later.
TEST_F(StreamTrackerTest, ShortSegmentOfAnOldIterationDoesNotFixTheLock) {
  tracker_.set_transport(0s, kFlow);
  Commit commit;
  now_ += 22s;
  for (int index = 0; index < 29; ++index) {
    if (index >= 22) append_segment(index % 5);
    if (index == 12) {
      const Bytes media = sample::generate_media(kSegmentSize, index % 5);
      tracker_.add_commit(commit = make_commit(commit, ByteView(media).first(940), 500ms));
      tracker_.add_commit(commit = make_commit(commit, ByteView(media).last(940), 500ms));
    } else {
      commit = add_commit(commit, index % 5);
    }
  }
  append_segment(4);
  EXPECT_EQ(plan_takeover(commit).offset, 7 * kSegmentSize);
  EXPECT_EQ(plan_takeover(commit).junction, Junction::kSameRun);
}

TEST_F(StreamTrackerTest, CopyThatStaysInALoopWhichTheStreamHasLeftRepeatsNothing) {
  const auto get_content = [](int index) { return index < 12 ? index % 2 : index; };
  Commit commit;
  now_ += 4s;
  for (int index = 0; index < 26; ++index) {
    if (index >= 4) append_segment(get_content(index - 4));
    if (index < 13) commit = add_commit(commit, get_content(index));
    if (index == 14) {
      const TimePoint time{commit.descriptor.position};
      EXPECT_FALSE(plan_succession({config_, buffer_, tracker_, now_}, Predecessor{commit, time, time, now_}));
    }
  }
  EXPECT_GE(plan_takeover(commit).offset, 13 * kSegmentSize);
}

TEST_F(StreamTrackerTest, SecondIterationRevokesTheLockOfTheFirst) {
  Commit commit;
  for (int index = 0; index < 6; ++index) {
    append_segment(index % 4);
    append_segment(index % 4 + 10, 1ms);
    commit = add_commit(add_commit(commit, index % 4), index % 4 + 10, 1ms);
    EXPECT_EQ(tracker_.get_records().rbegin()->second.is_proven(), index > 0 && index < 4) << index;
  }
}

TEST_F(StreamTrackerTest, InputShowsALoopWithOneKnownCommit) {
  for (int index = 0; index < 8; ++index) append_segment((index + 2) % 4);
  add_commit({}, 0);
  EXPECT_TRUE(tracker_.is_looping());
}

// The next run is a later copy's, and this input has a gap at the time of its commits.
TEST_F(StreamTrackerTest, MatchesWithoutALockAreNoDivergence) {
  for (int content = 0; content < 4; ++content) append_segment(content);
  Commit commit = add_commit(add_commit({}, 0), 1);
  buffer_.add_gap({4s, 4s, 4s}, Junction::kBreak);
  now_ += 4s;
  append_segment(8);
  for (const int content : {2, 3}) {
    commit = make_commit(commit, sample::generate_media(kSegmentSize, content), 1s);
    commit.run = 2;
    commit.descriptor.ingest_time += 3s;
    tracker_.add_commit(commit);
  }
  tracker_.update_locks(now_);
  EXPECT_EQ(tracker_.compute_input_lead(), 5s);
}

TEST_F(StreamTrackerTest, FirstSegmentAfterFillerProvesTheLock) {
  Commit commit;
  now_ += 3s;
  for (int index = 0; index < 9; ++index) {
    if (index >= 3) append_segment(index / 8);
    commit = add_commit(commit, index / 8);
  }
  append_segment(2);
  EXPECT_EQ(plan_takeover(commit).junction, Junction::kSameRun);
}

// The copy is 8 s late, and its first segment has no frame.
TEST_F(StreamTrackerTest, LateCopyThatBeginsInAStillPictureWaitsForItsFirstTimestamp) {
  Commit commit = make_commit({.descriptor = {.position = 19s}}, sample::generate_media(kSegmentSize, 19), 1s);
  commit.end_timestamp = 20 * 90'000;
  tracker_.add_commit(commit);
  now_ += 22s;
  const Predecessor predecessor{commit, TimePoint{19s}, TimePoint{19s}, now_};
  for (int index = 14; index < 20; ++index) {
    append_segment(index, 1s, index == 14 ? 0 : (index + 1) * 90'000);
    EXPECT_FALSE(plan_succession({config_, buffer_, tracker_, now_}, predecessor)) << index;
  }
  append_segment(20, 1s, 21 * 90'000);
  EXPECT_EQ(plan_takeover(commit).offset, 6 * kSegmentSize);
}

// Two table packets and two tracks, whose continuity counters begin at the given values. Only `content` changes the
// bytes after the head.
Bytes make_remuxed_media(std::size_t size, int content, int table_counter, int track_counter) {
  Bytes media = sample::generate_media(size, content);
  std::fill_n(media.begin(), kHeadSize, 0);
  for (std::size_t index = 0; index * 188 + 4 <= size; ++index) {
    media[index * 188 + 1] = 0;
    media[index * 188 + 2] = index < 9 ? std::min<std::size_t>(index, 2) : 3;
    media[index * 188 + 3] = 0x10 | (index < 2 ? table_counter : track_counter * (index < 9 ? 1 : 3) + index) % 16;
  }
  return media;
}

// The input has the stream's timestamps 3 s later, and other continuity counters. The stream stops at 20 s.
TEST_F(StreamTrackerTest, RemuxedInputIsALateCopyOnlyIfItHasThePublishedBytes) {
  for (const auto& [is_remuxed, published_size, first_content] : {std::tuple(true, kSegmentSize, 3),
                                                                  {true, kSegmentSize, 100},
                                                                  {true, kSegmentSize + 188, 3},
                                                                  {false, kSegmentSize, 3}}) {
    InputBuffer buffer{16s};
    StreamTracker tracker{config_, buffer, ranges_};
    tracker.record_input_start(false);
    tracker.set_clock_offset(1, 0s);
    tracker.set_input_remuxed(is_remuxed);
    Commit commit;
    for (int index = 0; index < 25; ++index) {
      if (index < 20) {
        commit = make_commit(commit, make_remuxed_media(published_size, first_content + index, 5, 11), 1s);
        commit.end_timestamp = (index + 101) * 90'000;
        tracker.add_commit(commit);
      }
      buffer.append_media(TimePoint{index * 1s}, make_remuxed_media(kSegmentSize, index, 9, 2));
      now_ = TimePoint{(index + 1) * 1s};
      buffer.finish_segment(now_, {.starts_with_keyframe = true}, 1s, (index + 98) * 90'000);
      tracker.update_locks(now_);
    }
    const Predecessor predecessor{commit, TimePoint{19s}, TimePoint{19s}, TimePoint{20s}};
    const bool is_copy = is_remuxed && published_size == kSegmentSize && first_content == 3;
    EXPECT_EQ(plan_succession({config_, buffer, tracker, now_}, predecessor).value().offset,
              (is_copy ? 23 : 20) * kSegmentSize);
  }
}

TEST_F(StreamTrackerTest, MatchDoesNotSpanAGapOfTheInput) {
  const Bytes media = sample::generate_media(kSegmentSize, 1);
  for (const ByteView half : {ByteView(media).first(940), ByteView(media).last(940)}) {
    buffer_.append_media(now_, half);
    buffer_.finish_segment(now_ += 1s, {}, 500ms, 0);
    buffer_.add_gap({500ms, 500ms, 500ms}, Junction::kBreak);
  }
  EXPECT_EQ(tracker_.find_location(add_commit({}, 1).descriptor.segment), nullptr);
}

TEST_F(StreamTrackerTest, FileSeeksToTheNewestCommitAndReturnsIfItsBytesDiffer) {
  constexpr InputOffset kOffset = InputOffset{10} << 30;
  config_.file = {1, 2 * kOffset};
  FileCursor cursor(buffer_, tracker_);
  add_commit({.offset = kOffset, .file_fingerprint = 1}, 1);
  cursor.update_target();
  EXPECT_EQ(cursor.get_read_request(now_).seek_offset, kOffset);
  cursor.record_seek();
  append_segment(2);
  cursor.update_target();
  EXPECT_EQ(cursor.get_read_request(now_).seek_offset, 0);
}

// Only the offsets of a stream's first run can be those of the file.
TEST_F(StreamTrackerTest, FileIsNotSearchedForALaterRunOfALiveFeed) {
  config_.file = {1, InputOffset{10} << 30};
  FileCursor cursor(buffer_, tracker_);
  Commit commit = make_commit({}, sample::generate_media(kSegmentSize, 1), 1s);
  commit.run = 2;
  tracker_.add_commit(commit);
  tracker_.update_locks(now_);
  cursor.update_target();
  EXPECT_FALSE(cursor.is_seeking());
  now_ += 2s;
  append_segment(1);
  EXPECT_EQ(plan_takeover(commit).gap, (Gap{1s, 0s, std::nullopt}));
}

}  // namespace
}  // namespace braidcast
