// Decides where a live input has the bytes of a published run, and whether that is proven. Equal bytes alone prove
// nothing, because a feed may loop, so a lock keeps every alignment that no comparison has refuted.
#pragma once

#include <vector>

#include "protocol/continuity.h"

namespace braidcast {

// Counts the bytes of one publisher's input.
using InputOffset = std::uint64_t;

// Between the lags of two segments at one alignment.
inline constexpr Duration kMaxArrivalJitter = 250ms;

// A relation between a run and the input under which a published segment has matched.
struct Alignment {
  std::uint64_t displacement = 0;  // The input's offset minus the run's, modulo 2^64.
  InputOffset input_run = 0;       // The offset since which the input has had no gap.
  Duration lag{};                  // The segment's broadcast time at this publisher minus that of its commit.
};

// What a search of the input for one commit has found so far.
struct SearchResult {
  std::vector<Alignment> matches;  // Those within kUnknownLag, by ascending lag.
  LagRange covered_lags;           // There, the input has no gap and no further match.
};

struct FeedLock {
  enum class Evidence : std::uint8_t {
    kTentative,  // Another alignment may be the true one.
    kUnique,     // There is one, and no loop has shown. Later input may still show one.
    kProven,
  };

  Evidence evidence = Evidence::kTentative;
  std::vector<Alignment> alignments;  // By ascending lag, and never empty.
  Duration unique_duration{};         // Of the commits that were compared with kUnique.

  // No other known alignment repeats less.
  [[nodiscard]] const Alignment& get_latest() const { return alignments.back(); }
  [[nodiscard]] bool is_exact() const { return evidence != Evidence::kTentative; }
};

// What the commits before one imply for it.
struct LockContext {
  std::optional<Duration> known_lag;             // Declared, or measured by an exact lock.
  std::optional<std::uint64_t> previous_offset;  // Of the previous known commit of its run.
  Duration max_lag = kUnknownLag.max;            // See limit_lag.
  bool is_looping = false;
};

// Returns the lock on the run of `commit`. `lock` is the result for the previous known commit of that run, without the
// alignments at which the input has other bytes than `commit` or a gap.
std::optional<FeedLock> update_lock(std::optional<FeedLock> lock, const Commit& commit, const SearchResult& result,
                                    const LockContext& context);

// Lowers an upper bound on the lag of a copy to the highest lag that `result` does not refute.
Duration limit_lag(Duration max_lag, const SearchResult& result);

}  // namespace braidcast
