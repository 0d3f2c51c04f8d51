#include "viewer/probe_budget.h"

#include <algorithm>

namespace braidcast {
namespace {

// Outlasts a run of losses on the home link.
constexpr int kFirstContactProbeCount = 36;
constexpr int kMinJoinProbeCount = 6;
constexpr int kMaxJoinProbeCount = 12;
// A pool that is short of CPU time could not carry its viewers after a failure that called for more.
constexpr int kBusyPoolProbeCount = 6;
constexpr DataSize kProbeSize = kMaxIpPacketSize;
constexpr Duration kOverloadWindow = 10s;
// Without a connection, only a probe finds a stream that has begun, and its first segment is due within a live delay.
constexpr Duration kStreamPollInterval = 500ms;

// Returns how many of `count` probes `bucket` holds, and removes those.
int take_tokens(TimePoint now, TokenBucket& bucket, int count, int max_count, Duration refill_interval) {
  bucket.set_rate(now, kProbeSize / refill_interval, kProbeSize * max_count);
  int taken_count = 0;
  for (; taken_count < count && bucket.has_tokens(now, kProbeSize); ++taken_count)
    bucket.consume_tokens(now, kProbeSize);
  return taken_count;
}

}  // namespace

int ProbeBudget::take_probes(TimePoint now, int count, Duration search_duration) {
  if (senders_.get_state().pool_delay > 0ms) overload_time_ = now;
  const int candidate_count = senders_.get_pool().get_candidate_count();
  if (candidate_count == 0) return 0;
  const int max_join_count = std::clamp(candidate_count, kMinJoinProbeCount, kMaxJoinProbeCount);
  if (senders_.get_contact().get_contact_time() == kDistantPast) {
    // An overloaded seeder drops Hellos, so silence is a reason to back off too.
    const Duration silence = now - senders_.get_contact().get_absence_time();
    const Duration backoff = std::min(search_duration / 2, std::max(silence / 8, kStreamPollInterval));
    const Duration interval = scale_duration(std::clamp<Duration>(backoff, 100ms, kMaxRetryDelay),
                                             1 / senders_.get_pool().get_candidates().front().tie_break);
    // One live seeder in the list must suffice, even if its first probe is lost.
    const int max_count = std::max(kFirstContactProbeCount, 2 * candidate_count);
    const int taken_count = take_tokens(now, first_contact_bucket_, count, max_count, interval);
    take_tokens(now, joining_bucket_, taken_count, kMaxJoinProbeCount, 1s);
    return taken_count;
  }
  if (now - overload_time_ > kOverloadWindow) return count;
  const int max_playing_count =
      senders_.get_state().pool_delay > 0ms ? std::min(candidate_count, kBusyPoolProbeCount) : candidate_count;
  return senders_.get_fetcher().is_playing() ? take_tokens(now, playing_bucket_, count, max_playing_count, 500ms)
                                             : take_tokens(now, joining_bucket_, count, max_join_count, 1s);
}

}  // namespace braidcast
