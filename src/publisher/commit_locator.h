// Finds published segments in a publisher's own input, by the digests in their commits, and from that the point at
// which it continues the stream. It needs no copy of the published media.
#pragma once

#include <functional>
#include <map>

#include "publisher/input_buffer.h"

namespace braidcast {

// The published segment that an epoch continues.
struct Predecessor {
  Commit commit;
  std::optional<TimePoint> ingest_time;  // The signed one on this publisher's clock, if the seeders know it.
};

struct ResumePoint {
  InputOffset offset = 0;      // Of a cut.
  Duration position{};         // Of the segment that begins there, on the predecessor's timeline.
  bool is_contiguous = false;  // The predecessor ends at this cut.
  Duration input_lag{};        // How much later this input has the same bytes, if that is known.
};

class CommitLocator {
 public:
  // `buffer` must outlive the locator, which adds a cut to it wherever a published segment ends.
  CommitLocator(InputBuffer& buffer, const MacKey& digest_key) : buffer_(buffer), digest_key_(digest_key) {}

  // Takes a verified commit of any publisher.
  void add_commit(const Commit& commit);
  [[nodiscard]] const Commit* get_newest_commit() const {
    return records_.empty() ? nullptr : &records_.rbegin()->second.commit;
  }
  // Compares each range of the input with each commit at most once.
  void locate_commits();

  // The newest commit, or an earlier one if this input can replace the segments after it and they fail `is_held`.
  [[nodiscard]] std::optional<Commit> select_predecessor(TimePoint min_ingest_time,
                                                         const std::function<bool(const Commit&)>& is_held) const;
  // Whether the input has the bytes of a recent segment on the newest commit's timeline.
  [[nodiscard]] bool has_same_feed() const {
    return !records_.empty() && find_anchor(get_newest_commit()->descriptor.timeline) != nullptr;
  }
  // Whether a located commit or a time relates the input to the timeline of `predecessor`.
  [[nodiscard]] bool can_continue(const Predecessor& predecessor) const;
  // Whether the input has just begun, and will soon have a timestamp to compare with that of `commit`.
  [[nodiscard]] bool awaits_timestamp(const Commit& commit) const;
  // The signed position minus that of the input, if that began after `predecessor` and its timestamps continue those.
  [[nodiscard]] std::optional<Duration> compute_position_offset(const Predecessor& predecessor) const;
  // Requires can_continue. Returns std::nullopt until the input has passed the end of `predecessor`.
  [[nodiscard]] std::optional<ResumePoint> find_resume_point(const Predecessor& predecessor) const;

 private:
  struct Location {
    InputOffset end_offset = 0;
    Duration position_offset{};  // The signed position minus that of the input.
    TimePoint ingest_time{};
  };
  struct Record {
    Commit commit;
    std::optional<Location> location;
    std::vector<InputOffset> compared_offsets;
  };

  void search_whole_segments(Record& record);
  void search_ranges(Record& record);
  bool match_from_cut(Record& record, const InputSegment& segment);
  // Returns whether the segment begins at `offset`, or false if that was compared before.
  bool compare_range(Record& record, InputOffset offset) const;
  // The newest location on `timeline` that is still in the buffer, or null.
  [[nodiscard]] const Location* find_anchor(SegmentNumber timeline) const;
  [[nodiscard]] const Location* find_location(SegmentNumber segment) const;

  InputBuffer& buffer_;
  MacKey digest_key_;
  std::map<SegmentNumber, Record> records_;
  std::map<std::pair<InputOffset, std::size_t>, MediaDigest> digests_;  // Of whole segments, by offset and size.
};

}  // namespace braidcast
