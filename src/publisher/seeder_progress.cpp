// The part of SeederRegistry that follows which seeders keep up with the stream.
#include "publisher/seeder_registry.h"

namespace braidcast {
namespace {

// A slow seeder that skips segments is in time for some.
constexpr int kRequiredTimelyCount = 3;
constexpr Duration kConnectionDelay = 1s;  // A distant seeder that has returned first opens its connections.
// Longer than a seeder takes to catch up after a restart or an outage.
constexpr Duration kMaxLateFeedDuration = 3s;
constexpr Duration kFeedSuspensionDuration = 30s;
// Three of the largest quorum are then outside any one site.
constexpr int kMaxAcknowledgementsPerSite = 2;

}  // namespace

void SeederRegistry::mark_lagging_seeders(TimePoint now, const ReplicatedSegment& segment) {
  for (auto& [source, registration] : registrations_) {
    const TimePoint return_time = std::max(registration.live_start_time, contact_start_time_);
    if (registration.is_live && !registration.holds_segment(segment.epoch, segment.segment) &&
        now - std::max(segment.time, return_time + kConnectionDelay) >=
            compute_lag_timeout(registration.heartbeat_interval)) {
      set_required_timely_count(registration, kRequiredTimelyCount);
    }
  }
}

void SeederRegistry::assess_seeders(TimePoint now, const ReplicatedSegment& segment) {
  for (auto& [source, registration] : registrations_) {
    const bool is_timely = registration.holds_segment(segment.epoch, segment.segment);
    // One that has failed starts anew when it returns.
    if (registration.required_timely_count > 0) {
      set_required_timely_count(registration, is_timely || !registration.is_live
                                                  ? registration.required_timely_count - 1
                                                  : kRequiredTimelyCount);
    }
    registration.late_start_time =
        is_timely || !registration.is_fed ? kNever : std::min(registration.late_start_time, now);
    if (can_pool_copy_ && now - registration.late_start_time >= kMaxLateFeedDuration)
      registration.feed_resume_time = now + kFeedSuspensionDuration;
  }
}

void SeederRegistry::replace_feeds(TimePoint now, SegmentNumber epoch, SegmentNumber segment, bool has_recent_commit) {
  std::vector<Registration*> holders;
  std::vector<Registration*> late_seeders;
  for (auto& [source, registration] : registrations_) {
    if (registration.is_fed)
      (registration.holds_segment(epoch, segment) ? holders : late_seeders).push_back(&registration);
  }
  // A slow link has little room for the backlog of new fed seeders, and explains most delays.
  if (is_uplink_limited() && has_recent_commit && !(late_seeders.empty() && can_pool_copy_)) return;
  const auto replace_seeder = [&](Registration* registration) {
    if (feed_limit_ < direct_count_) registration->feed_resume_time = now + kFeedSuspensionDuration;
  };
  if (late_seeders.empty()) {
    std::ranges::for_each(holders, replace_seeder);  // They do not pass it on.
  } else if ((can_pool_copy_ && !holders.empty()) || !has_recent_commit) {
    std::ranges::for_each(late_seeders, replace_seeder);
  }
}

void SeederRegistry::set_uplink_rate(DataRate rate) {
  // Seeders that were late behind the slow uplink are not at fault, and a small pool needs their feeds.
  if (is_uplink_limited() && rate > uplink_rate_ * 2) {
    for (auto& [source, registration] : registrations_) registration.feed_resume_time = kDistantPast;
  }
  uplink_rate_ = rate;
}

void SeederRegistry::reset_progress() {
  for (auto& [source, registration] : registrations_) {
    set_required_timely_count(registration, 0);
    registration.late_start_time = kNever;
    registration.feed_resume_time = kDistantPast;
  }
}

int SeederRegistry::count_holders(SegmentNumber epoch, SegmentNumber segment) const {
  return static_cast<int>(std::ranges::count_if(
      registrations_, [&](const auto& entry) { return entry.second.holds_segment(epoch, segment); }));
}

bool SeederRegistry::has_quorum(TimePoint now, SegmentNumber epoch, SegmentNumber segment) const {
  const int quorum = get_quorum();
  if (count_holders(epoch, segment) < quorum) return false;
  absl::flat_hash_map<SiteId, int> holder_counts;
  absl::flat_hash_map<SiteId, int> expected_counts;
  int staying_count = 0;
  int staying_holder_count = 0;
  for (const auto& [source, registration] : registrations_) {
    // Only voters acknowledge at once. A silence of all seeders says nothing about one site.
    const bool is_responsive = is_regaining_contact() ? !registration.heartbeat.is_leaving
                                                      : registration.is_live && !registration.is_route_silent(now);
    const bool is_holder = registration.holds_segment(epoch, segment);
    staying_count += registration.is_live && !registration.heartbeat.is_draining;
    staying_holder_count += is_holder && !registration.heartbeat.is_draining;
    if (is_holder) ++holder_counts[registration.get_site()];
    if (is_holder ||
        (is_responsive && registration.heartbeat_interval == kFastHeartbeatInterval && !registration.is_lagging()))
      ++expected_counts[registration.get_site()];
  }
  // The copies of draining seeders are about to be lost.
  if (staying_holder_count < std::min(staying_count, kMinHolderCount)) return false;
  const auto sum_counts = [](const auto& counts, int limit) {
    int sum = 0;
    for (const auto& [site, count] : counts) sum += std::min(count, limit);
    return sum;
  };
  int limit = kMaxAcknowledgementsPerSite;
  while (sum_counts(expected_counts, limit) < quorum) ++limit;
  return sum_counts(holder_counts, limit) >= quorum;
}

bool SeederRegistry::has_late_feeds(TimePoint now, SegmentNumber epoch, SegmentNumber segment) const {
  int late_count = 0;
  for (const auto& [source, registration] : registrations_) {
    late_count += registration.is_fed && !registration.holds_segment(epoch, segment) &&
                  !registration.is_route_silent(now) && now - registration.session_start_time >= kMaxLateFeedDuration;
  }
  return late_count > 0 && 3 * late_count >= get_fed_count();
}

bool SeederRegistry::has_responsive_seeders(TimePoint now) const {
  if (now - contact_start_time_ < kFastHeartbeatInterval) return false;
  int seeder_count = 0;
  int fed_count = 0;
  for (const auto& [source, registration] : registrations_) {
    if (!registration.is_live || registration.is_route_silent(now) ||
        now - registration.live_start_time < kFastHeartbeatInterval)
      continue;
    fed_count += registration.is_fed;
    if (++seeder_count >= kMinHolderCount && fed_count >= std::min(get_fed_count(), kMinHolderCount)) return true;
  }
  return false;
}

void SeederRegistry::set_required_timely_count(Registration& registration, int count) {
  lagging_count_ -= registration.is_lagging();
  registration.required_timely_count = count;
  lagging_count_ += registration.is_lagging();
}

}  // namespace braidcast
