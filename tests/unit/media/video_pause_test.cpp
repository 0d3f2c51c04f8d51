// The media time of a video pause with continuing audio must be counted exactly once.
#include <gmock/gmock.h>

#include "media/ts/segmenter.h"
#include "segment_recorder.h"
#include "stream_builder.h"

namespace braidcast {
namespace {

constexpr Duration kFrameInterval = 40ms;

enum class PcrMode : std::uint8_t { kNone, kEveryFrame, kEverySecondFrame, kContinuous };

Bytes build_pcr_packet(std::uint16_t pid, Duration timestamp) {
  Bytes packet(kTsPacketSize);
  ts_init(packet.data());
  ts_set_pid(packet.data(), pid);
  ts_set_adaptation(packet.data(), kTsPacketSize - TS_HEADER_SIZE - 1);
  tsaf_set_pcr(packet.data(), std::chrono::round<Ticks>(timestamp).count());
  return packet;
}

// Has `cycle_count` pauses, with 4 s of video before the first and 4 s more after the last cycle.
struct PausingFeed {
  Duration pause_duration = 5520ms;
  Duration motion_duration = 3s;  // After each pause.
  int cycle_count = 3;
  int delayed_frame_count = 0;  // The encoder emits a frame only when this many later ones have been captured.
  Duration origin = 100s;
  PcrMode pcr_mode = PcrMode::kNone;
  Duration mux_delay{};  // The timestamps minus the PCR.

  [[nodiscard]] Duration get_duration() const { return 8s + cycle_count * (pause_duration + motion_duration); }
  [[nodiscard]] Duration get_video_duration() const { return get_duration() - delayed_frame_count * kFrameInterval; }

  [[nodiscard]] std::vector<PacketRun> generate_runs() const {
    StreamBuilder builder;
    builder.pcr_pid = builder.video_pid;
    std::vector<PacketRun> runs;
    std::vector<Duration> capture_times;
    for (Duration time{}; time < get_duration(); time += kFrameInterval) {
      const bool is_paused =
          time >= 4s && time < get_duration() - 4s && (time - 4s) % (pause_duration + motion_duration) < pause_duration;
      if (!is_paused) capture_times.push_back(time);
      const std::ptrdiff_t index = std::ssize(capture_times) - 1 - delayed_frame_count;
      if (index < 0) continue;
      Bytes packets = builder.build_tables();
      if (pcr_mode == PcrMode::kContinuous) {
        append_bytes(packets, build_pcr_packet(builder.pcr_pid, origin - mux_delay + time));
      } else if (!is_paused && pcr_mode != PcrMode::kNone && (pcr_mode == PcrMode::kEveryFrame || index % 2 == 1)) {
        append_bytes(packets, build_pcr_packet(builder.pcr_pid, origin - mux_delay + capture_times[index]));
      }
      if (!is_paused) append_bytes(packets, builder.build_frame(origin + capture_times[index], index % 25 == 0));
      if (time % 320ms == 0s) append_bytes(packets, builder.build_pes(builder.audio_pid, origin + time, Bytes(200)));
      runs.push_back({TimePoint{time}, packets});
    }
    return runs;
  }
};

// The output of one encoder process. Its audio continues after `video_duration`.
struct Clip {
  Duration start_time{};
  Duration duration = 12s;
  Duration video_duration = duration;
  Duration frame_interval = kFrameInterval;
  Duration origin = 100s;

