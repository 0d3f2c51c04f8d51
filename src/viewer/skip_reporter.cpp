#include "viewer/skip_reporter.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/assert.h"

namespace braidcast {
namespace {

// How long a segment that may be overdue waits for a signed record of its time. The rest of the 1 s within which it
// must be reported is for a late timer.
constexpr Duration kRecordTimeout = 700ms;
constexpr Duration kMinPauseDuration = 500ms;
// A number whose duration was estimated is reported again only for a larger error than this.
constexpr Duration kMaxEstimateError = 80ms;
constexpr Duration kMaxOriginError = 2s;  // Of an ingest time that is estimated from later segments.
constexpr std::size_t kMaxTimelineCount = 8;

// The signed manifest of an end marker shows that it has no media, even if its commit never follows.
bool is_empty_segment(const TimelineEntry& entry) {
  return !entry.has_reused_parts && !entry.parts.empty() && entry.parts.front() &&
         entry.parts.front()->get_manifest().media_size == 0;
}

// Keyframes can make segments shorter than their target. Only a timeline's first epoch shows the mean.
Duration estimate_segment_duration(const Commit& commit) {
  const SegmentDescriptor& descriptor = commit.descriptor;
  if (descriptor.epoch != descriptor.timeline) return descriptor.target_duration;
  const auto segment_count = static_cast<std::int64_t>(descriptor.segment - descriptor.epoch + 1);
  return std::min<Duration>(commit.get_end_position() / segment_count, descriptor.target_duration);
}

}  // namespace

void SkipReporter::resume_from_cursor(const PlaybackCursor& cursor) {
  BRAIDCAST_ASSERT(state_ == State::kJoining);
  state_ = State::kResuming;
  cursor_ = cursor;
  saved_segment_ = cursor.last_segment;
  has_played_ = true;
}

void SkipReporter::begin_at_origin(const StreamOrigin& origin) {
  const bool keeps_cursor = is_resuming() && (!cursor_.has_stream_ended || origin.timeline == cursor_.timeline);
  state_ = State::kAccounting;
  if (keeps_cursor) return;
  cursor_.align_with_segment({.timeline = origin.timeline, .position = origin.position}, origin.ingest_time, 0s);
  cursor_.last_segment = 0;
  unlocated_duration_ = {};
}

bool SkipReporter::end_stream(const StreamEnd& end) {
  const bool is_repeated = is_between_streams();
  // The next stream may be announced before its first commit names one that the viewer has missed.
  if (is_repeated && end.timeline > ended_timeline_ && end.timeline < cursor_.timeline && cursor_at_end_)
    cursor_ = *cursor_at_end_;
  const std::uint64_t skipped_count = skipped_count_;
  const bool is_own = end.timeline == cursor_.timeline;
  if (end.timeline >= cursor_.timeline && (has_begun() || (is_resuming() && (is_own || !cursor_.has_stream_ended)))) {
    const Duration rest = is_own ? end.position - cursor_.position : estimate_rest(end);
    if ((is_own && end.last_segment > cursor_.last_segment) || rest > kMaxEstimateError) {
      report_skip({.segment = end.last_segment,
                   .reason = SkipReason::kLate,
                   .duration = rest,
                   .is_estimate = !is_own,
                   .precedes_start = is_at_saved_cursor()});
    }
    const std::optional<DatedCommit> last = find_newest_commit(end.timeline);
    if (last && last->commit.flags.is_end_of_stream) cursor_.record_skipped_commit(*last);
  }
  ended_timeline_ = end.timeline;
  cursor_.has_stream_ended = true;
  cursor_at_end_ = cursor_;
  return !is_repeated || skipped_count_ > skipped_count;
}

Duration SkipReporter::estimate_rest(const StreamEnd& end) const {
  if (const std::optional<DatedCommit> newest = find_newest_commit(end.timeline)) {
    const Duration rest = end.position - newest->commit.descriptor.position;
    const Duration distance = measure_distance(*newest) + rest;
    // What was omitted as a possible copy has ended without reaching the played bytes, so it may have been other media.
    const MediaDigest last_digest =
        newest->commit.media_size > 0 ? newest->commit.digest : newest->commit.previous_digest;
    const bool is_other_media = distance + cursor_.reported_duration < kMaxEstimateError && !cursor_.has_stream_ended &&
                                newest->commit.file_fingerprint == 0 && cursor_.reference &&
                                cursor_.reference->commit.digest != last_digest;
    return is_other_media ? newest->ingest_time.value() + rest - cursor_.ingest_time : distance;
  }
  // A stream that is longer than the elapsed time is the other side's copy of the viewer's, in a split network.
  const Duration elapsed = run_time_ - cursor_.ingest_time;
  if (end.position <= elapsed + kMaxOriginError) return end.position;
  return cursor_.has_stream_ended ? 0s : elapsed;
}

void SkipReporter::begin_next_stream(Entries entries, const StreamEnd* end) {
  const auto entry =
      std::ranges::find_if(entries, [](const auto& each) { return each.descriptor && !each.is_replaced; });
  StreamOrigin origin{.timeline = end != nullptr ? end->timeline : 0, .ingest_time = entries.front().local_ingest_time};
  if (entry != entries.end()) {
    origin.timeline = entry->descriptor.value().timeline;
    origin.ingest_time =
        find_ingest_time(*entry).value_or(entry->local_ingest_time) - entry->descriptor.value().position;
  }
  // The other side of a split network may have the ended stream on a timeline of its own.
  const bool is_copy = locate_descriptor({.timeline = origin.timeline})
                           .value_or(origin.ingest_time + kMaxOriginError - cursor_.ingest_time) < 0s;
  if (origin.timeline > ended_timeline_ && !is_copy) begin_at_origin(origin);
}

void SkipReporter::add_position(const SegmentDescriptor& descriptor, Duration position) {
  target_duration_ = descriptor.target_duration;
  if (descriptor.timeline == cursor_.timeline)
    known_end_ = std::max(known_end_, {descriptor.timeline, position, descriptor.epoch});
}

void SkipReporter::add_commit(TimePoint now, const Commit& commit) {
  add_position(commit.descriptor, commit.get_end_position());
  commit_epoch_ = commit.descriptor.epoch;
  max_segment_duration_ = std::max(max_segment_duration_, commit.duration);
  auto& [newest, jump_position, different_run] = timelines_[commit.descriptor.timeline];
  if (cursor_.reference && cursor_.reference->commit.descriptor.timeline != commit.descriptor.timeline &&
      std::ranges::any_of(played_segments_,
                          [&](const SegmentSummary& each) { return each.contradicts_commit(commit); }))
    different_run = cursor_.reference->commit.run;
  if (commit.descriptor.segment <= newest.commit.descriptor.segment) return;
  const std::optional<Duration> step = compute_timestamp_step(newest.commit, commit.end_timestamp, commit.duration);
  if (step && abs(*step - (commit.descriptor.position - newest.commit.get_end_position())) > kMaxEstimateError)
    jump_position = commit.descriptor.position;
  newest = {commit, find_ingest_time(now, commit.descriptor)};
  if (timelines_.size() > kMaxTimelineCount) timelines_.erase(timelines_.begin());
}

void SkipReporter::add_welcome_clock(TimePoint hello_time, const ClockReading& reading) {
  if (!is_plausible_reading(reading) || reading.epoch < commit_epoch_) return;
  welcome_epoch_ = reading.epoch;
  welcome_clock_offset_ = reading.time.time_since_epoch() - hello_time.time_since_epoch();
}

void SkipReporter::detect_pause(TimePoint now) {
  if (run_time_ != kDistantPast && now - run_time_ > kMinPauseDuration) resume_time_ = now;
  run_time_ = now;
}

bool SkipReporter::has_passed(const TimelineEntry& entry) const {
  const std::optional<Duration> distance = locate_entry(entry);
  if (!distance || (is_contiguous(entry) && cursor_.reported_duration == 0s)) return false;
  const Duration tolerance = entry.descriptor.value().timeline == cursor_.timeline ? 0s : kMaxEstimateError;
  // A site that restarts in a split network can begin its timeline with the last packets before a keyframe.
  const bool is_fragment = entry.commit && entry.commit->media_size > 0 && !entry.commit->flags.starts_with_keyframe &&
                           *distance + entry.commit->duration < tolerance;
  return is_fragment || cursor_.position + *distance < cursor_.min_position - tolerance;
}

bool SkipReporter::may_repeat_media(const TimelineEntry& entry) const {
  const std::optional<Transition> transition = classify_entry(entry);
  return transition && !transition->is_playable();
}

bool SkipReporter::is_contiguous(const TimelineEntry& entry) const {
  const std::optional<Transition> transition = classify_entry(entry);
  if (!transition || !transition->continues_bytes) return false;
  // The bytes of a loop also continue after whole iterations that were reported.
  const bool follows_report = transition->kind == Transition::Kind::kGap && cursor_.reported_duration > 0s &&
                              entry.descriptor.value().timeline == cursor_.timeline &&
                              entry.descriptor.value().position >= cursor_.position;
  return !follows_report;
}

bool SkipReporter::overlaps_report(const TimelineEntry& entry) const {
  return is_contiguous(entry) ? cursor_.reported_duration > 0s : locate_entry(entry).value_or(0s) < -kMaxEstimateError;
}

bool SkipReporter::is_first_entry_redundant(Entries entries) const {
  const TimelineEntry& first = entries.front();
  if (!has_begun()) return first.is_replaced;
  // Each publisher makes its own estimate of a gap, so a successor may offer the same media at a close position.
  const std::optional<Duration> distance = first.is_replaced && !first.commit ? locate_entry(first) : std::nullopt;
  return measure_later_gap(entries).value_or(Duration::max()) <= (distance >= 0s ? *distance + kMaxEstimateError : 0s);
}

TimePoint SkipReporter::compute_report_time(Entries entries) const {
  // In a split network, a later entry may have announced the same media first.
  const TimePoint learn_time = std::ranges::min_element(entries, {}, &TimelineEntry::learn_time)->learn_time;
  return std::max(std::max(get_next_deadline() - unlocated_duration_, learn_time) + kRecordTimeout,
                  schedule_.compute_deadline(find_ingest_time(entries.front()).value_or(kDistantPast)));
}

// An estimate that is too high costs the media that it covers, so it waits while a later number may still get a record.
TimePoint SkipReporter::compute_estimate_time(Entries entries) const {
  if (!has_begun() || entries.front().commit) return kDistantPast;
  // After an outage, the newest segment is announced before its commit. It may be the stream's last, and shorter.
  if (entries.size() > 1 && entries[1].learn_time == kNever) return entries.front().learn_time + kRecordTimeout;
  TimePoint deadline = kDistantPast;
  for (const TimelineEntry& later : entries.subspan(1)) {
    if (later.descriptor || later.learn_time == kNever) break;
    deadline = schedule_.compute_deadline(later.local_ingest_time);
  }
  return std::min(compute_report_time(entries), deadline);
}

bool SkipReporter::align_with_successor(const TimelineEntry& entry) {
  if (entry.epoch <= cursor_.last_segment || !has_begun() || !cursor_.reference || cursor_.has_stream_ended ||
      !entry.is_timed || entry.descriptor.value().timeline != cursor_.timeline || !has_passed(entry))
    return true;
  if (is_contiguous(entry) || may_repeat_media(entry)) return true;
  const Commit& reference = cursor_.reference->commit;
  const Duration interval = entry.local_ingest_time + reference.ingest_delay - cursor_.ingest_time;
  if (interval < -kMaxEstimateError) return true;
  const std::optional<DatedCommit> newest = find_newest_commit(cursor_.timeline);
  if (!newest || newest->commit.descriptor.epoch < entry.epoch)
    return entry.segment != entry.epoch || run_time_ >= entry.local_ingest_time + schedule_.get_live_delay() / 2;
  const Commit& commit = newest->commit;
  // Regular timestamps that confirm the positions show a late copy, whose segments the viewer has had.
  const std::optional<Duration> step = compute_timestamp_step(reference, commit.end_timestamp, commit.duration);
  if (step && !reference.flags.has_irregular_timestamps &&
      abs(*step - (commit.descriptor.position - reference.get_end_position())) <= kMaxEstimateError)
    return true;
  if (commit.descriptor.epoch == entry.epoch && interval - commit.ingest_delay >= -kMaxEstimateError &&
      commit.position_error.unbounded_count > reference.position_error.unbounded_count) {
    cursor_.align_with_segment(entry.descriptor.value(), entry.local_ingest_time, 0s);
    known_end_ = {};
  }
  return true;
}

// The distance to another broadcast does not include the rest of one that had no end.
void SkipReporter::report_rest_of_saved_broadcast(const TimelineEntry& entry) {
  if (!has_begun() || !is_at_saved_cursor() || !cursor_.reference || cursor_.has_stream_ended || !entry.descriptor)
    return;
  const auto next = timelines_.find(entry.descriptor->timeline);
  if (next == timelines_.end() || next->first <= cursor_.timeline) return;
  const Commit& next_commit = next->second.newest_commit.commit;
  if (!is_other_broadcast(next_commit.broadcast_id, cursor_.reference->commit) ||
      next_commit.history.ended_timeline != 0)
    return;
  if (const auto saved = timelines_.find(cursor_.timeline); saved != timelines_.end()) {
    const DatedCommit& last = saved->second.newest_commit;
    if (last.commit.descriptor.segment > cursor_.last_segment && last.commit.get_end_position() > cursor_.position) {
      report_skip({.segment = last.commit.descriptor.segment,
                   .reason = SkipReason::kLate,
                   .duration = last.commit.get_end_position() - cursor_.position,
                   .precedes_start = true});
      cursor_.record_skipped_commit(last);
    }
  }
  // Without their commits, the numbers up to the one that the next broadcast names count the segments of one epoch.
  const SegmentNumber last_segment = next_commit.descriptor.previous_epoch_last_segment;
  if (const SegmentNumber count = last_segment - cursor_.last_segment; count < kMaxEpochGap) {
    report_skip({.segment = last_segment,
                 .reason = SkipReason::kLate,
                 .duration = estimate_segment_duration(cursor_.reference->commit) * static_cast<std::int64_t>(count),
                 .is_estimate = true,
                 .precedes_start = true});
  }
  saved_segment_ = cursor_.last_segment;
}

void SkipReporter::report_media_before(const TimelineEntry& entry) {
  report_rest_of_saved_broadcast(entry);
  std::optional<Duration> gap = has_begun() ? locate_entry(entry) : std::nullopt;
  if (!gap) return;
  // The cursor may have been related to this timeline before the commit that bounds the gap arrived.
  if (const auto transition = classify_entry(entry);
      transition && has_played_ && !cursor_.missed_gap && cursor_.last_segment != 0) {
    const Duration min_gap = transition->gap.min_duration - cursor_.reported_duration;
    if (min_gap > *gap && min_gap > 0s) gap = transition->gap.duration - cursor_.reported_duration;
  }
  // Only clocks and timestamps relate two timelines of one stream.
  const bool is_estimate =
      has_played_ && cursor_.last_segment != 0 && entry.descriptor.value().timeline != cursor_.timeline;
  if (is_contiguous(entry) || *gap < 1ms) gap = std::min<Duration>(*gap, 0s);
  cursor_.align_with_segment(entry.descriptor.value(), find_ingest_time(entry), *gap);
  // A successor may yet publish this segment, after its own estimate of the gap.
  if (!entry.commit && *gap > kMaxEstimateError) cursor_.min_position -= kMaxEstimateError;
  unlocated_duration_ = {};
  if (entry.segment - 1 > cursor_.last_segment || (*gap > kMaxEstimateError && entry.is_complete())) {
    const bool is_late = cursor_.last_segment == 0 || is_at_saved_cursor();
    report_skip({.segment = entry.segment - 1,
                 .reason = is_late ? SkipReason::kLate : SkipReason::kUnpublished,
                 .duration = *gap,
                 .is_estimate = is_estimate,
                 .precedes_start = is_at_saved_cursor()});
  }
}

void SkipReporter::report_first_entry(Entries entries, const StreamEnd* end, SkipReason reason) {
  if (!has_begun()) return;
  const TimelineEntry& entry = entries.front();
  const auto report_entry = [&, is_located = locate_entry(entry).has_value()](Duration duration, bool is_estimate) {
    if (!is_located && duration > 0s) unlocated_reports_[entry.epoch] += duration;
    report_skip({.segment = entry.segment, .reason = reason, .duration = duration, .is_estimate = is_estimate});
  };
  if (entry.commit && !locate_entry(entry)) return report_entry(entry.commit->duration, false);
  report_media_before(entry);
  if (!entry.commit && is_empty_segment(entry)) return;
  std::optional<Duration> later_gap = measure_later_gap(entries);
  if (!later_gap && end != nullptr && end->timeline == cursor_.timeline) later_gap = end->position - cursor_.position;
  const auto next =
      std::ranges::find_if(entries.subspan(1), [&](const auto& each) { return locate_entry(each).has_value(); });
  const std::ptrdiff_t entry_count = next - entries.begin();
  if (entry.commit || (later_gap && (entry_count == 1 || entry.is_replaced))) {
    Duration duration = later_gap.value_or(Duration::max());
    if (entry.commit) duration = std::min(duration, entry.commit->get_end_position() - cursor_.position);
    cursor_.min_position = cursor_.position + duration;
    report_entry(duration, false);
    // What follows is related to this timeline's commits more closely than to those of an earlier one.
    if (entry.commit && find_ingest_time(entry) && cursor_.position >= entry.commit->get_end_position() &&
        (!cursor_.reference || cursor_.reference->commit.descriptor.timeline != cursor_.timeline))
      cursor_.record_skipped_commit({*entry.commit, find_ingest_time(entry)});
    return;
  }
  if (entry.descriptor) cursor_.min_position += 1us;
  // A later report makes up for the error of this estimate, if it is too low. A stall raises the profile's.
  Duration duration = fetcher_.get_state().subscription.profile.get_segment_duration();
  if (max_segment_duration_ > 0s) duration = std::min(duration, max_segment_duration_);
  if (later_gap) {
    const Duration share = *later_gap / entry_count;
    // What the later numbers cannot account for is from an epoch or a time that the viewer has missed.
    const Duration excess = *later_gap - std::max(duration, max_segment_duration_) * (entry_count - 1);
    // The first numbers of an epoch that the viewer joins late stand for media that it has played.
    if (cursor_.last_segment < entry.epoch && !entry.descriptor && excess < duration / 2) return;
    const bool is_one_epoch = next == entries.end() || next->epoch == entry.epoch;
    if (is_one_epoch) unlocated_duration_ += std::max({share, excess, duration}) - duration;
    duration = is_one_epoch ? std::max(share, excess) : std::min(duration, share);
  }
  report_entry(duration, true);
}

TimePoint SkipReporter::report_unreplaced_media(TimePoint now, const TimelineEntry& next_entry) {
  const auto [timeline, end_position, epoch] = known_end_;
  if (!has_begun() || timeline != cursor_.timeline || epoch >= next_entry.epoch || is_between_streams()) return kNever;
  while (end_position - cursor_.position > kMaxEstimateError) {
    if (const TimePoint time = get_next_deadline() + kRecordTimeout; now < time) return time;
    report_skip(
        {next_entry.segment, SkipReason::kIncomplete,
         std::min(end_position - cursor_.position, std::max<Duration>(max_segment_duration_, target_duration_))});
  }
  return kNever;
}

void SkipReporter::record_omitted(const TimelineEntry& entry) {
  if (classify_entry(entry).value_or(Transition{}).kind != Transition::Kind::kPossibleRepeat ||
      std::exchange(has_logged_omission_, true))
    return;
  output_.emit_event(
      LogEvent{LogEvent::Level::kInfo,
               fmt::format("omitting from segment {}: its publisher cannot show that it follows the played media",
                           entry.segment)});
}

// The file's new timeline begins at position 0, so only its offsets and timestamps relate it to the earlier one.
void SkipReporter::report_rest_of_displaced_file(const Commit& commit) {
  const SegmentNumber timeline = commit.descriptor.timeline;
  // A run that begins with a file's first byte is not named after its segment.
  if (commit.file_fingerprint == 0 || commit.run != timeline || played_timelines_.contains(timeline)) return;
  const auto file = std::find_if(played_timelines_.rbegin(), played_timelines_.rend(), [&](const auto& each) {
    return each.second.last_commit.file_fingerprint == commit.file_fingerprint;
  });
  // The cursor relates a file that follows itself.
  if (file == played_timelines_.rend() || file == played_timelines_.rbegin()) return;
  const auto& [last, reported_duration] = file->second;
  const Duration step = compute_timestamp_step(last, commit.end_timestamp, commit.duration).value_or(0s);
  const Duration missing_duration = step - commit.descriptor.position - reported_duration;
  if (commit.offset <= last.get_end_offset() || (step > 0s && abs(missing_duration) <= kMaxEstimateError)) return;
  cursor_.missed_gap = add_gaps(cursor_.missed_gap, GapEvent{});
  report_skip({.segment = commit.descriptor.segment - 1,
               .reason = SkipReason::kLate,
               .duration = missing_duration,
               .is_estimate = true});
}

void SkipReporter::record_played(const TimelineEntry& entry, bool follows_missed_broadcast) {
  const bool has_missed_broadcast = follows_missed_broadcast && has_begun() && !has_played_;
  if (has_missed_broadcast) cursor_.missed_gap = add_gaps(cursor_.missed_gap, GapEvent{});
  has_logged_omission_ = false;
  const Commit& commit = entry.commit.value();
  // A recorder that stopped between two streams joins the next one like any viewer.
  if (is_resuming()) begin_at_origin({commit.descriptor.timeline, commit.descriptor.position, entry.local_ingest_time});
  report_media_before(entry);
  report_rest_of_displaced_file(commit);
  played_timelines_[commit.descriptor.timeline] = {commit};
  if (played_timelines_.size() > kMaxTimelineCount) played_timelines_.erase(played_timelines_.begin());
  unlocated_reports_.clear();
  state_ = State::kAccounting;
  if (commit.flags.has_irregular_timestamps) {
    played_segments_.clear();
  } else {
    if (std::ssize(played_segments_) * target_duration_ > kUnknownLag.max)
      played_segments_.erase(played_segments_.begin());
    played_segments_.push_back(
        {commit.digest, commit.duration, commit.end_timestamp, commit.media_size, commit.head_digest});
  }
  const std::optional<GapEvent> gap = cursor_.record_played(add_comparison({commit, entry.local_ingest_time}));
  cursor_.reference.value().commit = commit;
  if ((std::exchange(has_played_, true) || skipped_count_ > 0 || has_missed_broadcast) && gap) output_.emit_event(*gap);
}

std::optional<TimePoint> SkipReporter::find_ingest_time(const TimelineEntry& entry) const {
  if (entry.is_timed) return entry.local_ingest_time;
  const auto time = entry.descriptor ? find_ingest_time(run_time_, *entry.descriptor) : std::nullopt;
  return time ? std::optional(std::min(*time, entry.learn_time)) : std::nullopt;
}

std::optional<TimePoint> SkipReporter::find_ingest_time(TimePoint now, const SegmentDescriptor& descriptor) const {
  std::optional<Duration> offset = fetcher_.get_clock_offset(now, descriptor.epoch);
  if (!offset && descriptor.epoch == welcome_epoch_) offset = welcome_clock_offset_;
  return offset ? std::optional(TimePoint{descriptor.ingest_time.time_since_epoch() - *offset}) : std::nullopt;
}

std::optional<DatedCommit> SkipReporter::find_newest_commit(SegmentNumber timeline) const {
  const auto item = timelines_.find(timeline);
  if (item == timelines_.end()) return std::nullopt;
  DatedCommit newest = item->second.newest_commit;
  if (const auto time = find_ingest_time(run_time_, newest.commit.descriptor)) newest.ingest_time = time;
  return newest.ingest_time ? std::optional(newest) : std::nullopt;
}

bool SkipReporter::SegmentSummary::contradicts_commit(const Commit& commit) const {
  return end_timestamp != 0 && commit.end_timestamp == end_timestamp && commit.duration == duration &&
         commit.digest != digest && !may_differ_by_tables(commit.media_size, media_size) &&
         (!commit.flags.is_unverified || commit.head_digest != head_digest);
}

DatedCommit SkipReporter::add_comparison(DatedCommit candidate) const {
  const auto item = timelines_.find(candidate.commit.descriptor.timeline);
  if (item != timelines_.end() && cursor_.reference && item->second.different_run == cursor_.reference->commit.run &&
      item->second.different_run != 0)
    candidate.commit.previous_run = item->second.different_run;
  return candidate;
}

std::optional<Transition> SkipReporter::classify_entry(const TimelineEntry& entry) const {
  if (!entry.commit) return std::nullopt;
  return cursor_.classify_commit(add_comparison({*entry.commit, find_ingest_time(entry)}));
}

// Timestamps that have just jumped, as in a loop, still show that media may repeat, but not how much is missing.
Duration SkipReporter::measure_distance(DatedCommit candidate) const {
  const auto follows_jump = [&](const Commit& commit) {
    const auto item = timelines_.find(commit.descriptor.timeline);
    return item != timelines_.end() && item->second.timestamp_jump_position > commit.descriptor.position - kMaxCopyLag;
  };
  if (cursor_.reference && (follows_jump(cursor_.reference->commit) || follows_jump(candidate.commit)))
    candidate.commit.end_timestamp = 0;
  Duration timeline_reported_duration{};
  for (const auto& [epoch, duration] : unlocated_reports_) {
    if (epoch >= candidate.commit.descriptor.timeline) timeline_reported_duration += duration;
  }
  return cursor_.measure_distance(add_comparison(candidate), timeline_reported_duration);
}

std::optional<Duration> SkipReporter::locate_descriptor(const SegmentDescriptor& descriptor) const {
  if (state_ == State::kJoining) return std::nullopt;
  if (descriptor.timeline == cursor_.timeline) return descriptor.position - cursor_.position;
  const std::optional<DatedCommit> newest = find_newest_commit(descriptor.timeline);
  if (!newest) return std::nullopt;
  return measure_distance(*newest) + descriptor.position - newest->commit.descriptor.position;
}

std::optional<Duration> SkipReporter::locate_entry(const TimelineEntry& entry) const {
  if (state_ == State::kJoining || !entry.descriptor) return std::nullopt;
  if (entry.descriptor->timeline == cursor_.timeline) return locate_descriptor(*entry.descriptor);
  const std::optional<TimePoint> ingest_time = find_ingest_time(entry);
  if (!ingest_time) return std::nullopt;
  if (entry.commit) return measure_distance({*entry.commit, ingest_time});
  if (const std::optional<Duration> distance = locate_descriptor(*entry.descriptor)) return distance;
  // A segment that is published again is old at its announcement, and its commit follows within a few round trips.
  const TimePoint timeout = std::clamp(entry.learn_time, *ingest_time + schedule_.get_live_delay() * 5 / 8,
                                       *ingest_time + schedule_.get_live_delay() * 13 / 16) +
                            schedule_.get_live_delay() / 8;
  if (run_time_ < timeout) return std::nullopt;
  return measure_distance({{.descriptor = *entry.descriptor}, ingest_time});
}

bool SkipReporter::is_in_next_stream(const TimelineEntry& entry, const TimelineEntry& earlier) const {
  if (!entry.descriptor || entry.descriptor->timeline <= earlier.epoch || (earlier.is_replaced && !earlier.commit))
    return false;
  const auto next = timelines_.find(entry.descriptor->timeline);
  const auto after_previous = timelines_.upper_bound(earlier.epoch);
  if (next == timelines_.end() || after_previous == timelines_.begin()) return false;
  const DatedCommit& previous = std::prev(after_previous)->second.newest_commit;
  const DatedCommit& candidate = next->second.newest_commit;
  return begins_next_stream(previous.commit, candidate.commit, compute_ingest_step(previous, candidate));
}

std::optional<Duration> SkipReporter::measure_later_gap(Entries entries) const {
  // While the newest epoch has only media that has passed, it may never reach that of an earlier epoch's entries.
  const auto newest =
      std::find_if(entries.rbegin(), entries.rend(), [](const auto& each) { return each.learn_time != kNever; });
  const bool is_newest_behind =
      newest != entries.rend() && newest->epoch != entries.front().epoch && has_passed(*newest);
  std::optional<Duration> gap;
  for (const TimelineEntry& entry : entries.subspan(1)) {
    if ((is_newest_behind && entry.epoch == newest->epoch) || is_in_next_stream(entry, entries.front())) continue;
    if (const std::optional<Duration> distance = locate_entry(entry))
      gap = std::min(gap.value_or(*distance), *distance);
  }
  return gap;
}

void SkipReporter::report_skip(SkippedEvent event) {
  if (event.duration <= 0s) return;
  // The senders and the publisher are not the cause of what a viewer could not request or receive while it was paused.
  const bool is_missing = event.reason == SkipReason::kIncomplete || event.reason == SkipReason::kUnpublished;
  event.follows_pause = run_time_ - resume_time_ < schedule_.get_live_delay();
  if (is_missing && event.follows_pause) event.reason = SkipReason::kLate;
  event.is_estimate |= event.reason == SkipReason::kPossibleRepeat;
  cursor_.record_skip(event.duration);
  if (const auto played = played_timelines_.find(cursor_.timeline); played != played_timelines_.end())
    played->second.reported_duration += event.duration;
  // A viewer's first stream begins at its first keyframe. Before a later one, the gap includes that media.
  if (cursor_.last_segment == 0 && event.reason == SkipReason::kNoKeyframe &&
      (!has_played_ || cursor_.position <= kMaxEstimateError))
    return;
  cursor_.last_segment = event.segment;
  ++skipped_count_;
  const Duration segment_duration =
      std::max<Duration>(fetcher_.get_state().subscription.profile.get_segment_duration(), target_duration_);
  if (event.duration > max_segment_duration_)
    event.segment_count = std::max(1, static_cast<int>((event.duration + segment_duration / 2) / segment_duration));
  for (int count = 0; count < event.segment_count && !event.precedes_start; ++count) fetcher_.report_segment(false);
  output_.emit_event(event);
}

}  // namespace braidcast
