#include "media/ts/segmenter.h"

#include <algorithm>
#include <utility>

namespace braidcast {
namespace {

// The PAT repeats within 500 ms (ETSI TR 101 290, Section 5.2.1), so only a stall leaves a candidate this old.
constexpr Duration kCandidateTimeout = 750ms;
constexpr std::size_t kMaxCandidateSize = 2048 * kTsPacketSize;
// A frame is complete if only other streams have continued for this long.
constexpr Duration kMaxPacketInterval = 300ms;
// Leaves room for the frame that crosses it.
constexpr std::size_t kLargeSegmentSize = kMaxSegmentSize / 4 * 3;
// Packets that continue this long without a PAT or a frame are no fragment of an ordinary stream.
constexpr Duration kMinFramelessDuration = 1s;
// A late datagram breaks the counters itself, so its frames directly follow a loss, and are only a little older.
constexpr Duration kStaleFrameWindow = 300ms;
constexpr Ticks kMaxStaleFrameAge = 2s;

}  // namespace

void Segmenter::append_packets(TimePoint now, ByteView packets, Continuity continuity,
                               const std::optional<SenderChange>& sender_change) {
  resume_time_ = std::min(resume_time_, now);
  if (is_loss(continuity)) begin_gap(now, continuity);
  process_timeouts(now);
  if (sender_change) {
    finish_segment();
    writer_.change_sender(std::min(arrival_time_, now), now, *sender_change);
  }
  // A stall of all streams does not complete a frame, and the tables before it do not date the frame after it.
  const Duration silence = packets.empty() ? 0s : now - std::exchange(arrival_time_, now);
  if (silence > kMaxPacketInterval && incomplete_frame_time_) incomplete_frame_time_ = now;
  if (silence > kMaxPacketInterval && candidate_ && !candidate_->has_frame_start) {
    if (last_frame_ && last_frame_->point.arrival_time > candidate_->ingest_time && !incomplete_frame_time_) {
      candidate_.reset();  // It has media from before the stall.
      release_packets();
    } else {
      candidate_->ingest_time = now;
      if (candidate_->offset == 0) hold_time_ = now;
    }
  }
  visit_packets(packets, [&](TsPacket packet) { append_packet(now, packet); });
  if (!packets.empty()) monitor_.observe_arrival(now, parser_.get_tables());
  writer_.emit_chunk();
}

void Segmenter::finish_stream(TimePoint now) {
  release_all_packets();
  writer_.finish_stream(now);
}

void Segmenter::process_timeouts(TimePoint now) {
  for (TimePoint timeout = get_next_timeout(); timeout <= now; timeout = get_next_timeout()) {
    if (timeout == get_hold_deadline()) {
      release_all_packets();
    } else {
      finish_segment();
    }
  }
  writer_.emit_chunk();
}

TimePoint Segmenter::get_next_timeout() const {
  return std::min(writer_.get_ingest_time() + segment_timeout_, get_hold_deadline());
}

TimePoint Segmenter::get_hold_deadline() const {
  if (held_packets_.empty()) return kNever;
  return hold_time_ + (incomplete_frame_time_ && !is_in_gap_ ? kFrameTimeout : kCandidateTimeout);
}

void Segmenter::append_packet(TimePoint now, TsPacket packet) {
  const PacketAnalysis analysis = parser_.read_packet(packet);
  monitor_.observe_packet(analysis, parser_.get_tables());
  has_new_program_ = awaits_keyframe_ && (has_new_program_ || analysis.changes_program);
  // The sender's own stream is damaged, but that of a standby may not be. This precedes the cut at this packet, which
  // would complete the segment.
  const bool is_damaged = analysis.follows_packet_loss || (analysis.frame && analysis.frame->lacks_reference_pictures);
  if (is_damaged && kind_ != InputKind::kFile) writer_.report_loss();
  update_candidate(now, packet, analysis.has_boundary_payload);
  if (held_packets_.empty()) hold_time_ = now;
  append_bytes(held_packets_, packet.get_bytes());

  if (analysis.has_boundary_payload) {
    has_boundary_payload_ = true;
    incomplete_frame_time_ = analysis.ends_frame ? std::nullopt : std::optional(now);
  } else if (!candidate_ && now - incomplete_frame_time_.value_or(now) > kMaxPacketInterval) {
    incomplete_frame_time_.reset();
  }
  if (last_frame_) {
    last_frame_->record_progress(now, analysis.progress);
  } else if (!analysis.frame) {
    initial_progress_ = analysis.progress;
  }
  if (analysis.frame) assign_frame(now, *analysis.frame);
  if (last_frame_ && analysis.audio_duration) last_frame_->duration = *analysis.audio_duration;
  if (candidate_ && (analysis.frame || held_packets_.size() - candidate_->offset >= kMaxCandidateSize)) {
    candidate_.reset();
  }
  if (!incomplete_frame_time_ || held_packets_.size() >= kLargeSegmentSize) release_packets();
}

// The cut goes before the whole run of tables that contains the PAT: a restarted ffmpeg sends its SDT first.
void Segmenter::update_candidate(TimePoint now, TsPacket packet, bool has_boundary_payload) {
  const bool is_pat = packet.get_pid() == kPatPid;
  const bool is_table = packet.get_pid() < kFirstElementaryPid && !has_boundary_payload;
  const bool starts_tables = !std::exchange(is_after_table_, is_table) && is_table;
  const bool starts_frame = has_boundary_payload && packet.starts_unit();
  if (candidate_ && candidate_->has_frame_start) return;

  const bool has_pat = candidate_ && candidate_->has_pat;
  if ((starts_tables && (is_pat || !has_pat)) || (starts_frame && !candidate_)) {
    // A second PAT shows that the multiplex continues without the frame.
    if (has_pat && now - incomplete_frame_time_.value_or(now) > kMaxPacketInterval) incomplete_frame_time_.reset();
    candidate_ = CutCandidate{.offset = held_packets_.size(), .ingest_time = now};
  } else if (!is_table && !starts_frame && (!has_pat || has_boundary_payload)) {
    candidate_.reset();
  }
  if (!candidate_) return;
  candidate_->has_pat |= is_pat;
  candidate_->has_frame_start = starts_frame;
}

void Segmenter::assign_frame(TimePoint now, Frame frame) {
  has_pending_discontinuity_ |= frame.is_discontinuity;
  const bool can_cut = candidate_ && candidate_->has_frame_start;  // Otherwise a timeout released the frame's start.
  if (can_cut && is_in_gap_) remove_packets();
  if (can_cut) release_packets();

  // The smaller of two intervals ignores a pause before the frame.
  const Duration previous_interval = last_frame_ ? last_frame_->frame.interval : Duration{};
  const Duration duration = previous_interval > 0s ? std::min(frame.interval, previous_interval) : frame.interval;
  // What preceded the first frame of a substitute stream may hold its keyframe, so viewers start there.
  const std::optional<ElementaryStream>& silent_stream = parser_.get_tables().get_silent_stream();
  if (!last_frame_ && silent_stream) writer_.finish_segment(true);
  has_primary_frames_ |= !silent_stream;
  const bool is_video_paused = has_primary_frames_ && silent_stream && silent_stream->is_video();
  const Program& program = parser_.get_tables().get_program();
  const std::uint16_t pid = program.boundary_stream.pid;
  const bool has_new_pid = last_frame_ && last_frame_->pid != pid;
  const bool has_earlier_media = can_cut && last_frame_ && last_frame_->point.arrival_time > hold_time_;
  last_frame_ = IngestedFrame{
      frame,          pid, can_cut ? hold_time_ : now, {now, frame.position, frame.program_timestamp}, duration,
      is_video_paused};
  last_frame_->has_earlier_media = has_earlier_media;
  last_frame_->has_other_streams = program.boundary_stream.is_video() && program.streams.size() > 1;

  const bool is_entry_point = frame.is_keyframe || monitor_.lacks_keyframes();
  if (!is_in_gap_) frame.is_discontinuity = has_pending_discontinuity_;
  const bool is_cut = planner_.add_frame(frame, has_new_pid || size_since_planned_cut_ >= kLargeSegmentSize);
  if (is_cut) size_since_planned_cut_ = 0;
  if (!can_cut) return;
  if (is_in_gap_ && (is_stale(now, frame) || (!is_entry_point && now < last_ingest_time_ + kGapTimeout))) return;

  // Viewers would skip from a gap to the next keyframe, so a splice elsewhere only sets the flag.
  if (std::exchange(has_pending_discontinuity_, false) && is_entry_point && kind_ != InputKind::kFile) {
    writer_.begin_splice();
  }
  const bool may_lack_tables = std::exchange(is_in_gap_, false) || has_new_program_;
  const bool resumes_playback = is_entry_point && std::exchange(awaits_keyframe_, false);
  if (resumes_playback && may_lack_tables && !candidate_->has_pat) {
    // The gap took the tables, without which a player discards the keyframe.
    const Bytes tables = parser_.get_tables().get_table_packets();
    held_packets_.insert(held_packets_.begin(), tables.begin(), tables.end());
  }
  frame.is_keyframe = is_entry_point;
  writer_.begin_frame(last_frame_->ingest_time, frame, pid, is_cut || resumes_playback);
}

void Segmenter::begin_gap(TimePoint now, Continuity continuity) {
  if (!incomplete_frame_time_ && writer_.get_ingest_time() != kNever) release_all_packets();
  writer_.report_loss();
  const TimePoint discard_time = held_packets_.empty() ? now : hold_time_;
  if (last_ingest_time_ == kDistantPast) last_ingest_time_ = discard_time;
  held_packets_.clear();
  release_all_packets();
  finish_segment();
  writer_.begin_gap(discard_time, last_frame_);
  is_in_gap_ = awaits_keyframe_ = true;
  resume_time_ = now;
  if (continuity == Continuity::kAfterLoss) return parser_.record_loss();
  parser_.restart_stream();
  released_timestamp_.reset();
}

bool Segmenter::is_stale(TimePoint now, const Frame& frame) const {
  if (!released_timestamp_ || now - resume_time_ > kStaleFrameWindow) return false;
  const Ticks age = subtract_timestamps(*released_timestamp_, frame.timestamp);
  // The position of a delayed frame does not yet include the outage.
  return frame.is_reordered || (frame.is_delayed && !frame.is_keyframe) || (age >= 0s && age <= kMaxStaleFrameAge);
}

void Segmenter::finish_segment() {
  const bool may_be_fragment = has_boundary_payload_ || parser_.get_tables().get_program().streams.empty();
  writer_.finish_segment(!may_be_fragment || arrival_time_ - resume_time_ >= kMinFramelessDuration);
}

void Segmenter::release_packets() {
  const std::size_t size = candidate_ ? candidate_->offset : held_packets_.size();
  if (size == 0 || (is_in_gap_ && size < kLargeSegmentSize)) return;
  is_in_gap_ = false;
  last_ingest_time_ = std::max(last_ingest_time_, hold_time_);
  if (!last_frame_) writer_.record_initial_progress(initial_progress_);
  writer_.write_packets(last_ingest_time_, ByteView(held_packets_).first(size), last_frame_);
  size_since_planned_cut_ += size;
  if (last_frame_) released_timestamp_ = last_frame_->frame.timestamp;
  remove_packets();
}

void Segmenter::remove_packets() {
  const std::size_t size = candidate_ ? std::exchange(candidate_->offset, 0) : held_packets_.size();
  held_packets_.erase(held_packets_.begin(), held_packets_.begin() + static_cast<std::ptrdiff_t>(size));
  if (candidate_) hold_time_ = candidate_->ingest_time;
}

void Segmenter::release_all_packets() {
  is_in_gap_ = false;
  candidate_.reset();
  incomplete_frame_time_.reset();
  is_after_table_ = false;
  release_packets();
}

}  // namespace braidcast
