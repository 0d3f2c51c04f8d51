#include "media/ts/segment_writer.h"

#include <algorithm>
#include <utility>

namespace braidcast {
namespace {

// Timestamps that advance by this much more than the arrival times belong to another clock.
constexpr Duration kMaxArrivalJitter = 1s;
// After this long without any frame, viewers no longer wait for a keyframe.
constexpr Duration kMaxFrameInterval = 10s;

}  // namespace

void SegmentWriter::write_packets(TimePoint ingest_time, ByteView packets,
                                  const std::optional<IngestedFrame>& last_frame) {
  if (last_frame && last_frame_ && last_frame->frame.timestamp != last_frame_->frame.timestamp) {
    const std::optional<Duration> step = measure_step(*last_frame);
    arrival_lag_ =
        step ? std::max<Duration>(arrival_lag_ + (last_frame->ingest_time - last_frame_->ingest_time) - *step, 0s) : 0s;
  }
  last_frame_ = last_frame;
  while (!packets.empty()) {
    if (segment_ && segment_->size + kTsPacketSize > kMaxSegmentSize) finish_segment();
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

void SegmentWriter::begin_frame(const Frame& frame, std::uint16_t pid, bool is_cut) {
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

void SegmentWriter::finish_segment() {
  if (!segment_) return;
  flags_.starts_with_keyframe |= !last_frame_ || segment_->ingest_time - last_frame_->ingest_time > kMaxFrameInterval;
  finish_segment_at(last_frame_ ? last_frame_->frame.position + last_frame_->duration : Duration{});
}

void SegmentWriter::finish_stream(TimePoint now) {
  if (!segment_) {
    segment_ = OpenSegment{.ingest_time = now};
    handle_event_(MediaChunk{.ingest_time = now});
  }
  flags_.is_end_of_stream = true;
  finish_segment();
}

void SegmentWriter::report_gap(const IngestedFrame& next, Duration tolerance) {
  finish_segment();
  start_position_ = next.frame.position;
  if (!last_frame_) return;
  const std::optional<Duration> step = measure_step(next);
  const Duration duration = step.value_or(next.ingest_time - last_frame_->ingest_time) - last_frame_->duration;
  if (duration > (step ? last_frame_->duration / 2 : tolerance)) handle_event_(InputGap{duration});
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
    const Ticks offset = std::chrono::round<Ticks>(end_position - last_frame_->frame.position);
    end.end_timestamp = static_cast<MediaTimestamp>(last_frame_->frame.timestamp + offset.count());
  }
  handle_event_(end);
  segment_.reset();
}

}  // namespace braidcast
