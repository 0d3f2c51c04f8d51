// Publishers that receive one feed must make the same segments of it.
#include <gmock/gmock.h>

#include "common/random.h"
#include "media/ts/segmenter.h"
#include "segment_recorder.h"
#include "stream_builder.h"

namespace braidcast {
namespace {

constexpr Duration kStreamDuration = 18s;

struct KeyframePattern {
  std::string name;
  Duration min_interval;
  Duration max_interval;
  Duration agreement_delay;  // From a join or a loss to the start of the first segment that has to be the same.
};

void PrintTo(const KeyframePattern& pattern, std::ostream* stream) { *stream << pattern.name; }

// Returns one run per frame, with the tables and the audio before it.
std::vector<PacketRun> generate_feed(const KeyframePattern& pattern, Random& random) {
  constexpr Duration kFrameIntervals[] = {40ms, 20ms, 33'367us, 41'708us};
  const Duration frame_interval = kFrameIntervals[random.draw_index(std::size(kFrameIntervals))];
  const Duration wrap_time = std::chrono::floor<Duration>(Ticks{1LL << 33});
  const Duration origin = random.draw_bernoulli(0.2) ? wrap_time - 9s : random.draw_between(Duration{}, wrap_time);
  const Duration resolution = random.draw_bernoulli(0.5) ? 1ms : 1us;  // RTMP has milliseconds.
  StreamBuilder builder;
  std::vector<PacketRun> feed;
  for (Duration time{}, keyframe_time{}; time < kStreamDuration; time += frame_interval) {
    const bool is_keyframe = time >= keyframe_time;
    if (is_keyframe) keyframe_time = time + random.draw_between(pattern.min_interval, pattern.max_interval);
    const Duration timestamp = (origin + time) / resolution * resolution;
    Bytes packets = is_keyframe || feed.size() % 4 == 0 ? builder.build_tables() : Bytes{};
    if (random.draw_bernoulli(0.3)) append_bytes(packets, builder.build_pes(builder.audio_pid, timestamp, Bytes(200)));
    append_bytes(packets, builder.build_frame(timestamp, is_keyframe, 100 + random.draw_index(500)));
    feed.push_back({TimePoint{time}, packets});
  }
  return feed;
}

// Reads `feed` in pieces of random size, each up to `max_jitter` late.
std::vector<RecordedSegment> cut_feed(const std::vector<PacketRun>& feed, Duration max_jitter, Random& random,
                                      Duration target_duration = 1s) {
  SegmentRecorder recorder;
  Segmenter segmenter(InputKind::kNetwork, recorder.make_handler(), target_duration);
  for (const PacketRun& run : feed) {
    Continuity continuity = run.continuity;
    for (ByteView rest = run.packets; !rest.empty();) {
      const ByteView piece = rest.first((1 + random.draw_index(rest.size() / kTsPacketSize)) * kTsPacketSize);
      recorder.now = std::max(recorder.now, run.ingest_time + random.draw_between(Duration{}, max_jitter));
      segmenter.append_packets(recorder.now, piece, std::exchange(continuity, Continuity::kContinuous));
      rest = rest.subspan(piece.size());
    }
  }
  return recorder.segments;
}

// Checks that `actual` ends with those of `expected` that start at `start_time` or later.
void expect_same_ending(const std::vector<RecordedSegment>& actual, const std::vector<RecordedSegment>& expected,
                        TimePoint start_time) {
  std::size_t count = 1;
  for (; count <= expected.size() && expected[expected.size() - count].ingest_time >= start_time; ++count) {
    ASSERT_LE(count, actual.size());
    const RecordedSegment& left = actual[actual.size() - count];
    const RecordedSegment& right = expected[expected.size() - count];
    ASSERT_TRUE(left.media == right.media && left.flags == right.flags && left.duration == right.duration)
        << "the segment at " << to_seconds(right.ingest_time - start_time) << " s after start_time differs";
  }
  EXPECT_GT(count, 4);
}

class CutAgreementTest : public testing::TestWithParam<KeyframePattern> {};

TEST_P(CutAgreementTest, HoldsAtAnyTimingAndReturnsAfterALateJoinOrALoss) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE("seed=" + std::to_string(seed));
    Random random(seed);
    const std::vector<PacketRun> feed = generate_feed(GetParam(), random);
    const std::vector<RecordedSegment> expected = cut_feed(feed, 0ms, random);
    Duration total_duration{};
    for (const RecordedSegment& segment : expected) {
      EXPECT_LT(std::chrono::abs(segment.ingest_time - TimePoint{total_duration}), 1100us);
      EXPECT_LE(segment.duration, CutPlanner().get_max_duration() + 1ms);
      total_duration += segment.duration;
    }
    EXPECT_GT(total_duration / std::ssize(expected), 500ms);
    expect_same_ending(cut_feed(feed, 140ms, random), expected, TimePoint{});

