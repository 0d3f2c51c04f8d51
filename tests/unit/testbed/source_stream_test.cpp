#include <gmock/gmock.h>

#include "testbed/scenario/publisher_feed.h"

namespace braidcast {
namespace {

using testing::ElementsAre;

constexpr std::array<std::int64_t, 8> kSizes{5000, 7001, 3003, 5000, 5000, 5000, 5000, 5000};

TEST(SourceStreamTest, LocatesConsecutiveBytesAtAnyOffsetAndNothingElse) {
  const SourceStream source(kSizes, {});
  for (std::int64_t offset = 4990; offset < 5010; ++offset) {
    Bytes media = source.generate_media({1, offset}, 400);
    EXPECT_THAT(source.locate_media(media), testing::Optional(testing::FieldsAre(1, offset)));
    media.erase(media.begin() + 200, media.begin() + 208);
    EXPECT_FALSE(source.locate_media(media));
  }
  EXPECT_FALSE(source.locate_media(source.generate_media({0, 40'000}, 400)));
}

TEST(SourceStreamTest, IndependentEncoderIsShiftedAndADelayedFeedIsNot) {
  for (const bool is_independent : {false, true}) {
    const SourceStream source(kSizes, {2, is_independent, {0ms, 300ms}});
    const MediaRange range = source.compute_range({source.get_encoder(1), 2500}, 2500 + 7001);
    EXPECT_EQ(range.start_time, is_independent ? 800ms : 500ms);
    EXPECT_EQ(range.get_duration(), 1500ms);
    EXPECT_EQ(source.compute_arrival_time(1, range.start_time), 800ms);
    EXPECT_FALSE(range.is_keyframe);
    EXPECT_FALSE(source.compute_range({0, 5000}, 1).is_keyframe);
    EXPECT_TRUE(source.compute_range({0, 12'001}, 1).is_keyframe);
  }
}

struct Interruption {
  Duration start_time;
  Duration end_time;
  bool is_pause = false;  // Otherwise the feed is lost.
};

// Returns the segments and the gaps that a feed yields, with times in milliseconds.
std::vector<std::string> describe_feed(const SourceStream& source, Duration start_time, Interruption interruption) {
  PublisherFeed feed(source, {.start_time = start_time, .has_exact_timers = true});
  std::vector<std::string> entries;
  Bytes media;
  while (const std::optional<Duration> time = feed.get_next_time()) {
    const bool is_interrupted = interruption.start_time <= *time && *time < interruption.end_time;
    const FeedInput input = feed.read_input(is_interrupted && interruption.is_pause ? interruption.end_time : *time,
                                            is_interrupted && !interruption.is_pause);
    if (const auto& end = input.segment_end) {
      const auto range = source.compute_range(source.locate_media(media).value_or(SourcePosition{}), std::ssize(media));
      EXPECT_LT(abs(range.get_duration() - end->duration), 1ms);
      entries.push_back(std::to_string(range.start_time / 1ms) + "-" + std::to_string(range.end_time / 1ms) +
                        (end->flags.starts_with_keyframe ? " key" : "") + (end->flags.is_end_of_stream ? " end" : ""));
      media.clear();
    }
    if (input.gap_duration > 0s) entries.push_back("gap " + std::to_string(input.gap_duration / 1ms));
    media.insert(media.end(), input.media.begin(), input.media.end());
  }
  return entries;
}

TEST(PublisherFeedTest, LostFeedEndsItsSegmentEarlyAndResumesWithAWholeOne) {
  EXPECT_THAT(describe_feed({kSizes, {.segments_per_keyframe = 2}}, 1100ms, {3400ms, 5500ms}),
              ElementsAre("2000-3000 key", "3000-3400", "gap 2600", "6000-7000 key", "7000-8000 end"));
}

TEST(PublisherFeedTest, PauseKeepsTheOpenSegmentAndThoseThatFitTheQueue) {
  EXPECT_THAT(describe_feed({kSizes, {}}, 2s, {2400ms, 6500ms, true}),
              ElementsAre("2000-3000 key", "gap 4000", "7000-8000 key end"));
  EXPECT_THAT(describe_feed({kSizes, {.queue_duration = 2s}}, 2s, {2400ms, 6500ms, true}),
              ElementsAre("2000-3000 key", "3000-4000 key", "4000-5000 key", "gap 2000", "7000-8000 key end"));
}

TEST(PublisherFeedTest, StallCutsTheOpenSegmentAndLosesNothing) {
  const SourceStream source(kSizes, {.periods = {{EncoderAction::kStall, 6400ms, 3s}}});
  EXPECT_THAT(describe_feed(source, 5s, {}),
              ElementsAre("5000-6000 key", "6000-6400 key", "6400-7000", "7000-8000 key end"));
  EXPECT_EQ(source.compute_arrival_time(0, 6380ms), 6380ms);
  EXPECT_EQ(source.compute_arrival_time(0, 6400ms), 9400ms);
}

TEST(PublisherFeedTest, RestartedEncoderResumesWithAKeyframe) {
  EXPECT_THAT(
      describe_feed({kSizes, {.segments_per_keyframe = 2, .periods = {{EncoderAction::kRestart, 4400ms, 2600ms}}}}, 4s,
                    {}),
      ElementsAre("4000-4400 key", "gap 2600", "7000-8000 key end"));
}

TEST(SourceStreamTest, LoopRepeatsItsBytesAndIsLocatedAtItsFirstIteration) {
  const SourceStream source(kSizes, {.periods = {{EncoderAction::kLoop, 3s, 4s, 600ms}}});
  const std::int64_t start_offset = source.get_segment_offset(3);
  const Bytes media = source.generate_media({0, start_offset + 100}, 5000);
  EXPECT_EQ(source.generate_media({0, start_offset + 9100}, 5000), media);
  EXPECT_NE(source.generate_media({0, start_offset + 5100}, 5000), media);
  EXPECT_THAT(source.locate_media(media), testing::Optional(testing::FieldsAre(0, start_offset + 100)));
  EXPECT_EQ(source.find_first_occurrence(source.get_segment_offset(7)), source.get_segment_offset(7));
  EXPECT_TRUE(source.overlaps_loop({6s, 7s}));
  EXPECT_FALSE(source.overlaps_loop({7s, 8s}));
}

}  // namespace
}  // namespace braidcast
