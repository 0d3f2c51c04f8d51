#include "publisher/exit_condition.h"

#include <algorithm>
#include <utility>

namespace braidcast {
namespace {

// Once three seeders have the last commit, this bounds the wait for the others, which can fetch it from their peers.
constexpr Duration kConfirmationTimeout = 2s;
// The rest of the open segment, its commit and the successor's takeover.
constexpr Duration kShutdownTimeout = 2500ms;
// An encoder that gets the same signal has flushed its frames and closed the pipe by then.
constexpr Duration kPipeCloseTimeout = 500ms;
// From the end of the input, whatever remains to be done.
constexpr Duration kEndOfInputTimeout = 30s;

}  // namespace

void ExitCondition::begin_shutdown(TimePoint now) {
  shutdown_time_ = std::min(shutdown_time_, now);
  deadline_ = std::min(deadline_, now + kShutdownTimeout);
}

void ExitCondition::record_input_end(TimePoint now) { input_deadline_ = now + kEndOfInputTimeout; }

bool ExitCondition::check_exit(TimePoint now, const RemainingWork& work) {
  // Seeders that restart may need its copies, and their 2 s begin when there are three of them.
  const int staying_count = registry_.count_live_seeders([](const Heartbeat& each) { return !each.is_draining; });
  const bool lacks_holders = staying_count < kMinHolderCount && work.holds_segments;
  has_awaited_holders_ |= lacks_holders && deadline_ == kNever;
  const auto has_commit = [&](const Heartbeat& heartbeat) {
    const SegmentNumber segment = work.last_commit->descriptor.segment;
    return heartbeat.newest_commit_segment >= segment && heartbeat.acknowledgements.has_segment(segment);
  };
  const int confirmation_count = work.last_commit != nullptr ? registry_.count_live_seeders(has_commit) : 0;
  is_confirmed_ = !work.awaits_publication &&
                  (is_confirmed_ || work.last_commit == nullptr || confirmation_count >= kMinHolderCount);
  if (is_confirmed_ && !lacks_holders) {
    deadline_ = std::min(deadline_, now + kConfirmationTimeout);
    // Seeders that are still fetching the window may have no other source.
    const bool is_idle = std::exchange(burst_count_, work.burst_count) == work.burst_count;
    const bool is_complete = work.last_commit == nullptr ? !has_awaited_holders_ && !work.has_unconfirmed_input
                                                         : confirmation_count == registry_.get_live_count();
    const bool may_input_end = work.awaits_input_end && now - shutdown_time_ < kPipeCloseTimeout;
    if (is_idle && is_complete && !may_input_end) deadline_ = now;
  }
  return now >= std::min(deadline_, input_deadline_) && !std::exchange(has_exited_, true);
}

}  // namespace braidcast
