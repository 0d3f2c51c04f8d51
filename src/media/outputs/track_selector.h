#pragma once

#include <string>

#include "media/player_segment.h"
#include "media/ts/program_tracker.h"

namespace braidcast {

struct TrackSelection {
  ElementaryStream video;  // Its PID is kNullPid if there is none, like that of `audio`.
  ElementaryStream audio;
  std::uint16_t pcr_pid = kNullPid;
  Bytes pmt_entries;  // Of both tracks.
  // If tracks of that kind have packets but none can be played: the first one's codec, or "scrambled".
  std::string_view unplayable_video;
  std::string_view unplayable_audio;
};

// Chooses the tracks that a player should decode, by the packets that arrive and not only by what the PMTs list.
class TrackSelector {
 public:
  explicit TrackSelector(std::vector<std::string> codec_names) : codec_names_(std::move(codec_names)) {}

  void read_segment(const PlayerSegment& segment);

  // Selects from the lowest-numbered program with active video, else from the lowest-numbered one with active audio.
  [[nodiscard]] TrackSelection select_tracks() const;
  [[nodiscard]] bool is_in_last_segment(std::uint16_t pid) const;

 private:
  struct Activity {
    Duration idle_duration{};  // Of the segments since the last one in which a PES packet started.
    bool is_scrambled = false;
    bool is_mp3 = false;
  };

  [[nodiscard]] bool is_active(const ElementaryStream& stream) const;
  [[nodiscard]] TrackSelection select_program_tracks(const Program& program) const;

  std::vector<std::string> codec_names_;
  ProgramTracker tracker_;
  std::map<std::uint16_t, Activity> activities_;  // By PID.
};

}  // namespace braidcast
