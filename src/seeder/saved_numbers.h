#pragma once

#include "seeder/final_commits.h"

namespace braidcast {

// Keeps a recent commit of each named stream in storage, so that a publisher with a new key numbers above a stream that
// had no end, even after a restart of all seeders.
class SavedNumbers {
 public:
  // The commits of `storage` need not be verified.
  explicit SavedNumbers(FinalCommitStorage storage) : storage_(std::move(storage)) {}

  // Saves `commit` if the next epoch after the saved one might not exceed it: once in an epoch, and then after hours.
  void add_commit(const Commit& commit);
  // Returns 0 for an unknown stream.
  [[nodiscard]] SegmentNumber find_segment(StreamNumber stream) const;

 private:
  FinalCommitStorage storage_;  // One commit for each stream, the latest last.
};

}  // namespace braidcast
