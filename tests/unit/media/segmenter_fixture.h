#pragma once

#include <gmock/gmock.h>

#include "media/ts/input_loss_detector.h"
#include "media/ts/segmenter.h"
#include "segment_recorder.h"
#include "stream_builder.h"

namespace braidcast {

class SegmenterTest : public testing::Test {
 protected:
  void advance_time(Duration time) {
    while (segmenter.get_next_timeout() <= TimePoint{time}) {
      recorder.now = segmenter.get_next_timeout();
      segmenter.process_timeouts(recorder.now);
    }
    recorder.now = TimePoint{time};
  }

  void send_packets(Duration time, ByteView packets, Continuity continuity = Continuity::kContinuous) {
    append_bytes(input, packets);
    detector.add_run({TimePoint{time}, join_bytes({packets}), continuity, is_plain_udp});
    forward_runs(TimePoint{time});
  }

  void forward_runs(TimePoint now) {
    for (const PacketRun& run : detector.take_runs(now)) {
      advance_time(run.ingest_time.time_since_epoch());
      segmenter.append_packets(recorder.now, run.packets, run.continuity);
    }
  }

  // Sends frames in real time from `start_time`, each keyframe after the tables.
  void send_frames(Duration start_time, int frame_count, int group_size, Duration interval = 40ms) {
    for (int index = 0; index < frame_count; ++index) {
      const Duration time = start_time + index * interval;
      if (index % group_size == 0) send_packets(time, builder.build_tables());
      send_packets(time, builder.build_frame(time, index % group_size == 0));
    }
  }

  void end_input() {
    forward_runs(kNever);
    segmenter.finish_stream(recorder.now);
  }

  void finish_stream() {
    end_input();
    EXPECT_TRUE(recorder.join_media() == input);
  }

  bool is_plain_udp = false;
  InputLossDetector detector;
  StreamBuilder builder;
  SegmentRecorder recorder;
  Segmenter segmenter{InputKind::kNetwork, recorder.make_handler()};
  Bytes input;
};

}  // namespace braidcast
