#include "viewer/playout.h"

#include <algorithm>

#include "protocol/media_digest.h"

namespace braidcast {
namespace {

// A complete segment is released this long before its deadline, so that a late timer does not cost it.
constexpr Duration kReleaseGuard = 200ms;
// A segment that completes after that is played up to this long before its deadline: the time to decrypt and write it.
constexpr Duration kFinalGuard = 15ms;

// Two epochs' clock estimates may differ by this much without their segments overlapping.
constexpr Duration kEpochOverlapTolerance = 200ms;

}  // namespace

Playout::Playout(Duration live_delay, Fetcher& fetcher, NodeOutput& output)
    : live_delay_(live_delay),
      fetcher_(fetcher),
      output_(output),
      reporter_(live_delay, fetcher, output),
      timeline_(live_delay, fetcher, reporter_) {}

void Playout::add_descriptor(TimePoint now, const SegmentDescriptor& descriptor) {
  if (timeline_.add_descriptor(descriptor)) next_timeout_ = now;
}

void Playout::add_commit(TimePoint now, const Commit& commit) {
  timeline_.add_commit(commit);
  next_timeout_ = now;
}

void Playout::add_part(TimePoint now, const PartPointer& part) {
  const PacketHeader& header = part->get_manifest().header;
  Entry* entry = timeline_.find_entry(header.segment);
  if (entry == nullptr) return;
  if (entry->parts.size() <= header.part_index) entry->parts.resize(header.part_index + 1);
  entry->parts[header.part_index] = part;
  if (now >= entry->local_ingest_time + live_delay_ - kReleaseGuard) next_timeout_ = now;
}

bool Playout::is_complete(const Entry& entry) {
  if (!entry.commit) return false;
  const Commit& commit = *entry.commit;
  MediaDigest digest = 0;
  for (const PartPointer& part : entry.parts) {
    if (!part) return false;
    digest = append_part_digest(digest, part->get_manifest().digest);
  }
  return !entry.parts.empty() && digest == commit.digest;
}

void Playout::process_timeouts(TimePoint now) {
  // The commit that ends the stream may arrive after its segment's deadline.
  is_finished_ |= timeline_.is_end_settled();
  if (is_finished_) return;
  if (!timeline_.has_started()) timeline_.start_timeline(now);
  if (!timeline_.has_started()) {
    next_timeout_ = timeline_.get_newest().segment == 0 ? kNever : now + 10ms;
    return;
  }
  reporter_.detect_pause(now);
  while (!is_finished_ && !timeline_.update_entries(now)) skip_first_entry(now, SkipReason::kLate);
  mark_superseded_entries(now);
  next_timeout_ = release_entries(now);
  if (is_finished_) return;
  if (timeline_.get_entries().size() == 1)
    next_timeout_ = std::min(next_timeout_, reporter_.report_due_announcements(now));
  for (Entry& entry : timeline_.get_entries()) {
    // Only a new epoch's entry can be due behind another. Its report does not wait for the old epoch's segments.
    if (entry.segment <= timeline_.get_newest().segment && now >= entry.local_ingest_time + live_delay_) {
      reporter_.report_skip(entry.segment, entry.is_reported, SkipReason::kSuperseded);
    }
    if (entry.is_superseded) continue;
    fetcher_.add_segment(now, entry.segment, entry.local_ingest_time + live_delay_ - kFinalGuard,
                         entry.local_ingest_time);
  }
}

// In a split network two epochs carry the same media. The viewer keeps what it already has of the older one, and takes
// the rest from the newer one, whose senders are the only ones that it still uses.
void Playout::mark_superseded_entries(TimePoint now) {
  if (last_played_epoch_ == timeline_.get_newest().epoch) return;
  const std::span<Entry> entries = timeline_.get_entries();
  const auto first_new_entry = std::ranges::find(entries, timeline_.get_newest().epoch, &Entry::epoch);
  if (!std::ranges::any_of(first_new_entry, entries.end(), &Entry::is_timed)) return;
  TimePoint covered_end_time = last_played_end_time_;
  bool has_left_old_epoch = false;
  for (Entry& entry : entries) {
    if (entry.epoch == timeline_.get_newest().epoch) {
      entry.is_superseded |= entry.is_timed && entry.local_ingest_time < covered_end_time - kEpochOverlapTolerance;
    } else if (!has_left_old_epoch && entry.is_timed && is_complete(entry)) {
      covered_end_time = entry.local_ingest_time + entry.commit.value().ingest_duration;
    } else {
      has_left_old_epoch |= entry.local_ingest_time > first_new_entry->local_ingest_time - kEpochOverlapTolerance;
      entry.is_superseded |= has_left_old_epoch;
    }
    if (entry.is_superseded) fetcher_.remove_segment(now, entry.segment);
  }
}

TimePoint Playout::release_entries(TimePoint now) {
  // Predictions and the clock estimate change without an event.
  const TimePoint refresh_time = now + 300ms;
  while (!is_finished_ && timeline_.get_entries().front().segment <= timeline_.get_newest().segment) {
    const Entry& entry = timeline_.get_entries().front();
    reporter_.report_earlier_announcements(entry.segment);
    if (entry.is_superseded || entry.is_reported) {
      skip_first_entry(now, SkipReason::kSuperseded);
      continue;
    }
    TimePoint deadline = entry.local_ingest_time + live_delay_;
    // The estimate from the next segment's time is too late if the encoder or the publisher stalled in between.
    if (!entry.is_timed)
      deadline = std::min(deadline, reporter_.compute_report_time(timeline_.get_announcement(entry)));
    if (now < deadline - kReleaseGuard) return std::min(deadline - kReleaseGuard, refresh_time);
    const bool is_playable = entry.is_timed && is_complete(entry);
    if (now < deadline - kFinalGuard) {
      if (!is_playable) return deadline - kFinalGuard;
      play_first_entry(now);
      continue;
    }
    const Download* download = fetcher_.find_segment(entry.segment);
    if (is_playable || download == nullptr) {
      skip_first_entry(now, SkipReason::kLate);
    } else if (download->is_abandoned) {
      skip_first_entry(now, download->abandonment_reason);
    } else {
      skip_first_entry(now, entry.commit ? SkipReason::kIncomplete : SkipReason::kUnpublished);
    }
  }
  return is_finished_ ? kNever : refresh_time;
}

void Playout::play_first_entry(TimePoint now) {
  Entry& entry = timeline_.get_entries().front();
  const Commit& commit = entry.commit.value();
  const bool is_new_epoch = entry.epoch != last_played_epoch_;
  // Two publishers on one feed ingest the same media at the same time.
  if (is_new_epoch && entry.local_ingest_time < last_played_end_time_ - kEpochOverlapTolerance) {
    return skip_first_entry(now, SkipReason::kSuperseded);
  }
  const bool follows_gap = is_new_epoch || entry.segment != last_played_segment_ + 1;
  if (follows_gap && !commit.flags.starts_with_keyframe) return skip_first_entry(now, SkipReason::kNoKeyframe);

  last_played_segment_ = entry.segment;
  last_played_epoch_ = entry.epoch;
  last_played_end_time_ = entry.local_ingest_time + commit.ingest_duration;
  playout_delay_ = now - entry.local_ingest_time;
  output_.emit_event(PlayedEvent{
      {commit, std::move(entry.parts)}, follows_gap && played_count_ > 0, entry.local_ingest_time + live_delay_});
  ++played_count_;
  fetcher_.report_segment(true);
  remove_first_entry(now);
  reporter_.enable_reports();
}

void Playout::skip_first_entry(TimePoint now, SkipReason reason) {
  Entry& entry = timeline_.get_entries().front();
  reporter_.report_skip(entry.segment, entry.is_reported, reason);
  remove_first_entry(now);
}

void Playout::remove_first_entry(TimePoint now) {
  const std::optional<Commit>& commit = timeline_.get_entries().front().commit;
  is_finished_ = commit && commit->flags.is_end_of_stream;
  timeline_.remove_first_entry(now);
}

}  // namespace braidcast
