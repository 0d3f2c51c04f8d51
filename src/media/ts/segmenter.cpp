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
// A gap lasts until the next keyframe, which may be 10 s away.
constexpr Duration kMaxConcealedIntervalInLongGroup = 170ms;
// The shortest outage that can become a gap.
constexpr Duration kMinOutageDuration = kMaxConcealedInterval / 2;
// A clean splice whose first frame is late by less than this has lost nothing.
constexpr Duration kSpliceTolerance = 200ms;

}  // namespace

void Segmenter::append_packets(TimePoint now, ByteView packets, Continuity continuity) {
  if (continuity == Continuity::kBroken && last_frame_) {
    if (!incomplete_frame_time_) release_all_packets();
    begin_gap();
    release_all_packets();
    parser_.restart_stream();
  }
  if (continuity == Continuity::kAfterLoss) {
    parser_.record_loss();
    writer_.report_loss();
  }
  const Duration silence = packets.empty() ? 0s : now - std::exchange(arrival_time_, now);
  has_new_sender_ |= continuity == Continuity::kNewSender;
  process_timeouts(now);
  // Only the next frame shows whether these packets belong before or after a gap.
  if (silence > kMinOutageDuration && kind_ != InputKind::kFile && last_frame_) {
    const bool is_outage = silence > kMaxPacketInterval || continuity == Continuity::kAfterLoss;
    incomplete_frame_time_ = is_outage ? now : incomplete_frame_time_.value_or(now);
  }
  visit_packets(packets, [&](TsPacket packet) { append_packet(now, packet); });
  if (!packets.empty()) monitor_.observe_arrival(now, parser_.get_tables());
  if (monitor_.lacks_frames()) is_in_gap_ = false;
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
      writer_.finish_segment();
    }
  }
  writer_.emit_chunk();
}

TimePoint Segmenter::get_next_timeout() const {
  return std::min(writer_.get_ingest_time() + kSegmentTimeout, get_hold_deadline());
}

TimePoint Segmenter::get_hold_deadline() const {
  if (held_packets_.empty()) return kNever;
  return hold_time_ + (incomplete_frame_time_ ? kFrameTimeout : kCandidateTimeout);
}

void Segmenter::append_packet(TimePoint now, TsPacket packet) {
  const PacketAnalysis analysis = parser_.read_packet(packet);
  monitor_.observe_packet(analysis, parser_.get_tables());
  // It precedes the cut at this packet, which would complete the damaged segment.
  if ((analysis.follows_packet_loss || analysis.follows_frame_loss) && kind_ != InputKind::kFile) writer_.report_loss();
  update_candidate(now, packet, analysis.has_boundary_payload);
  if (held_packets_.empty()) hold_time_ = now;
  append_bytes(held_packets_, packet.get_bytes());

  if (analysis.has_boundary_payload) {
    incomplete_frame_time_ =
        analysis.ends_frame && (analysis.frame || !has_new_sender_) ? std::nullopt : std::optional(now);
  } else if (!candidate_ && !has_new_sender_ && now - incomplete_frame_time_.value_or(now) > kMaxPacketInterval) {
    incomplete_frame_time_.reset();
  }
  if (analysis.frame) assign_frame(now, *analysis.frame);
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
  if (!is_in_gap_ && is_stream_broken(frame)) {
    if (!frame.follows_loss && !has_new_sender_) release_packets();  // The frame before a splice is whole.
    begin_gap();
  }
  // A pipe keeps all of its bytes, so the damaged ones follow the gap, where viewers wait for a keyframe.
  if (kind_ == InputKind::kPipe && !frame.is_discontinuity && follows_lost_frames(frame))
    writer_.report_gap({.frame = frame, .ingest_time = now}, {});
  has_pending_discontinuity_ |= frame.is_discontinuity;
  has_new_sender_ = false;
  const bool can_cut = candidate_ && candidate_->has_frame_start;  // Otherwise a timeout released the frame's start.
  if (can_cut) release_packets();

  // The smaller of two intervals ignores a pause before the frame.
  const Duration previous_interval = last_frame_ ? last_frame_->frame.interval : Duration{};
  const Duration duration = previous_interval > 0s ? std::min(frame.interval, previous_interval) : frame.interval;
  // What preceded the first frame of a substitute stream may hold its keyframe, so viewers start there.
  if (!last_frame_ && parser_.get_tables().get_silent_stream()) writer_.finish_segment();
  const std::uint16_t pid = parser_.get_tables().get_program().boundary_stream.pid;
  const bool has_new_pid = last_frame_ && last_frame_->pid != pid;
  last_frame_ = IngestedFrame{frame, pid, can_cut ? hold_time_ : now, duration};

  const bool is_entry_point = frame.is_keyframe || monitor_.lacks_keyframes();
  frame.is_discontinuity = has_pending_discontinuity_;
  const bool is_cut = planner_.add_frame(frame, has_new_pid || size_since_planned_cut_ >= kLargeSegmentSize);
  if (is_cut) size_since_planned_cut_ = 0;
  if (!can_cut || (is_in_gap_ && !is_entry_point)) return;

  if (std::exchange(has_pending_discontinuity_, false) && kind_ != InputKind::kFile) {
    writer_.report_gap(*last_frame_, std::exchange(has_discarded_packets_, false) ? Duration{} : kSpliceTolerance);
  }
  if (std::exchange(is_in_gap_, false) && !candidate_->has_pat) {
    // The gap took the tables, without which a player discards the keyframe.
    const Bytes tables = parser_.get_tables().get_table_packets();
    held_packets_.insert(held_packets_.begin(), tables.begin(), tables.end());
  }
  frame.is_keyframe = is_entry_point;
  writer_.begin_frame(frame, pid, is_cut);
}

// A decoder conceals a short loss better than a wait for the next keyframe would.
bool Segmenter::is_stream_broken(const Frame& frame) const {
  if (kind_ != InputKind::kNetwork || !last_frame_) return false;
  if (frame.is_discontinuity || (has_new_sender_ && frame.follows_loss)) return true;
  return follows_lost_frames(frame);
}

bool Segmenter::follows_lost_frames(const Frame& frame) const {
  if (!last_frame_ || !(has_new_sender_ || frame.follows_loss)) return false;
  const Duration previous_interval = last_frame_->frame.interval;
  const Duration limit = monitor_.has_frequent_keyframes() ? kMaxConcealedInterval : kMaxConcealedIntervalInLongGroup;
  return frame.interval > std::max(limit, previous_interval * 3 / 2);
}

void Segmenter::begin_gap() {
  writer_.finish_segment();
  is_in_gap_ = has_pending_discontinuity_ = true;
}

void Segmenter::release_packets() {
  const std::size_t size = candidate_ ? std::exchange(candidate_->offset, 0) : held_packets_.size();
  if (size == 0) return;
  if (is_in_gap_) {
    has_discarded_packets_ = true;
  } else {
    last_ingest_time_ = std::max(last_ingest_time_, hold_time_);
    writer_.write_packets(last_ingest_time_, ByteView(held_packets_).first(size), last_frame_);
    size_since_planned_cut_ += size;
  }
  held_packets_.erase(held_packets_.begin(), held_packets_.begin() + static_cast<std::ptrdiff_t>(size));
  if (candidate_) hold_time_ = candidate_->ingest_time;
}

void Segmenter::release_all_packets() {
  candidate_.reset();
  incomplete_frame_time_.reset();
  is_after_table_ = false;
  release_packets();
}

}  // namespace braidcast
