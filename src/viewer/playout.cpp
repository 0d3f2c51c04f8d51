#include "viewer/playout.h"

#include <algorithm>

namespace braidcast {
namespace {

// A complete segment is released this long before its deadline, so that a late timer does not cost it.
constexpr Duration kReleaseGuard = 200ms;
// A segment that completes after that is played up to this long before its deadline: the time to decrypt and write it.
constexpr Duration kFinalGuard = 15ms;

constexpr std::size_t kMaxEntryCount = 64;  // More than the seeders' window.
// Two epochs' clock estimates may differ by this much without their segments overlapping.
constexpr Duration kEpochOverlapTolerance = 200ms;
// Epochs are further apart than this, so a larger gap in numbers holds another epoch, whose segments are unknown.
constexpr SegmentNumber kMaxEpochGap = 100'000;
constexpr SegmentNumber kMaxInitialSegmentCount = 3;
constexpr Duration kStartupLead = 2500ms;
constexpr Duration kMaxStartupAge = 25s;  // Within the seeders' window.

}  // namespace

Playout::Playout(Duration live_delay, Fetcher& fetcher, NodeOutput& output)
    : live_delay_(live_delay), fetcher_(fetcher), output_(output), reporter_(live_delay, fetcher, output) {}

Playout::Entry* Playout::find_entry(SegmentNumber segment) {
  const auto entry = std::ranges::find(entries_, segment, &Entry::segment);
  return entry == entries_.end() ? nullptr : &*entry;
}

void Playout::add_descriptor(TimePoint now, const SegmentDescriptor& descriptor) {
  if (descriptor.segment > newest_.segment) {
    newest_ = descriptor;
    next_timeout_ = now;
  }
  for (Entry& entry : entries_) {
    if (entry.segment != descriptor.segment || entry.ingest_time) continue;
    entry.ingest_time = descriptor.ingest_time;
    entry.epoch = descriptor.epoch;
    next_timeout_ = now;
  }
}

void Playout::add_commit(TimePoint now, const Commit& commit) {
  add_descriptor(now, commit.descriptor);
  if (!newest_commit_ || commit.descriptor.segment > newest_commit_->descriptor.segment) newest_commit_ = commit;
  if (Entry* entry = find_entry(commit.descriptor.segment)) entry->commit = commit;
  next_timeout_ = now;
}

void Playout::add_part(TimePoint now, const PartPointer& part) {
  const PacketHeader& header = part->get_manifest().header;
  Entry* entry = find_entry(header.segment);
  if (entry == nullptr) return;
  if (entry->parts.size() <= header.part_index) entry->parts.resize(header.part_index + 1);
  entry->parts[header.part_index] = part;
  if (now >= entry->local_ingest_time + live_delay_ - kReleaseGuard) next_timeout_ = now;
}

void Playout::add_edge(TimePoint now, const SegmentDescriptor& edge) {
  if (next_entry_segment_ == 0) return;
  reporter_.report_passed_segments(edge);
  // The timeline holds all of the newest epoch's segments up to `newest_`, but not all of an earlier epoch's.
  const SegmentNumber known_segment = edge.epoch < newest_.epoch ? reporter_.get_settled_segment() : newest_.segment;
  const SegmentNumber first_segment = std::max(known_segment + 1, edge.epoch);
  if (edge.segment < first_segment || reporter_.find_announcement(edge.segment) != nullptr) return;
  const std::optional<Duration> offset = fetcher_.get_clock_offset(now, edge.epoch);
  const TimePoint edge_time = offset ? TimePoint{edge.ingest_time.time_since_epoch() - *offset} : kDistantPast;
  // The edge also shows that the earlier segments of its epoch exist. The encoder may have stalled after any of them.
  const Duration min_duration = get_min_segment_duration();
  TimePoint ingest_time = predict_next_ingest_time(now, min_duration).value_or(kDistantPast);
  for (SegmentNumber index = 0; index < SkipReporter::kMaxAnnouncementCount && index <= edge.segment - first_segment;
       ++index, ingest_time += min_duration) {
    const SegmentNumber segment = first_segment + index;
    if (const Entry* entry = find_entry(segment); entry != nullptr && entry->learn_time != kNever) continue;
    const TimePoint time = std::min({segment == edge.segment ? now : ingest_time, edge_time, now});
    reporter_.add_announcement({segment, time, now});
  }
}

bool Playout::is_complete(const Entry& entry) {
  if (!entry.commit) return false;
  const Commit& commit = *entry.commit;
  std::size_t media_size = 0;
  for (const PartPointer& part : entry.parts) {
    // The salt tells apart two publishers that used one number.
    if (!part || part->get_manifest().salt != commit.salt || part->get_manifest().descriptor != commit.descriptor) {
      return false;
    }
    media_size += part->get_manifest().media_size;
  }
  return !entry.parts.empty() && media_size == commit.media_size;
}

void Playout::process_timeouts(TimePoint now) {
  // The commit that ends the stream may arrive after its segment's deadline.
  is_finished_ |= newest_commit_ && newest_commit_->flags.is_end_of_stream &&
                  newest_.segment == reporter_.get_settled_segment() && newest_commit_->descriptor == newest_;
  if (is_finished_) return;
  if (next_entry_segment_ == 0) start_timeline(now);
  if (next_entry_segment_ == 0) {
    next_timeout_ = newest_.segment == 0 ? kNever : now + 10ms;
    return;
  }
  if (!entries_.empty() && entries_.back().epoch != newest_.epoch) switch_epoch(now, newest_);
  append_entries(now, newest_.segment + 1, newest_.epoch);
  update_times(now);
  confirm_entries(now);
  mark_superseded_entries(now);
  next_timeout_ = release_entries(now);
  if (is_finished_) return;
  if (entries_.size() == 1) next_timeout_ = std::min(next_timeout_, reporter_.report_due_announcements(now));
  for (Entry& entry : entries_) {
    // Only a new epoch's entry can be due behind another. Its report does not wait for the old epoch's segments.
    if (entry.segment <= newest_.segment && now >= entry.local_ingest_time + live_delay_) {
      reporter_.report_skip(entry.segment, entry.is_reported, SkipReason::kSuperseded);
    }
    if (entry.is_superseded) continue;
    fetcher_.add_segment(now, entry.segment, entry.local_ingest_time + live_delay_ - kFinalGuard,
                         entry.local_ingest_time);
  }
}

void Playout::start_timeline(TimePoint now) {
  const FetchState& state = fetcher_.get_state();
  const std::optional<Duration> offset = fetcher_.get_clock_offset(now, newest_.epoch);
  if (!offset || state.senders.empty()) return;
  // A segment that is fetched in a hurry would delay the next, which counts as a skip if it fails.
  const TimePoint deadline{newest_.ingest_time.time_since_epoch() - *offset + live_delay_};
  const Duration segment_duration = state.profile.get_segment_duration();
  const Duration transfer_duration = segment_duration * 3 / 4;
  const bool has_time = state.compute_round_count(now + transfer_duration, deadline) >= 3;
  const bool next_has_time = state.compute_round_count(now + transfer_duration, deadline + segment_duration) >= 3;
  if (was_stream_unstarted_ && newest_.segment - newest_.epoch < kMaxInitialSegmentCount && next_has_time) {
    next_entry_segment_ = newest_.epoch;
  } else if (has_time) {
    // With a long live delay, older segments are still ahead of their deadlines.
    const Duration spare_time = std::clamp<Duration>(deadline - now - kStartupLead, 0s, kMaxStartupAge);
    next_entry_segment_ =
        newest_.segment - std::min<SegmentNumber>(spare_time / segment_duration, newest_.segment - newest_.epoch);
  } else if (next_has_time || newest_.segment > deferred_segment_) {
    next_entry_segment_ = newest_.segment + 1;
  } else {
    // With a short live delay, no moment is better than just after a commit.
    deferred_segment_ = newest_.segment;
  }
}

void Playout::switch_epoch(TimePoint now, const SegmentDescriptor& descriptor) {
  // The last entry was a prediction, and stays only if the new publisher names it or a later one as its predecessor.
  const SegmentNumber last_segment = descriptor.previous_epoch_last_segment;
  const Entry& last_entry = entries_.back();
  if (last_segment - last_entry.segment < kMaxEpochGap) {
    append_entries(now, last_segment, last_entry.epoch);
  } else {
    // Of an epoch in between, the viewer knows only the last segment.
    if (last_segment > last_entry.segment) reporter_.add_announcement({.segment = last_segment, .learn_time = now});
    if (!last_entry.ingest_time && reporter_.find_announcement(last_entry.segment) == nullptr) {
      fetcher_.remove_segment(now, last_entry.segment);
      entries_.pop_back();
    }
  }
  next_entry_segment_ = std::max(next_entry_segment_, descriptor.epoch);
}

void Playout::append_entries(TimePoint now, SegmentNumber last_segment, SegmentNumber epoch) {
  for (; next_entry_segment_ <= last_segment && !is_finished_; ++next_entry_segment_) {
    if (entries_.size() == kMaxEntryCount) skip_first_entry(now, SkipReason::kLate);
    Entry& entry = entries_.emplace_back(Entry{.segment = next_entry_segment_, .epoch = epoch});
    if (entry.segment == newest_.segment) entry.ingest_time = newest_.ingest_time;
    for (const Commit& commit : fetcher_.get_recent_commits()) {
      if (commit.descriptor.segment != entry.segment) continue;
      entry.commit = commit;
      entry.ingest_time = commit.descriptor.ingest_time;
    }
  }
}

void Playout::update_times(TimePoint now) {
  const Duration segment_duration = fetcher_.get_state().profile.get_segment_duration();
  std::optional<Duration> offset;
  SegmentNumber offset_epoch = 0;
  TimePoint next_ingest_time = now;
  for (auto entry = entries_.rbegin(); entry != entries_.rend(); ++entry) {
    if (entry->epoch != offset_epoch) offset = fetcher_.get_clock_offset(now, offset_epoch = entry->epoch);
    entry->is_timed = entry->ingest_time && offset;
    if (entry->ingest_time && offset) {
      entry->local_ingest_time = TimePoint{entry->ingest_time->time_since_epoch() - *offset};
    } else if (entry->segment > newest_.segment) {
      // While the encoder stalls, the prediction follows the present. An announcement shows that the stall has ended.
      const Announcement* announcement = reporter_.find_announcement(entry->segment);
      const TimePoint min_ingest_time = announcement != nullptr
                                            ? announcement->ingest_time
                                            : now - std::min(2 * segment_duration, live_delay_ * 3 / 4);
      entry->local_ingest_time =
          std::max(predict_next_ingest_time(now, segment_duration).value_or(now), min_ingest_time);
    } else if (entry->segment == newest_.segment) {
      entry->local_ingest_time = now - segment_duration;
    } else {
      entry->local_ingest_time = next_ingest_time - segment_duration;
    }
    next_ingest_time = entry->local_ingest_time;
  }
}

void Playout::confirm_entries(TimePoint now) {
  for (Entry& entry : entries_) {
    if (entry.segment > newest_.segment || entry.learn_time != kNever) continue;
    entry.learn_time = now;
    entry.is_reported = get_announcement(entry).is_reported;
  }
}

std::optional<TimePoint> Playout::predict_next_ingest_time(TimePoint now, Duration default_duration) const {
  const std::optional<Duration> offset = fetcher_.get_clock_offset(now, newest_.epoch);
  if (!offset) return std::nullopt;
  const bool has_duration = newest_commit_ && newest_commit_->descriptor == newest_;
  const Duration duration = has_duration ? newest_commit_->ingest_duration : default_duration;
  return TimePoint{newest_.ingest_time.time_since_epoch() + duration - *offset};
}

Duration Playout::get_min_segment_duration() const { return fetcher_.get_state().profile.get_segment_duration() / 2; }

// In a split network two epochs carry the same media. The viewer keeps what it already has of the older one, and takes
// the rest from the newer one, whose senders are the only ones that it still uses.
void Playout::mark_superseded_entries(TimePoint now) {
  if (last_played_epoch_ == newest_.epoch) return;
  const auto first_new_entry = std::ranges::find(entries_, newest_.epoch, &Entry::epoch);
  if (!std::ranges::any_of(first_new_entry, entries_.end(), &Entry::is_timed)) return;
  TimePoint covered_end_time = last_played_end_time_;
  bool has_left_old_epoch = false;
  for (Entry& entry : entries_) {
    if (entry.epoch == newest_.epoch) {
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

Announcement Playout::get_announcement(const Entry& entry) const {
  const Announcement* announcement = reporter_.find_announcement(entry.segment);
  return announcement != nullptr ? *announcement : Announcement{.learn_time = entry.learn_time};
}

TimePoint Playout::release_entries(TimePoint now) {
  // Predictions and the clock estimate change without an event.
  const TimePoint refresh_time = now + 300ms;
  while (!is_finished_ && entries_.front().segment <= newest_.segment) {
    const Entry& entry = entries_.front();
    reporter_.report_earlier_announcements(entry.segment);
    if (entry.is_superseded || entry.is_reported) {
      skip_first_entry(now, SkipReason::kSuperseded);
      continue;
    }
    TimePoint deadline = entry.local_ingest_time + live_delay_;
    // The estimate from the next segment's time is too late if the encoder or the publisher stalled in between.
    if (!entry.is_timed) deadline = std::min(deadline, reporter_.compute_report_time(get_announcement(entry)));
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
  Entry& entry = entries_.front();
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
  reporter_.report_skip(entries_.front().segment, entries_.front().is_reported, reason);
  remove_first_entry(now);
}

void Playout::remove_first_entry(TimePoint now) {
  const Entry& entry = entries_.front();
  is_finished_ = entry.commit && entry.commit->flags.is_end_of_stream;
  if (entry.is_timed) {
    const Duration duration = entry.commit ? entry.commit->ingest_duration : get_min_segment_duration();
    reporter_.settle_segment(entry.segment, entry.local_ingest_time + duration);
  } else {
    // Across a gap, the estimates from both of its ends are too late only if the durations err in opposite ways.
    const TimePoint forward_estimate = std::max(reporter_.get_settled_end_time(), get_announcement(entry).ingest_time);
    reporter_.settle_segment(entry.segment, std::min(forward_estimate, entry.local_ingest_time) +
                                                fetcher_.get_state().profile.get_segment_duration());
  }
  fetcher_.remove_segment(now, entry.segment);
  entries_.erase(entries_.begin());
}

}  // namespace braidcast
