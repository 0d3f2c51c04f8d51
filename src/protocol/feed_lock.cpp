#include "protocol/feed_lock.h"

#include <algorithm>

namespace braidcast {
namespace {

using enum FeedLock::Evidence;

// Adds the matches that the previous commit could not refute, because its bytes would precede their run of the input.
void add_alignments(FeedLock& lock, const SearchResult& result, const Commit& commit, std::uint64_t previous_offset) {
  const auto get_order = [](const Alignment& each) { return static_cast<std::int64_t>(each.displacement); };
  for (const Alignment& match : result.matches) {
    const bool was_compared = commit.offset + match.displacement - match.input_run >= commit.offset - previous_offset;
    if (!was_compared && (!lock.is_exact() || match.input_run == lock.get_latest().input_run) &&
        std::ranges::count(lock.alignments, match.displacement, &Alignment::displacement) == 0)
      lock.alignments.insert(std::ranges::upper_bound(lock.alignments, get_order(match), {}, get_order), match);
  }
}

// Whether only a loop that has yet to repeat could hide another alignment than `alignment`.
bool is_unique(const Alignment& alignment, const Commit& commit, const SearchResult& result,
               const LockContext& context) {
  if (result.covered_lags.covers_window(0s, kUnknownLag.max)) return true;
  if (context.is_looping || !result.covered_lags.covers_window(0s, kDatingTolerance)) return false;
  // Both inputs have one first byte. After a timestamp jump, that may be the start of any iteration.
  const bool has_jumped = commit.flags.has_irregular_timestamps && commit.end_timestamp != 0;
  if (alignment.displacement == 0 && commit.run == commit.descriptor.timeline && !has_jumped) return true;
  // An early copy of a loop's next iteration has such a lag too. Regular timestamps would show a later alignment.
  if (abs(alignment.lag) > kDatingTolerance)
    return result.covered_lags.min < kUnknownLag.min && !commit.flags.has_irregular_timestamps;
  return !commit.flags.has_irregular_timestamps || context.max_lag <= kDatingTolerance;
}

}  // namespace

std::optional<FeedLock> update_lock(std::optional<FeedLock> lock, const Commit& commit, const SearchResult& result,
                                    const LockContext& context) {
  if (lock ? lock->evidence == kProven : result.matches.empty()) return lock;
  const bool is_new = !lock;
  FeedLock updated = std::move(lock).value_or(FeedLock{.alignments = result.matches});
  // The tables of a segment without a frame recur in any feed.
  if (commit.duration >= kCutTolerance)
    add_alignments(updated, result, commit, context.previous_offset.value_or(commit.offset));
  std::vector<Alignment>& alignments = updated.alignments;
  if (updated.evidence == kUnique) {
    updated.unique_duration += commit.duration;
    if (alignments.size() > 1) return FeedLock{kTentative, alignments};
    if (updated.unique_duration > kUnknownLag.max - kUnknownLag.min) updated.evidence = kProven;
    return updated;
  }
  if (const std::optional<Duration> lag = context.known_lag) {
    const auto near = std::find_if(alignments.rbegin(), alignments.rend(),
                                   [&](const Alignment& each) { return abs(each.lag - *lag) <= kDatingTolerance; });
    if (near != alignments.rend()) {
      // The window holds several iterations of a shorter loop, of which a search may find only some.
      const auto is_close = [&](const Alignment& each) { return abs(each.lag - near->lag) <= 2 * kDatingTolerance; };
      const bool is_proven = result.covered_lags.covers_window(*lag, kDatingTolerance) &&
                             std::ranges::count_if(result.matches, is_close) == 1;
      return FeedLock{is_proven ? kProven : kTentative, {*near}};
    }
    // These are other iterations.
    const bool may_loop =
        commit.flags.has_irregular_timestamps && !result.covered_lags.covers_window(*lag, kDatingTolerance);
    if (is_new && (context.is_looping || may_loop)) return std::nullopt;
  }
  const bool has_matched =
      std::ranges::count(result.matches, alignments.front().displacement, &Alignment::displacement) > 0;
  if (alignments.size() == 1 && has_matched && is_unique(alignments.front(), commit, result, context))
    updated.evidence = kUnique;
  return updated;
}

Duration limit_lag(Duration max_lag, const SearchResult& result) {
  // A search pauses at the start of a match that has yet to arrive whole, so ending near `max_lag` refutes nothing.
  if (result.covered_lags.max < std::min(max_lag + kMaxArrivalJitter, kUnknownLag.max)) return max_lag;
  Duration lag = result.covered_lags.min;
  // Arrival times vary, so the match that has set `max_lag` may be slightly above it here.
  for (const Alignment& match : result.matches) {
    if (match.lag <= max_lag + kDatingTolerance) lag = std::max(lag, match.lag);
  }
  return std::min(lag, max_lag);
}

}  // namespace braidcast
