#include "media/demux/track_selector.h"

#include <algorithm>

namespace braidcast {
namespace {

// An audio PES packet holds under 0.7 s (ITU-T H.222.0, Section 2.7.4). Slide shows leave seconds between pictures.
constexpr Duration kAudioTimeout = 900ms;
constexpr Duration kVideoTimeout = 5s;

}  // namespace

void TrackSelector::read_segment(const PlayerSegment& segment) {
  if (segment.follows_break()) activities_.clear();
  for (auto& [pid, activity] : activities_) activity.idle_duration += segment.duration;
  visit_packets(*segment.media, [&](TsPacket packet) {
    tracker_.read_packet(packet);
    if (packet.starts_unit()) activities_[packet.get_pid()] = {.is_scrambled = packet.is_scrambled()};
  });
}

TrackSelection TrackSelector::select_tracks() const {
  TrackSelection audio_selection;
  for (const auto& [number, program] : tracker_.get_programs()) {
    std::string_view unplayable_video;
    for (const ElementaryStream& stream : program.streams) {
      if (!is_active(stream)) continue;
      if (!stream.is_video()) {
        if (audio_selection.program_number == 0) audio_selection.program_number = number;
      } else if (!is_scrambled(stream) && std::ranges::count(codec_names_, stream.codec_name) > 0) {
        return {number, stream};
      } else if (unplayable_video.empty()) {
        unplayable_video = is_scrambled(stream) ? "scrambled" : stream.codec_name;
      }
    }
    if (!unplayable_video.empty()) return {number, {}, unplayable_video};
  }
  return audio_selection;
}

Program TrackSelector::find_program(std::uint16_t number) const {
  return tracker_.get_programs().contains(number) ? tracker_.get_programs().at(number) : Program{};
}

bool TrackSelector::is_active(const ElementaryStream& stream) const {
  return stream.kind != StreamKind::kOther && activities_.contains(stream.pid) &&
         activities_.at(stream.pid).idle_duration < (stream.is_video() ? kVideoTimeout : kAudioTimeout);
}

bool TrackSelector::is_scrambled(const ElementaryStream& stream) const {
  return is_active(stream) && activities_.at(stream.pid).is_scrambled;
}

}  // namespace braidcast
