#include "media/ts/stream_parser.h"

#include <bitstream/mpeg/pes.h>

#include <algorithm>
#include <utility>

#include "media/ts/keyframe_detector.h"

namespace braidcast {
namespace {

// Parameter sets and SEI before the first slice take under 3 kB, even with an encoder's settings string.
constexpr std::size_t kMaxPrefixSize = 16'384;
// Parameter sets, SEI and the picture may each have a PES packet.
constexpr int kMaxPesCountPerFrame = 4;
// Between two streams of a multiplex (ITU-T H.222.0, Section 2.4.2).
constexpr std::chrono::seconds kMaxSkew = 1s;
// The boundary stream is silent once another stream has advanced this far beyond its expected frame.
constexpr Duration kMaxSilence = 2 * kMaxSkew;
// Assumed after a stream's first frame, which may be that of a slide show.
constexpr Duration kUnknownFrameInterval = 4s;

std::optional<std::uint64_t> parse_decoding_timestamp(ByteView header) {
  if (header.size() < PES_HEADER_SIZE_NOPTS) return std::nullopt;
  if (!pes_validate(header.data()) || !pes_validate_header(header.data())) return std::nullopt;
  if (header.size() >= PES_HEADER_SIZE_PTSDTS && pes_has_dts(header.data())) return pes_get_dts(header.data());
  if (header.size() >= PES_HEADER_SIZE_PTS && pes_has_pts(header.data())) return pes_get_pts(header.data());
  return std::nullopt;
}

}  // namespace

std::optional<std::uint64_t> parse_decoding_timestamp(TsPacket packet) {
  return packet.starts_unit() && !packet.is_scrambled() ? parse_decoding_timestamp(packet.get_payload()) : std::nullopt;
}

PacketAnalysis StreamParser::read_packet(TsPacket packet) {
  const Program& program = tables_.get_program();
  const ElementaryStream previous_stream = program.boundary_stream;
  PacketAnalysis analysis{.changes_program = tables_.read_packet(packet)};
  if (program.boundary_stream != previous_stream) {
    // In a multiplex, the PMT of a preferred program may merely have arrived later than another.
    has_new_boundary_stream_ = has_frames_ && !tables_.lists_stream(previous_stream);
    if (!has_new_boundary_stream_) frame_timeline_.change_clock({});
    paused_clocks_.clear();
    reset_boundary_stream();
  }
  const std::uint16_t pid = packet.get_pid();
  if (pid == kNullPid) return analysis;
  analysis.changes_program |= packet.starts_unit() && track_activity(packet);
  if (analysis.changes_program) {
    last_pcr_.reset();
    reset_continuity_counters();
  }

  using Step = ContinuityCounter::Step;
  const auto counter = continuity_counters_.find(pid);
  const bool is_listed = counter != continuity_counters_.end();
  const Step step = is_listed ? counter->second.read_packet(packet) : Step::kUnknown;
  analysis.has_boundary_payload =
      pid == program.boundary_stream.pid && !packet.get_payload().empty() && step != Step::kDuplicate;
  analysis.follows_packet_loss = step == Step::kJump;
  const bool has_counter_jump = step == Step::kJump || (is_listed && packet.has_discontinuity_indicator());
  has_counter_jump_ |= has_counter_jump;
  if (has_counter_jump || (pid == program.pcr_pid && packet.has_discontinuity_indicator())) {
    frame_timeline_.suspect_discontinuity();
    clock_timeline_.suspect_discontinuity();
  }
  if (const auto entry = audio_dropout_detectors_.find(pid); entry != audio_dropout_detectors_.end()) {
    if (has_counter_jump) entry->second = {};
    analysis.audio_dropout_duration = entry->second.read_packet(packet, parse_decoding_timestamp(packet));
  }

  std::optional<std::uint64_t> clock_timestamp = pid == program.pcr_pid ? packet.get_pcr() : std::nullopt;
  if (clock_timestamp) last_pcr_ = clock_timestamp;
  if (const std::optional<bool> is_keyframe = analysis.has_boundary_payload ? extend_frame(packet) : std::nullopt) {
    if (!last_pcr_) clock_timestamp = partial_frame_->timestamp;
    analysis.frame = finish_frame(*is_keyframe, packet.is_scrambled());
  }
  analysis.ends_frame = analysis.has_boundary_payload && !partial_frame_ && packet.has_stuffing();
  if (clock_timestamp) {
    const bool is_jump = clock_timeline_.add_timestamp(*clock_timestamp);
    const Ticks lag = subtract_timestamps(clock_timeline_.get_timestamp(), *clock_timestamp);
    analysis.clock = {clock_timeline_.get_position(), is_jump, std::chrono::round<Duration>(lag)};
  }
  return analysis;
}

void StreamParser::record_loss() {
  has_loss_ = true;
  partial_frame_.reset();
  frame_number_tracker_.record_loss();
  continuity_counters_.clear();
  reset_continuity_counters();
  frame_timeline_.suspect_discontinuity();
}

void StreamParser::restart_stream() {
  paused_clocks_.clear();
  reset_boundary_stream();
  frame_timeline_.suspect_discontinuity();
  clock_timeline_.suspect_discontinuity();
}

// Replaces a boundary stream that has no readable PES packets, until it has again. Returns whether it changed.
bool StreamParser::track_activity(TsPacket packet) {
  const std::uint16_t pid = packet.get_pid();
  const std::uint16_t boundary_pid = tables_.get_program().boundary_stream.pid;
  const std::uint16_t program_number = tables_.get_program().number;
  if (pid == boundary_pid) return false;
  const auto timestamp = parse_decoding_timestamp(packet);
  if (!timestamp && !packet.is_scrambled()) return false;

  // Delayed frames do not rewind the timestamps of the substitute, but a restart of the encoder does.
  if (const auto previous = substitute_timestamps_.extract(pid); previous && timestamp) {
    if (subtract_timestamps(previous.mapped(), *timestamp) > kMaxSkew) frame_timeline_.discard_lead();
  }
  const Ticks silence = timestamp ? silence_detector_.add_timestamp(pid, *timestamp) : Ticks{};
  const Duration step = frame_timeline_.get_last_step();
  const bool is_silent = silence > kMaxSilence + (has_frame_timestamps_ && step == 0s ? kUnknownFrameInterval : step);
  const bool has_resumed = tables_.add_active_pid(pid);
  if (!has_resumed && !(is_silent && tables_.set_active_pids(silence_detector_.get_active_pids()))) return false;

  // After a loss, the gap accounts for the time that `silence` omits.
  const auto reference = frame_timeline_.get_reference();
  if (!has_resumed && has_frame_timestamps_ && !has_loss_ && reference) paused_clocks_[boundary_pid] = *reference;
  if (has_resumed && has_frame_timestamps_) substitute_timestamps_ = {{boundary_pid, frame_timeline_.get_timestamp()}};
  const auto paused_clock = paused_clocks_.extract(tables_.get_program().boundary_stream.pid);
  const bool has_same_program = tables_.get_program().number == program_number;
  if (has_resumed && timestamp && paused_clock && !(has_loss_ && has_same_program)) {
    frame_timeline_.resume_clock(paused_clock.mapped(), *timestamp);
  } else if (has_resumed && !has_primary_frames_ && packet.has_random_access_indicator()) {
    // The video starts late, so its lag is no pause. It follows the substitute's last frame.
    frame_timeline_.change_clock(std::chrono::round<Ticks>(step));
  } else if (has_resumed && timestamp && has_same_program) {
    frame_timeline_.resume_skewed_clock(*timestamp);
  } else {
    frame_timeline_.change_clock(std::max(silence, Ticks{}));
  }
  reset_boundary_stream();
  return true;
}

void StreamParser::reset_boundary_stream() {
  partial_frame_.reset();
  frame_number_tracker_ = {};
  continuity_counters_.clear();
  reset_continuity_counters();
  silence_detector_.end_silence();
  has_frame_timestamps_ = false;
}

// Keeps the counter of the boundary stream, which is what reveals a new source.
void StreamParser::reset_continuity_counters() {
  const Program& program = tables_.get_program();
  continuity_counters_ = {{program.boundary_stream.pid, continuity_counters_[program.boundary_stream.pid]}};
  audio_dropout_detectors_.clear();
  for (const ElementaryStream& stream : program.streams) {
    continuity_counters_.try_emplace(stream.pid);
    if (stream.kind == StreamKind::kAudio) audio_dropout_detectors_.try_emplace(stream.pid);
  }
}

PictureLoss StreamParser::find_picture_loss(const PartialFrame& frame) {
  const ElementaryStream& stream = tables_.get_program().boundary_stream;
  if (stream.kind != StreamKind::kH264Video) return stream.is_video() ? PictureLoss::kUnknown : PictureLoss::kNone;
  const Ticks step = frame.timestamp ? subtract_timestamps(*frame.timestamp, frame_timeline_.get_timestamp()) : Ticks{};
  if (step > 0s) min_frame_step_ = std::min(min_frame_step_, step);
  return frame_number_tracker_.read_frame(frame.prefix, (step - min_frame_step_ / 2) / min_frame_step_);
}

Frame StreamParser::finish_frame(bool is_keyframe, bool is_scrambled) {
  const PartialFrame frame = std::exchange(partial_frame_, std::nullopt).value();
  const PictureLoss picture_loss = find_picture_loss(frame);
  const Ticks other_stream_progress = silence_detector_.get_elapsed_time();
  if (frame.timestamp || is_scrambled) silence_detector_.end_silence();
  has_frame_timestamps_ |= frame.timestamp.has_value();
  has_frames_ = true;
  has_primary_frames_ |= !tables_.get_silent_stream();
  const std::optional<std::uint64_t> timestamp = has_frame_timestamps_ && !is_scrambled ? frame.timestamp : last_pcr_;
  const bool is_jump = timestamp && frame_timeline_.add_timestamp(*timestamp);
  if (is_jump) {
    reset_continuity_counters();
    paused_clocks_.clear();
  }
  const StreamKind kind = tables_.get_program().boundary_stream.kind;
  return {.position = frame_timeline_.get_position(),
          .interval = frame_timeline_.get_last_step(),
          .is_keyframe = is_keyframe,
          .is_discontinuity = std::exchange(has_new_boundary_stream_, false) || is_jump,
          .timestamp = frame_timeline_.get_timestamp(),
          .is_reordered = timestamp && *timestamp != frame_timeline_.get_timestamp(),
          .is_delayed = frame_timeline_.has_pending_pause(),
          .follows_loss = std::exchange(has_loss_, false),
          .follows_counter_jump = std::exchange(has_counter_jump_, false),
          .lacks_reference_pictures = picture_loss == PictureLoss::kCertain,
          .may_follow_loss = picture_loss != PictureLoss::kNone,
          .follows_silence =
              !frame_timeline_.is_last_step_reduced() && other_stream_progress < frame_timeline_.get_last_step() / 2,
          .lacks_parameter_sets = is_keyframe && !is_scrambled && lacks_parameter_sets(kind, frame.prefix)};
}

// Returns whether the frame is a keyframe, once that is known.
std::optional<bool> StreamParser::extend_frame(TsPacket packet) {
  if (packet.starts_unit()) {
    // A PES packet with parameter sets but no picture belongs to the frame that follows it.
    if (!partial_frame_) partial_frame_ = PartialFrame{};
    ++partial_frame_->pes_count;
    partial_frame_->pes_header.clear();
    partial_frame_->is_header_complete = false;
    partial_frame_->has_random_access_indicator |= packet.has_random_access_indicator();
  }
  if (!partial_frame_) {
    frame_number_tracker_.append_data(packet.get_payload());
    return std::nullopt;
  }
  PartialFrame& frame = *partial_frame_;
  const ElementaryStream& stream = tables_.get_program().boundary_stream;
  const bool is_keyframe_by_indicator = frame.has_random_access_indicator || !stream.is_video();
  if (packet.is_scrambled() || frame.pes_count > kMaxPesCountPerFrame) return is_keyframe_by_indicator;

  ByteView payload = packet.get_payload();
  if (!frame.is_header_complete) {
    append_bytes(frame.pes_header, payload);
    const ByteView header = frame.pes_header;
    if (header.size() < PES_HEADER_SIZE_NOPTS) return std::nullopt;
    if (!pes_validate(header.data())) {
      partial_frame_.reset();
      return std::nullopt;
    }
    const std::size_t header_size = PES_HEADER_SIZE_NOPTS + pes_get_headerlength(header.data());
    if (header.size() < header_size) return std::nullopt;
    frame.is_header_complete = true;
    if (const auto timestamp = parse_decoding_timestamp(header.first(header_size))) frame.timestamp = timestamp;
    payload = header.subspan(header_size);
  }
  append_bytes(frame.prefix, payload);
  if (frame.prefix.size() > kMaxPrefixSize) return is_keyframe_by_indicator;
  return detect_keyframe(stream.kind, frame.prefix, frame.has_random_access_indicator);
}

}  // namespace braidcast
