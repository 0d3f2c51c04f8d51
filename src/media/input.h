#pragma once

#include <memory>
#include <string>

#include "media/input_event.h"

namespace braidcast {

class FileSource;

// Reads MPEG-TS from an encoder on its own thread, and cuts it into segments.
class Input {
 public:
  // `location` is a path, "-" for standard input, or a udp://, rtp://, srt:// or rtmp:// URL. Throws UserError if it
  // cannot be opened, or is a regular file in another format. Both functions are called on the input's thread;
  // `handle_event` should only queue the event for the publisher's thread.
  Input(const std::string& location, std::function<TimePoint()> read_clock, InputEventHandler handle_event,
        Duration segment_duration = kDefaultSegmentDuration);
  // Reads the regular file of `original` again, even if its path has been deleted or replaced. The first MediaChunk
  // begins at `start_offset`, which counts the bytes of all MediaChunks. The cuts are those of a read from the start.
  // Without `expected`, it cannot tell that damage to whole packets has shifted that offset.
  Input(const Input& original, std::uint64_t start_offset, std::function<TimePoint()> read_clock,
        InputEventHandler handle_event, const ExpectedMedia& expected = {});
  // Joins the thread, which takes up to 100 ms.
  ~Input();

  // The remaining functions are thread-safe.

  // A file or pipe is first read at set_reading(true); false pauses only a regular file. A network input starts at
  // construction and never ends.
  void set_reading(bool is_reading);
  // Call it before the first set_reading(true). If a live encoder writes to the pipe, what it has queued by then is
  // dated back from its live edge instead of paced. Telling such an encoder from `cat FILE` takes at least 0.5 s.
  void drain_backlog();
  // Reads a regular file without pacing until the durations of all its SegmentEnd events add up to `total_duration`.
  void read_unpaced(Duration total_duration);

  [[nodiscard]] InputKind get_kind() const;
  // Both require a regular file. The fingerprint covers its size, and its first and last MiB.
  [[nodiscard]] std::uint64_t get_file_size() const;
  [[nodiscard]] Sha256Digest get_file_fingerprint() const;
  // Whether the input is a file that has ended early, because it was truncated or overwritten.
  [[nodiscard]] bool is_file_truncated() const;
  // Why viewers do not get an intact stream from this input, or an empty string.
  [[nodiscard]] std::string get_problem() const;
  [[nodiscard]] std::optional<SrtStatistics> get_srt_statistics() const;

 private:
  class Reader;
  Duration segment_duration_;
  std::shared_ptr<const FileSource> file_;  // At its start. Null for a network input.
  std::unique_ptr<Reader> reader_;
};

}  // namespace braidcast
