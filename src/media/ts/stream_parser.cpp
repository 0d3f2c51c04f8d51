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
    timeline_.change_program({});
    reset_boundary_stream();
  }
  const std::uint16_t pid = packet.get_pid();
  if (pid == kNullPid) return analysis;
  analysis.changes_program |= packet.starts_unit() && track_activity(packet);
  if (analysis.changes_program) reset_continuity_counters();

  using Step = ContinuityCounter::Step;
  const auto counter = continuity_counters_.find(pid);
  const bool is_listed = counter != continuity_counters_.end();
  const Step step = is_listed ? counter->second.read_packet(packet) : Step::kUnknown;
  analysis.has_boundary_payload =
      pid == program.boundary_stream.pid && !packet.get_payload().empty() && step != Step::kDuplicate;
  analysis.follows_packet_loss = step == Step::kJump && !timeline_.is_rewind(pid, parse_decoding_timestamp(packet));
  const bool has_counter_jump = step == Step::kJump || (is_listed && packet.has_discontinuity_indicator());
  has_counter_jump_ |= has_counter_jump;
  if (has_counter_jump || (pid == program.pcr_pid && packet.has_discontinuity_indicator())) {
    timeline_.suspect_discontinuity();
  }
  if (const auto entry = audio_dropout_detectors_.find(pid); entry != audio_dropout_detectors_.end()) {
    if (has_counter_jump) entry->second = {};
    analysis.audio_dropout_duration = entry->second.read_packet(packet, parse_decoding_timestamp(packet));
  }

  read_timestamps(packet);
  if (const std::optional<bool> is_keyframe = analysis.has_boundary_payload ? extend_frame(packet) : std::nullopt)
    analysis.frame = finish_frame(*is_keyframe, packet.is_scrambled());
  analysis.ends_frame = analysis.has_boundary_payload && !partial_frame_ && packet.has_stuffing();
  if (const auto entry = audio_dropout_detectors_.find(pid);
      analysis.ends_frame && entry != audio_dropout_detectors_.end())
    analysis.audio_duration = entry->second.compute_pes_duration();
  analysis.clock = timeline_.take_sample();
  analysis.progress = timeline_.get_progress();
  return analysis;
}

// The timestamps of subtitles and other data may be far from those of the media.
void StreamParser::read_timestamps(TsPacket packet) {
  const Program& program = tables_.get_program();
  const std::uint16_t pid = packet.get_pid();
  if (const std::optional<std::uint64_t> pcr = packet.get_pcr(); pcr && pid == program.pcr_pid) timeline_.add_pcr(*pcr);
  const std::optional<std::uint64_t> timestamp = parse_decoding_timestamp(packet);
  if (!timestamp) return;
  const bool is_frame = pid == program.boundary_stream.pid;
  const auto stream = std::ranges::find(program.streams, pid, &ElementaryStream::pid);
  if (is_frame || (stream != program.streams.end() && stream->kind != StreamKind::kOther))
    timeline_.add_timestamp(pid, *timestamp, is_frame);
}

void StreamParser::record_loss() {
  has_loss_ = true;
  partial_frame_.reset();
  frame_number_tracker_.record_loss();
  continuity_counters_.clear();
  reset_continuity_counters();
  timeline_.record_loss();
}

void StreamParser::restart_stream() {
  reset_boundary_stream();
  timeline_.record_loss();
}

// Replaces a boundary stream that has no readable PES packets, until it has again. Returns whether it changed.
bool StreamParser::track_activity(TsPacket packet) {
  const std::uint16_t pid = packet.get_pid();
  const std::uint16_t boundary_pid = tables_.get_program().boundary_stream.pid;
  const std::uint16_t program_number = tables_.get_program().number;
  if (pid == boundary_pid) return false;
  const auto timestamp = parse_decoding_timestamp(packet);
  if (!timestamp && !packet.is_scrambled()) return false;

  const Ticks silence = timestamp ? silence_detector_.add_timestamp(pid, *timestamp) : Ticks{};
  const Duration step = last_frame_time_.interval;
  const bool is_silent = silence > kMaxSilence + (has_frame_timestamps_ && step == 0s ? kUnknownFrameInterval : step);
  const bool has_resumed = tables_.add_active_pid(pid);
  if (!has_resumed && !(is_silent && tables_.set_active_pids(silence_detector_.get_active_pids()))) return false;

  if (tables_.get_program().number != program_number) timeline_.change_program(has_resumed ? Ticks{} : silence);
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
  const Ticks step = frame.timestamp ? subtract_timestamps(*frame.timestamp, last_frame_time_.timestamp) : Ticks{};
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
  const std::optional<std::uint64_t> timestamp =
      has_frame_timestamps_ && !is_scrambled ? frame.timestamp : timeline_.get_last_pcr();
  const ElementaryStream& stream = tables_.get_program().boundary_stream;
  // This has no effect if read_timestamps has found the whole PES header in its first packet.
  if (timestamp) timeline_.add_timestamp(stream.pid, *timestamp, true);
  const Duration previous_position = std::exchange(last_frame_time_, timeline_.take_frame_time()).position;
  Frame result{last_frame_time_};
  if (result.is_discontinuity) reset_continuity_counters();
  result.is_discontinuity |= std::exchange(has_new_boundary_stream_, false);
  result.is_keyframe = is_keyframe;
  result.is_reordered = timestamp && *timestamp != result.timestamp;
  result.follows_loss = std::exchange(has_loss_, false);
  result.follows_counter_jump = std::exchange(has_counter_jump_, false);
  result.lacks_reference_pictures = picture_loss == PictureLoss::kCertain;
  result.may_follow_loss = picture_loss != PictureLoss::kNone;
  result.follows_silence =
      other_stream_progress < result.interval / 2 && result.position - previous_position > result.interval / 2;
  result.lacks_parameter_sets = is_keyframe && !is_scrambled && lacks_parameter_sets(stream.kind, frame.prefix);
  return result;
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
