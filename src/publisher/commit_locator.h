// Finds published segments in a publisher's own input, by the digests in their commits. It needs no copy of the
// published media.
#pragma once

#include <functional>
#include <map>

#include "publisher/input_buffer.h"

namespace braidcast {

class CommitLocator {
 public:
  // Two measurements of the offset between an input's positions and the signed ones differ by less than this.
  static constexpr Duration kMaxOffsetError = 1s;

  struct Location {
    InputOffset end_offset = 0;
    Duration position_offset{};  // The signed position minus that of the input.
    TimePoint ingest_time{};
  };
  struct Record {
    Commit commit;
    std::optional<Location> location;
    InputOffset input_size = 0;  // When the commit became known. At most 1 after clear_locations.
    bool is_different = false;   // Without a location: the input has all of its timestamps, with other bytes.
    std::vector<InputOffset> compared_offsets;
  };

  // `buffer` must outlive the locator, which adds a cut to it wherever a published segment ends.
  CommitLocator(InputBuffer& buffer, const MacKey& digest_key) : buffer_(buffer), digest_key_(digest_key) {}

  // Takes a verified commit of any publisher, with its location if this one has published it.
  void add_commit(const Commit& commit, std::optional<Location> location = std::nullopt);
  // Compares each range of the input with each commit at most once.
  void locate_commits();
  // Restricts the matches to one position offset, or lifts the restriction.
  void set_required_offset(std::optional<Duration> position_offset) { required_offset_ = position_offset; }
  // Earlier commits are no longer searched for.
  void ignore_commits_before(SegmentNumber segment) { first_searched_segment_ = segment; }
  // The commits of this timeline are searched for nevertheless. See MissedStreamTracker.
  void set_missed_timeline(SegmentNumber timeline) { missed_timeline_ = timeline; }
  // The newest commit is that of the pool, and not just of one seeder that may lag. So is `highest_epoch`.
  // With `follows_process_start`, this publisher was running before that commit, even if it reached no seeder.
  void confirm_newest_commit(SegmentNumber highest_epoch, bool follows_process_start);
  // Reverts all confirmations, because the input did not exist yet.
  void clear_confirmations() { joined_timeline_ = UINT64_MAX; }
  // Forgets all comparisons. Call it when the buffer has been cleared.
  void clear_locations();

  [[nodiscard]] const std::map<SegmentNumber, Record>& get_records() const { return records_; }
  [[nodiscard]] const Commit* get_newest_commit() const {
    return records_.empty() ? nullptr : &records_.rbegin()->second.commit;
  }
  [[nodiscard]] SegmentNumber get_missed_timeline() const { return missed_timeline_; }
  // The newest commit that continues the bytes of `commit`, or null.
  [[nodiscard]] const Commit* find_next_commit(const Commit& commit) const;
  // Null unless the segment ends within the buffer.
  [[nodiscard]] const Location* find_location(SegmentNumber segment) const;
  // The newest record on `timeline` with such a location, or null. Null too if the feeds have diverged since.
  [[nodiscard]] const Record* find_anchor(SegmentNumber timeline) const;
  // The newest record on `timeline` that has been located or found to be different, or null.
  [[nodiscard]] const Record* find_compared_record(SegmentNumber timeline) const;
  // The newest commit, or an earlier one if this input can replace the segments after it and they fail `is_held`.
  [[nodiscard]] std::optional<Commit> select_predecessor(TimePoint min_ingest_time,
                                                         const std::function<bool(const Commit&)>& is_held) const;
  // Whether the input has the bytes of a recent segment on the newest commit's timeline.
  [[nodiscard]] bool has_same_feed() const { return compute_input_lead().has_value(); }
  // Whether it is the same feed, and its finished segments reach the end of the newest commit, or extend beyond it.
  [[nodiscard]] bool has_reached_stream() const { return compute_input_lead() > -kMinFrameDuration; }
  [[nodiscard]] bool has_passed_stream() const { return compute_input_lead() >= kMinFrameDuration; }
  // By how much. Negative if they lag.
  [[nodiscard]] std::optional<Duration> compute_input_lead() const;
  // Whether no segment has been compared yet, and the timestamps put the input ahead of the stream like a copy.
  [[nodiscard]] bool may_be_earlier_copy() const;
  // Whether the newest commit's stream, or an earlier one, was running after this publisher had started. Requires a
  // commit.
  [[nodiscard]] bool has_joined_stream() const { return has_joined_timeline(get_newest_commit()->descriptor.timeline); }
  [[nodiscard]] bool has_joined_timeline(SegmentNumber timeline) const { return timeline >= joined_timeline_; }
  // An input that begins after the end of a stream is the next stream, whatever its bytes. Requires a commit.
  [[nodiscard]] bool follows_ended_stream() const;

 private:
  void search_commits();
  // Whether the located `record` is the first match after a gap of the input that lasted longer than its positions
  // show.
  [[nodiscard]] bool follows_understated_gap(const Record& record) const;
  // Returns whether it has moved the first match to a later commit, and discarded the matches that followed from it.
  bool select_closest_iteration();
  void search_exact_position(Record& record);
  void search_buffer(Record& record, bool is_recent);
  // Whether `record` is located no later than `anchor`, although it follows that in the stream without a signed gap.
  [[nodiscard]] bool precedes_continued_anchor(const Record& record, const Record& anchor) const;
  void search_whole_segments(Record& record, std::optional<Duration> expected_offset);
  void search_ranges(Record& record, std::optional<Duration> expected_offset);
  void search_unit_starts(Record& record, std::optional<Duration> expected_offset);
  bool match_from_cut(Record& record, const InputSegment& segment);
  // Returns whether the segment begins at `offset`, or false if that was compared before.
  bool compare_range(Record& record, InputOffset offset) const;
  // The position offset at which the input would have every byte of `commit` if it were the same feed.
  [[nodiscard]] std::optional<Duration> find_timestamp_offset(const Commit& commit,
                                                              std::optional<Duration> expected_offset) const;

  InputBuffer& buffer_;
  MacKey digest_key_;
  std::optional<Duration> required_offset_;
  // The match that has determined the position offset, while another iteration may still replace it.
  std::optional<SegmentNumber> first_matched_segment_;
  SegmentNumber first_searched_segment_ = 0;
  SegmentNumber missed_timeline_ = 0;
  SegmentNumber joined_timeline_ = UINT64_MAX;
  std::map<SegmentNumber, Record> records_;
  std::map<std::pair<InputOffset, std::size_t>, MediaDigest> digests_;  // Of whole segments, by offset and size.
};

}  // namespace braidcast