  void append_runs(std::vector<PacketRun>& runs) const {
    StreamBuilder builder;
    for (Duration time{}; time < duration; time += kFrameInterval) {
      Bytes packets = builder.build_tables();
      if (time < video_duration && time % frame_interval == 0s) {
        append_bytes(packets, builder.build_frame(origin + time, time % 1s == 0s));
      }
      append_bytes(packets, builder.build_pes(builder.audio_pid, origin + time, Bytes(200)));
      runs.push_back({TimePoint{start_time + time}, packets});
    }
  }
};

SegmentRecorder cut_runs(const std::vector<PacketRun>& runs, Duration target_duration = kDefaultSegmentDuration) {
  SegmentRecorder recorder;
  Segmenter segmenter(InputKind::kNetwork, recorder.make_handler(), target_duration);
  for (const PacketRun& run : runs) segmenter.append_packets(run.ingest_time, run.packets, run.continuity);
  segmenter.finish_stream(runs.back().ingest_time);
  return recorder;
}

// Includes the gaps.
double sum_seconds(const SegmentRecorder& recorder) {
  Duration total_duration{};
  for (const RecordedSegment& segment : recorder.segments) total_duration += segment.gap + segment.duration;
  return to_seconds(total_duration);
}

// Returns how far the pacing clock has gained on the ingest times between the first and the last frame.
Duration measure_pacing_drift(const std::vector<PacketRun>& runs) {
  StreamParser parser;
  std::vector<TimePoint> origins;
  for (const PacketRun& run : runs) {
    visit_packets(run.packets, [&](TsPacket packet) {
      const PacketAnalysis analysis = parser.read_packet(packet);
      if (analysis.clock && analysis.frame) origins.push_back(run.ingest_time - analysis.clock->position);
    });
  }
  return origins.at(0) - origins.back();
}

// Returns the run after the erased ones.
PacketRun& erase_runs(std::vector<PacketRun>& runs, Duration start_time, Duration end_time) {
  const auto find_run = [&](Duration time) {
    return std::ranges::lower_bound(runs, TimePoint{time}, {}, &PacketRun::ingest_time);
  };
  return *runs.erase(find_run(start_time), find_run(end_time));
}

// The input begins during a still picture, which lasts for `pause_duration`.
TEST(VideoPauseTest, SegmentsBeforeTheFirstFrameHaveTheDurationOfTheirAudio) {
  for (const Duration target_duration : {100ms, 250ms, 1000ms}) {
    for (const Duration pause_duration : {400ms, 1600ms, 6000ms}) {
      for (const bool has_loss : {false, true}) {
        if (has_loss && pause_duration < 2s) continue;
        StreamBuilder builder;
        std::vector<PacketRun> runs;
        for (Duration time{}; time < 10s; time += kFrameInterval) {
          Bytes packets = builder.build_tables();
          if (time >= pause_duration)
            append_bytes(packets, builder.build_frame(100s + time, (time - pause_duration) % 1s == 0s));
          append_bytes(packets, builder.build_pes(builder.audio_pid, 100s + time, Bytes(200)));
          runs.push_back({TimePoint{time}, packets});
        }
        if (has_loss) erase_runs(runs, 400ms, 880ms).continuity = Continuity::kAfterLoss;
        const SegmentRecorder recorder = cut_runs(runs, target_duration);
        for (std::size_t index = 0; index + 1 < recorder.segments.size(); ++index) {
          const RecordedSegment& segment = recorder.segments[index];
          const RecordedSegment& next = recorder.segments[index + 1];
          // Up to 500 ms of audio before the first picture are the usual skew of a multiplex.
          const Duration tolerance = pause_duration < 500ms ? pause_duration : 2 * kFrameInterval;
          EXPECT_LE(abs(segment.duration + next.gap - (next.ingest_time - segment.ingest_time)), tolerance)
              << "target_duration=" << target_duration / 1ms << " pause_duration=" << pause_duration / 1ms
              << " has_loss=" << has_loss << " index=" << index;
        }
      }
    }
  }
}

TEST(VideoPauseTest, CountsEachPauseOnceAtAnyFrameDelay) {
  const Duration wrap_time = std::chrono::floor<std::chrono::seconds>(Ticks{1LL << 33});
  for (const int delayed_frame_count : {0, 1, 2, 13, 60}) {
    for (const Duration pause_duration : {1520ms, 2400ms, 3000ms, 5520ms, 30'000ms}) {
      for (const Duration motion_duration : {200ms, 1480ms, 15'000ms}) {
        SCOPED_TRACE(testing::Message() << "delayed_frame_count=" << delayed_frame_count
                                        << " pause_duration=" << to_seconds(pause_duration)
                                        << " motion_duration=" << to_seconds(motion_duration));
        const PausingFeed feed{pause_duration, motion_duration, 3, delayed_frame_count, wrap_time - 6s};
        const SegmentRecorder recorder = cut_runs(feed.generate_runs());
        EXPECT_NEAR(sum_seconds(recorder), to_seconds(feed.get_video_duration()), 0.001);
        EXPECT_THAT(recorder.format_flags(), testing::MatchesRegex("[K-]+"));
      }
    }
  }
}

TEST(VideoPauseTest, PacingClockCountsEachPauseOnce) {
  using enum PcrMode;
  for (const PcrMode pcr_mode : {kNone, kEveryFrame, kEverySecondFrame, kContinuous}) {
    for (const int delayed_frame_count : {0, 1, 2, 60}) {
      for (const Duration pause_duration : {3000ms, 5520ms, 30'000ms}) {
        for (const auto& [join_time, mux_delay] : {std::pair(0ms, 700ms), {4200ms, 700ms}, {0ms, 400ms}, {0ms, 0ms}}) {
          const PausingFeed feed{.pause_duration = pause_duration,
                                 .cycle_count = 10,
                                 .delayed_frame_count = delayed_frame_count,
                                 .pcr_mode = pcr_mode,
                                 .mux_delay = mux_delay};
          std::vector<PacketRun> runs = feed.generate_runs();
          erase_runs(runs, 0s, join_time);
          EXPECT_NEAR(to_seconds(measure_pacing_drift(runs)), 0, 0.5)
              << "pcr_mode=" << static_cast<int>(pcr_mode) << " delayed_frame_count=" << delayed_frame_count
              << " pause_duration=" << to_seconds(pause_duration) << " join_time=" << to_seconds(join_time)
              << " mux_delay=" << to_seconds(mux_delay);
        }
      }
    }
  }
}

TEST(VideoPauseTest, DoesNotReportTheDelayedTimestampStepAsMissingFrames) {
  const SegmentRecorder recorder = cut_runs(PausingFeed{.delayed_frame_count = 60}.generate_runs());
  EXPECT_THAT(recorder.log, testing::Not(testing::HasSubstr("s of frames")));
}

TEST(VideoPauseTest, PublisherThatJoinsDuringAPauseMakesTheSameSegments) {
  for (const int delayed_frame_count : {0, 2, 13}) {
    for (const Duration pause_duration : {8s, 30s}) {
      const PausingFeed feed{.pause_duration = pause_duration, .delayed_frame_count = delayed_frame_count};
      std::vector<PacketRun> runs = feed.generate_runs();
      const SegmentRecorder primary = cut_runs(runs);
      erase_runs(runs, 0s, 5s);
      const SegmentRecorder standby = cut_runs(runs);
      const TimePoint return_time{4s + pause_duration};
      auto actual = standby.segments.rbegin();
      for (auto expected = primary.segments.rbegin(); expected->ingest_time >= return_time; ++expected, ++actual) {
        ASSERT_TRUE(actual->media == expected->media && actual->flags == expected->flags);
        // The standby has not seen the offset between video and audio before the first pause.
        const double tolerance_s = expected->ingest_time < return_time + 1s ? 0.6 : 0;
        EXPECT_NEAR(to_seconds(actual->duration), to_seconds(expected->duration), tolerance_s);
      }
    }
  }
}

TEST(VideoPauseTest, CountsAnOutageAroundAPauseOnce) {
  for (const int delayed_frame_count : {0, 2, 13}) {
    for (const Duration outage_duration : {400ms, 3000ms}) {
      for (Duration start_time = 3s; start_time < 15s; start_time += 200ms) {
        const PausingFeed feed{.pause_duration = 9s, .cycle_count = 1, .delayed_frame_count = delayed_frame_count};
        std::vector<PacketRun> runs = feed.generate_runs();
        erase_runs(runs, start_time, start_time + outage_duration).continuity = Continuity::kAfterLoss;
        EXPECT_NEAR(sum_seconds(cut_runs(runs)), to_seconds(feed.get_video_duration()),
                    0.1 + to_seconds(delayed_frame_count * kFrameInterval))
            << "delayed_frame_count=" << delayed_frame_count << " start_time=" << to_seconds(start_time)
            << " outage_duration=" << to_seconds(outage_duration);
      }
    }
  }
}

TEST(VideoPauseTest, OutageDuringAPauseIncludesTheOffsetOfTheAudio) {
  const PausingFeed feed{.pause_duration = 9s, .cycle_count = 1};
  std::vector<PacketRun> runs = feed.generate_runs();
  erase_runs(runs, 7s, 10s).continuity = Continuity::kAfterLoss;
  EXPECT_NEAR(to_seconds(feed.get_video_duration()) - sum_seconds(cut_runs(runs)), 0, 0.001);
}

TEST(VideoPauseTest, JoinBeforeADelayedKeyframeCountsThatPauseOnce) {
  const PausingFeed feed{.pause_duration = 9s, .cycle_count = 1, .delayed_frame_count = 25};
  std::vector<PacketRun> runs = feed.generate_runs();
  erase_runs(runs, 0s, 5s);
  const double expected_duration_s = sum_seconds(cut_runs(runs));
  StreamBuilder builder;
  builder.counters[builder.video_pid] = (76 * 4 - 1) % 16;  // Frame 76 follows, and each frame has 4 packets.
  Bytes keyframe = builder.build_frame(feed.origin + 3s, true, 100);
  tsaf_set_randomaccess(keyframe.data());
  runs.at(8s / kFrameInterval).packets = keyframe;
  EXPECT_NEAR(sum_seconds(cut_runs(runs)) - expected_duration_s, 0, 0.1);
}

TEST(VideoPauseTest, EachSegmentOfAPauseHasTheDurationOfItsOwnMedia) {
  for (Duration video_duration = 3s; video_duration < 4s; video_duration += kFrameInterval) {
    std::vector<PacketRun> runs;
    Clip{.video_duration = video_duration}.append_runs(runs);
    const std::vector<RecordedSegment> segments = cut_runs(runs).segments;
    for (std::size_t index = 1; index < segments.size(); ++index) {
      const RecordedSegment& segment = segments[index - 1];
      EXPECT_LE(abs(segments[index].ingest_time - segment.ingest_time - segment.duration), 100ms)
          << "video_duration_ms=" << video_duration / 1ms << " index=" << index;
    }
  }
}

// The video never pauses, but each burst of the other stream looks like a pause.
TEST(VideoPauseTest, AudioBurstsDoNotLengthenTheMediaTime) {
  StreamBuilder builder;
  std::vector<PacketRun> runs;
  for (Duration time{}; time < 30s; time += 1s) {
    Bytes packets = builder.build_second(100s + time, true);
    if (time % 3s == 0s) {
      for (Duration offset{}; offset < 3s; offset += 200ms)
        append_bytes(packets, builder.build_pes(builder.audio_pid, 97s + time + offset, Bytes(200)));
    }
    runs.push_back({TimePoint{time}, packets});
  }
  EXPECT_NEAR(sum_seconds(cut_runs(runs)), 30, 0.001);
}

TEST(VideoPauseTest, EncoderRestartDuringAPauseDoesNotShortenLaterPauses) {
  for (const Duration join_time : {0s, 5s}) {
    std::vector<PacketRun> runs = PausingFeed{.origin = 1h}.generate_runs();
    runs.resize(9s / kFrameInterval);
    erase_runs(runs, 0s, join_time);
    const double first_duration_s = sum_seconds(cut_runs(runs));
    const PausingFeed feed{.cycle_count = 10};
    for (const PacketRun& run : feed.generate_runs()) runs.push_back({run.ingest_time + 9s, run.packets});
    EXPECT_NEAR(sum_seconds(cut_runs(runs)), first_duration_s + to_seconds(feed.get_video_duration()), 0.4);
  }
}

TEST(VideoPauseTest, RestartedTimestampsDoNotShortenASlideShow) {
  for (const Duration origin : {99'800ms, 100'000ms, 104'000ms}) {
    std::vector<PacketRun> runs;
    Clip{.duration = 40s, .video_duration = kFrameInterval}.append_runs(runs);
    Clip{.start_time = 40s, .duration = 50s, .frame_interval = 2s, .origin = origin}.append_runs(runs);
    EXPECT_NEAR(sum_seconds(cut_runs(runs)), 90, 0.1) << "origin=" << to_seconds(origin);
    EXPECT_NEAR(to_seconds(measure_pacing_drift(runs)), 0, 0.1) << "origin=" << to_seconds(origin);
  }
}

TEST(VideoPauseTest, ForwardTimestampJumpAtTheEndOfAPauseIsNotCounted) {
  for (const Duration jump : {1200ms, 1900ms, 7000ms}) {
    std::vector<PacketRun> runs;
    Clip{.duration = 9s, .video_duration = 4s}.append_runs(runs);
    Clip{.start_time = 9s, .origin = 109s + jump}.append_runs(runs);
    EXPECT_NEAR(sum_seconds(cut_runs(runs)), 21, 0.1);
  }
}

// One source jumps by 800 ms. The other holds a picture for that long, while the delay of its path falls by as much.
TEST(VideoPauseTest, TimestampJumpOfUnderASecondEqualsAPauseOnAPathThatCatchesUp) {
  constexpr Duration kStep = 800ms;
  std::vector<PacketRun> jump_runs;
  Clip{.duration = 9s, .video_duration = 4s}.append_runs(jump_runs);
  std::vector<PacketRun> pause_runs = jump_runs;
  Clip{.start_time = 9s, .origin = 109s + kStep}.append_runs(jump_runs);
  for (PacketRun& run : jump_runs) run.ingest_time += kStep;
  for (PacketRun& run : pause_runs) run.ingest_time += kStep;
  Clip{.start_time = 9s + kStep, .origin = 109s + kStep}.append_runs(pause_runs);
  EXPECT_TRUE(std::ranges::equal(jump_runs, pause_runs, [](const PacketRun& left, const PacketRun& right) {
    return left.ingest_time == right.ingest_time && left.packets == right.packets;
  }));
  EXPECT_NEAR(sum_seconds(cut_runs(pause_runs)), 21.8, 0.1);
}

// ffmpeg's muxer emits the queued video once the audio is `max_interleave_delta` ahead of it.
TEST(VideoPauseTest, JoinBeforeFramesThatAreFlushedDuringAPauseCountsThatPauseOnce) {
  StreamBuilder builder;
  std::vector<PacketRun> runs;
  for (Duration time = 5s; time < 30s; time += kFrameInterval) {
    Bytes packets = builder.build_tables();
    if (time >= 11'600ms && time < 12s) append_bytes(packets, builder.build_frame(time - 8s, false));
    if (time >= 22s) append_bytes(packets, builder.build_frame(time, time % 1s == 0s));
    append_bytes(packets, builder.build_pes(builder.audio_pid, time, Bytes(200)));
    runs.push_back({TimePoint{time}, packets});
  }
  EXPECT_NEAR(sum_seconds(cut_runs(runs)), 25, 0.1);
}

TEST(VideoPauseTest, GapEarlyInAPauseExcludesTheAudioBeforeIt) {
  std::vector<PacketRun> runs;
  Clip{.video_duration = 3s}.append_runs(runs);
  erase_runs(runs, 4s, 6s).continuity = Continuity::kAfterLoss;
  const SegmentRecorder recorder = cut_runs(runs);
  ASSERT_EQ(recorder.gaps.size(), 1);
  const RecordedSegment segment = std::ranges::max(recorder.segments, {}, &RecordedSegment::gap);
  const Duration missing_duration = segment.ingest_time - TimePoint{4s};
  EXPECT_NEAR(to_seconds(segment.gap - missing_duration), 0, 0.1);
}

TEST(VideoPauseTest, EncoderRestartDuringAPauseIsReported) {
  const auto collect_gaps = [](Duration video_duration) {
    std::vector<PacketRun> runs;
    Clip{.duration = 9s, .video_duration = video_duration}.append_runs(runs);
    Clip{.start_time = 16s}.append_runs(runs);
    return cut_runs(runs).gaps;
  };
  EXPECT_THAT(collect_gaps(9s), testing::ElementsAre(7s));
  EXPECT_THAT(collect_gaps(4s), testing::ElementsAre(7s));
}

// Like ffmpeg, the encoder puts 320 ms of audio in each PES packet, and only the remaining 80 ms in the last.
TEST(VideoPauseTest, EncoderRestartAfterAShortAudioPesPacketIsReportedExactly) {
  std::vector<PacketRun> runs;
  StreamBuilder builder;
  for (Duration time{}; time < 9040ms; time += kFrameInterval) {
    Bytes packets = builder.build_tables();
    if (time < 4s) append_bytes(packets, builder.build_frame(100s + time, time % 1s == 0s));
    if (time % 320ms == 0s)
      append_bytes(packets, builder.build_pes(builder.audio_pid, 100s + time, Bytes(time == 8960ms ? 800 : 3200)));
    if (time <= 8960ms) runs.push_back({TimePoint{time}, packets});
  }
  Clip{.start_time = 16'040ms}.append_runs(runs);
  EXPECT_THAT(cut_runs(runs).gaps, testing::ElementsAre(7s));
}

TEST(VideoPauseTest, EncoderRestartThatBeginsWithAudioIsReported) {
  std::vector<PacketRun> runs;
  Clip{.duration = 9s}.append_runs(runs);
  StreamBuilder builder;
  runs.push_back({TimePoint{16s}, builder.build_pes(builder.audio_pid, 99'960ms, Bytes(200))});
  Clip{.start_time = 16'040ms}.append_runs(runs);
  const std::vector<Duration> gaps = cut_runs(runs).gaps;
  ASSERT_EQ(gaps.size(), 1);
  EXPECT_NEAR(to_seconds(gaps[0]), 7, 0.1);
}

TEST(VideoPauseTest, EncoderRestartAfterAudioThatWasAheadIsReported) {
  std::vector<PacketRun> runs;
  Clip{.duration = 9s}.append_runs(runs);
  append_bytes(runs.back().packets, StreamBuilder().build_pes(StreamBuilder().audio_pid, 109s, Bytes(200)));
  runs.push_back({TimePoint{16s}, StreamBuilder().build_tables()});
  Clip{.start_time = 16s}.append_runs(runs);
  EXPECT_THAT(cut_runs(runs).gaps, testing::ElementsAre(7s));
}

}  // namespace
}  // namespace braidcast
