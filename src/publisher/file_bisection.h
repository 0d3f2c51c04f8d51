// Finds the part of a file that has the timestamps of a live commit. The tracker then compares the bytes.
#pragma once

#include "publisher/input_buffer.h"

namespace braidcast {

class FileBisection {
 public:
  FileBisection(const Commit& commit, InputOffset file_size);

  // Where the next probe begins.
  [[nodiscard]] InputOffset get_probe_offset() const { return probe_offset_; }
  // Judges the input since that offset. Returns whether the probe is complete.
  bool evaluate_probe(const InputBuffer& buffer);
  // Whether a probe has read the file up to the commit's timestamp, or the file lacks that.
  [[nodiscard]] bool has_finished() const { return has_finished_; }

 private:
  // Places the next probe about `distance` after `offset`, at `size` bytes for each `duration`.
  void place_probe(InputOffset offset, Duration distance, std::uint64_t size, Duration duration);

  Commit commit_;
  InputOffset low_offset_ = 0;  // The media there precedes the commit, unless it is the file's start.
  InputOffset high_offset_;
  InputOffset probe_offset_ = 0;
  int probe_count_ = 0;
  bool is_final_probe_ = false;
  bool has_finished_ = false;
};

}  // namespace braidcast
