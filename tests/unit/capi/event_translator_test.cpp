#include "capi/event_translator.h"

#include <gtest/gtest.h>

#include "runtime/loop/clock.h"
#include "support/sample_segment.h"

namespace braidcast {
namespace {

TEST(EventTranslatorTest, SkipsFromASegmentThatIsReadAfterItsDeadlineUpToAKeyframe) {
  const Bytes media = sample::generate_media(100);
  EventTranslator translator;
  const auto translate_segment = [&](Duration remaining_time, bool starts_with_keyframe) {
    PlayedEvent played{.segment = sample::seal_segment(media), .deadline = read_clock() + remaining_time};
    played.segment.commit.flags.starts_with_keyframe = starts_with_keyframe;
    return translator.translate_event(QueuedSegment{played}, derive_content_secret(sample::kPublisherKey));
  };
  EXPECT_EQ(translate_segment(1h, true).flags, BRAIDCAST_FLAG_KEYFRAME);

  const BraidcastEvent late_event = translate_segment(-1ms, true);
  EXPECT_EQ(late_event.type, BRAIDCAST_EVENT_SKIPPED);
  EXPECT_EQ(late_event.segment, sample::kDescriptor.segment);
  EXPECT_EQ(late_event.media, nullptr);
  EXPECT_STREQ(late_event.message, "late");
  EXPECT_STREQ(translate_segment(1h, false).message, "no_keyframe");

  const BraidcastEvent event = translate_segment(1h, true);
  EXPECT_EQ(event.type, BRAIDCAST_EVENT_PLAYED);
  EXPECT_EQ(event.flags, BRAIDCAST_FLAG_KEYFRAME | BRAIDCAST_FLAG_DISCONTINUITY | BRAIDCAST_FLAG_GAP);
  EXPECT_EQ(event.min_gap_duration_ms, 2000);
  EXPECT_EQ(event.max_gap_duration_ms, 2000);
  EXPECT_EQ(Bytes(event.media, event.media + event.media_size), media);
}

}  // namespace
}  // namespace braidcast
