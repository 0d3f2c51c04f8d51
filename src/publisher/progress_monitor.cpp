#include "publisher/progress_monitor.h"

#include <fmt/format.h>

namespace braidcast {
namespace {

// A successor's seeders first connect to it, and then fetch two segments at once.
constexpr Duration kEpochStartDelay = 1s;
constexpr Duration kFeedTrialDuration = 5s;
constexpr Duration kCatchUpDuration = 10s;  // New fed seeders have a backlog, which a small cap sends slowly.
constexpr Duration kTakeoverDuration = 700ms;
constexpr Duration kRecoveryWindow = 5min;  // Longer than the time between two probes that fail.
constexpr Duration kMaxProbeStallDuration = 5s;
constexpr int kMinTimelyCount = 5;
constexpr Duration kWarningInterval = 30s;
constexpr std::size_t kMaxNamedSeederCount = 8;

}  // namespace

void ProgressMonitor::set_epoch(TimePoint now, SegmentNumber epoch) {
  epoch_ = epoch;
  wait_start_time_ = now + kEpochStartDelay;
  trial_start_time_ = now;
  published_segments_.clear();
  timely_count_ = 0;
  commit_delay_ = stall_timeout_;
  is_stalled_ = has_kept_up_ = has_replaced_feeds_ = false;
  registry_.reset_progress();
}

void ProgressMonitor::check_pending_segment(TimePoint now, SegmentNumber segment, TimePoint finish_time) {
  const int holder_count = registry_.count_holders(epoch_, segment);
  if (holder_count >= kMinHolderCount) {
    if (pending_segment_.segment != segment) pending_segment_ = {epoch_, segment, now};
    registry_.mark_lagging_seeders(now, pending_segment_);
    return;
  }
  if (!registry_.has_responsive_seeders(now)) wait_start_time_ = std::max(wait_start_time_, now);
  // Peers pass a segment on more slowly than the publisher.
  const bool has_left_publisher = holder_count > 0 && holder_count >= registry_.get_fed_count();
  const Duration timeout =
      has_left_publisher ? std::clamp(2 * commit_delay_, stall_timeout_, 2 * stall_timeout_) : stall_timeout_;
  if (now - std::max(finish_time, wait_start_time_) < (now < catch_up_end_time_ ? 2 * stall_timeout_ : timeout)) return;
  wait_start_time_ = now;
  const bool has_recent_commit = now - trial_start_time_ < kFeedTrialDuration;
  if (!has_recent_commit) trial_start_time_ = now;
  registry_.replace_feeds(now, epoch_, segment, has_recent_commit);
  // A standby might feed the same seeders, so it first tries others itself.
  if (has_left_publisher && !std::exchange(has_replaced_feeds_, true)) {
    catch_up_end_time_ = now + kCatchUpDuration;
    return;
  }
  if (std::exchange(is_stalled_, true)) return;
  stall_time_ = now;
  output_.emit_event(LogEvent{LogEvent::Level::kWarning,
                              fmt::format("publication is stalled: under three seeders hold segment {} after {} ms; "
                                          "check the rate and the MTU of this publisher's uplink",
                                          segment, (now - finish_time) / 1ms)});
}

void ProgressMonitor::record_commit(TimePoint now, const Commit& commit) {
  const SegmentNumber segment = commit.descriptor.segment;
  trial_start_time_ = now;
  published_segments_.push_back({epoch_, segment, pending_segment_.segment == segment ? pending_segment_.time : now});
  timely_count_ = commit.commit_delay < stall_timeout_ ? std::min(timely_count_ + 1, kMinTimelyCount) : 0;
  commit_delay_ = commit.commit_delay;
  has_replaced_feeds_ = false;
  has_kept_up_ |= timely_count_ == kMinTimelyCount;
  if (timely_count_ == 0 || !std::exchange(is_stalled_, false)) return;
  if (now - stall_time_ >= kTakeoverDuration) recovery_time_ = now;
  output_.emit_event(LogEvent{LogEvent::Level::kInfo, "publication has caught up"});
}

// If no standby took over in its last stall, the next ones are most likely its own probes for more feeds.
bool ProgressMonitor::should_yield(TimePoint now) const {
  return is_stalled_ && (now - recovery_time_ > kRecoveryWindow || now - stall_time_ >= kMaxProbeStallDuration);
}

void ProgressMonitor::check_published_segments(TimePoint now, bool has_media) {
  is_stalled_ &= has_media;
  const Duration timeout = compute_lag_timeout(registry_.get_max_heartbeat_interval());
  for (; !published_segments_.empty() && now - published_segments_.front().time >= timeout;
       published_segments_.pop_front()) {
    registry_.assess_seeders(now, published_segments_.front());
    report_lagging_seeders(now);
  }
}

void ProgressMonitor::report_lagging_seeders(TimePoint now) {
  if (registry_.get_lagging_count() == 0 || now < next_lag_warning_time_) return;
  next_lag_warning_time_ = now + kWarningInterval;
  std::vector<std::string> addresses;
  for (const auto& [source, registration] : registry_.get_registrations()) {
    if (registration.is_lagging() && addresses.size() < kMaxNamedSeederCount)
      addresses.push_back(format_endpoint(registration.member_endpoint));
  }
  output_.emit_event(
      LogEvent{LogEvent::Level::kWarning,
               fmt::format("{} of {} seeders do not keep up with the stream, and do not count toward the quorum: {}",
                           registry_.get_lagging_count(), registry_.get_live_count(), fmt::join(addresses, ", "))});
}

}  // namespace braidcast
