#pragma once

#include "support/sample_segment.h"
#include "unit/viewer/viewer_fixture.h"
#include "viewer/playout.h"

namespace braidcast {

inline constexpr SegmentNumber kOldEpoch = 1'000'000;
inline constexpr SegmentNumber kNewEpoch = 2'000'000;
inline constexpr std::size_t kMediaSize = 2 * kPartMediaSize + 100;

// Source segment i is ingested from kStartTime + i s, and has position i s. The old epoch starts with source segment 0.
class PlayoutTest : public ViewerFixture {
 protected:
  explicit PlayoutTest(Duration live_delay = 4s, bool outlives_stream = false)
      : playout(live_delay, derive_content_secret(sample::kPublisherKey), fetcher, output, outlives_stream) {
    for (const SegmentNumber epoch : {kOldEpoch, kNewEpoch}) {
      fetcher.add_sender(kStartTime, make_offer(kStartTime, static_cast<int>(epoch), epoch), DataRate::from_mbps(5));
    }
    fetcher.process_timeouts(kStartTime);
    playout.add_welcome(kStartTime, {});
  }

  static SegmentDescriptor describe_segment(int source_index, SegmentNumber segment, SegmentNumber predecessor = 0) {
    return {segment,     segment / kOldEpoch * kOldEpoch,
            predecessor, StreamTime{kStartTime.time_since_epoch() + 1s * source_index},
            kOldEpoch,   1s * source_index};
  }
  static Segment seal_segment(const SegmentDescriptor& descriptor, std::uint64_t encoder = 0,
                              std::size_t size = kMediaSize) {
    return seal_media(sample::generate_media(size, 100 * encoder + descriptor.position / 1s), descriptor);
  }
  // A timeline is one run.
  static Segment seal_media(ByteView media, const SegmentDescriptor& descriptor) {
    Segment segment = sample::seal_segment(media, descriptor);
    segment.commit.run = descriptor.timeline;
    segment.commit.offset = kMediaSize * (descriptor.position / 1ms) / 1000;
    return segment;
  }
  // Runs until the segment has been ingested, and announces its commit.
  void announce_commit(const Commit& commit) {
    advance_time(commit.descriptor.ingest_time.time_since_epoch() - kStartTime.time_since_epoch() + 1s);
    playout.add_commit(now, commit);
    playout.process_timeouts(now);
    playout.add_commit(now, commit);  // The fetcher repeats it if the timeline has only just started.
  }
  void announce_segment(int source_index, SegmentNumber segment, SegmentNumber predecessor = 0) {
    announce_commit(seal_segment(describe_segment(source_index, segment, predecessor)).commit);
  }
  void deliver_segment(Segment segment) {
    segment.commit.feed.flow = flow;
    announce_commit(segment.commit);
    for (const PartPointer& part : segment.parts) playout.add_part(now, part);
  }
  void advance_time(Duration time) {
    while (playout.get_next_timeout() <= kStartTime + time) playout.process_timeouts(now = playout.get_next_timeout());
    now = std::max(now, kStartTime + time);
  }
  std::vector<SegmentNumber> list_reports_until(Duration time) {
    advance_time(time);
    std::vector<SegmentNumber> segments;
    for (const SkippedEvent& event : output.get_events<SkippedEvent>()) segments.push_back(event.segment);
    return segments;
  }
  Duration sum_reports_until(Duration time) {
    advance_time(time);
    Duration duration{};
    for (const SkippedEvent& event : output.get_events<SkippedEvent>()) duration += event.duration;
    return duration;
  }
  // Checks that the only gap contains `missing_duration`, and is at most `max_width` wide.
  void expect_one_gap(Duration missing_duration, Duration max_width) {
    const std::vector<GapEvent> gaps = output.get_events<GapEvent>();
    ASSERT_EQ(gaps.size(), 1U);
    EXPECT_LE(gaps[0].min_duration, missing_duration);
    ASSERT_GE(gaps[0].max_duration, missing_duration);
    EXPECT_LE(gaps[0].max_duration.value() - gaps[0].min_duration, max_width);
  }

  TimePoint now = kStartTime;
  std::uint32_t flow = 0;  // If not 0, all publishers receive this UDP flow.
  Playout playout;
};

}  // namespace braidcast
