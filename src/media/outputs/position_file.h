#pragma once

#include <filesystem>

#include "common/file_descriptor.h"
#include "viewer/playback_cursor.h"

namespace braidcast {

// The commit from which a restarted pool should continue. Absent if the stream has ended or was abandoned.
std::optional<Commit> find_resume_commit(const PlaybackCursor& cursor, TimePoint now);

// The file ".NAME.position" beside the recording NAME, from which a restarted viewer learns what it has recorded.
// Without it the viewer still records, so a failure is only logged. It has a record for each recent size of the
// recording, because a power loss can truncate it to any of them.
class PositionFile {
 public:
  struct Record {
    PlaybackCursor cursor;   // Has no reference if the recording's end is unknown.
    off_t size = 0;          // Of the recording at `cursor`.
    off_t pending_size = 0;  // Of the recording after the write that follows, or 0 if none is in progress.
  };

  // `recording_path` is empty if the recording has no name.
  explicit PositionFile(std::filesystem::path recording_path);

  // Returns the last record that describes the recording's present content.
  [[nodiscard]] std::optional<Record> read_record();
  // `pending_media` is what the write that follows appends.
  void write_record(const Record& record, ByteView pending_media = {});
  // For writeback, on any thread. The result is closed if the file does not exist.
  [[nodiscard]] FileDescriptor open_for_reading() const;

 private:
  [[nodiscard]] std::filesystem::path get_path() const;
  // Assigns an index to the record for `size`: that of the same size, or else an obsolete one, or else the oldest.
  std::size_t assign_index(off_t size);
  // Identifies the recording's content by the bytes before offset `size`, or by its first bytes if `size` is 0.
  [[nodiscard]] Sha256Digest compute_fingerprint(off_t size, ByteView pending_media = {}) const;

  std::filesystem::path recording_path_;
  FileDescriptor recording_;
  FileDescriptor file_;
  std::vector<off_t> record_sizes_;  // Record::size by index, or -1.
  bool has_failed_ = false;
};

}  // namespace braidcast
