#pragma once

#include "media/player_segment.h"
#include "media/ts/program_tracker.h"

namespace braidcast {

// Many hardware encoders send the PAT and the PMTs on a timer, not before each keyframe.
class TableCache {
 public:
  // Returns the tables that must precede `media` for a player that starts there, or null. Pass every segment.
  SharedBytes find_missing_tables(ByteView media);

  // Whether the last `media` had tables of its own.
  [[nodiscard]] bool has_new_tables() const { return has_new_tables_; }
  [[nodiscard]] const Program& get_program() const { return program_; }

 private:
  Program program_;
  SharedBytes tables_;  // The latest.
  bool has_new_tables_ = false;
};

}  // namespace braidcast
