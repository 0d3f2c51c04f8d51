#pragma once

#include "publisher/commit_locator.h"

namespace braidcast {

// Counts the bytes of a publisher's input that the stream lacks. Input that was left to another encoder is no loss.
class InputCoverage {
 public:
  // Accounts for the commits of all publishers that have been located. They may arrive in any order.
  void add_located_commits(const CommitLocator& locator, InputOffset input_size);
  // This publisher begins to publish at `offset`.
  void record_resume_point(InputOffset offset);
  // It has published the range. With `is_late`, that was after its deadline.
  void record_commit(const SegmentDescriptor& descriptor, InputOffset begin_offset, InputOffset end_offset,
                     bool is_late);
  // It has discarded input that ends at `end_offset`. Another publisher may still publish that.
  void record_discard(InputOffset end_offset) { discarded_offset_ = std::max(discarded_offset_, end_offset); }

  [[nodiscard]] std::uint64_t get_missing_size() const {
    return state_.missing_size + count_unpublished(discarded_offset_);
  }

 private:
  struct State {
    SegmentNumber segment = 0;  // The newest that has been accounted for.
    SegmentNumber timeline = 0;
    InputOffset published_offset = 0;
    std::uint64_t missing_size = 0;  // Before published_offset.
  };

  [[nodiscard]] std::uint64_t count_unpublished(InputOffset end_offset) const {
    return end_offset - std::min(state_.published_offset, end_offset);
  }

  State state_;
  State checkpoint_;  // Precedes any commits that may yet arrive, so the accounting is repeated from there.
  InputOffset discarded_offset_ = 0;
};

}  // namespace braidcast
