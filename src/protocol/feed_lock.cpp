#include "protocol/feed_lock.h"

#include <algorithm>
#include <iterator>

namespace braidcast {

using Evidence = FeedLock::Evidence;

Duration FeedLock::get_max_omission() const {
  if (evidence == Evidence::kProven) return 0s;
  return lag + kDatingTolerance + (evidence == Evidence::kTentative ? 0s : kMaxCopyLag);
}

std::optional<FeedLock> update_lock(std::optional<FeedLock> lock, const Commit& commit, const SearchResult& result) {
  if (lock && (lock->run != commit.run || result.contradicts_lock)) lock.reset();
  if (lock && lock->evidence == Evidence::kProven) return lock;

  const auto make_lock = [&](Evidence evidence, const Match& match) {
    return FeedLock{commit.run, evidence, match.offset - commit.offset, match.input_run, match.lag};
  };
  const auto covers_window = [&](Duration lag) { return result.min_lag < -lag && result.max_lag > lag; };
  const std::vector<Match>& matches = result.matches;
  if (matches.size() == 1 && covers_window(kMaxCopyLag)) return make_lock(Evidence::kProven, matches[0]);
  // The declared delay is known to be too short, so a match near it is an earlier iteration of a loop.
  if (lock && lock->evidence == Evidence::kDelayed && lock->lag > 0s) return lock;

  std::vector<Match> near_matches;
  std::ranges::copy_if(matches, std::back_inserter(near_matches),
                       [](const Match& match) { return abs(match.lag) <= kDatingTolerance; });
  if (near_matches.size() == 1 && covers_window(kDatingTolerance)) return make_lock(Evidence::kProven, near_matches[0]);
  // This search may have yet to reach the match of an earlier one.
  const bool is_lock_near = lock && lock->evidence == Evidence::kTentative && abs(lock->lag) <= kDatingTolerance;
  if (is_lock_near && (near_matches.empty() || near_matches.back().offset <= commit.offset + lock->displacement))
    return lock;
  if (!near_matches.empty()) return make_lock(Evidence::kTentative, near_matches.back());

  // After a loop, an early match may be an earlier iteration of a copy that has yet to deliver the segment.
  if (matches.empty() || (lock && lock->evidence == Evidence::kAmbiguous && matches.back().lag < 0s)) return lock;
  if (covers_window(kDatingTolerance))
    return make_lock(matches.size() == 1 ? Evidence::kDelayed : Evidence::kAmbiguous, matches.back());
  if (lock) return lock;
  // If the feed loops, the segment's own iteration is in the missing input, and an earlier one would repeat media.
  if (matches.size() > 1 || matches[0].lag < 0s) return std::nullopt;
  return make_lock(Evidence::kTentative, matches[0]);
}

std::optional<FeedLock> restrict_lock_to_loop(std::optional<FeedLock> lock,
                                              const std::optional<FeedLock>& previous_lock, const Commit& commit,
                                              const SearchResult& result, Duration period) {
  // A late lock from before the loop keeps its iteration.
  if (lock && lock == previous_lock && lock->lag > 0s) return lock;
  if (lock && lock->evidence == Evidence::kDelayed) lock->evidence = Evidence::kAmbiguous;
  // The window has several iterations, of which a search may find only some.
  if (lock && lock != previous_lock && lock->evidence != Evidence::kAmbiguous && period <= 2 * kDatingTolerance)
    return std::nullopt;
  if (lock && (lock->evidence != Evidence::kTentative || abs(lock->lag) <= kDatingTolerance)) return lock;
  for (const Match& match : result.matches) {
    const Duration phase = abs(match.lag) % period;
    if (std::min(phase, period - phase) > kDatingTolerance)
      return FeedLock{.run = commit.run, .evidence = Evidence::kAmbiguous, .lag = match.lag};
  }
  return std::nullopt;
}

}  // namespace braidcast
