// The part of Playout that handles an entry before it is due. See journal/startup.md.
#include <utility>

#include "fetch/schedule/repair_policy.h"
#include "viewer/playout.h"

namespace braidcast {

void Playout::allow_join_lead(TimePoint now) {
  if (!start_lead_.is_active() && !releases_early_ && !outlives_stream_ && !delay_controller_ &&
      !reporter_.is_resuming())
    start_lead_ = StartLead::make_join_lead(now, schedule_.get_live_delay());
}

// Only the wait for a sparse keyframe of a running stream is worth a part of a new viewer's buffer.
bool Playout::permits_start_lead() const {
  if (!start_lead_.is_for_join() || played_count_ > 0) return true;
  const std::span<const TimelineEntry> entries = timeline_.get_stream_entries();
  return timeline_.get_next_end() == nullptr && entries.size() > 1 && entries[1].commit &&
         !entries[1].commit->flags.starts_with_keyframe;
}

bool Playout::try_early_release(TimePoint now) {
  const TimelineEntry& entry = timeline_.get_entries().front();
  if (!reporter_.has_begun() && !reporter_.is_resuming() && entry.commit) {
    if (!preroll_.is_continued_by(*entry.commit)) keyframe_gate_.record_break();
    // Its download would only delay the first keyframe's.
    if (!keyframe_gate_.can_play(entry.commit->flags)) {
      timeline_.remove_first_entry(now);
      return true;
    }
  }
  if (played_count_ == 0 && entry.commit) {
    // A live segment needs its own duration, its commit and its repairs.
    const int round_count = start_lead_.is_for_join() ? kSufficientRoundCount : 2;
    if (start_lead_.has_expired(now) && !entry.is_complete()) start_lead_ = {};
    start_lead_.limit_duration(schedule_.get_live_delay() - entry.commit->descriptor.target_duration * 3 / 2 -
                               round_count * fetcher_.get_state().round_duration);
  }
  const bool is_lead_due = start_lead_.is_active() && permits_start_lead() &&
                           now >= start_lead_.compute_release_time(schedule_.compute_deadline(entry.local_ingest_time));
  if (!(releases_early_ || is_lead_due) || !fetcher_.get_clock().is_confirmed_since(clock_check_time_)) return false;
  if (!can_play_early(now)) return preroll_.is_active(now) && advance_preroll(now);
  play_first_entry(now);
  return true;
}

TimePoint Playout::compute_lead_timeout(TimePoint now) const {
  const TimelineEntry& entry = timeline_.get_stream_entries().front();
  if (!start_lead_.is_active() || !entry.is_complete()) return kNever;
  const TimePoint release_time = start_lead_.compute_release_time(schedule_.compute_deadline(entry.local_ingest_time));
  return release_time > now ? release_time : now + kPollInterval;
}

// Around a break, another publisher may yet supply better media, so those segments wait until they are due.
bool Playout::can_play_early(TimePoint now) const {
  const std::span<const TimelineEntry> entries = timeline_.get_stream_entries();
  const TimelineEntry& entry = entries.front();
  if (!entry.is_timed || entry.is_replaced || !entry.is_complete() || entries.size() < 2 ||
      now >= schedule_.compute_deadline(entry.local_ingest_time) - ReleaseGuard::kMinDuration)
    return false;
  const Commit& commit = entry.commit.value();
  const TimelineEntry& next = entries[1];
  if (next.epoch != entry.epoch || !next.descriptor || next.descriptor->position != commit.get_end_position())
    return false;
  if (!reporter_.has_begun()) return can_end_preroll(now);
  return reporter_.is_contiguous(entry) || (played_count_ == 0 && commit.descriptor.position == 0s);
}

void Playout::try_settled_release(TimePoint now) {
  settled_.is_tried = true;
  if (played_count_ == 0 || releases_early_ || (start_lead_.is_active() && !start_lead_.is_for_join()) ||
      !can_play_early(now) || !fetcher_.get_clock().is_confirmed_since(clock_check_time_))
    return;
  const TimelineEntry& entry = timeline_.get_entries().front();
  const SegmentFlags flags = entry.commit.value().flags;
  if (flags.is_discontinuity || !keyframe_gate_.can_play(flags) || reporter_.overlaps_report(entry)) return;
  settled_lead_ = std::exchange(settled_, {}).paced_time - now;
  emit_first_entry(now);
  settled_lead_ = {};
}

// From the first played segment on, a late one is a skip.
bool Playout::can_end_preroll(TimePoint now) const {
  const FetchState& state = fetcher_.get_state();
  TimePoint end_time = now;
  for (const TimelineEntry& entry : timeline_.get_stream_entries()) {
    const TimePoint deadline = schedule_.compute_deadline(entry.local_ingest_time);
    if (entry.is_complete() || preroll_.extend_deadline(deadline) == deadline ||
        entry.segment >= timeline_.get_newest().segment)
      continue;
    end_time += state.subscription.profile.get_segment_duration() / 2;
    if (state.compute_round_count(end_time, deadline) <= kScarceRoundCount) return false;
  }
  return !start_selector_.is_premature(now);
}

bool Playout::advance_preroll(TimePoint now) {
  TimelineEntry& entry = timeline_.get_entries().front();
  const TimePoint deadline = schedule_.compute_deadline(entry.local_ingest_time);
  const bool is_due = now >= deadline - ReleaseGuard::kMinDuration;
  if (entry.is_timed && !entry.is_replaced && entry.is_complete()) {
    if (!is_due) return false;
    const Commit& commit = entry.commit.value();
    keyframe_gate_.record_played(commit.flags);
    output_.emit_event(PlayedEvent{
        {commit, std::move(entry.parts)}, preroll_.has_gap_before(commit), deadline, true, entry.local_ingest_time});
    preroll_.record_released(commit);
  } else {
    const Download* download = fetcher_.find_segment(entry.segment);
    const TimePoint next_start_time = compute_blocking_deadline(now);
    const bool is_abandoned = download == nullptr || download->is_abandoned;
    if (next_start_time == kNever || (!is_abandoned && now < next_start_time - 2 * ReleaseGuard::kMinDuration))
      return false;
  }
  timeline_.remove_first_entry(now);
  return true;
}

}  // namespace braidcast
