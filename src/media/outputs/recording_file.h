#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "media/outputs/output_target.h"

namespace braidcast {

// Throws a UserError that calls it `name` if the regular file `path`, of `size` bytes, holds anything but MPEG-TS.
void check_recording_format(const std::string& path, const std::string& name, off_t size);

// Whether an fsync of `file` blocks appends to it, as FUSE does. A slow one would then cost segments.
bool is_locked_by_fsync(const FileDescriptor& file);

// A regular file that grows by whole segments, also across a crash of the viewer.
class RecordingFile : public OutputTarget {
 public:
  // `path` is that of `file`, or empty. The recording is not changed before the first segment.
  // With `defers_fsync`, only close_target calls fsync.
  RecordingFile(FileDescriptor file, const std::filesystem::path& path, bool defers_fsync);

  [[nodiscard]] bool can_remove_segment() const override { return true; }
  [[nodiscard]] PlaybackCursor get_initial_cursor() const override { return initial_record_.cursor; }

  int write_segment(const PlayerSegment& segment) override;
  int remove_segment() override;
  void save_cursor(const PlaybackCursor& cursor) override;
  // Returns 0 only if all that was written is on disk.
  int close_target() override;

 private:
  // Removes the segment within which a crash cut off the recording, or else completes the packet.
  int repair_tail();
  int remove_partial_segment();
  [[nodiscard]] int write_bytes(ByteView bytes) const;
  void request_synchronization();
  // Returns false at the stop.
  bool wait_for_change(const std::stop_token& stop);
  void synchronize_until_stopped(const std::stop_token& stop);

  FileDescriptor file_;
  bool defers_fsync_;
  FileDescriptor directory_;
  PositionFile position_file_;
  PositionFile::Record initial_record_;
  std::optional<PlaybackCursor> cursor_;  // None before the first segment.
  PositionFile::Record previous_record_;  // From before the last segment.
  std::atomic<int> writeback_error_ = 0;
  std::mutex mutex_;
  std::condition_variable_any change_condition_;
  bool has_unsynchronized_change_ = false;  // Guarded by `mutex_`.
  // A write only reaches the page cache. Waiting there for the disk would turn each of its delays into a skip.
  std::jthread synchronization_thread_;
};

}  // namespace braidcast
