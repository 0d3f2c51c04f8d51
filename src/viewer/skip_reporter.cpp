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

}  // namespace

void SkipReporter::begin_at_origin(SegmentNumber timeline, TimePoint ingest_time) {
  timeline_ = timeline;
  ingest_time_ = ingest_time;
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
  return position_ + measure_timeline_gap(entry) < min_position_ - kMaxEstimateError;
}

bool SkipReporter::is_first_entry_redundant(Entries entries) const {
  return has_begun() ? measure_later_gap(entries).value_or(1s) <= 0s : entries.front().is_replaced;
}

TimePoint SkipReporter::compute_report_time(const TimelineEntry& entry) const {
  return std::max(std::max(get_next_deadline() - unlocated_duration_, entry.learn_time) + kRecordTimeout,
                  find_ingest_time(entry).value_or(kDistantPast) + live_delay_);
}

// An estimate that is too high can be corrected only by the next report, so the last one before a played segment waits.
TimePoint SkipReporter::compute_estimate_time(Entries entries) const {
  const TimelineEntry& next = entries[1];
  if (!has_begun() || entries.front().commit || next.descriptor || next.learn_time == kNever) return kDistantPast;
  return std::min(compute_report_time(entries.front()), next.local_ingest_time + live_delay_);
}

void SkipReporter::report_gap(const TimelineEntry& entry) {
  if (!has_begun() || !can_measure_gap(entry)) return;
  const Duration gap = measure_gap(entry);
  timeline_ = entry.descriptor->timeline;
  min_position_ = entry.descriptor->position;
  position_ = min_position_ - gap;
  unlocated_duration_ = {};
  if (const std::optional<TimePoint> time = find_ingest_time(entry)) ingest_time_ = *time - gap;
  if (entry.segment - 1 > event_segment_ || (gap > kMaxEstimateError && entry.is_complete())) {
    report_skip(entry.segment - 1, event_segment_ == 0 ? SkipReason::kLate : SkipReason::kUnpublished, gap);
  }
}

void SkipReporter::report_first_entry(Entries entries, SkipReason reason) {
  if (!has_begun()) return;
  const TimelineEntry& entry = entries.front();
  if (entry.commit && !can_measure_gap(entry)) return report_skip(entry.segment, reason, entry.commit->duration);
  report_gap(entry);
  const std::optional<Duration> later_gap = measure_later_gap(entries);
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
  Duration duration = fetcher_.get_state().profile.get_segment_duration();
  if (max_played_duration_ > 0s) duration = std::min(duration, max_played_duration_);
  if (later_gap) {
    const Duration share = *later_gap / entry_count;
    // What the later numbers cannot account for is from an epoch or a time that the viewer has missed.
    const Duration excess = *later_gap - std::max(duration, max_played_duration_) * (entry_count - 1);
    // The first numbers of an epoch that the viewer joins late stand for media that it has played.
    if (event_segment_ < entry.epoch && !entry.descriptor && excess < duration / 2) return;
    if (next->epoch == entry.epoch) unlocated_duration_ += std::max({share, excess, duration}) - duration;
    duration = next->epoch == entry.epoch ? std::max(share, excess) : std::min(duration, share);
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
  max_played_duration_ = std::max(max_played_duration_, commit.duration);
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
  return ingest_time && (newest_commit_.descriptor.timeline == entry.descriptor->timeline ||
                         run_time_ >= *ingest_time + live_delay_ * 3 / 4);
}

Duration SkipReporter::measure_gap(const TimelineEntry& entry) const {
  const SegmentDescriptor& descriptor = entry.descriptor.value();
  if (descriptor.timeline == timeline_) return descriptor.position - position_;
  return std::max<Duration>(measure_timeline_gap(entry), 0s);
}

// Its publisher knew of no predecessor. The stream's timestamps relate the two exactly, if they continue.
Duration SkipReporter::measure_timeline_gap(const TimelineEntry& entry) const {
  const SegmentDescriptor& descriptor = entry.descriptor.value();
  Duration gap = find_ingest_time(entry).value() - ingest_time_;
  if (played_commit_.descriptor.timeline == timeline_ && newest_commit_.descriptor.timeline == descriptor.timeline) {
    const Duration known_duration =
        position_ - played_commit_.get_end_position() + newest_commit_.get_end_position() - descriptor.position;
    const auto step =
        measure_timestamp_step(played_commit_.end_timestamp, newest_commit_.end_timestamp, gap + known_duration);
    if (step) gap = *step - known_duration;
  }
  return gap;
}

std::optional<Duration> SkipReporter::measure_later_gap(Entries entries) const {
  std::optional<Duration> gap;
  for (const TimelineEntry& entry : entries.subspan(1)) {
    if (can_measure_gap(entry)) gap = std::min(gap.value_or(Duration::max()), measure_gap(entry));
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
  // A stream begins at its first keyframe.
  if (event_segment_ == 0 && reason == SkipReason::kNoKeyframe) return;
  event_segment_ = segment;
  ++skipped_count_;
  fetcher_.report_segment(false);
  output_.emit_event(SkippedEvent{segment, reason, duration});
}

}  // namespace braidcast
