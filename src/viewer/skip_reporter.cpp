#include "viewer/skip_reporter.h"

#include <algorithm>

#include "protocol/media_timestamp.h"

namespace braidcast {
namespace {

// How long a segment that may be overdue waits for a signed record of its time. The rest of the 1 s within which it
// must be reported is for a late timer.
constexpr Duration kRecordTimeout = 700ms;
constexpr Duration kMinPauseDuration = 500ms;
// A number whose duration was estimated is reported again only for a larger error than this.
constexpr Duration kMaxEstimateError = 80ms;
constexpr Duration kMaxCopyOffset = 800ms;  // Between two publishers' ingest times of the same media.
constexpr Duration kMaxOriginError = 2s;    // Of an ingest time that is estimated from later segments.

}  // namespace

void SkipReporter::begin_at_origin(const StreamOrigin& origin) {
  timeline_ = origin.timeline;
  position_ = min_position_ = origin.position;
  ingest_time_ = origin.ingest_time;
  unlocated_duration_ = {};
  event_segment_ = 0;
}

bool SkipReporter::end_stream(const StreamEnd& end) {
  // A stream that is longer than the time since the last end is the other side's copy of that one, in a split network.
  const bool is_copy = end.timeline == duplicate_timeline_ ||
                       (is_between_streams() && end_time_ + end.position > run_time_ + kMaxOriginError);
  if (has_begun() && (end.timeline == timeline_ || (end.timeline > timeline_ && !is_copy))) {
    const Duration rest = end.position - (end.timeline == timeline_ ? position_ : 0s);
    if (end.last_segment > event_segment_ || rest > kMaxEstimateError)
      report_skip(end.last_segment, SkipReason::kLate, rest);
  }
  end_time_ = ingest_time_;
  return !std::exchange(ended_timeline_, end.timeline).has_value();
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
  const bool follows_end =
      origin.ingest_time > end_time_ - kMaxOriginError || (newest_commit_.descriptor.timeline == origin.timeline &&
                                                           newest_commit_.history.ended_timeline >= ended_timeline_);
  const bool is_copy = feed_matcher_.has_same_feed(origin.timeline, ended_timeline_.value_or(0));
  if (origin.timeline > ended_timeline_ && follows_end && !is_copy) begin_at_origin(origin);
}

void SkipReporter::add_position(const SegmentDescriptor& descriptor, Duration position) {
  feed_matcher_.add_descriptor(descriptor);
  if (descriptor.timeline == timeline_)
    known_end_ = std::max(known_end_, {descriptor.timeline, position, descriptor.epoch});
}

void SkipReporter::add_commit(const Commit& commit) {
  add_position(commit.descriptor, commit.get_end_position());
  if (newest_commit_.descriptor.timeline == timeline_ && newest_commit_.end_timestamp != 0)
    timestamp_commit_ = newest_commit_;
  newest_commit_ = commit;
  feed_matcher_.add_commit(commit);
  max_segment_duration_ = std::max(max_segment_duration_, commit.duration);
}

void SkipReporter::add_welcome_clock(TimePoint hello_time, const ClockReading& reading) {
  if (!is_plausible_reading(reading) || reading.epoch < newest_commit_.descriptor.epoch) return;
  welcome_epoch_ = reading.epoch;
  welcome_clock_offset_ = reading.time.time_since_epoch() - hello_time.time_since_epoch();
}

void SkipReporter::detect_pause(TimePoint now) {
  if (now - std::exchange(run_time_, now) > kMinPauseDuration) resume_time_ = now;
}

bool SkipReporter::has_passed(const TimelineEntry& entry) const {
  if (!has_begun() || !can_measure_gap(entry)) return false;
  const SegmentDescriptor& descriptor = entry.descriptor.value();
  if (descriptor.timeline == timeline_) return descriptor.position < min_position_;
  // A site that restarts during a network split begins a timeline that overlaps the other side's.
  const Duration gap = measure_timeline_gap(entry);
  const bool is_unplayable = entry.commit && !entry.commit->flags.starts_with_keyframe && !is_contiguous(*entry.commit);
  if (is_unplayable && entry.commit.value().media_size > 0 && gap + entry.commit.value().duration < kMaxEstimateError)
    return true;
  return position_ + gap < min_position_ - kMaxEstimateError;
}

// The positions of one feed may shift by a few milliseconds when it takes over from another encoder's.
bool SkipReporter::is_contiguous(const Commit& commit) const {
  if (commit.previous_digest == 0 || commit.previous_digest != played_commit_.digest) return false;
  const Duration position =
      commit.descriptor.position +
      feed_matcher_.find_position_offset(commit.descriptor.timeline, played_commit_.descriptor.timeline).value_or(0s);
  if (abs(position - played_commit_.get_end_position()) <= kMaxEstimateError) return true;
  if (commit.descriptor.timeline == played_commit_.descriptor.timeline || is_between_streams()) return false;
  // A site that restarts during a split has the same feed on a timeline of its own. A repeated clip would be later.
  const std::optional<Duration> offset = fetcher_.get_clock_offset(run_time_, commit.descriptor.epoch);
  return offset &&
         abs(TimePoint{commit.descriptor.ingest_time.time_since_epoch() - *offset} - ingest_time_) <= kMaxCopyOffset;
}

void SkipReporter::record_duplicate(const TimelineEntry& entry) {
  if (entry.descriptor && entry.descriptor->timeline != timeline_) duplicate_timeline_ = entry.descriptor->timeline;
}

TimePoint SkipReporter::report_unreplaced_media(TimePoint now, const TimelineEntry& next_entry) {
  const auto [timeline, end_position, epoch] = known_end_;
  if (timeline != timeline_ || epoch >= next_entry.epoch || is_between_streams()) return kNever;
  while (end_position - position_ > kMaxEstimateError) {
    if (const TimePoint time = get_next_deadline() + kRecordTimeout; now < time) return time;
    report_skip(next_entry.segment, SkipReason::kIncomplete,
                std::min(end_position - position_, std::max<Duration>(max_segment_duration_, 1s)));
  }
  return kNever;
}

bool SkipReporter::overlaps_report(const TimelineEntry& entry) const {
  const Commit& commit = entry.commit.value();
  if (is_contiguous(commit)) return event_segment_ > played_commit_.descriptor.segment;
  return can_measure_gap(entry) && measure_gap(entry) < -kMaxEstimateError;
}

bool SkipReporter::is_first_entry_redundant(Entries entries) const {
  return has_begun() ? measure_later_gap(entries).value_or(1s) <= 0s : entries.front().is_replaced;
}

TimePoint SkipReporter::compute_report_time(Entries entries) const {
  // In a split network, a later entry may have announced the same media first.
  const TimePoint learn_time = std::ranges::min_element(entries, {}, &TimelineEntry::learn_time)->learn_time;
  return std::max(std::max(get_next_deadline() - unlocated_duration_, learn_time) + kRecordTimeout,
                  find_ingest_time(entries.front()).value_or(kDistantPast) + live_delay_);
}

// An estimate that is too high costs the media that it covers, so it waits while a later number may still get a record.
TimePoint SkipReporter::compute_estimate_time(Entries entries) const {
  if (!has_begun() || entries.front().commit) return kDistantPast;
  // After an outage, the newest segment is announced before its commit. It may be the stream's last, and shorter.
  if (entries.size() > 1 && entries[1].learn_time == kNever) return entries.front().learn_time + kRecordTimeout;
  TimePoint deadline = kDistantPast;
  for (const TimelineEntry& later : entries.subspan(1)) {
    if (later.descriptor || later.learn_time == kNever) break;
    deadline = later.local_ingest_time + live_delay_;
  }
  return std::min(compute_report_time(entries), deadline);
}

void SkipReporter::report_gap(const TimelineEntry& entry) {
  if (!has_begun() || !can_measure_gap(entry)) return;
  Duration gap = measure_gap(entry);
  if (entry.commit && is_contiguous(*entry.commit)) gap = std::min<Duration>(gap, 0s);
  timeline_ = entry.descriptor->timeline;
  min_position_ = entry.descriptor->position;
  position_ = min_position_ - gap;
  unlocated_duration_ = {};
  if (const std::optional<TimePoint> time = find_ingest_time(entry)) ingest_time_ = *time - gap;
  if (entry.segment - 1 > event_segment_ || (gap > kMaxEstimateError && entry.is_complete())) {
    report_skip(entry.segment - 1, event_segment_ == 0 ? SkipReason::kLate : SkipReason::kUnpublished, gap);
  }
}

void SkipReporter::report_first_entry(Entries entries, const StreamEnd* end, SkipReason reason) {
  if (!has_begun()) return;
  const TimelineEntry& entry = entries.front();
  if (entry.commit && !can_measure_gap(entry)) return report_skip(entry.segment, reason, entry.commit->duration);
  report_gap(entry);
  std::optional<Duration> later_gap = measure_later_gap(entries);
  if (!later_gap && end != nullptr && end->timeline == timeline_) later_gap = end->position - position_;
  const auto next = std::ranges::find_if(entries.subspan(1), [&](const auto& each) { return can_measure_gap(each); });
  const std::ptrdiff_t entry_count = next - entries.begin();
  if (entry.commit || (later_gap && (entry_count == 1 || entry.is_replaced))) {
    Duration duration = later_gap.value_or(Duration::max());
    if (entry.commit) duration = std::min(duration, entry.commit->get_end_position() - position_);
    min_position_ = position_ + duration;
    report_skip(entry.segment, reason, duration);
    return;
  }
  if (entry.descriptor) min_position_ += 1us;
  // A later report makes up for the error of this estimate, if it is too low. A stall raises the profile's.
  Duration duration = fetcher_.get_state().subscription.profile.get_segment_duration();
  if (max_segment_duration_ > 0s) duration = std::min(duration, max_segment_duration_);
  if (later_gap) {
    const Duration share = *later_gap / entry_count;
    // What the later numbers cannot account for is from an epoch or a time that the viewer has missed.
    const Duration excess = *later_gap - std::max(duration, max_segment_duration_) * (entry_count - 1);
    // The first numbers of an epoch that the viewer joins late stand for media that it has played.
    if (event_segment_ < entry.epoch && !entry.descriptor && excess < duration / 2) return;
    const bool is_one_epoch = next == entries.end() || next->epoch == entry.epoch;
    if (is_one_epoch) unlocated_duration_ += std::max({share, excess, duration}) - duration;
    duration = is_one_epoch ? std::max(share, excess) : std::min(duration, share);
  }
  report_skip(entry.segment, reason, duration);
}

void SkipReporter::record_played(const TimelineEntry& entry) {
  report_gap(entry);
  const Commit& commit = entry.commit.value();
  timeline_ = commit.descriptor.timeline;
  position_ = min_position_ = commit.get_end_position();
  ingest_time_ = entry.local_ingest_time + commit.duration;
  event_segment_ = entry.segment;
  played_commit_ = commit;
  if (timestamp_commit_.descriptor.timeline != timeline_) timestamp_commit_ = commit;
  ended_timeline_.reset();
}

std::optional<TimePoint> SkipReporter::find_ingest_time(const TimelineEntry& entry) const {
  if (entry.is_timed) return entry.local_ingest_time;
  if (!entry.descriptor || entry.epoch != welcome_epoch_) return std::nullopt;
  return std::min(TimePoint{entry.descriptor->ingest_time.time_since_epoch() - welcome_clock_offset_},
                  entry.learn_time);
}

bool SkipReporter::can_measure_gap(const TimelineEntry& entry) const {
  if (!entry.descriptor) return false;
  if (entry.descriptor->timeline == timeline_) return true;
  const std::optional<TimePoint> ingest_time = find_ingest_time(entry);
  if (!ingest_time) return false;
  // A segment that is published again is old at its announcement, and its commit follows within a few round trips.
  const TimePoint timeout =
      std::clamp(entry.learn_time, *ingest_time + live_delay_ * 5 / 8, *ingest_time + live_delay_ * 13 / 16) +
      live_delay_ / 8;
  return newest_commit_.descriptor.timeline == entry.descriptor->timeline || run_time_ >= timeout;
}

Duration SkipReporter::measure_gap(const TimelineEntry& entry) const {
  const SegmentDescriptor& descriptor = entry.descriptor.value();
  if (descriptor.timeline == timeline_) return descriptor.position - position_;
  return measure_copy_gap(entry).value_or(std::max<Duration>(measure_timeline_gap(entry), 0s));
}

std::optional<Duration> SkipReporter::measure_copy_gap(const TimelineEntry& entry) const {
  const SegmentDescriptor& descriptor = entry.descriptor.value();
  const std::optional<Duration> offset = feed_matcher_.find_position_offset(descriptor.timeline, timeline_.value_or(0));
  if (!offset) return std::nullopt;
  const Duration gap = descriptor.position + *offset - position_;
  const Duration lag = find_ingest_time(entry).value() - ingest_time_ - gap;
  return abs(lag) <= kMaxCopyLag ? std::optional(gap) : std::nullopt;
}

// Its publisher knew of no predecessor. The stream's timestamps relate the two exactly, if they continue.
Duration SkipReporter::measure_timeline_gap(const TimelineEntry& entry) const {
  const SegmentDescriptor& descriptor = entry.descriptor.value();
  if (const std::optional<Duration> copy_gap = measure_copy_gap(entry)) return *copy_gap;
  Duration gap = find_ingest_time(entry).value() - ingest_time_;
  if (timestamp_commit_.descriptor.timeline == timeline_ && newest_commit_.descriptor.timeline == descriptor.timeline) {
    const Duration known_duration =
        position_ - timestamp_commit_.get_end_position() + newest_commit_.get_end_position() - descriptor.position;
    const auto step =
        measure_timestamp_step(timestamp_commit_.end_timestamp, newest_commit_.end_timestamp, gap + known_duration);
    if (step) gap = *step - known_duration;
  }
  return gap;
}

std::optional<Duration> SkipReporter::measure_later_gap(Entries entries) const {
  // While the newest epoch has only media that has passed, it may never reach that of an earlier epoch's entries.
  const auto newest =
      std::find_if(entries.rbegin(), entries.rend(), [](const auto& each) { return each.learn_time != kNever; });
  const bool is_newest_behind =
      newest != entries.rend() && newest->epoch != entries.front().epoch && has_passed(*newest);
  std::optional<Duration> gap;
  for (const TimelineEntry& entry : entries.subspan(1)) {
    if (can_measure_gap(entry) && !(is_newest_behind && entry.epoch == newest->epoch))
      gap = std::min(gap.value_or(Duration::max()), measure_gap(entry));
  }
  return gap;
}

void SkipReporter::report_skip(SegmentNumber segment, SkipReason reason, Duration duration) {
  if (duration <= 0s) return;
  // The senders and the publisher are not the cause of what a viewer could not request or receive while it was paused.
  const bool is_missing = reason == SkipReason::kIncomplete || reason == SkipReason::kUnpublished;
  if (is_missing && run_time_ - resume_time_ < live_delay_) reason = SkipReason::kLate;
  position_ += duration;
  ingest_time_ += duration;
  ended_timeline_.reset();
  // A stream begins at its first keyframe.
  if (event_segment_ == 0 && reason == SkipReason::kNoKeyframe) return;
  event_segment_ = segment;
  ++skipped_count_;
  const Duration segment_duration =
      std::max<Duration>(fetcher_.get_state().subscription.profile.get_segment_duration(), 1s);
  const int segment_count = duration <= max_segment_duration_
                                ? 1
                                : std::max(1, static_cast<int>((duration + segment_duration / 2) / segment_duration));
  for (int count = 0; count < segment_count; ++count) fetcher_.report_segment(false);
  output_.emit_event(SkippedEvent{segment, reason, duration, segment_count, timeline_.value_or(0), position_ - duration,
                                  get_next_deadline() - duration});
}

}  // namespace braidcast
