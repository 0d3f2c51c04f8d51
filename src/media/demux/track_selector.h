#pragma once

#include <string>

#include "media/player_segment.h"
#include "media/ts/program_tracker.h"

namespace braidcast {

struct TrackSelection {
  std::uint16_t program_number = 0;  // 0 if no program has packets.
  ElementaryStream video;            // Its PID is kNullPid if there is none.
  // If video tracks have packets but none can be played: the first one's codec, or "scrambled".
  std::string_view unplayable_video;
};

// Chooses the program and the video track, by the packets that arrive and not only by what the PMTs list.
class TrackSelector {
 public:
  // `video_codec_names` are those that can be played, as in ElementaryStream.
  explicit TrackSelector(std::vector<std::string> video_codec_names) : codec_names_(std::move(video_codec_names)) {}

  void read_segment(const PlayerSegment& segment);

  // Selects from the lowest-numbered program with active video, else from the lowest-numbered one with active audio.
  [[nodiscard]] TrackSelection select_tracks() const;
  // Returns a program without streams if the tables do not list `number`.
  [[nodiscard]] Program find_program(std::uint16_t number) const;
  [[nodiscard]] bool is_active(const ElementaryStream& stream) const;
  [[nodiscard]] bool is_scrambled(const ElementaryStream& stream) const;

 private:
  struct Activity {
    Duration idle_duration{};  // Of the segments since the last one in which a PES packet started.
    bool is_scrambled = false;
  };

  std::vector<std::string> codec_names_;
  ProgramTracker tracker_;
  std::map<std::uint16_t, Activity> activities_;  // By PID.
};

}  // namespace braidcast
