#include "protocol/continuity.h"

#include <algorithm>

namespace braidcast {
namespace {

using Kind = Transition::Kind;

// The range of the true distance between two positions. `min_duration` is negative if their order is uncertain.
Gap add_error(Duration distance, const PositionError& error) {
  return {distance, distance - error.max_excess,
          error.unbounded_count == 0 ? std::optional(distance + error.max_deficit) : std::nullopt};
}

// The error of the gaps that only one of the two commits follows. Requires that they do not both have such gaps.
PositionError subtract_errors(const Commit& first, const Commit& second) {
  const PositionError& left = first.position_error;
  const PositionError& right = second.position_error;
  return {abs(left.max_excess - right.max_excess), abs(left.max_deficit - right.max_deficit),
          left.unbounded_count != right.unbounded_count};
}

Transition make_gap(Gap gap, bool continues_bytes = false) {
  gap.duration = std::max<Duration>(gap.duration, 0s);
  gap.min_duration = std::max<Duration>(gap.min_duration, 0s);
  if (gap.max_duration) gap.max_duration = std::max(*gap.max_duration, gap.duration);
  if (continues_bytes && gap.max_duration == 0s) return {.continues_bytes = true};
  return {Kind::kGap, gap, continues_bytes};
}

bool has_chained_digests(const Commit& played, const Commit& candidate) {
  return candidate.previous_digest != 0 && candidate.previous_digest == played.digest;
}

Transition classify_within_run(const Commit& played, const Commit& candidate) {
  if (candidate.offset < played.get_end_offset()) return {Kind::kDuplicate};
  const PositionError error = subtract_errors(played, candidate);
  if (candidate.offset > played.get_end_offset())
    return make_gap(add_error(candidate.descriptor.position - played.get_end_position(), error));
  // The feeds of the two sides of a split network have diverged.
  if (!has_chained_digests(played, candidate) && played.media_size > 0) return make_gap({});
  return error == PositionError{} ? Transition{.continues_bytes = true} : make_gap(add_error(0s, error), true);
}

// Whether offsets relate the two. The sides of a split network give one file a run each.
bool has_common_offsets(const Commit& played, const Commit& candidate) {
  return (played.run != 0 && candidate.run == played.run) ||
         (played.file_fingerprint != 0 && candidate.file_fingerprint == played.file_fingerprint);
}

// All of the next stream is new, so only the rest of the played one and any streams in between are missing.
Transition classify_next_stream(const Commit& played, const Commit& candidate, std::optional<Duration> ingest_step) {
  const Duration position = candidate.descriptor.position;
  const StreamHistory& history = candidate.history;
  Gap gap = add_error(position, candidate.position_error);
  if (const std::optional<Duration> ended_duration = measure_ended_streams(played, candidate)) {
    gap = add_error(*ended_duration - played.get_end_position() + position, subtract_errors(played, candidate));
  } else if (history.ended_timeline > played.descriptor.timeline) {
    // No record leads back to the played stream. An ended one that is longer than the time since then is its copy.
    if (ingest_step >= history.ended_position + position) gap.duration += history.ended_position;
    gap.max_duration.reset();
  } else if (!played.flags.is_end_of_stream ||
             candidate.descriptor.previous_epoch_last_segment > played.descriptor.segment) {
    // A stream that had no end leaves no history, but the next epoch names its last segment.
    gap.max_duration.reset();
  }
  return gap.max_duration == 0s ? Transition{} : make_gap(gap);
}

// A timeline that began before `played` ended may be the other side's copy, in a split network.
bool begins_after_segment(const Commit& played, const Commit& candidate, std::optional<Duration> ingest_step) {
  return !ingest_step || *ingest_step - candidate.descriptor.position > played.ingest_duration;
}

// From the end of `played` to the start of `candidate`, in broadcast time.
Duration compute_interval(const Commit& played, const Commit& candidate, Duration ingest_step) {
  return ingest_step - candidate.ingest_delay + played.ingest_delay - played.duration;
}

LagRange get_lag_range(const Commit& played, const Commit& candidate) {
  const bool is_one_path =
      played.descriptor.epoch == candidate.descriptor.epoch || played.feed.has_flow(candidate.feed.flow);
  return is_one_path || played.flags.is_delay_declared || candidate.flags.is_delay_declared ? kKnownLag : kUnknownLag;
}

Transition classify_by_clocks(const Commit& played, const Commit& candidate, std::optional<Duration> ingest_step) {
  // The time at which a file is read says nothing about its content.
  if (!ingest_step || played.file_fingerprint != 0 || candidate.file_fingerprint != 0)
    return make_gap({ingest_step.value_or(0s) - played.duration});
  const bool is_other_feed = played.run != 0 && candidate.previous_run == played.run &&
                             candidate.descriptor.timeline != played.descriptor.timeline;
  const std::optional<Duration> step =
      is_other_feed ? std::nullopt : compute_timestamp_step(played, candidate.end_timestamp, candidate.duration);
  const Duration interval = compute_interval(played, candidate, *ingest_step);
  LagRange lags = get_lag_range(played, candidate);
  if (is_other_feed) lags.max = std::clamp(interval, kDatingTolerance, lags.max);
  std::optional<Gap> gap = measure_unproven_gap(played, interval, step, lags);
  if (!gap) return {Kind::kPossibleRepeat};
  if (candidate.descriptor.timeline != played.descriptor.timeline &&
      begins_after_segment(played, candidate, ingest_step)) {
    const Duration lag = step ? abs(interval - *step) : Duration::max();
    // The played stream may have ended unnoticed, and the time before the next one is no media.
    if (lag > kMaxCopyLag + kDatingTolerance)
      gap->min_duration =
          std::min(gap->min_duration, candidate.descriptor.position - candidate.position_error.max_excess);
  }
  return make_gap(*gap, has_chained_digests(played, candidate) && gap->duration == 0s);
}

Transition classify_within_timeline(const Commit& played, const Commit& candidate,
                                    std::optional<Duration> ingest_step) {
  Duration distance = candidate.descriptor.position - played.get_end_position();
  const bool continues_bytes = has_chained_digests(played, candidate) && abs(distance) < kCutTolerance;
  if (continues_bytes) distance = 0s;
  const PositionError error = subtract_errors(played, candidate);
  const bool is_descendant =
      candidate.descriptor.epoch == played.descriptor.epoch || candidate.previous_run == played.run;
  // Each may follow gaps that the other does not. An excess of the played position shortens the distance.
  PositionError played_error = is_descendant ? PositionError{} : played.position_error;
  PositionError candidate_error = is_descendant ? error : candidate.position_error;
  if (played.previous_run == candidate.run) {
    played_error = error;
    candidate_error = {};
  }
  Gap gap =
      add_error(distance, {candidate_error.max_excess + played_error.max_deficit,
                           candidate_error.max_deficit + played_error.max_excess, candidate_error.unbounded_count});
  if (played_error.unbounded_count > 0) gap.min_duration = -kCutTolerance;
  const Transition by_clocks = classify_by_clocks(played, candidate, ingest_step);
  // The publisher of a branch has weighed the clocks already, and may know that its own delay is wrong.
  const bool is_ordered = by_clocks.is_playable() && (!is_descendant || error.max_excess <= kDatingTolerance ||
                                                      (played.end_timestamp != 0 && candidate.end_timestamp != 0));
  if (distance < 0s || (gap.min_duration < 0s && (!is_ordered || played.flags.is_end_of_stream)))
    return {Kind::kPossibleRepeat};
  // A successor that could not date its predecessor leaves the maximum to the viewer's clock.
  if (!gap.max_duration && ingest_step && played.file_fingerprint == 0 && candidate.file_fingerprint == 0) {
    const Duration limit = compute_interval(played, candidate, *ingest_step) - get_lag_range(played, candidate).min;
    gap.max_duration = std::max(by_clocks.gap.max_duration.value_or(limit), distance + error.max_deficit);
  }
  if (!is_descendant && by_clocks.gap.min_duration <= distance && by_clocks.gap.max_duration >= distance) {
    gap.min_duration = std::max(gap.min_duration, by_clocks.gap.min_duration);
    gap.max_duration = std::min(gap.max_duration.value_or(Duration::max()), by_clocks.gap.max_duration.value());
  }
  return make_gap(gap, continues_bytes);
}

}  // namespace

Transition classify_transition(const Commit& played, const Commit& candidate, std::optional<Duration> ingest_step) {
  if (begins_next_stream(played, candidate, ingest_step)) return classify_next_stream(played, candidate, ingest_step);
  if (has_common_offsets(played, candidate)) return classify_within_run(played, candidate);
  return candidate.descriptor.timeline == played.descriptor.timeline
             ? classify_within_timeline(played, candidate, ingest_step)
             : classify_by_clocks(played, candidate, ingest_step);
}

Duration estimate_distance(const Commit& played, const Commit& candidate, std::optional<Duration> ingest_step) {
  if (const Transition transition = classify_transition(played, candidate, ingest_step); transition.is_playable())
    return transition.gap.duration;
  if (has_common_offsets(played, candidate) || candidate.descriptor.timeline == played.descriptor.timeline)
    return candidate.descriptor.position - played.get_end_position();
  const Duration interval = compute_interval(played, candidate, ingest_step.value());
  const std::optional<Duration> step = compute_timestamp_step(played, candidate.end_timestamp, candidate.duration);
  return step && abs(interval - *step) <= kMaxCopyLag + kDatingTolerance ? *step : interval;
}

bool begins_next_stream(const Commit& played, const Commit& candidate, std::optional<Duration> ingest_step) {
  if (candidate.descriptor.timeline == played.descriptor.timeline) return false;
  if (candidate.history.ended_timeline >= played.descriptor.timeline) return true;
  if (is_other_broadcast(candidate.broadcast_id, played)) return true;
  return begins_after_segment(played, candidate, ingest_step) &&
         (played.flags.is_end_of_stream || (candidate.file_fingerprint != 0 && candidate.run != played.run));
}

std::optional<Gap> measure_unproven_gap(const Commit& earlier, Duration interval,
                                        std::optional<Duration> timestamp_step, LagRange lags) {
  const Duration lag = timestamp_step ? abs(interval - *timestamp_step) : Duration::max();
  // Regular timestamps would show any late copy. If they agree with the clocks, they give the order too.
  const bool is_regular = !earlier.flags.has_irregular_timestamps;
  if (lag <= kDatingTolerance && (is_regular || lags.max <= kDatingTolerance)) {
    if (is_regular) lags = kKnownLag;
  } else if (interval < (is_regular ? kDatingTolerance : lags.max)) {
    return std::nullopt;
  }
  Duration estimate = interval;
  // A known lag outweighs timestamps that may be those of a loop.
  const bool is_lag_known = lags.min >= kKnownLag.min && lags.max <= kKnownLag.max;
  if (lag <= (!is_regular && is_lag_known ? kKnownLag : kUnknownLag).max) {
    if (timestamp_step < -kCutTolerance) return std::nullopt;
    estimate = timestamp_step < kCutTolerance ? 0s : timestamp_step.value();
  }
  return Gap{estimate, std::clamp<Duration>(interval - lags.max, 0s, estimate),
             std::max(interval - lags.min, estimate)};
}

std::optional<Duration> compute_timestamp_step(const Commit& earlier, MediaTimestamp end_timestamp, Duration duration) {
  if (earlier.end_timestamp == 0 || end_timestamp == 0) return std::nullopt;
  const std::chrono::duration<std::int32_t, std::ratio<1, 90'000>> ticks(
      static_cast<std::int32_t>(end_timestamp - earlier.end_timestamp));
  return std::chrono::round<Duration>(ticks) - duration;
}

}  // namespace braidcast
