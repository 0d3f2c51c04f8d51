#include "media/ts/backlog_probe.h"

namespace braidcast {
namespace {

// A writer has caught up once it takes longer than kGainTimeout to gain kMinGain on real time.
constexpr Duration kMinGain = 50ms;
constexpr Duration kGainTimeout = 500ms;
// A writer that is still gaining at one of these limits reads from a file.
constexpr Duration kMaxBacklogDuration = 60s;
constexpr std::size_t kMaxBacklogSize = 128 << 20;
constexpr Duration kMaxProbeDuration = 10s;
// The probed media waits, so a writer below this multiple of real time is probed only briefly.
constexpr int kMinCatchUpSpeed = 4;
constexpr Duration kMaxSlowProbeDuration = 1s;

Duration compute_gain(MediaClockReading earlier, MediaClockReading later) {
  return (later.position - earlier.position) - (later.time - earlier.time);
}

}  // namespace

bool CatchUpDetector::has_caught_up(MediaClockReading reading) {
  if (compute_gain(best_reading_, reading) >= kMinGain) best_reading_ = reading;
  return reading.time - best_reading_.time >= kGainTimeout;
}

bool BacklogProbe::has_writer_continued() const {
  return last_reading_.time - detector_.get_best_reading().time > kGainTimeout / 5;
}

bool BacklogProbe::append_packets(TimePoint now, ByteView packets) {
  append_bytes(packets_, packets);
  visit_packets(packets, [&](TsPacket packet) {
    if (const std::optional<ClockSample> clock = parser_.read_packet(packet).clock)
      last_reading_ = {now, clock->position};
  });
  const MediaClockReading reading{now, last_reading_.position};
  if (compute_gain(live_edge_, reading) > 0s || packets_.empty()) live_edge_ = reading;
  is_live_ = detector_.has_caught_up(reading);
  const Duration duration = now - start_time_;
  const bool is_slow = !needs_live_edge_ && reading.position < kMinCatchUpSpeed * duration;
  return is_live_ || reading.position > kMaxBacklogDuration || packets_.size() > kMaxBacklogSize ||
         duration > (is_slow ? kMaxSlowProbeDuration : kMaxProbeDuration);
}

}  // namespace braidcast
