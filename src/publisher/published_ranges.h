#pragma once

#include <map>

#include "protocol/feed_lock.h"

namespace braidcast {

// The parts of a file or pipe that the stream has. A run has no hole, so one match accounts for all of it up to there.
// The input counts from its first published byte, or from the first with which its publisher has begun a stream.
class PublishedRanges {
 public:
  struct Shortfall {
    std::uint64_t missing_size = 0;      // The stream has passed over these bytes, or they were discarded.
    std::uint64_t unconfirmed_size = 0;  // Commits that this publisher lacks may have these.
  };

  // The input has the bytes of `commit` at the offset of `alignment`.
  void add_match(const Commit& commit, const Alignment& alignment);
  // It counts once the seeders have confirmed it, or another publisher has continued from it.
  void add_own_commit(const Commit& commit, const Alignment& alignment) {
    own_commits_.emplace_back(commit, alignment);
  }
  void confirm_own_commits(SegmentNumber epoch, SegmentNumber last_segment);
  // For each known commit of any input.
  void add_commit(const Commit& commit);
  void record_stream_start(InputOffset offset) { start_offset_ = std::min(start_offset_, offset); }
  // It has discarded input that ends at `end_offset`. Another publisher may still publish that.
  void record_discard(InputOffset end_offset) { discarded_offset_ = std::max(discarded_offset_, end_offset); }

  [[nodiscard]] bool has_run(RunId run) const;
  // Of the input before `end_offset`, and of any that was discarded or passed over.
  [[nodiscard]] Shortfall compute_shortfall(InputOffset end_offset) const;

 private:
  struct Range {
    InputOffset begin_offset = 0;
    InputOffset playable_offset = 0;  // After a gap, viewers skip up to the first keyframe.
    InputOffset end_offset = 0;
    bool has_first_commit = false;  // So the run is known to begin at `begin_offset`.
  };

  std::map<std::pair<RunId, std::uint64_t>, Range> ranges_;  // By run and displacement.
  std::vector<std::pair<Commit, Alignment>> own_commits_;
  InputOffset start_offset_ = UINT64_MAX;
  InputOffset discarded_offset_ = 0;
  bool is_end_missing_ = false;  // An empty end marker follows a gap.
};

}  // namespace braidcast
