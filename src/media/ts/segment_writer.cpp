#include "media/ts/segment_writer.h"

#include <algorithm>
#include <utility>

#include "common/assert.h"

namespace braidcast {
namespace {

// A longer time without media, beyond the duration of the last frame, is reported.
constexpr Duration kMaxSilence = 1s;
// After this long without any frame, viewers no longer wait for a keyframe.
constexpr Duration kMaxFrameInterval = 10s;
// A clean splice whose first frame is late by less than this has lost nothing.
constexpr Duration kSpliceTolerance = 200ms;
// At a low frame rate, the other streams of a frame's duration arrive after it. Beyond this, a frame counts only as far
// as they have.
constexpr Duration kMaxAssumedFrameDuration = 100ms;
// Without such streams, it bounds only the error at a variable frame rate.
constexpr Duration kMaxSoleFrameDuration = 1s;

}  // namespace

void IngestedFrame::record_progress(TimePoint now, const StreamProgress& progress) {
  if (progress.duration <= max_progress) return;
  max_progress = progress.duration;
  // Streams that arrive together with the frames may merely be ahead of them.
  if (now - ingest_time > std::min(duration * 3 / 2, kMaxAssumedFrameDuration))
    point = {now, frame.position + progress.duration, progress.timestamp};
}

void SegmentWriter::write_packets(TimePoint ingest_time, ByteView packets,
                                  const std::optional<IngestedFrame>& last_frame) {
  if (media_detector_.read_packets(packets)) record_media(ingest_time);
  // The timeline begins at the first frame if that follows the other streams closely.
  if (last_frame && !last_frame_) start_position_ = std::min(start_position_, last_frame->frame.position);
  if (break_) report_break(ingest_time, last_frame);
  write_time_ = ingest_time;
  if (last_frame && last_frame_ && last_frame->point != last_frame_->point)
    meter_.add_step(last_frame_->point, last_frame->point);
  if (last_frame && media_time_) media_time_ = std::max(*media_time_, last_frame->point.arrival_time);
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
  record_media(ingest_time);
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
  if (!last_frame_) return finish_segment_at(initial_progress_.duration);
  const Duration assumed_duration = last_frame_->has_other_streams ? kMaxAssumedFrameDuration : kMaxSoleFrameDuration;
  const Duration age = write_time_ - last_frame_->ingest_time;
  const Duration max_duration = flags_.is_end_of_stream || break_ ? Duration::max() : std::max(age, assumed_duration);
  finish_segment_at(std::max(last_frame_->frame.position + std::min(last_frame_->duration, max_duration),
                             last_frame_->point.position));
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
  begin_break(InputBreak::Kind::kLoss);
  flags_ = {.is_discontinuity = true};
  if (write_time_ != kNever) return;
  write_time_ = discard_time;
  last_frame_ = last_frame;
}

void SegmentWriter::begin_splice() {
  begin_break(break_ && break_->sender_change ? InputBreak::Kind::kLoss : InputBreak::Kind::kSilence);
  finish_segment(true);
}

void SegmentWriter::change_sender(TimePoint previous_end_time, TimePoint now, const SenderChange& change) {
  BRAIDCAST_ASSERT(!segment_);
  PendingBreak& pending = begin_break(InputBreak::Kind::kOverlap);
  pending.sender_change = change;
  pending.sender_change_time = now;
  pending.silence += now - previous_end_time;
  media_time_ = now;
}

PendingBreak& SegmentWriter::begin_break(InputBreak::Kind kind) {
  if (!break_) break_ = PendingBreak{};
  break_->kind = std::max(break_->kind, kind);
  return *break_;
}

void SegmentWriter::record_media(TimePoint ingest_time) {
  const Duration silence = ingest_time - media_time_.value_or(ingest_time);
  if (silence >= 0s) media_time_ = ingest_time;
  if (!is_live_ || silence <= kMaxSilence + (last_frame_ ? std::min(last_frame_->duration, kMaxSoleFrameDuration) : 0s))
    return;
  finish_segment(false);
  begin_break(InputBreak::Kind::kSilence).silence += silence;
}

void SegmentWriter::report_break(TimePoint ingest_time, const std::optional<IngestedFrame>& next) {
  const PendingBreak pending = std::exchange(break_, std::nullopt).value();
  BreakIntervals intervals{ingest_time - std::min(write_time_, ingest_time)};
  bool lacks_media = false;
  const bool is_loss = pending.kind == InputBreak::Kind::kLoss;
  if (next && (is_loss || (last_frame_ && next->point != last_frame_->point))) {
    const bool starts_frame = ingest_time <= next->ingest_time;
    const Duration offset = starts_frame && !next->has_earlier_media ? next->frame.position - next->point.position
                                                                     : ingest_time - next->point.arrival_time;
    if (last_frame_) {
      intervals =
          measure_intervals(last_frame_->point, next->point, offset - (start_position_ - last_frame_->point.position));
      lacks_media = is_restart(starts_frame ? &next->frame : nullptr, intervals);
      // One sender may lengthen a frame, but not at the moment at which another takes over.
      lacks_media |= pending.sender_change &&
                     intervals.by_timestamps > std::max(last_frame_->duration, kMaxAssumedFrameDuration / 2);
    }
    if (is_loss || lacks_media) start_position_ = next->point.position + offset;
  }
  if (pending.kind == InputBreak::Kind::kSilence && !lacks_media && pending.silence == 0s) return;
  const InputBreak event = meter_.measure_break(pending, intervals, lacks_media);
  BRAIDCAST_ASSERT(!segment_ && event.min_duration <= event.duration && event.duration <= event.max_duration);
  if (!next) start_position_ = std::min(start_position_ + event.duration, initial_progress_.duration);
  handle_event_(event);
}

// Timestamps and counters that both continue show a pause of one encoder.
bool SegmentWriter::is_restart(const Frame* frame, const BreakIntervals& intervals) const {
  if (!meter_.has_same_time_base(intervals))
    return (frame == nullptr || frame->is_discontinuity) && intervals.by_arrival > kSpliceTolerance;
  return frame != nullptr && frame->is_discontinuity && frame->follows_counter_jump &&
         intervals.by_timestamps > kSpliceTolerance;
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
    end.end_timestamp = static_cast<MediaTimestamp>(last_frame_->frame.program_timestamp + offset.count());
  } else if (duration > 0s && end_position == initial_progress_.duration) {
    end.end_timestamp = static_cast<MediaTimestamp>(initial_progress_.timestamp);
  }
  handle_event_(end);
  segment_.reset();
}

}  // namespace braidcast
