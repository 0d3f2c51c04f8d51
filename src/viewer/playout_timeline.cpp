#include "viewer/playout_timeline.h"

#include <algorithm>

namespace braidcast {
namespace {

constexpr std::size_t kMaxEntryCount = 64;  // More than the seeders' window.
// Epochs are further apart than this, so a larger gap in numbers holds another epoch, whose segments are unknown.
constexpr SegmentNumber kMaxEpochGap = 100'000;
constexpr SegmentNumber kMaxInitialSegmentCount = 3;
constexpr Duration kStartupLead = 2500ms;
constexpr Duration kMaxStartupAge = 25s;  // Within the seeders' window.

}  // namespace

PlayoutTimeline::Entry* PlayoutTimeline::find_entry(SegmentNumber segment) {
  const auto entry = std::ranges::find(entries_, segment, &Entry::segment);
  return entry == entries_.end() ? nullptr : &*entry;
}

bool PlayoutTimeline::add_descriptor(const SegmentDescriptor& descriptor) {
  const bool is_newest = descriptor.segment > newest_.segment;
  if (is_newest) newest_ = descriptor;
  Entry* entry = find_entry(descriptor.segment);
  if (entry == nullptr || entry->ingest_time) return is_newest;
  entry->ingest_time = descriptor.ingest_time;
  entry->epoch = descriptor.epoch;
  return true;
}

void PlayoutTimeline::add_commit(const Commit& commit) {
  add_descriptor(commit.descriptor);
  if (!newest_commit_ || commit.descriptor.segment > newest_commit_->descriptor.segment) newest_commit_ = commit;
  if (Entry* entry = find_entry(commit.descriptor.segment)) entry->commit = commit;
}

void PlayoutTimeline::add_edge(TimePoint now, const SegmentDescriptor& edge) {
  if (!has_started()) return;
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

bool PlayoutTimeline::is_end_settled() const {
  return newest_commit_ && newest_commit_->flags.is_end_of_stream && newest_commit_->descriptor == newest_ &&
         newest_.segment == reporter_.get_settled_segment();
}

bool PlayoutTimeline::update_entries(TimePoint now) {
  if (!entries_.empty() && entries_.back().epoch != newest_.epoch && !switch_epoch(now, newest_)) return false;
  if (!append_entries(newest_.segment + 1, newest_.epoch)) return false;
  update_times(now);
  confirm_entries(now);
  return true;
}

void PlayoutTimeline::start_timeline(TimePoint now) {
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

bool PlayoutTimeline::switch_epoch(TimePoint now, const SegmentDescriptor& descriptor) {
  // The last entry was a prediction, and stays only if the new publisher names it or a later one as its predecessor.
  const SegmentNumber last_segment = descriptor.previous_epoch_last_segment;
  const Entry& last_entry = entries_.back();
  if (last_segment - last_entry.segment < kMaxEpochGap) {
    if (!append_entries(last_segment, last_entry.epoch)) return false;
  } else {
    // Of an epoch in between, the viewer knows only the last segment.
    if (last_segment > last_entry.segment) reporter_.add_announcement({.segment = last_segment, .learn_time = now});
    if (!last_entry.ingest_time && reporter_.find_announcement(last_entry.segment) == nullptr) {
      fetcher_.remove_segment(now, last_entry.segment);
      entries_.pop_back();
    }
  }
  next_entry_segment_ = std::max(next_entry_segment_, descriptor.epoch);
  return true;
}

bool PlayoutTimeline::append_entries(SegmentNumber last_segment, SegmentNumber epoch) {
  for (; next_entry_segment_ <= last_segment; ++next_entry_segment_) {
    if (entries_.size() == kMaxEntryCount) return false;
    Entry& entry = entries_.emplace_back(Entry{.segment = next_entry_segment_, .epoch = epoch});
    if (entry.segment == newest_.segment) entry.ingest_time = newest_.ingest_time;
    for (const Commit& commit : fetcher_.get_recent_commits()) {
      if (commit.descriptor.segment != entry.segment) continue;
      entry.commit = commit;
      entry.ingest_time = commit.descriptor.ingest_time;
    }
  }
  return true;
}

void PlayoutTimeline::update_times(TimePoint now) {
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

void PlayoutTimeline::confirm_entries(TimePoint now) {
  for (Entry& entry : entries_) {
    if (entry.segment > newest_.segment || entry.learn_time != kNever) continue;
    entry.learn_time = now;
    entry.is_reported = get_announcement(entry).is_reported;
  }
}

std::optional<TimePoint> PlayoutTimeline::predict_next_ingest_time(TimePoint now, Duration default_duration) const {
  const std::optional<Duration> offset = fetcher_.get_clock_offset(now, newest_.epoch);
  if (!offset) return std::nullopt;
  const bool has_duration = newest_commit_ && newest_commit_->descriptor == newest_;
  const Duration duration = has_duration ? newest_commit_->ingest_duration : default_duration;
  return TimePoint{newest_.ingest_time.time_since_epoch() + duration - *offset};
}

Duration PlayoutTimeline::get_min_segment_duration() const {
  return fetcher_.get_state().profile.get_segment_duration() / 2;
}

Announcement PlayoutTimeline::get_announcement(const Entry& entry) const {
  const Announcement* announcement = reporter_.find_announcement(entry.segment);
  return announcement != nullptr ? *announcement : Announcement{.learn_time = entry.learn_time};
}

void PlayoutTimeline::remove_first_entry(TimePoint now) {
  const Entry& entry = entries_.front();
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
