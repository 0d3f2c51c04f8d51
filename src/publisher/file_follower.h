// A file has no live edge, so the published segments decide how far it is read. The follower searches it for the
// newest commit, and from then on keeps the input at the end of the stream.
#pragma once

#include "publisher/commit_locator.h"

namespace braidcast {

// How the driver reads a file.
struct ReadRequest {
  bool is_paused = false;
  bool needs_restart = false;   // From its first byte, after a call of Publisher::restart_input.
  Duration unpaced_duration{};  // Segments of at least this total duration are needed at once.
};

class FileFollower {
 public:
  // The references must outlive the follower.
  FileFollower(const InputBuffer& buffer, CommitLocator& locator) : buffer_(buffer), locator_(locator) {}

  // Call it after each segment and each commit, while the file is not being published.
  void update_search(TimePoint now);
  // This publisher has published a segment of the file.
  void record_own_timeline(SegmentNumber timeline, Duration position_offset);
  void record_restart() { needs_restart_ = false; }
  // The publisher has accepted the end of the file, which is not read again.
  void record_input_end() { has_input_ended_ = true; }

  // Whether the input has yet to reach the point from which it may be published.
  [[nodiscard]] bool is_seeking() const;
  [[nodiscard]] ReadRequest get_read_request(TimePoint now) const;
  // The file up to this position belongs to a stream that has ended, and that another has followed.
  [[nodiscard]] Duration get_ended_position() const { return ended_position_; }
  // Whether the file has ended, and its rest is omitted.
  [[nodiscard]] bool omits_end() const { return has_input_ended_ && matched_position_; }
  // The same, although the ended stream's length does not match.
  [[nodiscard]] bool is_omission_unconfirmed() const;

 private:
  enum class State : std::uint8_t {
    kUnrelated,             // The file lacks the stream, and plays like a live feed.
    kSearchingByPosition,   // The published input may have begun with the file's first byte.
    kSearchingByTimestamp,  // It may have begun within the file, or before it.
    kSeekingEarlyMatch,     // That search has read beyond its best match.
    kFollowing,
  };

  void record_missed_end(TimePoint now, const StreamHistory& history);
  void check_ended_position();
  void begin_search();
  void update_timestamp_offset();
  // Returns whether the search ends at the offset of `anchor`.
  bool accept_match(const CommitLocator::Record& anchor);
  [[nodiscard]] bool has_search_failed() const;
  void end_failed_search(const Commit& commit);
  void follow_match();
  [[nodiscard]] Duration compute_unpaced_duration() const;
  // The position in the file at which the stream ends, as far as it is known.
  [[nodiscard]] Duration get_target_position() const;
  [[nodiscard]] bool is_before_target() const;

  const InputBuffer& buffer_;
  CommitLocator& locator_;
  State state_ = State::kUnrelated;
  std::optional<SegmentNumber> timeline_;
  std::optional<Duration> position_offset_;     // The signed position minus that of the file. Absent in kUnrelated.
  std::optional<Duration> early_match_offset_;  // Of the last match that the search by timestamp has passed over.
  Duration search_start_position_{};            // An unrelated file returns there.
  Duration read_ahead_position_{};              // The search by timestamp has requested the file up to there.
  Duration ended_position_{};
  // The end of the last match with the ended stream. Present while that stream may have had the whole file.
  std::optional<Duration> matched_position_;
  bool needs_restart_ = false;
  bool has_input_ended_ = false;
};

}  // namespace braidcast
