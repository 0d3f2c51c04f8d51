#include "media/demux/demuxer.h"

#include <bitstream/mpeg/psi/pmt.h>

#include <algorithm>
#include <utility>

namespace braidcast {
namespace {

constexpr std::uint8_t kSpliceStreamType = 0x86;
constexpr std::uint8_t kLanguageTag = 0x0A;
constexpr std::uint8_t kExtensionTag = 0x7F;
constexpr std::uint8_t kOpusExtensionTag = 0x80;
constexpr std::size_t kLanguageSize = 3;

// Returns the body of the first descriptor with `tag`, or nothing.
ByteView find_descriptor(ByteView pmt_entry, std::uint8_t tag) {
  for (ByteView rest = pmt_entry.subspan(PMT_ES_SIZE); rest.size() >= 2 && rest.size() >= 2U + rest[1];
       rest = rest.subspan(2 + rest[1])) {
    if (rest[0] == tag) return rest.subspan(2, rest[1]);
  }
  return {};
}

std::string read_language(ByteView pmt_entry) {
  const ByteView body = find_descriptor(pmt_entry, kLanguageTag);
  std::string code;
  for (const std::uint8_t byte : body.first(std::min(body.size(), kLanguageSize))) {
    const auto letter = static_cast<char>(byte | 0x20);
    if (letter >= 'a' && letter <= 'z') code += letter;
  }
  return code.size() == kLanguageSize && code != "und" ? code : "";
}

TrackFormat read_declared_format(const ElementaryStream& stream, ByteView pmt_entry) {
  const ByteView body = find_descriptor(pmt_entry, kExtensionTag);
  const bool has_layout = stream.codec_name == "Opus" && body.size() >= 2 && body[0] == kOpusExtensionTag;
  return has_layout ? make_opus_format(body[1]) : TrackFormat{};
}

template <typename Visitor>
void visit_track_packets(const PlayerSegment& segment, std::uint16_t pid, Visitor visit) {
  visit_packets(*segment.media, [&](TsPacket packet) {
    if (packet.get_pid() == pid && pid != kNullPid) visit(packet);
  });
}

std::optional<Ticks> find_start_time(const PlayerSegment& segment, std::uint16_t pid) {
  std::optional<FrameTimes> times;
  ElementaryBuffer buffer;
  visit_track_packets(segment, pid, [&](TsPacket packet) {
    if (times) return;
    buffer.append_packet(packet);
    times = buffer.take_times(buffer.get_bytes().size());
  });
  return times ? std::optional(times->decode_time) : std::nullopt;
}

// A command without a time applies where it stands in the multiplex: at the latest frame on `frame_pid` before it.
void read_cues(const PlayerSegment& segment, std::uint16_t pid, std::uint16_t frame_pid, SpliceParser& parser,
               std::vector<SpliceCue>& cues) {
  std::optional<Ticks> frame_time;
  ElementaryBuffer buffer;
  visit_packets(*segment.media, [&](TsPacket packet) {
    if (packet.get_pid() == frame_pid) {
      buffer.append_packet(packet);
      const std::optional<FrameTimes> times = buffer.take_times(buffer.get_bytes().size());
      buffer.remove_bytes(buffer.get_bytes().size());
      if (times && (!frame_time || subtract_timestamps(times->presentation_time, *frame_time) > 0))
        frame_time = times->presentation_time;
    }
    if (packet.get_pid() != pid) return;
    std::vector<SpliceCue> new_cues;
    parser.read_packet(packet, new_cues);
    for (SpliceCue& cue : new_cues) {
      if (!cue.time) cue.time = frame_time;
      // Encoders repeat a cue.
      if (std::ranges::count(cues, cue.section, &SpliceCue::section) == 0) cues.push_back(std::move(cue));
    }
  });
}

std::vector<std::string> remove_unknown_codecs(std::vector<std::string> names) {
  std::erase_if(names, [](const std::string& name) { return name != "H.264" && name != "HEVC" && name != "AV1"; });
  return names;
}

}  // namespace

Demuxer::Demuxer(std::vector<std::string> video_codec_names)
    : selector_(remove_unknown_codecs(std::move(video_codec_names))) {}

DemuxedSegment Demuxer::read_segment(const PlayerSegment& segment) {
  selector_.read_segment(segment);
  const TrackSelection selection = selector_.select_tracks();
  DemuxedSegment result{.unplayable_video = selection.unplayable_video};
  read_video(segment, selection, result);
  result.omitted_video_duration = video_.parser.take_omitted_duration();
  next_video_.parser.take_omitted_duration();  // `video_` has pictures for that time.
  if (result.is_break) {
    for (auto& [pid, entry] : audio_) entry.parser.discard_input();
    splice_parsers_.clear();
  }
  const Program program = selector_.find_program(video_.program_number);
  std::uint16_t frame_pid = video_.stream.pid;
  result.start_time = find_start_time(segment, frame_pid);
  for (std::size_t index = 0; index < program.streams.size(); ++index) {
    const ElementaryStream& stream = program.streams[index];
    const Bytes& pmt_entry = program.pmt_entries[index];
    if (stream == video_.stream && (video_.has_frames || selector_.is_active(stream)))
      result.video_codec = stream.codec_name;
    if (stream.kind == StreamKind::kAudio) result.audio_tracks.push_back(read_audio(segment, stream, pmt_entry));
    if (stream.kind == StreamKind::kAudio && !result.start_time)
      result.start_time = find_start_time(segment, frame_pid = stream.pid);
  }
  for (std::size_t index = 0; index < program.streams.size(); ++index) {
    const std::uint16_t pid = program.streams[index].pid;
    if (program.pmt_entries[index][0] == kSpliceStreamType && pid != kNullPid)
      read_cues(segment, pid, frame_pid, splice_parsers_[pid], result.cues);
  }
  return result;
}

std::vector<Frame> Demuxer::VideoTrack::read_frames(const PlayerSegment& segment) {
  visit_track_packets(segment, stream.pid, [&](TsPacket packet) { parser.read_packet(packet); });
  std::vector<Frame> frames = segment.flags.is_end_of_stream ? parser.flush_frames() : parser.take_frames();
  has_frames |= !frames.empty();
  return frames;
}

void Demuxer::read_video(const PlayerSegment& segment, const TrackSelection& selection, DemuxedSegment& result) {
  const auto begin_break = [&](bool may_be_step) {
    if (!std::exchange(result.is_break, true)) {
      result.video_frames_before_break =
          may_be_step ? video_.parser.flush_frames_before_step() : video_.parser.flush_frames();
    }
    video_.has_frames = false;
  };
  if (segment.follows_break()) {
    begin_break(!segment.follows_gap);
    next_video_ = {};
  }
  // Video that pauses keeps its parser, since it may continue within its group of pictures.
  const bool has_video = selection.video.pid != kNullPid;
  const bool changes_program = selection.program_number != 0 && selection.program_number != video_.program_number;
  if (!changes_program && (!has_video || selection.video == video_.stream)) {
    next_video_ = {};
    result.video_frames = video_.read_frames(segment);
    return;
  }
  if (next_video_.program_number != selection.program_number || next_video_.stream != selection.video)
    next_video_ = {selection.program_number, selection.video};
  result.video_frames = next_video_.read_frames(segment);
  if (has_video && video_.has_frames && result.video_frames.empty()) {
    result.video_frames = video_.read_frames(segment);
    return;
  }
  if (video_.has_frames || (changes_program && video_.program_number != 0)) begin_break(false);
  video_ = std::exchange(next_video_, {});
}

AudioTrack Demuxer::read_audio(const PlayerSegment& segment, const ElementaryStream& stream, const Bytes& pmt_entry) {
  AudioTrack track{stream, read_language(pmt_entry), selector_.is_active(stream), selector_.is_scrambled(stream)};
  const AudioSyntax* syntax = find_audio_syntax(stream.codec_name);
  if (syntax == nullptr) return track;
  if (!audio_.contains(stream.pid) || audio_.at(stream.pid).pmt_entry != pmt_entry) {
    audio_.insert_or_assign(stream.pid,
                            AudioEntry{pmt_entry, AudioParser(*syntax, read_declared_format(stream, pmt_entry))});
  }
  AudioParser& parser = audio_.at(stream.pid).parser;
  visit_track_packets(segment, stream.pid, [&](TsPacket packet) { parser.read_packet(packet); });
  track.frames = parser.take_frames();
  return track;
}

}  // namespace braidcast
