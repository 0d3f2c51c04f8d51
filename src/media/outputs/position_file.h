#pragma once

#include <filesystem>

#include "common/file_descriptor.h"
#include "media/player_segment.h"

namespace braidcast {

// What the viewer has reported after the last segment of its recording.
struct TrailingReports {
  Duration skipped_duration{};
  bool has_stream_ended = false;

  void add_reports(const TrailingReports& other) {
    skipped_duration += other.skipped_duration;
    // A later skip is of the next stream.
    has_stream_ended = other.has_stream_ended || (has_stream_ended && other.skipped_duration == 0s);
  }
  bool operator==(const TrailingReports&) const = default;
};

// The last segment of a recording. All zeros stand for an unknown one.
struct RecordingEnd {
  // A takeover can shift the positions by a few milliseconds.
  static constexpr Duration kMinGap = 80ms;

  SegmentNumber segment = 0;
  SegmentNumber timeline = 0;
  Duration position{};   // Of that segment's end.
  Duration unix_time{};  // When the next segment's ingest began, by the viewer's clock.
  TrailingReports reports;
  std::optional<Commit> commit;  // Of that segment.

  // Whether the recording has the start of `other` or later media, or `reports` cover all of it. A takeover can give it
  // another number.
  [[nodiscard]] bool has_passed(const PlayerSegment& other) const;
  // Whether the recording has the number `other` or a later one. A much lower number is that of another stream.
  [[nodiscard]] bool has_passed(SegmentNumber other) const { return other <= segment && segment - other < 1000; }
  // Returns how much of the `duration` from `start_position` follows the recording and `reports`.
  [[nodiscard]] Duration measure_unreported_part(SegmentNumber other_timeline, Duration start_position,
                                                 Duration duration) const;
  // The commit from which a restarted pool should continue. Absent if the stream has ended or was abandoned.
  [[nodiscard]] std::optional<Commit> find_resume_commit(Duration current_unix_time) const;
  // Returns the unreported media between the recording and `next`, whose ingest began at `next_unix_time`. May be
  // negative.
  [[nodiscard]] Duration measure_gap(const Commit& next, Duration next_unix_time) const;
};

// The file ".NAME.position" beside the recording NAME, from which a restarted viewer learns what it has recorded.
// Without it the viewer still records, so a failure is only logged. It has a record for each recent size of the
// recording, because a power loss can truncate it to any of them.
class PositionFile {
 public:
  struct Record {
    RecordingEnd end;
    off_t size = 0;          // Of the recording at `end`.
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
  [[nodiscard]] std::string compute_fingerprint(off_t size, ByteView pending_media = {}) const;

  std::filesystem::path recording_path_;
  FileDescriptor recording_;
  FileDescriptor file_;
  std::vector<off_t> record_sizes_;  // Record::size by index, or -1.
  bool has_failed_ = false;
};

}  // namespace braidcast
