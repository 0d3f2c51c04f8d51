#pragma once

#include "media/player_segment.h"
#include "media/ts/program_tracker.h"

namespace braidcast {

// Many hardware encoders send the PAT and the PMTs on a timer, not before each keyframe.
class TableCache {
 public:
  // Returns the tables that must precede `media` for a player that starts there, or null. Pass every segment.
  SharedBytes find_missing_tables(ByteView media);

  [[nodiscard]] const Program& get_program() const { return program_; }

 private:
  Program program_;
  SharedBytes tables_;  // The latest.
};

}  // namespace braidcast
