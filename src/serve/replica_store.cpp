#include "serve/replica_store.h"

#include <algorithm>

#include "common/assert.h"

namespace braidcast {
namespace {

// More epochs than can begin while any peer still announces the oldest.
constexpr std::size_t kMaxEpochCount = 256;
constexpr std::size_t kMaxExpiredUncommittedCount = 256;
// Longer than a segment takes to reach the last seeder of a large pool.
constexpr Duration kSpreadDuration = 1s;
// A commit can be missed for each segment that awaited its quorum when this seeder lost contact.
constexpr Duration kMaxUncommittedDuration = 3s;
// A publisher counts a seeder's acknowledgement for less than this after the last heartbeat.
constexpr Duration kAcknowledgementLifetime = 3s;
// A clock offset is too high by at most about this much.
constexpr Duration kMaxClockError = 1s;
// A seeder that fetched a segment late may keep it longer than the others, and must not recruit.
constexpr int kListedExpiredCount = 16;

}  // namespace

bool ReplicaStore::add_part(TimePoint now, const PartPointer& part) {
  const SegmentNumber segment = part->get_manifest().descriptor.segment;
  if (has_expired(segment)) return false;
  Entry& entry = *find_or_add_entry(segment);
  // An acknowledged segment may be published without this seeder learning of it.
  if (window_.find_commit(segment) == nullptr)
    entry.eviction_time = now + kAcknowledgementLifetime + kRetentionDuration;
  window_.add_part(part);
  if (entry.is_stored() || !window_.has_all_parts(segment)) return false;
  entry.store_time = now;
  ++stored_count_;
  output_.emit_event(StoredEvent{segment});
  return true;
}

void ReplicaStore::add_commit(TimePoint now, const Commit& commit, std::optional<Duration> clock_offset) {
  target_duration_ = commit.descriptor.target_duration;
  const SegmentNumber segment = commit.descriptor.segment;
  if (has_expired(segment) || window_.find_commit(segment) != nullptr) return;
  const TimePoint publication_time{commit.descriptor.ingest_time.time_since_epoch() + commit.ingest_duration +
                                   commit.commit_delay};
  const auto position = find_or_add_entry(segment);
  Entry& entry = *position;
  entry.commit_epoch = commit.descriptor.epoch;
  entry.min_clock_offset = publication_time - now;
  // Without the clock, the newer commits date the older ones that a restarted seeder fetches after them.
  Duration offset = clock_offset.value_or(entry.min_clock_offset);
  for (auto other = position + 1; !clock_offset && other != entries_.end(); ++other) {
    if (other->commit_epoch == entry.commit_epoch) offset = std::max(offset, other->min_clock_offset);
  }
  const TimePoint latest_publication_time =
      commit.flags.is_end_of_stream ? now : std::min(now, publication_time - offset + kMaxClockError);
  entry.eviction_time = latest_publication_time + kRetentionDuration;
  window_.add_commit(commit);
  if (ended_segment_ != 0 && segment > ended_segment_) window_.remove_segment(std::exchange(ended_segment_, 0));
}

void ReplicaStore::retain_pending_segments(TimePoint now, SegmentNumber first_segment) {
  for (auto entry = entries_.rbegin(); entry != entries_.rend() && entry->segment >= first_segment; ++entry) {
    if (entry->commit_epoch == 0) entry->eviction_time = now + kAcknowledgementLifetime + kRetentionDuration;
  }
}

void ReplicaStore::evict_segments(TimePoint now) {
  if (std::ranges::all_of(entries_, [&](const Entry& entry) { return entry.eviction_time > now; })) return;
  // One epoch's segments are published in order, so all that precede an expired one have expired too. That does not
  // hold across epochs, which overlap in a split network.
  for (const Entry& entry : entries_) {
    if (entry.eviction_time <= now && entry.commit_epoch != 0)
      newest_expired_segments_[entry.commit_epoch] = entry.segment;
  }
  std::erase_if(entries_, [&](const Entry& entry) {
    const SegmentNumber segment = entry.segment;
    if (!has_expired(segment) && entry.eviction_time > now) return false;
    if (entry.is_stored() && !has_expired(segment)) expired_uncommitted_segments_.insert(segment);
    remove_from_window(segment);
    stored_count_ -= entry.is_stored();
    if (entry.is_stored()) output_.emit_event(EvictedEvent{segment});
    return true;
  });
  BRAIDCAST_ASSERT(stored_count_ == std::ranges::count_if(entries_, [&](const Entry& entry) {
                     return window_.has_all_parts(entry.segment) && entry.is_stored();
                   }));
  while (newest_expired_segments_.size() > kMaxEpochCount)
    newest_expired_segments_.erase(newest_expired_segments_.begin());
  while (expired_uncommitted_segments_.size() > kMaxExpiredUncommittedCount)
    expired_uncommitted_segments_.erase(expired_uncommitted_segments_.begin());
}

std::vector<ReplicaStore::Entry>::iterator ReplicaStore::find_or_add_entry(SegmentNumber segment) {
  const auto entry = std::ranges::lower_bound(entries_, segment, {}, &Entry::segment);
  return entry != entries_.end() && entry->segment == segment ? entry : entries_.insert(entry, {segment});
}

// The commit that ends a stream stays until the next one begins, for viewers that were cut off.
void ReplicaStore::remove_from_window(SegmentNumber segment) {
  const Commit* newest = window_.get_newest_commit();
  if (newest == nullptr || newest->descriptor.segment != segment || !newest->flags.is_end_of_stream)
    return window_.remove_segment(segment);
  const Commit commit = *newest;
  window_.remove_segment(ended_segment_ = segment);
  window_.add_commit(commit);
}

bool ReplicaStore::is_settled(SegmentNumber segment) const {
  return segment == 0 || has_expired(segment) ||
         (window_.has_all_parts(segment) && window_.find_commit(segment) != nullptr);
}

bool ReplicaStore::has_expired(SegmentNumber segment) const {
  const auto next_epoch = newest_expired_segments_.upper_bound(segment);
  return next_epoch != newest_expired_segments_.begin() && segment <= std::prev(next_epoch)->second;
}

bool ReplicaStore::has_stored_segment(SegmentNumber segment) const {
  return has_expired(segment) || window_.has_all_parts(segment) || expired_uncommitted_segments_.contains(segment);
}

SegmentSet ReplicaStore::get_stored_segments() const {
  SegmentSet segments;
  for (auto entry = entries_.rbegin(); entry != entries_.rend(); ++entry) {
    if (entry->is_stored()) segments.append_segment(entry->segment);
    SegmentNumber segment = entry->segment - 1;
    // No entry has expired.
    if (entry + 1 != entries_.rend() && entry[1].segment == segment) continue;
    for (int count = 0; count < kListedExpiredCount && has_expired(segment); ++count)
      segments.append_segment(segment--);
  }
  return segments;
}

std::vector<ReplicaStore::PromisedSegment> ReplicaStore::find_promised_segments(TimePoint now, TimePoint time,
                                                                                Duration report_delay) const {
  std::vector<PromisedSegment> segments;
  segments.reserve(entries_.size());
  int commit_count = 0;
  int uncommitted_count = 0;
  for (auto entry = entries_.rbegin(); entry != entries_.rend(); ++entry) {
    const Entry& state = *entry;
    const bool has_commit = state.commit_epoch != 0;
    commit_count += has_commit;
    if (!state.is_stored() || state.eviction_time - kRetentionMargin < time) continue;
    if (!has_commit && !state.is_announced && ++uncommitted_count * target_duration_ > kMaxUncommittedDuration)
      continue;
    segments.push_back({state.segment, (commit_count - 1) * target_duration_ < 2 * kSpreadDuration + report_delay &&
                                           now - state.store_time < kSpreadDuration + report_delay});
  }
  return segments;
}

}  // namespace braidcast
