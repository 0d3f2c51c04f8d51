#include "seeder/saved_numbers.h"

#include <algorithm>

namespace braidcast {
namespace {

// Half of the numbers that a new epoch leaves to its predecessor.
constexpr SegmentNumber kMaxUnsavedSegmentCount = 90'000;
constexpr std::size_t kMaxSavedStreamCount = 1024;

}  // namespace

void SavedNumbers::add_commit(const Commit& commit) {
  const StreamNumber stream = commit.descriptor.stream;
  if (commit.descriptor.segment <= find_segment(stream) + kMaxUnsavedSegmentCount) return;
  auto& [commits, save_commits] = storage_;
  std::erase_if(commits, [&](const Commit& each) { return each.descriptor.stream == stream; });
  commits.push_back(commit);
  if (commits.size() > kMaxSavedStreamCount) commits.erase(commits.begin());
  if (save_commits) save_commits(commits);
}

SegmentNumber SavedNumbers::find_segment(StreamNumber stream) const {
  const auto commit =
      std::ranges::find(storage_.saved_commits, stream, [](const Commit& each) { return each.descriptor.stream; });
  return commit == storage_.saved_commits.end() ? 0 : commit->descriptor.segment;
}

}  // namespace braidcast
