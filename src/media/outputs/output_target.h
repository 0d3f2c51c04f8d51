#pragma once

#include <memory>
#include <string>

#include "media/outputs/position_file.h"
#include "media/player_segment.h"

namespace braidcast {

// The file, pipe, socket or device behind --output. Its methods may block, and return 0 or an errno value.
class OutputTarget {
 public:
  virtual ~OutputTarget() = default;

  // Whether a segment can be removed after it has been written, so that a write may be given up.
  [[nodiscard]] virtual bool can_remove_segment() const { return false; }
  // What a recording held when it was opened.
  [[nodiscard]] virtual PlaybackCursor get_initial_cursor() const { return {}; }

  // Returns whether the target takes a first byte within `timeout`.
  virtual bool wait_until_writable(std::size_t /*segment_size*/, Duration /*timeout*/) { return true; }
  // Returns when all of `segment` is written, or after an error.
  virtual int write_segment(const PlayerSegment& segment) = 0;
  // Undoes the last write_segment. Requires can_remove_segment.
  virtual int remove_segment() { return ENOTSUP; }
  // Replaces the cursor that the next viewer of a recording finds.
  virtual void save_cursor(const PlaybackCursor& /*cursor*/) {}
  virtual int close_target() { return 0; }

  // These may be called from another thread, and do not block.
  // Whether the process was suspended while the reader lacked bytes of the current or last segment.
  [[nodiscard]] virtual bool was_write_suspended() const { return false; }
  // How many bytes the reader lacks of a segment of which it may have some, or 0.
  [[nodiscard]] virtual std::size_t get_truncated_size() const { return 0; }
  // Lets the current write end without the reader, as far as the kernel permits.
  virtual void expedite_write() {}
  // Ends every wait for the reader.
  virtual void cancel_waits() {}
};

// `path` is "-" for standard output. It creates a missing file, and does not wait for the reader of a FIFO. Throws a
// UserError that calls it `name` if it is a terminal, a file that holds anything but MPEG-TS, or another viewer's.
std::unique_ptr<OutputTarget> open_output_target(const std::string& path, const std::string& name);

}  // namespace braidcast
