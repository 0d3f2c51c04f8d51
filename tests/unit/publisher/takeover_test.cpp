#include "unit/publisher/publisher_fixture.h"

namespace braidcast {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr std::size_t kSegmentSize = 1000;
constexpr SegmentNumber kTimeline = sample::kEpoch - 5;

// A publisher on a pipe, whose source has 1,000 bytes per second.
class FiniteInputTest : public PublisherTest {
 protected:
  explicit FiniteInputTest(bool is_file = false)
      : PublisherTest({.is_input_finite = true,
                       .file = is_file ? std::optional(InputFile{1, 10 * kSegmentSize}) : std::nullopt}) {}

  void ingest_source_segment(std::size_t index, Duration age = {}, bool is_last = false) {
    publisher_.append_media(now_, now_ - age, ByteView(source_).subspan(index * kSegmentSize, kSegmentSize));
    publisher_.finish_segment(now_, {.starts_with_keyframe = true, .is_end_of_stream = is_last}, 1s);
  }
  // Acknowledges all that has a number, and returns the digests of what is published.
  std::vector<Sha256Digest> publish_all() {
    for (const auto& event : output_.get_events<IngestStartedEvent>()) acknowledge_by_all(event.descriptor.segment);
    std::vector<Sha256Digest> digests;
    for (const PublishedEvent& event : get_published()) digests.push_back(event.media_sha256);
    return digests;
  }
  // The digests of the source between consecutive `offsets`.
  [[nodiscard]] std::vector<Sha256Digest> hash_ranges(const std::vector<std::size_t>& offsets) const {
    std::vector<Sha256Digest> digests;
    for (std::size_t index = 1; index < offsets.size(); ++index) {
      digests.push_back(compute_sha256(ByteView(source_).first(offsets[index]).subspan(offsets[index - 1])));
    }
    return digests;
  }
  // Segment 1 of three waits 5 s for its quorum. Returns the error of the FinishedEvent.
  std::string publish_across_outage() {
    start_pool(3);
    ingest_source_segment(0);
    publish_all();
    advance_time(100ms);  // The seeders confirm segment 0.
    seeders_.pop_back();
    ingest_source_segment(1);
    advance_time(5s);
    EXPECT_FALSE(publisher_.is_ready());
    add_seeders(1);
    advance_time(200ms);
    ingest_source_segment(2, 0s, true);
    publish_all();
    advance_time(200ms);
    return output_.get_events<FinishedEvent>().at(0).error;
  }

