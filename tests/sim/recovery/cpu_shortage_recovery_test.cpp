// After a CPU shortage of a viewer's host, playback resumes in bounded time, whatever the timing of the stream.
#include <fmt/format.h>

#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

constexpr int kViewerCount = 8;
constexpr Duration kPauseInterval = 200ms;

struct StreamTiming {
  int live_delay_ms = 0;
  int segment_duration_ms = 0;
  int keyframe_interval_s = 0;
};

void PrintTo(const StreamTiming& value, std::ostream* stream) {
  *stream << fmt::format("delay_{}_segment_{}_keyframe_interval_{}", value.live_delay_ms, value.segment_duration_ms,
                         value.keyframe_interval_s);
}

// Pauses each viewer `pause_count` times in a row, at its own phase of the keyframe interval. Returns the duration of
// media that a viewer skips on average.
Duration measure_skipped_duration(const StreamTiming& timing, int pause_count, Duration pause_duration) {
  std::string faults;
  for (int viewer = 0; viewer < kViewerCount; ++viewer) {
    const double start_s = 9.03 + 1.0 * timing.keyframe_interval_s * viewer / kViewerCount;
    for (int index = 0; index < pause_count; ++index) {
      faults += fmt::format(R"({{at_s = {}, action = "pause", target = "home{}", duration_s = {}}},)",
                            start_s + index * to_seconds(pause_duration + 200us), viewer, to_seconds(pause_duration));
    }
  }
  std::string viewers;
  for (int viewer = 0; viewer < kViewerCount; ++viewer)
    viewers += fmt::format(R"({{name = "home{}", count = 1, rtt_ms = 60, loss_percent = 1}},)", viewer);
  const SimulationResult result = simulate_scenario(fmt::format(R"(duration_s = 24
      stream = {{live_delay_ms = {}, segment_duration_ms = {}, keyframe_interval_s = {}}}
      seeders = [{{name = "edge", count = 6, upload_cap_mbps = 100}}]
      viewers = [{}]
      faults = [{}])",
                                                                timing.live_delay_ms, timing.segment_duration_ms,
                                                                timing.keyframe_interval_s, viewers, faults));
  Duration skipped_duration{};
  for (const NodeEvent& event : result.events) {
    if (const auto* skipped = std::get_if<SkippedEvent>(&event.event); skipped != nullptr && event.time > 9s)
      skipped_duration += skipped->duration;
  }
  return skipped_duration / kViewerCount;
}

class CpuShortageRecoveryTest : public testing::TestWithParam<StreamTiming> {};

// One pause is no saturation, so the viewer does not back off after it.
TEST_P(CpuShortageRecoveryTest, ShortShortageCostsNoMoreThanOnePause) {
  const Duration pause_loss = measure_skipped_duration(GetParam(), 1, 4 * kPauseInterval);
  const Duration loss = measure_skipped_duration(GetParam(), 4, kPauseInterval);
  EXPECT_LE(loss / 1ms, pause_loss / 1ms);
}

// After a long shortage, a host counts as recovered once it has been on time for 0.9 s on average.
TEST_P(CpuShortageRecoveryTest, LongShortageCostsAtMostOneSecondMoreThanOnePause) {
  const Duration pause_loss = measure_skipped_duration(GetParam(), 1, 20 * kPauseInterval);
  const Duration loss = measure_skipped_duration(GetParam(), 20, kPauseInterval);
  EXPECT_LE(loss / 1ms, (pause_loss + 1s) / 1ms);
}

INSTANTIATE_TEST_SUITE_P(Timings, CpuShortageRecoveryTest,
                         testing::Values(StreamTiming{500, 100, 1}, StreamTiming{800, 200, 2},
                                         StreamTiming{1000, 200, 4}, StreamTiming{1500, 500, 2},
                                         StreamTiming{2000, 1000, 1}, StreamTiming{2000, 1000, 4},
                                         StreamTiming{4000, 1000, 2}));

}  // namespace
}  // namespace braidcast
