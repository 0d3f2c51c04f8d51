#include "media/ts/segment_writer.h"

#include <algorithm>
#include <utility>

namespace braidcast {
namespace {

// Timestamps that advance by this much more than the arrival times belong to another clock.
constexpr Duration kMaxArrivalJitter = 1s;
// After this long without any frame, viewers no longer wait for a keyframe.
constexpr Duration kMaxFrameInterval = 10s;
// A clean splice whose first frame is late by less than this has lost nothing.
constexpr Duration kSpliceTolerance = 200ms;
// Of a loss that took no frame.
constexpr Duration kMinGapDuration = 1ms;
// At a low frame rate, the other streams of a frame's duration arrive after it. Beyond this, a frame counts only as far
// as they have.
constexpr Duration kMaxAssumedFrameDuration = 100ms;
// Without such streams, it bounds only the error at a variable frame rate.
constexpr Duration kMaxSoleFrameDuration = 1s;

}  // namespace

void SegmentWriter::write_packets(TimePoint ingest_time, ByteView packets,
                                  const std::optional<IngestedFrame>& last_frame) {
  if (interruption_ != Interruption::kNone) report_gap(ingest_time, last_frame);
  write_time_ = ingest_time;
  if (last_frame && last_frame_ && last_frame->frame.timestamp != last_frame_->frame.timestamp) {
    const std::optional<Duration> step = measure_step(*last_frame);
    arrival_lag_ =
        step ? std::max<Duration>(arrival_lag_ + (last_frame->ingest_time - last_frame_->ingest_time) - *step, 0s) : 0s;
  }
  last_frame_ = last_frame;
  while (!packets.empty()) {
    if (segment_ && segment_->size + kTsPacketSize > kMaxSegmentSize) finish_segment(true);
    if (!segment_) segment_ = OpenSegment{.ingest_time = ingest_time};
    const std::size_t free_size = (kMaxSegmentSize - segment_->size) / kTsPacketSize * kTsPacketSize;
    const ByteView piece = packets.first(std::min(packets.size(), free_size));
    packets = packets.subspan(piece.size());
    if (chunk_.media.empty()) chunk_.ingest_time = ingest_time;
    append_bytes(chunk_.media, piece);
    segment_->size += piece.size();
    visit_packets(piece, [&](TsPacket packet) {
      if (!packet.get_payload().empty()) segment_->payload_pids.set(packet.get_pid());
    });
  }
}

void SegmentWriter::begin_frame(TimePoint ingest_time, const Frame& frame, std::uint16_t pid, bool is_cut) {
  // A gap that ended without a frame was measured by ingest times, but a new boundary stream's position omits the
  // outage.
  if (frame.follows_loss && interruption_ == Interruption::kNone && last_frame_ && last_frame_->pid != pid) {
    const Duration step = frame.position - last_frame_->frame.position;
    start_position_ -= std::max<Duration>(ingest_time - last_frame_->ingest_time - step, 0s);
  }
  // A segment that has only tables and other streams so far can still start with this frame.
  if (segment_ && (segment_->payload_pids[pid] || frame.is_discontinuity || (last_frame_ && last_frame_->pid != pid))) {
    if (!is_cut) return;
    finish_segment_at(frame.position);
  }
  flags_.starts_with_keyframe |= frame.is_keyframe;
  flags_.is_discontinuity |= frame.is_discontinuity;
}

void SegmentWriter::emit_chunk() {
  if (!chunk_.media.empty()) handle_event_(std::exchange(chunk_, {}));
}

void SegmentWriter::finish_segment(bool may_lack_frames) {
  if (!segment_) return;
  flags_.starts_with_keyframe |=
      may_lack_frames && (!last_frame_ || segment_->ingest_time - last_frame_->ingest_time > kMaxFrameInterval);
  if (!last_frame_) return finish_segment_at({});
  const Duration assumed_duration = last_frame_->has_other_streams ? kMaxAssumedFrameDuration : kMaxSoleFrameDuration;
  const Duration max_duration = flags_.is_end_of_stream || interruption_ == Interruption::kSplice
                                    ? Duration::max()
                                    : std::max(write_time_ - last_frame_->ingest_time, assumed_duration);
  finish_segment_at(last_frame_->frame.position + std::min(last_frame_->duration, max_duration));
}

void SegmentWriter::finish_stream(TimePoint now) {
  if (!segment_) {
    segment_ = OpenSegment{.ingest_time = now};
    handle_event_(MediaChunk{.ingest_time = now});
  }
  flags_.is_end_of_stream = true;
  finish_segment(true);
}

void SegmentWriter::begin_gap(TimePoint discard_time, const std::optional<IngestedFrame>& last_frame) {
  interruption_ = Interruption::kLoss;
  flags_ = {.is_discontinuity = true};
  if (write_time_ != kNever) return;
  write_time_ = discard_time;
  last_frame_ = last_frame;
}

void SegmentWriter::begin_splice() {
  interruption_ = std::max(interruption_, Interruption::kSplice);
  finish_segment(true);
}

void SegmentWriter::report_gap(TimePoint ingest_time, const std::optional<IngestedFrame>& next) {
  Duration duration = ingest_time - write_time_;
  Duration tolerance = Duration::max();
  if (next) {
    const Duration offset = std::max<Duration>(ingest_time - next->ingest_time, 0s);  // 0 at the start of a frame.
    const Duration end_position = std::exchange(start_position_, next->frame.position + offset);
    if (last_frame_) {
      const std::optional<Duration> step = measure_step(*next);
      duration = step.value_or(next->arrival_time - last_frame_->arrival_time) + offset -
                 (end_position - last_frame_->frame.position);
      // Timestamps and counters that both continue show a pause of one encoder.
      if (!step || (next->frame.follows_counter_jump && next->frame.follows_silence)) tolerance = kSpliceTolerance;
    }
  }
  if (std::exchange(interruption_, Interruption::kNone) == Interruption::kLoss || duration > tolerance) {
    duration = std::max(duration, kMinGapDuration);
    handle_event_(InputBreak{.duration = duration, .max_duration = duration + kMaxArrivalJitter});
  }
}

std::optional<Duration> SegmentWriter::measure_step(const IngestedFrame& next) const {
  const IngestedFrame& last = last_frame_.value();
  const auto step = std::chrono::round<Duration>(subtract_timestamps(next.frame.timestamp, last.frame.timestamp));
  const Duration max_step = next.ingest_time - last.ingest_time + arrival_lag_ + kMaxArrivalJitter;
  return step > 0s && step <= max_step ? std::optional(step) : std::nullopt;
}

void SegmentWriter::finish_segment_at(Duration end_position) {
  emit_chunk();
  const Duration duration = std::max(end_position - start_position_, Duration{});
  start_position_ += duration;
  // Positions are rounded from where this reader joined the stream; whole ticks are the same for every reader.
  SegmentEnd end{std::exchange(flags_, {}), std::chrono::round<Duration>(std::chrono::round<Ticks>(duration))};
  if (last_frame_) {
    end.flags.is_video_paused = last_frame_->is_video_paused;
    const Ticks offset = std::chrono::round<Ticks>(end_position - last_frame_->frame.position);
    end.end_timestamp = static_cast<MediaTimestamp>(last_frame_->frame.timestamp + offset.count());
  }
  handle_event_(end);
  segment_.reset();
}

}  // namespace braidcast
