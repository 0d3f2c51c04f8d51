#pragma once

#include "publisher/commit_locator.h"

namespace braidcast {

// Counts the bytes of a publisher's input that the stream lacks, from the first segment of it that the stream has, or
// with which a primary has begun a timeline.
class InputCoverage {
 public:
  // Accounts for the commits of all publishers. They may arrive in any order.
  void add_located_commits(const CommitLocator& locator, InputOffset input_size);
  // This publisher begins to publish at `offset`.
  void record_resume_point(InputOffset offset);
  // It has opened `segment` on a `timeline` that it has begun.
  void record_own_timeline(const InputSegment& segment, SegmentNumber timeline);
  // Its next resume point follows a stream without a gap. `position_offset` is as in CommitLocator::Location.
  void record_continuation(Duration position_offset);
  // It has published the input up to `end_offset`. With `is_late`, that was after the segment's deadline.
  void record_commit(const Commit& commit, InputOffset end_offset, bool is_late);
  // It has discarded input that ends at `end_offset`. Another publisher may still publish that.
  void record_discard(InputOffset end_offset) { discarded_offset_ = std::max(discarded_offset_, end_offset); }
  // The length of an ended stream shows that it has the input up to `end_offset`.
  void record_omission(InputOffset end_offset) { omitted_offset_ = end_offset; }

  [[nodiscard]] bool has_matched_stream() const { return state_.commit.descriptor.segment != 0; }
  // Whether commits between the start of its own timeline and its first match may yet show a gap.
  [[nodiscard]] bool lacks_first_commits() const {
    return uncommitted_start_ && has_matched_stream() && checkpoint_.commit.descriptor.segment == 0;
  }
  [[nodiscard]] std::uint64_t get_missing_size() const {
    return state_.missing_size + count_unpublished(discarded_offset_);
  }
  // The bytes before `end_offset` for which no commit shows that the stream has them.
  [[nodiscard]] std::uint64_t get_unconfirmed_size(InputOffset end_offset) const {
    return state_.unconfirmed_size + (state_.is_commit_lost ? state_.commit.media_size : 0) +
           (has_matched_stream() || uncommitted_start_ ? count_unpublished(end_offset) : 0);
  }

 private:
  struct State {
    Commit commit;                     // The newest that has been located.
    InputOffset commit_offset = 0;     // Its end.
    InputOffset published_offset = 0;  // The highest end of any located segment.
    std::uint64_t missing_size = 0;    // This and the next are before published_offset.
    std::uint64_t unconfirmed_size = 0;
    bool is_commit_lost = false;  // It may have reached no seeder.
  };

  // The first segment of a timeline that the publisher has begun before it had located any commit.
  struct UncommittedStart {
    Duration position{};  // In the input.
    SegmentNumber timeline = 0;
  };

  // Whether that segment begins before `position` of the input.
  [[nodiscard]] bool has_start_before(Duration position) const {
    return uncommitted_start_ && uncommitted_start_->position + kMinFrameDuration < position;
  }
  [[nodiscard]] std::uint64_t count_unpublished(InputOffset end_offset) const {
    return end_offset - std::min(std::max({state_.published_offset, continued_offset_, omitted_offset_}), end_offset);
  }
  [[nodiscard]] InputOffset find_continued_offset(const CommitLocator& locator) const;

  State state_;
  State checkpoint_;  // Precedes any commits that may yet arrive, so the accounting is repeated from there.
  std::optional<UncommittedStart> uncommitted_start_;
  SegmentDescriptor first_match_;  // The oldest located commit, with `uncommitted_start_`.
  InputOffset continued_offset_ = 0;
  InputOffset discarded_offset_ = 0;
  InputOffset omitted_offset_ = 0;
  bool awaits_keyframe_ = false;  // On a timeline that this publisher has begun within its input.
};

}  // namespace braidcast
