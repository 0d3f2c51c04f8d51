#include "fetch/silence_detector.h"

#include <algorithm>

namespace braidcast {
namespace {

constexpr Duration kMaxSilence = 400ms;  // More than the interval between the rounds of a fetch.
constexpr Duration kPartMargin = 150ms;  // A job may be due this long before its part reaches the sender.

TimePoint find_last_receive_time(const FetchState& state) {
  TimePoint time = kDistantPast;
  for (const auto& path : state.paths) {
    if (path->is_open()) time = std::max(time, path->get_last_receive_time());
  }
  return time;
}

}  // namespace

TimePoint compute_silence_poll_time(const FetchState& state, const Path& path) {
  if (state.is_replica || path.get_unanswered_time() != kNever || path.get_jobs().empty()) return kNever;
  // A request is due already, and may be waiting for the link pacer.
  if (path.get_next_send_time() == kDistantPast) return kNever;
  const TimePoint send_time = std::ranges::min(path.get_jobs(), {}, &PendingJob::send_time).send_time;
  return std::max(send_time + path.get_rtt() + kPartMargin, find_last_receive_time(state) + kMaxSilence);
}

bool has_poll_timeout(const FetchState& state, const Path& path) {
  return !state.is_replica && state.policy.fast_failover && path.get_unanswered_time() != kNever &&
         find_last_receive_time(state) > path.get_unanswered_time() + path.get_rtt() + kPollTimeout;
}

}  // namespace braidcast
