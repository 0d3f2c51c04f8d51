// A file has no live edge, so the commits of its run decide where it is read.
#pragma once

#include "publisher/stream_tracker.h"

namespace braidcast {

// How the driver reads a file.
struct ReadRequest {
  bool is_paused = false;
  std::optional<InputOffset> seek_offset;  // It continues there, after a call of Publisher::restart_input.
  std::optional<Commit> seek_commit;       // The one that begins at `seek_offset`, if any.
  Duration unpaced_duration{};             // Segments of at least this total duration are needed at once.
};

class FileCursor {
 public:
  // The references must outlive the cursor.
  FileCursor(InputBuffer& buffer, StreamTracker& tracker) : buffer_(buffer), tracker_(tracker) {}

  // Call it after each update of the locks, until the publisher has accepted the end of the file.
  void update_target();
  // The driver has carried out the requested seek.
  void record_seek();

  // Whether the input has yet to reach the point from which it may be published.
  [[nodiscard]] bool is_seeking() const;
  [[nodiscard]] ReadRequest get_read_request(TimePoint now) const;

 private:
  // The newest commit that has, or may have, bytes of this file.
  [[nodiscard]] const StreamTracker::Record* find_target() const {
    return tracker_.find_record(&StreamTracker::Record::is_locked);
  }
  // The media between the finished input and the end of `target`, if that is known.
  [[nodiscard]] std::optional<Duration> measure_distance(const Commit& target) const;

  InputBuffer& buffer_;
  StreamTracker& tracker_;
  std::optional<InputOffset> seek_offset_;
  std::optional<Commit> seek_commit_;         // The buffer's positions count from its start.
  std::optional<InputOffset> return_offset_;  // Where the file continues if that is another file's commit.
};

}  // namespace braidcast