    const auto index = static_cast<std::ptrdiff_t>(1 + random.draw_index(feed.size() / 4));
    std::vector<PacketRun> late_feed(feed.begin() + index, feed.end());
    late_feed[0].packets.erase(late_feed[0].packets.begin(), late_feed[0].packets.begin() + kTsPacketSize);
    expect_same_ending(cut_feed(late_feed, 140ms, random), expected,
                       feed[index].ingest_time + GetParam().agreement_delay);

    // After an outage, the stream resumes only at a keyframe.
    const bool is_outage = GetParam().max_interval < GetParam().agreement_delay && random.draw_bernoulli(0.5);
    std::vector<PacketRun> lossy_feed = feed;
    const auto lost_count = static_cast<std::ptrdiff_t>(random.draw_index(is_outage ? 40 : 3));
    lossy_feed.erase(lossy_feed.begin() + index, lossy_feed.begin() + index + lost_count);
    Bytes& damaged_frame = lossy_feed[index - 1].packets;
    damaged_frame.erase(damaged_frame.end() - kTsPacketSize, damaged_frame.end());
    if (is_outage && random.draw_bernoulli(0.5)) lossy_feed[index].continuity = Continuity::kBroken;
    expect_same_ending(cut_feed(lossy_feed, 140ms, random), expected,
                       lossy_feed[index].ingest_time + GetParam().agreement_delay);
  }
}

TEST_P(CutAgreementTest, ShortSegmentsKeepTheirTargetAndAgreeAfterALateJoin) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE("seed=" + std::to_string(seed));
    Random random(seed);
    const Duration target_duration = random.draw_between(Duration{100ms}, Duration{600ms});
    const std::vector<PacketRun> feed = generate_feed(GetParam(), random);
    const std::vector<RecordedSegment> expected = cut_feed(feed, 0ms, random, target_duration);
    for (const RecordedSegment& segment : expected) EXPECT_LE(segment.duration, target_duration * 11 / 10 + 1ms);
    EXPECT_GT(kStreamDuration / std::ssize(expected), target_duration / 2);
    const auto index = static_cast<std::ptrdiff_t>(1 + random.draw_index(feed.size() / 4));
    expect_same_ending(cut_feed({feed.begin() + index, feed.end()}, 140ms, random, target_duration), expected,
                       feed[index].ingest_time + GetParam().agreement_delay);
  }
}

const KeyframePattern kPatterns[] = {
    {"every_frame", 0ms, 0ms, 1500ms},
    {"200_ms", 200ms, 200ms, 1500ms},
    {"300_ms", 300ms, 300ms, 2s},
    {"500_ms", 500ms, 500ms, 2s},
    {"1_s", 1s, 1s, 2200ms},
    {"2_s", 2s, 2s, 4200ms},
    {"irregular_short", 0ms, 700ms, 2s},
    {"irregular", 100ms, 3s, 6s},
    {"10_s", 10s, 10s, 5700ms},
    {"none", 1h, 1h, 5700ms},
};

INSTANTIATE_TEST_SUITE_P(Keyframes, CutAgreementTest, testing::ValuesIn(kPatterns));

}  // namespace
}  // namespace braidcast
