// Decides where a live input has the bytes of a published run, and whether that is proven. Equal bytes alone prove
// nothing, because a feed may loop.
#pragma once

#include <vector>

#include "protocol/continuity.h"

namespace braidcast {

// Counts the bytes of one publisher's input.
using InputOffset = std::uint64_t;

// An occurrence of a published segment in the input.
struct Match {
  InputOffset offset = 0;
  InputOffset input_run = 0;  // The offset since which the input has had no gap.
  Duration lag{};             // Its broadcast time at this publisher minus that of the commit.

  bool operator==(const Match&) const = default;
};

// What a search of the input for one commit has found so far.
struct SearchResult {
  std::vector<Match> matches;  // By ascending offset, up to a lag of about kMaxCopyLag in both directions.
  Duration min_lag{};          // Between these two, the input has no gap and no further match.
  Duration max_lag{};
  bool contradicts_lock = false;  // The input has other bytes at the locked offset, or a gap before their end.
};

struct FeedLock {
  enum class Evidence : std::uint8_t {
    kProven,     // The only match in a window that must contain the segment.
    kTentative,  // The input lacks part of the window of kDatingTolerance, or has several matches in it.
    kDelayed,    // That window has no match, so the declared delay is wrong. There is one outside it so far.
    kAmbiguous,  // There are several outside it, and `displacement` is void.
  };

  RunId run = 0;
  Evidence evidence = Evidence::kProven;
  std::uint64_t displacement = 0;  // The input's offset minus the run's, modulo 2^64.
  InputOffset input_run = 0;
  Duration lag{};

  // The most that a successor omits by continuing at `displacement`. Each lock is the latest candidate, so it repeats
  // nothing.
  [[nodiscard]] Duration get_max_omission() const;
  bool operator==(const FeedLock&) const = default;
};

// Returns the lock on the run of `commit`. `lock` is the result for the previous known commit of that run.
std::optional<FeedLock> update_lock(std::optional<FeedLock> lock, const Commit& commit, const SearchResult& result);

// Corrects the result `lock` of update_lock for a stream whose commits repeat after `period`. A match outside the
// window may then be any iteration, so it only tests the declared delay. `previous_lock` was the argument of
// update_lock.
std::optional<FeedLock> restrict_lock_to_loop(std::optional<FeedLock> lock,
                                              const std::optional<FeedLock>& previous_lock, const Commit& commit,
                                              const SearchResult& result, Duration period);

}  // namespace braidcast
