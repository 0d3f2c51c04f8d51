#include <gmock/gmock.h>

#include "common/random.h"
#include "replicate/member_table.h"
#include "seeder/heartbeat_session.h"
#include "seeder/stream_clock.h"
#include "serve/replica_store.h"
#include "support/control_output.h"
#include "support/sample_segment.h"

namespace braidcast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

TEST(StreamClockBoundTest, IsATightUpperBoundUnderDriftAndJitter) {
  for (const double drift : {-150e-6, 0.0, 480e-6}) {
    const auto read_true_clock = [&](TimePoint time) {
      return StreamTime{100h + scale_duration(time.time_since_epoch(), 1 + drift)};
    };
    Random random(1);
    StreamClockBound clock;
    for (TimePoint now{}; now < TimePoint{1h}; now += 250ms) {
      clock.add_reading(now + 51ms, now, {7, read_true_clock(now + random.draw_between(Duration{1ms}, 50ms))});
      const TimePoint later = now + 250ms;
      const Duration error =
          StreamTime{later.time_since_epoch() + clock.get_offset(later, 7).value()} - read_true_clock(later);
      ASSERT_GE(error, 0s);
      ASSERT_LE(error, now < TimePoint{30s} ? 51ms : 20ms);
    }
  }
}

TEST(StreamClockBoundTest, KeepsOnlyTheHighestEpoch) {
  StreamClockBound clock;
  clock.add_reading({}, {}, {7, StreamTime{1s}});
  clock.add_reading({}, {}, {9, StreamTime{5s}});
  clock.add_reading({}, {}, {7, StreamTime{0s}});
  EXPECT_EQ(clock.get_offset({}, 9), 5s);
  EXPECT_FALSE(clock.get_offset({}, 7));
}

