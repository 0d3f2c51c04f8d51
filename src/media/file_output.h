#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <thread>

#include "media/outputs/output_target.h"
#include "media/player_segment.h"

namespace braidcast {

// Writes whole segments to a file or pipe on its own thread. Call the methods from one thread.
class FileOutput {
 public:
  // Both are called on the output's thread.
  struct Handlers {
    // A segment that is not empty has been written in full.
    std::function<void(SegmentNumber)> handle_write;
    // Called at most once: with an empty string when everything is written after close_stream, and a file is on disk,
    // or with the message of a write error, such as a full disk or a closed pipe.
    std::function<void(std::string error)> handle_completion;
  };

  // `path` is "-" for standard output. It appends to an existing recording. Throws as open_output_target does.
  // A segment that has waited for over `max_lag` is not begun, and stays queued until drop_stalled_segments.
  FileOutput(const std::string& path, Handlers handlers, std::optional<Duration> max_lag = {});
  // Errors call `target` by `name`.
  FileOutput(std::unique_ptr<OutputTarget> target, std::string name, Handlers handlers,
             std::optional<Duration> max_lag = {});
  // Cancels the remaining writes.
  ~FileOutput();

  // Where the recording ended when it was opened.
  [[nodiscard]] const PlaybackCursor& get_initial_cursor() const { return initial_cursor_; }

  // Returns false if the segment is dropped because the reader has fallen behind; report it as skipped. Segments are
  // then dropped until the reader has caught up and one starts with a keyframe.
  [[nodiscard]] bool write_segment(const PlayerSegment& segment);
  // If a segment has waited for over `max_lag`, decides the outcome of all queued segments. It returns the last one
  // that the output gets, or 0, and drops the later ones. A reader gets the rest of a segment that has begun.
  std::optional<SegmentNumber> drop_stalled_segments(Duration max_lag);
  // Saves `cursor` on the output's thread for a restarted viewer, unless a later segment has been written.
  void save_cursor(const PlaybackCursor& cursor);
  // The last segment whose write was delayed by a suspension of the process, or 0. It is set before handle_write or
  // drop_stalled_segments names that segment.
  [[nodiscard]] SegmentNumber get_suspended_segment() const;
  // After cancel_writes: the segment within which a reader's input ends. It is returned once.
  std::optional<UndeliveredMedia> take_truncated_segment();
  void close_stream();
  // Drops the queued segments, and returns the last one that was written in full, or 0. It waits up to 1 s for the
  // current write, and no handler is called afterwards.
  SegmentNumber cancel_writes();

 private:
  class Writer;

  std::shared_ptr<Writer> writer_;  // A thread that a disk blocks outlives the output.
  PlaybackCursor initial_cursor_;
  std::thread thread_;
};

}  // namespace braidcast
