#include "seeder/final_commits.h"

#include <algorithm>

namespace braidcast {
namespace {

SegmentNumber get_timeline(const Commit& commit) { return commit.descriptor.timeline; }

}  // namespace

FinalCommits::FinalCommits(const FinalCommitStorage& storage) {
  for (const Commit& commit : storage.saved_commits) add_commit(commit);
  save_commits_ = storage.save_commits;  // NOLINT(cppcoreguidelines-prefer-member-initializer): loading saves nothing.
}

void FinalCommits::add_commit(const Commit& commit) {
  auto entry = std::ranges::lower_bound(commits_, get_timeline(commit), {}, get_timeline);
  const bool is_known = entry != commits_.end() && get_timeline(*entry) == get_timeline(commit);
  if (is_known ? commit.descriptor.segment <= entry->descriptor.segment : !commit.flags.is_end_of_stream) return;
  if (is_known) entry = commits_.erase(entry);
  if (commit.flags.is_end_of_stream) commits_.insert(entry, commit);
  if (commits_.size() > kMaxCount) commits_.erase(commits_.begin());
  if (save_commits_) save_commits_(commits_);
}

std::span<const Commit> FinalCommits::list_commits_since(SegmentNumber timeline) const {
  return {std::ranges::lower_bound(commits_, timeline, {}, get_timeline), commits_.end()};
}

}  // namespace braidcast
