// The recorder tells the iterations of a loop apart by what the publisher had been fed.
#include <gmock/gmock.h>

#include "support/sample_segment.h"
#include "testbed/check/server_recorders.h"

namespace braidcast {
namespace {

using testing::ElementsAre;

constexpr std::int64_t kSize = 5000;

// Segments 2 to 11 have the same bytes.
class PublisherRecorderTest : public testing::Test {
 protected:
  void feed_segments(int first_index, int end_index) {
    for (int index = first_index; index < end_index; ++index) log_.add_input({0, index * kSize}, kSize, true);
  }

  void publish_media(TrueTime time, std::int64_t offset, std::int64_t size = kSize, Duration arrival_time = {}) {
    SegmentDescriptor descriptor = start_segment(time);
    descriptor.ingest_time = StreamTime{arrival_time};
    const Segment segment = sample::seal_segment(source_.generate_media({0, offset}, size), descriptor);
    const PacketSelection selection{segment.parts.front().get(), 1};
    recorder_.record_sent({{}, {&selection, 1}});
    recorder_.record_event(time, PublishedEvent{segment.commit});
  }

  SegmentDescriptor start_segment(TrueTime time) {
    const SegmentDescriptor descriptor{.segment = next_number_++, .epoch = 1};
    recorder_.record_event(time, IngestStartedEvent{descriptor});
    return descriptor;
  }

  [[nodiscard]] std::vector<MediaTime> list_start_times() const {
    std::vector<MediaTime> times;
    for (const NumberedSegmentRecord& segment : recorder_.get_record().segments) {
      if (!segment.media.is_empty()) times.push_back(segment.media.start_time);
    }
    return times;
  }

 private:
  SourceStream source_{std::vector<std::int64_t>(12, kSize), {.periods = {{EncoderAction::kFiller, 2s, 10s, 20ms}}}};
  RecordCollector collector_{{.source = source_, .content_secret = derive_content_secret(sample::kPublisherKey)}};
  InputLog log_;
  PublisherRecorder recorder_{collector_, 0, log_};
  SegmentNumber next_number_ = 1;
};

TEST_F(PublisherRecorderTest, ShowsAnOmittedIteration) {
  feed_segments(0, 4);
  publish_media(3s, 2 * kSize);
  feed_segments(4, 7);
  publish_media(6s, 2 * kSize);
  EXPECT_THAT(list_start_times(), ElementsAre(3s, 6s));
}

TEST_F(PublisherRecorderTest, BacklogEndsWithTheNewestInputEvenIfThatWasNeverSent) {
  feed_segments(0, 9);
  publish_media(8s, 2 * kSize, kSize / 2);
  publish_media(8s, 2 * kSize);
  start_segment(8s);
  EXPECT_THAT(list_start_times(), ElementsAre(6500ms, 7s));
}

TEST_F(PublisherRecorderTest, ArrivalTimeLocatesABacklogThatEndsBeforeTheNewestInput) {
  feed_segments(0, 9);
  publish_media(8s, 2 * kSize, kSize, 3s);
  publish_media(8500ms, 2 * kSize, kSize, 4s);
  EXPECT_THAT(list_start_times(), ElementsAre(3s, 4s));
}

TEST_F(PublisherRecorderTest, UnpublishedEndMarkerShiftsNoEarlierSegment) {
  feed_segments(0, 12);
  publish_media(11s, 2 * kSize);
  start_segment(12s);
  EXPECT_THAT(list_start_times(), ElementsAre(11s));
}

TEST_F(PublisherRecorderTest, UniqueBytesNeedNoLog) {
  feed_segments(0, 9);
  publish_media(8s, kSize);
  publish_media(8s, 0);
  EXPECT_THAT(list_start_times(), ElementsAre(1s, 0s));
}

}  // namespace
}  // namespace braidcast
