#include "media/ts/pacer.h"

#include <utility>

#include "common/error.h"

namespace braidcast {
namespace {

// Several seconds at the highest bitrate that fits in segments.
constexpr std::size_t kMaxSizeWithoutClock = 32 << 20;
// The lead of a live writer shrinks by this fraction of the media time, which raises the stream's rate by half.
constexpr int kInverseDrainShare = 3;
// A writer that has needed no pacing for this long is live, and a longer step of its clock is a jump.
constexpr Duration kMinJumpDuration = 500ms;

}  // namespace

void Pacer::append_packets(TimePoint now, ByteView packets) {
  if (packets.empty()) return;
  runs_.push_back({get_arrival_time(now), last_reading_.position});
  // Tables directly before a clock sample wait with it, because they may be the first bytes of its segment.
  Bytes tables;
  visit_packets(packets, [&](TsPacket packet) {
    if (const std::optional<ClockSample> clock = parser_.read_packet(packet).clock) {
      if (runs_.back().packets.empty()) runs_.pop_back();
      runs_.push_back({add_clock_sample(now, *clock), clock->position});
      runs_.back().is_writer_live = live_writer_detector_.get_live_origin().has_value();
      size_since_clock_ = 0;
    }
    append_bytes(tables, packet.get_bytes());
    const bool is_table =
        packet.get_pid() < kFirstElementaryPid || packet.get_pid() == parser_.get_tables().get_program().pmt_pid;
    if (!is_table) {
      append_bytes(runs_.back().packets, tables);
      tables.clear();
    }
    // A multiplexer without a source sends filler for any length of time.
    const bool is_filler = is_table || packet.get_pid() == kNullPid;
    if (!is_filler || (!is_pipe_ && !origin_)) size_since_clock_ += kTsPacketSize;
  });
  append_bytes(runs_.back().packets, tables);
  queued_size_ += packets.size();
  if (is_full()) live_writer_detector_ = {};  // A blocked writer keeps to real time too.
  if (size_since_clock_ > kMaxSizeWithoutClock) {
    throw UserError("input has no PAT, PMT or timestamps in {} bytes, so it cannot be paced", size_since_clock_);
  }
}

std::optional<PacketRun> Pacer::take_due_run(TimePoint now) {
  skip_queued_jump();
  if (get_next_timeout() > now) return std::nullopt;
  PacketRun run{get_next_timeout(), std::move(runs_.front().packets)};
  queued_size_ -= run.packets.size();
  const Duration position = runs_.front().position;
  released_arrival_time_ = runs_.front().arrival_time;
  runs_.pop_front();
  released_position_ = position;
  if (const std::optional<TimePoint> live_origin = live_writer_detector_.get_live_origin(); live_origin && origin_) {
    const TimePoint min_origin =
        runs_.empty() ? kDistantPast
                      : *origin_ - std::min(runs_.front().position - position, kMinJumpDuration) / kInverseDrainShare;
    origin_ = std::clamp(*live_origin, min_origin, *origin_);
  }
  return run;
}

void Pacer::skip_queued_jump() {
  if (runs_.empty() || !origin_ || !(runs_.front().is_writer_live || live_writer_detector_.get_live_origin())) return;
  const Duration step = runs_.front().position - released_position_;
  const Duration excess = step - (runs_.front().arrival_time - released_arrival_time_);
  if (excess <= kMinJumpDuration) return;
  *origin_ -= excess;
  released_position_ = runs_.front().position;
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
  for (Run& run : runs_) run.arrival_time = now;
  last_reading_.time = now;
  if (origin_) origin_ = now - (runs_.empty() ? last_reading_.position : runs_.front().position) + get_max_lead();
  backlog_.reset();
  live_writer_detector_ = {};
}

TimePoint Pacer::update_horizon(TimePoint now) {
  if (backlog_ && backlog_->has_caught_up({now, last_reading_.position})) backlog_.reset();
  return std::min(get_next_timeout(), get_arrival_time(now));
}

TimePoint Pacer::get_next_timeout() const {
  return runs_.empty() ? kNever : std::max(runs_.front().arrival_time, get_paced_time(runs_.front().position));
}

TimePoint Pacer::get_paced_time(Duration position) const {
  return origin_ ? *origin_ + position - get_max_lead() : kDistantPast;
}

TimePoint Pacer::get_arrival_time(TimePoint now) const { return backlog_ ? std::min(last_reading_.time, now) : now; }

TimePoint Pacer::add_clock_sample(TimePoint now, const ClockSample& clock) {
  if (std::exchange(has_new_origin_, false)) {
    last_reading_.position = clock.position;
    origin_ = last_reading_.time - clock.position;
    live_edge_position_ += clock.position;
  }
  const Duration step = clock.position - last_reading_.position;
  const TimePoint clock_time = last_reading_.time + step;
  // A known live edge has counted the jumps before it. A stream that is joined before a PCR starts with one.
  const bool is_restart = clock.is_discontinuity && clock.position > live_edge_position_;
  if (clock_time >= now || is_restart) backlog_.reset();

  // A stalled encoder may catch up without delay, but a restarted one has nothing to catch up on.
  const Duration lag = origin_ ? now - (*origin_ + clock.position) : Duration{};
  const bool is_jump = step > kMinJumpDuration && lag < -kMaxPipeLead && now - pacing_end_time_ >= kMinJumpDuration;
  if (!origin_ || (is_pipe_ ? is_jump || (is_restart && lag > 0s) : lag > kMaxFileLag)) {
    origin_ = now - clock.position;
    pacing_end_time_ = now;
    live_writer_detector_ = {};
  }
  if (const TimePoint paced_time = get_paced_time(clock.position); paced_time > now) pacing_end_time_ = paced_time;
  if (is_pipe_) live_writer_detector_.add_reading({now, clock.position});
  last_reading_ = {backlog_ ? clock_time : now, clock.position};
  return last_reading_.time;
}

}  // namespace braidcast