TEST(HeartbeatSessionTest, FedSeederProbesASilentPublisherWithinAShareOfItsCap) {
  for (const auto& [cap_kbps, expected_interval] : {std::pair{10'000, 50ms}, {480, 100ms}, {100, 250ms}}) {
    HeartbeatSession session(1);
    Heartbeat heartbeat{.upload_cap = DataRate::from_kbps(cap_kbps)};
    session.stamp_heartbeat({}, heartbeat);
    ASSERT_TRUE(
        session.accept_reply(TimePoint{10ms}, {.session_id = 1, .sequence = 1, .is_registered = true, .is_fed = true}));
    session.stamp_heartbeat(TimePoint{1s}, heartbeat);
    session.stamp_heartbeat(TimePoint{2s}, heartbeat);
    EXPECT_EQ(session.get_next_send_time(), TimePoint{2s + expected_interval});
  }
}

TEST(HeartbeatSessionTest, AcceptsEachFreshReplyOnceAndRepeatsAfterARoundTrip) {
  constexpr std::uint64_t kSessionId = 5'000'000;  // Its phase is 0.
  HeartbeatSession session(kSessionId);
  Heartbeat heartbeat;
  session.stamp_heartbeat({}, heartbeat);
  HeartbeatReply reply{.session_id = 6, .sequence = 1, .is_registered = true, .heartbeat_interval = 1s};
  EXPECT_FALSE(session.accept_reply(TimePoint{40ms}, reply));
  reply.session_id = kSessionId;
  EXPECT_FALSE(HeartbeatSession(session).accept_reply(TimePoint{3s}, reply));
  EXPECT_TRUE(session.accept_reply(TimePoint{40ms}, reply));
  EXPECT_FALSE(session.accept_reply(TimePoint{40ms}, reply));
  EXPECT_EQ(session.get_next_send_time(), TimePoint{1s});

  session.stamp_heartbeat(TimePoint{1s}, heartbeat);
  EXPECT_EQ(session.get_next_send_time(), TimePoint{1080ms});
  EXPECT_TRUE(session.is_responsive(TimePoint{1200ms}));
  EXPECT_FALSE(session.is_responsive(TimePoint{1300ms}));
}

// A session that has registered at time 0, with a round trip of 8 ms and so a retry timeout of 40 ms.
class RegisteredSessionTest : public testing::Test {
 protected:
  Heartbeat send_heartbeat(TimePoint now) {
    Heartbeat heartbeat;
    session_.stamp_heartbeat(now, heartbeat);
    return heartbeat;
  }
  void answer_heartbeat(const Heartbeat& heartbeat, Duration rtt, Duration interval, Duration directory_interval = {}) {
    EXPECT_TRUE(session_.accept_reply(heartbeat.send_time + rtt, {.session_id = kPhase.count(),
                                                                  .sequence = heartbeat.sequence,
                                                                  .send_time = heartbeat.send_time,
                                                                  .is_registered = true,
                                                                  .heartbeat_interval = interval,
                                                                  .directory_interval = directory_interval}));
  }
  void register_session(Duration interval) { answer_heartbeat(send_heartbeat({}), 8ms, interval); }
  [[nodiscard]] Duration get_next_send_time() const { return session_.get_next_send_time().time_since_epoch(); }

  static constexpr Duration kPhase = 300ms;
  HeartbeatSession session_{kPhase.count()};
};

TEST_F(RegisteredSessionTest, SlowSessionBacksOffToItsOwnPhase) {
  register_session(kSlowHeartbeatInterval);
  std::array<Duration, 8> send_times{};
  for (Duration& time : send_times) time = send_heartbeat(session_.get_next_send_time()).send_time.time_since_epoch();
  EXPECT_THAT(send_times, ElementsAre(300ms, 340ms, 420ms, 580ms, 900ms, 1540ms, 2300ms, 3300ms));
}

TEST_F(RegisteredSessionTest, ReplyToAnOlderHeartbeatReleasesNoNewOne) {
  register_session(kFastHeartbeatInterval);
  const Heartbeat older_heartbeat = send_heartbeat(TimePoint{250ms});
  send_heartbeat(TimePoint{800ms});
  answer_heartbeat(older_heartbeat, 600ms, kFastHeartbeatInterval);
  EXPECT_EQ(get_next_send_time(), 1050ms);
}

TEST_F(RegisteredSessionTest, SlowSessionAsksForDirectoryPagesLessOftenBehindAQueue) {
  register_session(kSlowHeartbeatInterval);
  answer_heartbeat(send_heartbeat(TimePoint{300ms}), 8ms, kSlowHeartbeatInterval, 200ms);
  EXPECT_EQ(get_next_send_time(), 500ms);
  answer_heartbeat(send_heartbeat(TimePoint{500ms}), 100ms, kSlowHeartbeatInterval, 200ms);
  EXPECT_EQ(get_next_send_time(), 1300ms);
}

class MemberTableTest : public testing::Test {
 protected:
  static MemberRecord make_member(int index, const PublisherKey& key = sample::kPublisherKey) {
    MemberRecord member{Endpoint::from_ipv4(index, 1), DataRate::from_mbps(1)};
    sign_record(member, derive_signer(key));
    return member;
  }

  MemberTable table_{Verifier(derive_signer(sample::kPublisherKey).get_public_key())};
};

TEST_F(MemberTableTest, RejectsRecordsThatThePublisherDidNotSign) {
  table_.apply_update({}, {{1, 2}, {{0, make_member(1)}, {1, make_member(2, PublisherKey{{9}})}}});
  table_.add_provisional_member({}, make_member(3, PublisherKey{{9}}));
  EXPECT_THAT(*table_.get_members(), ElementsAre(make_member(1)));
}

TEST_F(MemberTableTest, KeepsMembersWhileANewPublisherLearnsThePool) {
  table_.apply_update({}, {{1, 2}, {{0, make_member(1)}, {1, make_member(2)}}});
  table_.apply_update(TimePoint{60s}, {{2, 1}, {{0, make_member(2)}}});
  table_.expire_provisional_members(TimePoint{61s});
  EXPECT_THAT(*table_.get_members(), ElementsAre(make_member(2), make_member(1)));
  table_.expire_provisional_members(TimePoint{64s});
  EXPECT_THAT(*table_.get_members(), ElementsAre(make_member(2)));
}

TEST_F(MemberTableTest, StaysFullWhileANewPublisherSendsOnePageASecond) {
  TimePoint now{};
  for (const std::uint64_t directory_id : {1, 2}) {
    for (std::uint8_t index = 0; index < kDirectoryBucketCount; now += 1s) {
      DirectoryUpdate update{.version = {directory_id, index}};
      for (; update.changes.size() < kMaxDirectoryChangeCount && index < kDirectoryBucketCount; ++index)
        update.changes.push_back({index, make_member(index + 1)});
      update.is_partial = index < kDirectoryBucketCount;
      table_.apply_update(now, update);
      table_.expire_provisional_members(now);
      EXPECT_THAT(*table_.get_members(), SizeIs(directory_id == 1 ? index : kDirectoryBucketCount));
    }
  }
}

class ReplicaStoreTest : public testing::Test {
 protected:
  // Its ingest ended at stream time 1 s.
  Segment segment_ = sample::seal_segment(sample::generate_media(kPartMediaSize + 1), {20, 10});
  ControlOutput output_;
  ReplicaStore store_{output_};
};

TEST_F(ReplicaStoreTest, HoldsASegmentFor30SecondsFromItsCommitAndNeverAgain) {
  EXPECT_FALSE(store_.add_part({}, segment_.parts[1]));
  EXPECT_THAT(output_.get_events<StoredEvent>(), IsEmpty());
  EXPECT_TRUE(store_.add_part({}, segment_.parts[0]));
  EXPECT_FALSE(store_.is_settled(20));
  segment_.commit.commit_delay = 2s;
  store_.add_commit(TimePoint{3s}, segment_.commit, 0s);
  store_.evict_segments(TimePoint{33s});
  EXPECT_TRUE(store_.get_window().has_all_parts(20));
  store_.evict_segments(TimePoint{34s});
  for (const PartPointer& part : segment_.parts) store_.add_part(TimePoint{35s}, part);
  EXPECT_FALSE(store_.get_window().has_all_parts(20));
  EXPECT_THAT(output_.get_events<StoredEvent>(), SizeIs(1));
  EXPECT_THAT(output_.get_events<EvictedEvent>(), SizeIs(1));
}

TEST_F(ReplicaStoreTest, KeepsALowerEpochThatWasPublishedLater) {
  store_.add_commit({}, sample::seal_segment({}, {500, 500}).commit, std::nullopt);
  store_.add_commit(TimePoint{10s}, segment_.commit, std::nullopt);
  store_.evict_segments(TimePoint{39s});
  EXPECT_EQ(store_.get_window().find_commit(500), nullptr);
  EXPECT_NE(store_.get_window().find_commit(20), nullptr);
}

TEST_F(ReplicaStoreTest, DatesALateCommitByANewerOneWithoutTheClock) {
  segment_.commit.commit_delay = 2s;
  store_.add_commit(TimePoint{25s}, sample::seal_segment({}, {40, 10, 0, StreamTime{20s}}).commit, std::nullopt);
  store_.add_commit(TimePoint{25s}, segment_.commit, std::nullopt);
  store_.evict_segments(TimePoint{38s});
  EXPECT_NE(store_.get_window().find_commit(20), nullptr);
  store_.evict_segments(TimePoint{39s});
  EXPECT_EQ(store_.get_window().find_commit(20), nullptr);
}

TEST_F(ReplicaStoreTest, DoesNotAskAgainForAnExpiredSegmentWithoutACommit) {
  for (const PartPointer& part : segment_.parts) store_.add_part({}, part);
  EXPECT_THAT(store_.find_promised_segments(TimePoint{5s}, TimePoint{7s}), SizeIs(1));
  store_.evict_segments(TimePoint{34s});
  EXPECT_TRUE(store_.get_stored_segments().is_empty());
  EXPECT_TRUE(store_.has_stored_segment(20));
}

TEST_F(ReplicaStoreTest, KeepsAnAcknowledgedSegmentFor30SecondsAfterItWasLastPending) {
  for (const PartPointer& part : segment_.parts) store_.add_part({}, part);
  store_.retain_pending_segments(TimePoint{20s}, 20);
  store_.retain_pending_segments(TimePoint{30s}, 21);
  store_.evict_segments(TimePoint{53s});
  EXPECT_TRUE(store_.get_window().has_all_parts(20));
  store_.evict_segments(TimePoint{54s});
  EXPECT_FALSE(store_.get_window().has_all_parts(20));
}

TEST_F(ReplicaStoreTest, AnnouncesTheNewestAndTheOldestPartialSegments) {
  for (SegmentNumber segment = 20; segment < 32; ++segment) {
    store_.add_part({}, sample::seal_segment(sample::generate_media(kPartMediaSize + 1), {segment, 10}).parts[0]);
  }
  std::vector<SegmentNumber> segments;
  const Holdings holdings = store_.get_window().get_holdings();
  for (const Holdings::Partial& partial : holdings.partial) segments.push_back(partial.segment);
  EXPECT_THAT(segments, ElementsAre(31, 30, 29, 28, 23, 22, 21, 20));
}

TEST_F(ReplicaStoreTest, AnnouncesThePublishedPartialSegmentsThatChangedLast) {
  SegmentWindow window;
  window.add_commit(sample::seal_segment(sample::generate_media(1), {40, 10}).commit);
  for (const SegmentNumber segment : {20, 21, 23, 27, 28, 29, 30, 31, 25, 22, 26, 24}) {
    window.add_part(sample::seal_segment(sample::generate_media(kPartMediaSize + 1), {segment, 10}).parts[0]);
  }
  std::vector<SegmentNumber> segments;
  std::ranges::transform(window.get_holdings().partial, std::back_inserter(segments), &Holdings::Partial::segment);
  EXPECT_THAT(segments, ElementsAre(31, 30, 29, 28, 26, 25, 24, 22));
}

TEST_F(ReplicaStoreTest, PromisesAnAnnouncedSegmentBehindAnyNumberOfUncommittedOnes) {
  for (SegmentNumber segment = 20; segment < 30; ++segment) {
    store_.add_part({}, sample::seal_segment(sample::generate_media(1), {segment, 10}).parts[0]);
  }
  EXPECT_EQ(store_.find_promised_segments({}, {}).back().segment, 27);
  store_.mark_announced(20);
  EXPECT_EQ(store_.find_promised_segments({}, {}).back().segment, 20);
}

TEST_F(ReplicaStoreTest, DatesALateCommitByTheStreamClock) {
  segment_.commit.commit_delay = 2s;
  store_.add_commit(TimePoint{25s}, segment_.commit, 0s);
  store_.evict_segments(TimePoint{34s});
  EXPECT_NE(store_.get_window().find_commit(20), nullptr);
  store_.evict_segments(TimePoint{35s});
  EXPECT_EQ(store_.get_window().find_commit(20), nullptr);
}

}  // namespace
}  // namespace braidcast
