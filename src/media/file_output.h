#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "media/player_segment.h"

namespace braidcast {

// Writes segments to a file or pipe on its own thread. Call the methods from one thread; only cancel_writes blocks.
class FileOutput {
 public:
  // Both are called on the output's thread.
  struct Handlers {
    // A segment that is not empty has been written in full.
    std::function<void(SegmentNumber)> handle_write;
    // Called at most once: with an empty string when everything is written after close_stream, or with the message of
    // a write error, such as a full disk or a closed pipe.
    std::function<void(std::string error)> handle_completion;
  };

  // `path` is "-" for standard output. It appends to an existing recording. Throws UserError as open_recording does.
  FileOutput(const std::string& path, Handlers handlers);
  // Cancels the remaining writes.
  ~FileOutput();

  // Returns false if the segment is dropped because the reader has fallen behind; report it as skipped. Segments are
  // then dropped until the reader has caught up and one starts with a keyframe.
  [[nodiscard]] bool write_segment(const PlayerSegment& segment);
  // If the reader of a pipe has fallen behind, drops the queued segments of which nothing is written, and returns the
  // first of them. The pipe is enlarged for the rest of the current segment, so its write ends without the reader.
  std::optional<SegmentNumber> drop_stalled_segments();
  void close_stream();
  // Stops writing, also within a segment, and returns the last segment that was written in full, or 0. It waits for the
  // thread, and no handler is called afterwards.
  SegmentNumber cancel_writes();

 private:
  class Writer;
  std::unique_ptr<Writer> writer_;
};

}  // namespace braidcast
