#include "media/ts/outage_detector.h"

#include "segmenter_fixture.h"

namespace braidcast {
namespace {

using testing::ElementsAre;

class OutageDetectorTest : public SegmenterTest {
 protected:
  // Sends 3 s with tables every 120 ms, and nothing from 1.2 s to `resume_time`. The video's counter has no jump.
  void send_stream(Duration resume_time, bool loses_tables) {
    for (Duration time{}; time < 3s; time += 40ms) {
      const bool is_missing = time >= 1200ms && time < resume_time;
      const bool has_tables = (time % 120ms == 0s || time % 1s == 0s) && (!is_missing || loses_tables);
      Bytes packets = has_tables ? builder.build_tables() : Bytes{};
      if (is_missing) continue;
      append_bytes(packets, builder.build_frame(time, time % 1s == 0s));
      append_bytes(packets, builder.build_pes(builder.audio_pid, time, Bytes(100)));
      detector.add_run({TimePoint{time}, packets});
      for (const PacketRun& run : detector.take_runs(TimePoint{time})) {
        send_packets(run.ingest_time.time_since_epoch(), run.packets, run.continuity);
      }
    }
  }

  OutageDetector detector;
};

TEST_F(OutageDetectorTest, OutageThatOnlyALaterPatShowsIsAGap) {
  send_stream(1280ms, true);
  EXPECT_THAT(recorder.gaps, ElementsAre(800ms));
}

TEST_F(OutageDetectorTest, OutageBeforeAPipeIsAGapAndAllBytesPass) {
  segmenter = Segmenter(InputKind::kPipe, recorder.make_handler());
  send_stream(1600ms, true);
  finish_stream();
  EXPECT_THAT(recorder.gaps, ElementsAre(400ms));
}

TEST_F(OutageDetectorTest, FramesThatTheEncoderDroppedCostNothing) {
  send_stream(1600ms, false);
  finish_stream();
  EXPECT_TRUE(recorder.gaps.empty() && recorder.damaged_indexes.empty());
}

TEST_F(OutageDetectorTest, HoldEndsWithoutAPat) {
  for (const Duration time : {0s, 1s}) detector.add_run({TimePoint{time}, builder.build_frame(time, true)});
  const TimePoint end_time = TimePoint{1s} + OutageDetector::kMaxHoldDuration;
  EXPECT_EQ(detector.take_runs(end_time - 1us).size(), 1);
  EXPECT_EQ(detector.get_hold_time(), TimePoint{1s});
  EXPECT_EQ(detector.take_runs(end_time).at(0).ingest_time, TimePoint{1s});
}

}  // namespace
}  // namespace braidcast
