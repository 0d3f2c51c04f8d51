#pragma once

#include <gmock/gmock.h>

#include "media/ts/input_loss_detector.h"
#include "media/ts/segmenter.h"
#include "segment_recorder.h"
#include "stream_builder.h"

namespace braidcast {

class SegmenterTest : public testing::Test {
 protected:
  // Repeats a test of numbered input as plain UDP, whose loss detection must leave the result unchanged.
  void TearDown() override {
    if (is_plain_udp) return;
    const SegmentRecorder actual = replay_runs(true);
    if (plain_udp_gaps) {
      EXPECT_EQ(actual.gaps, *plain_udp_gaps);
      return;
    }
    const SegmentRecorder expected = replay_runs(false);
    const auto get_fields = [](const RecordedSegment& segment) {
      return std::tie(segment.ingest_time, segment.media, segment.flags, segment.duration, segment.gap);
    };
    EXPECT_TRUE(std::ranges::equal(actual.segments, expected.segments, {}, get_fields, get_fields));
    EXPECT_EQ(actual.gaps, expected.gaps);
    EXPECT_EQ(actual.damaged_indexes, expected.damaged_indexes);
    EXPECT_EQ(actual.log, expected.log);
  }

  [[nodiscard]] SegmentRecorder replay_runs(bool is_unverified) const {
    SegmentRecorder result;
    InputLossDetector replay_detector;
    Segmenter replay_segmenter(InputKind::kNetwork, result.make_handler());
    const auto append_runs = [&](TimePoint now) {
      for (const PacketRun& run : replay_detector.take_runs(now)) {
        replay_segmenter.append_packets(run.ingest_time, run.packets, run.continuity);
      }
    };
    for (const PacketRun& run : sent_runs) {
      replay_detector.add_run({run.ingest_time, run.packets, run.continuity, is_unverified});
      append_runs(run.ingest_time);
    }
    append_runs(kNever);
    replay_segmenter.finish_stream(recorder.now);
    return result;
  }

  void advance_time(Duration time) {
    while (segmenter.get_next_timeout() <= TimePoint{time}) {
      recorder.now = segmenter.get_next_timeout();
      segmenter.process_timeouts(recorder.now);
    }
    recorder.now = TimePoint{time};
  }

  void send_packets(Duration time, ByteView packets, Continuity continuity = Continuity::kContinuous) {
    append_bytes(input, packets);
    sent_runs.push_back({TimePoint{time}, join_bytes({packets}), continuity, is_plain_udp});
    detector.add_run(sent_runs.back());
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
  std::optional<std::vector<Duration>> plain_udp_gaps;  // For input that shows a loss to plain UDP alone.
  std::vector<PacketRun> sent_runs;
  InputLossDetector detector;
  StreamBuilder builder;
  SegmentRecorder recorder;
  Segmenter segmenter{InputKind::kNetwork, recorder.make_handler()};
  Bytes input;
};

}  // namespace braidcast
