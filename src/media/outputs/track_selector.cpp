#include "media/outputs/track_selector.h"

#include <bitstream/mpeg/mpga.h>
#include <bitstream/mpeg/pes.h>

#include <algorithm>

namespace braidcast {
namespace {

// An audio PES packet holds under 0.7 s (ITU-T H.222.0, Section 2.7.4). Slide shows leave seconds between pictures.
constexpr Duration kAudioTimeout = 900ms;
constexpr Duration kVideoTimeout = 5s;

// All layers of MPEG audio share their stream types, and browsers decode only Layer III.
bool starts_mp3_frame(ByteView pes) {
  if (pes.size() < PES_HEADER_SIZE_NOPTS) return false;
  const std::size_t offset = PES_HEADER_SIZE_NOPTS + pes_get_headerlength(pes.data());
  return pes.size() >= offset + MPGA_HEADER_SIZE && pes[offset] == 0xFF && pes[offset + 1] >= 0xE0 &&
         mpga_get_layer(&pes[offset]) == MPGA_LAYER_3;
}

}  // namespace

void TrackSelector::read_segment(const PlayerSegment& segment) {
  if (segment.follows_break()) activities_.clear();
  for (auto& [pid, activity] : activities_) activity.idle_duration += std::max<Duration>(segment.duration, 1ms);
  visit_packets(*segment.media, [&](TsPacket packet) {
    tracker_.read_packet(packet);
    if (!packet.starts_unit()) return;
    Activity& activity = activities_[packet.get_pid()];
    // A PES packet need not start with a frame.
    activity = {.is_scrambled = packet.is_scrambled(),
                .is_mp3 = activity.is_mp3 || starts_mp3_frame(packet.get_payload())};
  });
}

TrackSelection TrackSelector::select_tracks() const {
  std::optional<TrackSelection> audio_selection;
  for (const auto& [number, program] : tracker_.get_programs()) {
    TrackSelection selection = select_program_tracks(program);
    if (selection.video.pid != kNullPid || !selection.unplayable_video.empty()) return selection;
    const bool has_audio = selection.audio.pid != kNullPid || !selection.unplayable_audio.empty();
    if (has_audio && !audio_selection) audio_selection = std::move(selection);
  }
  return audio_selection.value_or(TrackSelection{});
}

bool TrackSelector::is_in_last_segment(std::uint16_t pid) const {
  return activities_.contains(pid) && activities_.at(pid).idle_duration == 0s;
}

bool TrackSelector::is_active(const ElementaryStream& stream) const {
  return stream.kind != StreamKind::kOther && activities_.contains(stream.pid) &&
         activities_.at(stream.pid).idle_duration < (stream.is_video() ? kVideoTimeout : kAudioTimeout);
}

TrackSelection TrackSelector::select_program_tracks(const Program& program) const {
  TrackSelection selection{.pcr_pid = program.pcr_pid};
  for (std::size_t index = 0; index < program.streams.size(); ++index) {
    const ElementaryStream& stream = program.streams[index];
    ElementaryStream& track = stream.is_video() ? selection.video : selection.audio;
    std::string_view& unplayable = stream.is_video() ? selection.unplayable_video : selection.unplayable_audio;
    if (track.pid != kNullPid || !is_active(stream)) continue;
    const Activity& activity = activities_.at(stream.pid);
    const std::string_view codec_name =
        activity.is_mp3 && stream.codec_name == "MPEG audio" ? "MP3" : stream.codec_name;
    if (!activity.is_scrambled && std::ranges::find(codec_names_, codec_name) != codec_names_.end()) {
      track = {stream.pid, stream.kind, codec_name};
      unplayable = {};
      append_bytes(selection.pmt_entries, program.pmt_entries[index]);
    } else if (unplayable.empty()) {
      unplayable = activity.is_scrambled ? "scrambled" : codec_name;
    }
  }
  return selection;
}

}  // namespace braidcast
