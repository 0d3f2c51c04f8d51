#include "publisher/delivery_monitor.h"

#include <algorithm>

namespace braidcast {
namespace {

// The latest time at which the seeder can have got its newest commit.
TimePoint compute_commit_arrival_time(const Registration& registration) {
  const Heartbeat& heartbeat = registration.heartbeat;
  return registration.heartbeat_time - (heartbeat.newest_commit ? 0s : heartbeat.newest_commit_age.value_or(0s));
}

}  // namespace

void DeliveryMonitor::record_commit(TimePoint now, const Commit& commit, TimePoint offer_time, bool is_late) {
  // After an outage, viewers need this time to reconnect and fetch. A shorter delay of a segment is no outage.
  const Duration recovery_duration = max_segment_age_ / 4;
  const TimePoint play_time = now - commit.commit_delay - commit.ingest_duration + max_segment_age_;
  const TimePoint deadline = std::max(play_time - recovery_duration, offer_time + recovery_duration);
  unconfirmed_commits_.push_back({commit.descriptor.segment, commit.media_size, is_late ? kDistantPast : deadline});
}

void DeliveryMonitor::check_confirmations(TimePoint now, const SeederRegistry& registry) {
  for (; !unconfirmed_commits_.empty(); unconfirmed_commits_.pop_front()) {
    const UnconfirmedCommit& commit = unconfirmed_commits_.front();
    const auto has_commit = [&](const Heartbeat& each) { return each.newest_commit_segment >= commit.segment; };
    if (registry.count_live_seeders(has_commit) < kMinHolderCount) return;
    confirmed_segment_ = commit.segment;
    const auto had_commit_in_time = [&](const auto& entry) {
      return has_commit(entry.second.heartbeat) && compute_commit_arrival_time(entry.second) <= commit.deadline;
    };
    if (now > commit.deadline &&
        std::ranges::count_if(registry.get_registrations(), had_commit_in_time) < kMinHolderCount)
      late_size_ += commit.media_size;
  }
}

// The successor may have published the unconfirmed segments in time, unless they had already missed a deadline.
void DeliveryMonitor::end_epoch() {
  for (const UnconfirmedCommit& commit : unconfirmed_commits_) {
    if (commit.deadline == kDistantPast) late_size_ += commit.media_size;
  }
  unconfirmed_commits_.clear();
}

}  // namespace braidcast
