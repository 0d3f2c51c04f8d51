#include "media/ts/pacer.h"

#include <utility>

#include "common/error.h"

namespace braidcast {
namespace {

// Several seconds at the highest bitrate that fits in segments.
constexpr std::size_t kMaxSizeWithoutClock = 32 << 20;

}  // namespace

void Pacer::append_packets(TimePoint now, ByteView packets) {
  if (packets.empty()) return;
  runs_.push_back({get_arrival_time(now), {}});
  // Tables directly before a clock sample wait with it, because they may be the first bytes of its segment.
  Bytes tables;
  visit_packets(packets, [&](TsPacket packet) {
    if (const std::optional<ClockSample> clock = parser_.read_packet(packet).clock) {
      if (runs_.back().packets.empty()) runs_.pop_back();
      runs_.push_back({compute_due_time(now, *clock), {}});
      size_since_clock_ = 0;
    }
    append_bytes(tables, packet.get_bytes());
    if (packet.get_pid() >= kFirstElementaryPid && packet.get_pid() != parser_.get_tables().get_program().pmt_pid) {
      append_bytes(runs_.back().packets, tables);
      tables.clear();
    }
    size_since_clock_ += kTsPacketSize;
  });
  append_bytes(runs_.back().packets, tables);
  if (size_since_clock_ > kMaxSizeWithoutClock) {
    throw UserError("input has no PAT, PMT or timestamps in {} bytes, so it cannot be paced", size_since_clock_);
  }
}

std::optional<PacketRun> Pacer::take_due_run(TimePoint now) {
  if (get_next_timeout() > now) return std::nullopt;
  PacketRun run{runs_.front().due_time, std::move(runs_.front().packets)};
  runs_.pop_front();
  return run;
}

void Pacer::begin_backlog(TimePoint now, std::optional<MediaClockReading> live_edge) {
  if (!origin_ && !live_edge) return;
  backlog_.emplace(MediaClockReading{now, last_reading_.position});
  has_new_origin_ = live_edge.has_value();
  if (!live_edge) return;
  last_reading_.time = live_edge->time - live_edge->position;
  live_edge_position_ = live_edge->position;
}

void Pacer::resume_at(TimePoint now) {
  const Duration delay = now - std::min(get_next_timeout(), now);
  for (Run& run : runs_) run.due_time += delay;
  last_reading_.time = runs_.empty() ? now : runs_.back().due_time;
  if (origin_) origin_ = last_reading_.time - last_reading_.position + (is_pipe_ ? kMaxPipeLead : 0s);
  backlog_.reset();
}

TimePoint Pacer::update_horizon(TimePoint now) {
  if (backlog_ && backlog_->has_caught_up({now, last_reading_.position})) backlog_.reset();
  return std::min(get_next_timeout(), get_arrival_time(now));
}

TimePoint Pacer::get_arrival_time(TimePoint now) const { return backlog_ ? std::min(last_reading_.time, now) : now; }

TimePoint Pacer::compute_due_time(TimePoint now, const ClockSample& clock) {
  if (std::exchange(has_new_origin_, false)) {
    last_reading_.position = clock.position;
    origin_ = last_reading_.time - clock.position;
    live_edge_position_ += clock.position;
  }
  const TimePoint clock_time = last_reading_.time + (clock.position - last_reading_.position);
  // A known live edge has counted the jumps before it. A stream that is joined before a PCR starts with one.
  const bool is_restart = clock.is_discontinuity && clock.position > live_edge_position_;
  if (clock_time >= now || is_restart) backlog_.reset();

  // A stalled encoder may catch up without delay, but a restarted one has nothing to catch up on.
  const Duration lag = origin_ ? now - (*origin_ + clock.position) : Duration{};
  if (!origin_ || (is_pipe_ ? is_restart && lag > 0s : lag > kMaxFileLag)) origin_ = now - clock.position;
  const TimePoint paced_time = *origin_ + clock.position - (is_pipe_ ? kMaxPipeLead : 0s);
  if (paced_time > now) last_throttled_position_ = clock.position;
  last_reading_ = {std::max(paced_time, backlog_ ? clock_time : now), clock.position};
  return last_reading_.time;
}

bool Pacer::is_throttling() const {
  return last_throttled_position_ && last_reading_.position - *last_throttled_position_ <= kMaxPipeLead;
}

}  // namespace braidcast
