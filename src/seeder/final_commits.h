#pragma once

#include <functional>
#include <span>
#include <vector>

#include "protocol/records.h"

namespace braidcast {

struct FinalCommitStorage {
  std::vector<Commit> saved_commits;
  std::function<void(std::span<const Commit>)> save_commits;  // Optional. Called at the end of each stream.
};

// The last commit of each recent stream. It tells a publisher or a viewer that has missed an end what the stream had.
class FinalCommits {
 public:
  static constexpr std::size_t kMaxCount = 64;

  explicit FinalCommits(const FinalCommitStorage& storage);

  // Takes any verified commit. One that continues a stream after its end withdraws that end.
  void add_commit(const Commit& commit);
  // Those of `timeline` and of all later ones, in ascending order.
  [[nodiscard]] std::span<const Commit> list_commits_since(SegmentNumber timeline) const;

 private:
  std::vector<Commit> commits_;
  std::function<void(std::span<const Commit>)> save_commits_;
};

}  // namespace braidcast
