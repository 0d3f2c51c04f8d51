#include "seeder/stream_clock.h"

#include <algorithm>

namespace braidcast {
namespace {

// Several heartbeats and commits arrive within this time, so older evidence may precede a step of a clock.
constexpr Duration kEvidenceLifetime = 5s;

}  // namespace

void StreamClockBound::add_reading(TimePoint now, TimePoint request_time, const ClockReading& reading) {
  if (reading.epoch < epoch_) return;
  receive_time_ = now;
  const Duration offset = reading.time.time_since_epoch() - request_time.time_since_epoch();
  const Duration min_offset = reading.time.time_since_epoch() - now.time_since_epoch();
  if (get_offset(now, reading.epoch) >= min_offset && get_offset(request_time, reading.epoch) < offset) return;
  epoch_ = reading.epoch;
  offset_ = offset;
  reading_time_ = request_time;
}

std::optional<Duration> StreamClockBound::get_offset(TimePoint time, SegmentNumber epoch) const {
  if (epoch != epoch_ || epoch == 0) return std::nullopt;
  return offset_ + scale_duration(time - reading_time_, kMaxDrift);
}

void ServedClock::add_commit(TimePoint now, const Commit& commit) {
  if (commit.descriptor.segment <= newest_.segment) return;
  const Duration offset = commit.descriptor.ingest_time.time_since_epoch() + commit.ingest_duration +
                          commit.commit_delay - now.time_since_epoch();
  if (commit.descriptor.epoch != newest_.epoch || offset > min_offset_ || now - min_offset_time_ > kEvidenceLifetime) {
    min_offset_ = offset;
    min_offset_time_ = now;
  }
  newest_ = commit.descriptor;
}

std::optional<Duration> ServedClock::select_offset(TimePoint now, SegmentNumber epoch,
                                                   const StreamClockBound& publisher,
                                                   const ClockEstimator& peers) const {
  std::optional<Duration> max_offset = publisher.get_offset(now, epoch);
  if (epoch == 0 || (max_offset && now - publisher.get_receive_time() < kEvidenceLifetime)) return max_offset;
  if (newest_.epoch != epoch) return max_offset ? max_offset : peers.get_offset(now, epoch);
  const Duration min_offset = min_offset_ - scale_duration(now - min_offset_time_, StreamClockBound::kMaxDrift);
  if (!max_offset || *max_offset < min_offset) max_offset = peers.get_offset(now, epoch);
  if (!max_offset) return std::nullopt;
  return std::max(min_offset, std::min(*max_offset, peers.get_min_offset(now, epoch).value_or(*max_offset)));
}

}  // namespace braidcast
