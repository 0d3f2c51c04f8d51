#include "media/sources/srt_arrival_clock.h"

#include <algorithm>
#include <utility>

#include "media/ts/packet.h"
#include "media/ts/timeline.h"

namespace braidcast {
namespace {

// No connection survives such a pause, so a higher age stems from a wrap of its 32-bit timestamps.
constexpr Duration kMaxAge = 1h;
constexpr int kInverseMaxDrift = 1000;
constexpr Ticks kMaxPcrInterval = 1s;  // A larger step is a discontinuity.

}  // namespace

Duration SrtArrivalClock::compute_age(TimePoint now, const Times& times, ByteView message) {
  const bool has_timestamp = times.message_time != 0s;
  TimePoint due_time = has_timestamp ? now - compute_timestamp_age(now, times) : min_due_time_.value_or(now);
  visit_packets(message, [&](TsPacket packet) {
    const std::optional<std::uint64_t> pcr = packet.get_pcr();
    if (!pcr || packet.get_bytes()[0] != kTsSyncByte) return;
    DatedPcr& last = last_pcrs_.try_emplace(packet.get_pid(), DatedPcr{*pcr, due_time}).first->second;
    // The backlog of a broken connection has arrived at the pace of the stream's own clock.
    if (const Ticks step = subtract_timestamps(*pcr, last.pcr); !has_timestamp && step <= kMaxPcrInterval)
      due_time = std::clamp(last.due_time + std::chrono::round<Duration>(step), due_time, now);
    last = {*pcr, due_time};
  });
  min_due_time_ = due_time;
  return now - due_time;
}

Duration SrtArrivalClock::compute_timestamp_age(TimePoint now, const Times& times) {
  const Duration delay = times.now - times.message_time;
  const Duration max_drift =
      now.time_since_epoch() / kInverseMaxDrift - std::exchange(read_time_, now).time_since_epoch() / kInverseMaxDrift;
  if (!has_timed_delivery_) {
    has_timed_delivery_ = times.message_time > times.connection_time;
    if (!*has_timed_delivery_) offset_ = delay;
  }
  if (!*has_timed_delivery_) offset_ = std::min(offset_ + max_drift, delay);
  if (abs(delay - offset_) > kMaxAge) offset_ = delay;
  return std::max<Duration>(delay - offset_, 0s);
}

}  // namespace braidcast
