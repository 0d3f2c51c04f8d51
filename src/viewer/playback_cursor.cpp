#include "viewer/playback_cursor.h"

#include "common/assert.h"

namespace braidcast {
namespace {

GapEvent get_bounds(const Transition& transition) {
  if (transition.kind == Transition::Kind::kContinuation) return make_exact_gap(0s);
  return {0, transition.gap.min_duration, transition.gap.max_duration};
}

}  // namespace

std::optional<Duration> compute_ingest_step(const DatedCommit& earlier, const DatedCommit& later) {
  if (!earlier.ingest_time || !later.ingest_time) return std::nullopt;
  return *later.ingest_time - *earlier.ingest_time;
}

Transition PlaybackCursor::classify_commit(const DatedCommit& candidate) const {
  if (!reference) {
    if (missed_gap || candidate.commit.descriptor.timeline != timeline) return {Transition::Kind::kGap};
    const PositionError& error = candidate.commit.position_error;
    const Duration distance =
        std::max<Duration>(reported_duration + candidate.commit.descriptor.position - position, 0s);
    return {Transition::Kind::kGap,
            {distance, std::max<Duration>(distance - error.max_excess, 0s),
             error.unbounded_count == 0 ? std::optional(distance + error.max_deficit) : std::nullopt}};
  }
  const Transition transition =
      classify_transition(reference->commit, candidate.commit, compute_ingest_step(*reference, candidate));
  if (!missed_gap || !transition.is_playable()) return transition;
  const GapEvent sum = add_gaps(missed_gap, get_bounds(transition));
  return {Transition::Kind::kGap,
          {missed_gap->min_duration + transition.gap.duration, sum.min_duration, sum.max_duration}};
}

Duration PlaybackCursor::measure_distance(const DatedCommit& candidate, Duration timeline_reported_duration) const {
  if (candidate.commit.descriptor.timeline == timeline) return candidate.commit.descriptor.position - position;
  // A file that begins a timeline has waited for its publisher.
  if (!reference && candidate.commit.file_fingerprint != 0 && candidate.commit.previous_run == 0)
    return candidate.commit.descriptor.position;
  if (!reference) return candidate.ingest_time.value() - ingest_time;
  const std::optional<Duration> step = compute_ingest_step(*reference, candidate);
  const Duration distance = estimate_distance(reference->commit, candidate.commit, step) - reported_duration;
  // No report of an earlier stream covers media of the next.
  return begins_next_stream(reference->commit, candidate.commit, step)
             ? std::max(distance, candidate.commit.descriptor.position - timeline_reported_duration)
             : distance;
}

void PlaybackCursor::align_with_segment(const SegmentDescriptor& descriptor, std::optional<TimePoint> segment_time,
                                        Duration distance) {
  if (!reference && timeline != 0 && timeline != descriptor.timeline) missed_gap = GapEvent{};
  timeline = descriptor.timeline;
  min_position = descriptor.position;
  position = min_position - distance;
  if (segment_time) ingest_time = *segment_time - distance;
}

void PlaybackCursor::record_skip(Duration duration) {
  BRAIDCAST_ASSERT(duration > 0s);
  position += duration;
  ingest_time += duration;
  reported_duration += duration;
  has_stream_ended = false;
}

std::optional<GapEvent> PlaybackCursor::record_played(const DatedCommit& played) {
  const Transition transition = classify_commit(played);
  BRAIDCAST_ASSERT(transition.is_playable());
  *this = make_cursor_after(played);
  if (transition.kind == Transition::Kind::kContinuation) return std::nullopt;
  BRAIDCAST_ASSERT(transition.gap.min_duration <= transition.gap.max_duration.value_or(Duration::max()));
  return GapEvent{last_segment, transition.gap.min_duration, transition.gap.max_duration};
}

void PlaybackCursor::record_skipped_commit(const DatedCommit& skipped) {
  const Transition transition = classify_commit(skipped);
  if (!transition.is_playable()) return;
  if (transition.kind == Transition::Kind::kGap || skipped.commit.media_size > 0) {
    missed_gap = add_gaps(get_bounds(transition), make_exact_gap(skipped.commit.duration));
  }
  reference = skipped;
  reported_duration =
      skipped.commit.descriptor.timeline == timeline ? position - skipped.commit.get_end_position() : 0s;
}

PlaybackCursor make_cursor_after(const DatedCommit& segment, const std::optional<GapEvent>& missed_gap) {
  const Commit& commit = segment.commit;
  return {.reference = segment,
          .missed_gap = missed_gap,
          .timeline = commit.descriptor.timeline,
          .position = commit.get_end_position(),
          .min_position = commit.get_end_position(),
          .ingest_time = segment.ingest_time.value() + commit.duration,
          .last_segment = commit.descriptor.segment};
}

}  // namespace braidcast