  Bytes source_ = sample::generate_media(10 * kSegmentSize, 2);
};

class FileInputTest : public FiniteInputTest {
 protected:
  FileInputTest() : FiniteInputTest(true) {}
};

TEST_F(FileInputTest, WaitsForAQuorumAndPublishesEverythingButReportsTheDelay) {
  EXPECT_THAT(publish_across_outage(), HasSubstr("least 1000 bytes of the input reached the seeders too late"));
  EXPECT_EQ(publish_all(), hash_ranges({0, 1000, 2000, 3000}));
}

TEST_F(FileInputTest, PauseOfThePublisherWithinASegmentIsReported) {
  start_pool(3);
  publisher_.append_media(now_, now_, media_);
  advance_time(3500ms);
  ingest_source_segment(0, 0s, true);
  EXPECT_THAT(publish_all(), SizeIs(1));
  advance_time(200ms);
  EXPECT_THAT(output_.get_events<FinishedEvent>().at(0).error, HasSubstr("least 2000 bytes of the input reached"));
}

TEST_F(FiniteInputTest, DiscardedInputIsAnError) {
  EXPECT_THAT(publish_across_outage(), HasSubstr("lacks 1000 bytes"));
  EXPECT_EQ(get_published().at(1).commit.descriptor.position, 2s);
}

TEST_F(FiniteInputTest, InputThatQueuedDuringAPauseIsNotPublishedAsLive) {
  start_pool(3);
  ingest_source_segment(0);
  publish_all();
  advance_time(14s);
  for (const int index : {1, 2}) ingest_source_segment(index, 14s - 1s * index);
  publisher_.add_input_gap(now_, {11s, 11s, 11s});
  ingest_source_segment(3);
  ASSERT_THAT(publish_all(), SizeIs(2));
  const Commit commit = get_published()[1].commit;
  EXPECT_EQ(commit.descriptor.position, 14s);
  EXPECT_EQ(commit.previous_digest, 0);
}

// The predecessor's last segment ends at position 101 s. This input begins inside a frame, 5 s later by arrival time.
class RestartTest : public FiniteInputTest {
 protected:
  // Returns the position of the first keyframe, whose timestamp is `tick_count` after the end of that segment.
  Duration resume_at_timestamp(MediaTimestamp tick_count, bool has_age = true) {
    Commit commit = sample::seal_segment(media_, {sample::kEpoch, sample::kEpoch, 0, {}, kTimeline, 100s}).commit;
    commit.duration = 1s;
    commit.end_timestamp = UINT32_MAX;
    commit.descriptor.ingest_time = StreamTime{Duration{sample::kEpoch} - 5600ms};
    sign_record(commit, derive_signer(sample::kPublisherKey));
    add_seeders(3);
    for (Heartbeat& heartbeat : seeders_) {
      heartbeat.newest_commit = commit;
      if (has_age) heartbeat.newest_commit_age = 6s - 50ms - socket_delay_;
    }
    for (int step = 0; step < 20 && get_epoch() == 0; ++step) advance_time(50ms);
    publisher_.append_media(now_, now_, Bytes(1));
    publisher_.finish_segment(now_, {}, 0s);  // It has no frame.
    publisher_.append_media(now_, now_, Bytes(1));
    advance_time(400ms);
    publisher_.finish_segment(now_, {}, 280ms, commit.end_timestamp + tick_count);
    ingest_source_segment(0);
    publish_all();
    return get_published().at(0).commit.descriptor.position;
  }
};

TEST_F(RestartTest, MeasuresTheGapByTimestampsThatContinue) { EXPECT_EQ(resume_at_timestamp(5700 * 90), 106'700ms); }

TEST_F(RestartTest, HeartbeatsThatWaitedThroughAPauseDoNotShortenTheGap) {
  socket_delay_ = 2s;
  EXPECT_EQ(resume_at_timestamp(5700 * 90), 106'700ms);
}

TEST_F(RestartTest, ContinuesTheTimelineIfOnlyTheWallClockDatesTheCommit) {
  EXPECT_EQ(resume_at_timestamp(5700 * 90, false), 106'700ms);
}

TEST_F(RestartTest, BeginsATimelineIfTheTimestampsContradictTheWallClock) {
  EXPECT_EQ(resume_at_timestamp(1400 * 90, false), 0s);
}

TEST_F(RestartTest, MeasuresTheGapByArrivalTimesIfTheEncoderHasRestartedToo) {
  EXPECT_EQ(resume_at_timestamp(1400 * 90), 106'400ms);
}

// Another publisher is active, on a timeline that is 100 s older than this input.
class TakeoverTest : public FiniteInputTest {
 protected:
  TakeoverTest() {
    add_seeders(3);
    report_activity(PublisherActivity::kIngesting);
    publisher_.append_media(now_, now_, Bytes(1));
    publisher_.finish_segment(now_, {}, 1s);
    advance_time(3s);
  }

  void report_commit(std::size_t offset, ByteView media, Duration age = {}, bool is_held = true) {
    Commit commit =
        sample::seal_segment(media, {next_segment_++, sample::kEpoch, 0, {}, kTimeline, 100s + 1ms * offset}).commit;
    commit.duration = 1ms * media.size();
    commit.run = kTimeline;
    commit.offset = 100 * kSegmentSize + offset;
    commit.head_digest = compute_head_digest(derive_digest_key(derive_content_secret(sample::kPublisherKey)), media);
    if (const auto& previous = seeders_[0].newest_commit) commit.previous_digest = previous->digest;
    sign_record(commit, derive_signer(sample::kPublisherKey));
    for (Heartbeat& heartbeat : seeders_) {
      heartbeat.newest_commit = commit;
      heartbeat.newest_commit_age = age;
      if (is_held) heartbeat.acknowledgements.add_segment(commit.descriptor.segment);
    }
    send_heartbeat(0);
  }
  void report_source_commit(std::size_t offset, std::size_t size, Duration age = 9s, bool is_held = true) {
    report_commit(offset, ByteView(source_).subspan(offset, size), age, is_held);
  }
  void fail_active_publisher() {
    report_activity(PublisherActivity::kNone);
    // The first heartbeat after a pause only renews the cookie.
    for (std::size_t index = 0; index < 2 * seeders_.size(); ++index) send_heartbeat(index % seeders_.size());
    advance_time(50ms);
  }

 private:
  SegmentNumber next_segment_ = sample::kEpoch;
};

// Heartbeats are read before the input, so the takeover precedes the bytes that the other publisher has committed.
TEST_F(TakeoverTest, PausedStandbyRepeatsNoneOfItsQueuedInput) {
  ingest_source_segment(0);
  report_source_commit(0, 1000);
  now_ += 5s;
  report_source_commit(3000, 1000);
  fail_active_publisher();
  for (std::size_t index = 1; index < 6; ++index) ingest_source_segment(index);
  advance_time(1s);  // The quorum is raised after a silence.
  EXPECT_EQ(publish_all(), hash_ranges({4000, 5000, 6000}));
}

TEST_F(TakeoverTest, ContinuesInsideItsOwnOpenSegment) {
  publisher_.append_media(now_, now_, ByteView(source_).first(700));
  report_source_commit(0, 300);
  const MediaDigest digest = seeders_[0].newest_commit.value().digest;
  fail_active_publisher();
  publisher_.append_media(now_, now_, ByteView(source_).subspan(700, 300));
  publisher_.finish_segment(now_, {.starts_with_keyframe = true}, 1s);
  ingest_source_segment(1);
  EXPECT_EQ(publish_all(), hash_ranges({300, 1000, 2000}));
  const Commit commit = get_published().at(0).commit;
  EXPECT_EQ(commit.previous_digest, digest);
  EXPECT_EQ(commit.descriptor.timeline, kTimeline);
  EXPECT_EQ(commit.descriptor.position, 100'300ms);
  EXPECT_EQ(commit.duration, 700ms);
  EXPECT_FALSE(commit.flags.starts_with_keyframe);
}

TEST_F(TakeoverTest, FindsASegmentOfWhichOnlyTheEndIsItsOwnCut) {
  for (const int index : {0, 1}) ingest_source_segment(index);
  report_source_commit(300, 700);
  fail_active_publisher();
  EXPECT_EQ(publish_all(), hash_ranges({1000, 2000}));
}

TEST_F(TakeoverTest, LocatesASegmentWhoseBytesRecurByItsPredecessor) {
  source_[600] = source_[1000] = source_[0];
  for (const int index : {0, 1}) ingest_source_segment(index);
  report_source_commit(0, 600);
  report_source_commit(600, 1);
  fail_active_publisher();
  EXPECT_EQ(publish_all(), hash_ranges({601, 1000, 2000}));
}

TEST_F(TakeoverTest, KeepsTheDeadlinesOfAnEarlierFeed) {
  ingest_source_segment(0, 1500ms);
  ingest_source_segment(1, 500ms);
  const Duration expected_time = now_.time_since_epoch() + Duration{sample::kEpoch} - 800ms;
  report_source_commit(0, 1000, 1800ms);
  fail_active_publisher();
  EXPECT_EQ(output_.get_events<IngestStartedEvent>().at(0).descriptor.ingest_time, StreamTime{expected_time});
}

TEST_F(TakeoverTest, PublishesASegmentAgainIfItsHoldersAreGone) {
  for (const int index : {0, 1, 2}) ingest_source_segment(index);
  report_source_commit(0, 1000);
  report_source_commit(1000, 1000, 9s, false);
  fail_active_publisher();
  EXPECT_EQ(publish_all(), hash_ranges({1000, 2000, 3000}));
}

TEST_F(TakeoverTest, ContinuesWithoutAKeyframeAfterASegmentThatLacksPackets) {
  for (const int index : {0, 1}) ingest_source_segment(index);
  publisher_.append_media(now_, now_, ByteView(source_).subspan(2000, 1000));
  publisher_.finish_segment(now_, {}, 1s);
  report_source_commit(0, 1000);
  report_commit(1000, media_, 9s);
  fail_active_publisher();
  EXPECT_EQ(publish_all(), hash_ranges({2000, 3000}));
  EXPECT_EQ(get_published().at(0).commit.previous_digest, seeders_[0].newest_commit.value().digest);
}

TEST_F(TakeoverTest, SegmentWithoutAFrameCausesNoGap) {
  ingest_source_segment(0);
  publisher_.append_media(now_, now_, Bytes(1));
  publisher_.finish_segment(now_, {}, 0s);
  publisher_.add_input_gap(now_, {1s, 1s, 1s});
  ingest_source_segment(2);
  for (const int offset : {0, 1000}) report_source_commit(offset, 1000);
  fail_active_publisher();
  EXPECT_EQ(publish_all(), hash_ranges({2000, 3000}));
  EXPECT_EQ(get_published().at(0).commit.descriptor.position, 102s);
}

TEST_F(FiniteInputTest, ExitWaitsThroughAnOutageUntilTheSeedersHaveTheLastCommit) {
  start_pool(3);
  ingest_source_segment(0, 0s, true);
  ASSERT_THAT(publish_all(), SizeIs(1));
  for (int step = 0; step < 60; ++step) publisher_.process_timeouts(now_ += 50ms);
  EXPECT_THAT(output_.get_events<FinishedEvent>(), IsEmpty());
  advance_time(300ms);
  EXPECT_THAT(output_.get_events<FinishedEvent>().at(0).error,
              HasSubstr("1000 bytes of the input reached the seeders"));
}

TEST_F(FiniteInputTest, LastCommitThatNoSeederConfirmsIsAnError) {
  start_pool(3);
  ingest_source_segment(0, 0s, true);
  ASSERT_THAT(publish_all(), SizeIs(1));
  for (int step = 0; step < 600; ++step) publisher_.process_timeouts(now_ += 50ms);
  EXPECT_THAT(output_.get_events<FinishedEvent>().at(0).error, HasSubstr("end of the stream"));
}

TEST_F(FiniteInputTest, GapBeforeTheFirstSegmentIsPartOfTheStream) {
  start_pool(3);
  publisher_.add_input_gap(now_, {2s, 2s, 2s});
  ingest_source_segment(0);
  publish_all();
  EXPECT_EQ(get_published().at(0).commit.descriptor.position, 2s);
}

TEST_F(TakeoverTest, StandbyFlagsAnotherEncodersFeedAndARecentLoss) {
  const auto is_flagged = [&] { return (send_heartbeat(0).standby_id & kInexactFeedFlag) != 0; };
  ingest_source_segment(0);
  EXPECT_TRUE(is_flagged());
  report_source_commit(0, 1000);
  send_heartbeat(1);  // A majority dates the commit.
  advance_time(50ms);
  EXPECT_FALSE(is_flagged());
  publisher_.add_input_loss(now_);
  EXPECT_TRUE(is_flagged());
  advance_time(2s);
  publisher_.add_input_gap(now_, {2s, 2s, 2s});
  ingest_source_segment(1);
  advance_time(600ms);
  EXPECT_FALSE(is_flagged()) << "the end of a gap is no new loss";
}

TEST_F(TakeoverTest, StandbyDeclinesAHandoverForALossThatItShares) {
  ingest_source_segment(0);
  const StandbyId id = send_heartbeat(0).standby_id;
  publisher_.add_input_loss(now_);
  for (Heartbeat& heartbeat : seeders_) heartbeat.standby_id = id | kInexactFeedFlag;
  advance_time(2400ms);
  EXPECT_EQ(send_heartbeat(0).clock.epoch, 0);
  advance_time(200ms);
  EXPECT_NE(send_heartbeat(0).clock.epoch, 0);
}

TEST_F(TakeoverTest, JoinsAnotherEncodersStreamAtTheNextKeyframe) {
  for (const int index : {0, 1, 2}) ingest_source_segment(index, 2400ms - 1s * index);
  report_commit(0, media_, 1700ms);
  fail_active_publisher();
  EXPECT_EQ(get_epoch(), 0);
  for (Heartbeat& heartbeat : seeders_) heartbeat.newest_commit_age = 1700ms + kFastHeartbeatInterval;
  advance_time(300ms);
  EXPECT_EQ(publish_all(), hash_ranges({2000, 3000}));
  EXPECT_EQ(get_published().at(0).commit.descriptor.position, 101'300ms);
}

TEST_F(TakeoverTest, PublishesTheEndOfAStreamThatEndedDuringTheTakeover) {
  for (const int index : {0, 1}) ingest_source_segment(index, 0s, index == 1);
  report_source_commit(0, 1000);
  advance_time(700ms);
  EXPECT_THAT(output_.get_events<FinishedEvent>(), IsEmpty());
  fail_active_publisher();
  EXPECT_EQ(publish_all(), hash_ranges({1000, 2000}));
  EXPECT_TRUE(get_published().at(0).commit.flags.is_end_of_stream);
}

TEST_F(FiniteInputTest, InputThatIsHeldForItsLossCheckIsNotIdle) {
  start_pool(3);
  ingest_source_segment(0);
  advance_time(500ms);
  EXPECT_EQ(send_heartbeat(0).activity, PublisherActivity::kIdle);
  publisher_.record_held_input(now_, now_);
  EXPECT_EQ(send_heartbeat(0).activity, PublisherActivity::kIngesting);
}

TEST_F(TakeoverTest, HeldInputThatExpiresAfterACommonStopCausesNoTakeover) {
  advance_time(3s, true);
  advance_time(100ms);
  const TimePoint stop_time = now_;
  publisher_.record_held_input(now_, stop_time);
  advance_time(300ms);
  report_activity(PublisherActivity::kIdle);
  advance_time(120ms);
  publisher_.append_media(now_, stop_time + 10ms, media_);
  advance_time(1s);
  EXPECT_EQ(get_epoch(), 0);
}

// The last frame may be incomplete, so every segmenter holds it for 2.5 s.
TEST_F(TakeoverTest, LastFrameBeforeACommonOutageCausesNoTakeover) {
  advance_time(3s, true);
  const TimePoint stop_time = now_;
  report_activity(PublisherActivity::kIdle);
  advance_time(2500ms);
  publisher_.append_media(now_, stop_time + 40ms, media_);
  advance_time(1s);
  EXPECT_EQ(get_epoch(), 0);
}

TEST_F(TakeoverTest, InputThatArrivesInBurstsReplacesAnIdlePublisher) {
  advance_time(3s, true);
  advance_time(1s);
  report_activity(PublisherActivity::kIdle);
  for (int burst = 0; burst < 2; ++burst) {
    advance_time(100ms, true);
    advance_time(1900ms);
  }
  EXPECT_NE(get_epoch(), 0);
}

// Every publisher holds the first datagrams of a new sender for a while.
TEST_F(TakeoverTest, WaitForTheActivePublisherCountsFromTheReleaseOfHeldInput) {
  advance_time(3s, true);
  report_activity(PublisherActivity::kIdle);
  advance_time(3s);
  for (Duration age = 600ms; age > 0s; age -= 40ms) publisher_.append_media(now_, now_ - age, media_);
  advance_time(400ms, true);
  EXPECT_EQ(get_epoch(), 0);
  advance_time(300ms, true);
  EXPECT_NE(get_epoch(), 0);
}

class DamagedInputTest : public FiniteInputTest {
 protected:
  void ingest_damaged_segment(StandbyId standby_id) {
    start_pool(3);
    for (Heartbeat& heartbeat : seeders_) heartbeat.standby_id = standby_id;
    advance_time(50ms);
    publisher_.append_media(now_, now_, media_);
    publisher_.add_input_loss(now_);
    ingest_source_segment(0);
  }
};

TEST_F(DamagedInputTest, SegmentWaitsBrieflyForAStandbyWithAnIntactCopy) {
  ingest_damaged_segment(8);
  advance_time(250ms);
  EXPECT_EQ(send_heartbeat(0).standby_id, 0);
  advance_time(450ms);
  EXPECT_THAT(publish_all(), IsEmpty());
  EXPECT_EQ(send_heartbeat(0).standby_id, 8 | kInexactFeedFlag);
  publisher_.append_media(now_, now_, media_);
  EXPECT_EQ(send_heartbeat(0).activity, PublisherActivity::kIngesting);
  advance_time(100ms);
  EXPECT_THAT(publish_all(), SizeIs(1));
}

TEST_F(DamagedInputTest, SegmentIsPublishedAtOnceIfTheStandbyHasNoBetterCopy) {
  ingest_damaged_segment(8 | kInexactFeedFlag);
  EXPECT_EQ(send_heartbeat(0).standby_id, 0);
  EXPECT_THAT(publish_all(), SizeIs(1));
}

TEST_F(FiniteInputTest, EndOfInputEndsTheStreamOnlyIfNoStandbyHasInput) {
  start_pool(3);
  for (Heartbeat& heartbeat : seeders_) heartbeat.standby_id = 8;
  advance_time(50ms);
  ingest_source_segment(0, 0s, true);
  advance_time(1s);
  EXPECT_EQ(publish_all(), hash_ranges({0, 1000}));
  EXPECT_FALSE(get_published().back().commit.flags.is_end_of_stream);
  EXPECT_EQ(send_heartbeat(0).standby_id, 8 | kEndOfInputFlag);
  for (Heartbeat& heartbeat : seeders_) heartbeat.standby_id = 0;
  advance_time(100ms);
  EXPECT_EQ(publish_all(), hash_ranges({0, 1000, 1000}));
  EXPECT_TRUE(get_published().back().commit.flags.is_end_of_stream);
}

}  // namespace
}  // namespace braidcast
