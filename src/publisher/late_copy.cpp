#include "publisher/late_copy.h"

#include <algorithm>

namespace braidcast {
namespace {

// Encoders begin their timestamps below this. ffmpeg uses 1.4 s.
constexpr Duration kMaxInitialTimestamp = 2s;

std::optional<Duration> measure_step(const Commit& commit, const InputSegment& segment) {
  return compute_timestamp_step(commit, segment.end_timestamp, segment.duration);
}

bool has_segment_at_its_timestamp(const SuccessionContext& context, const Commit& commit) {
  return std::ranges::any_of(context.buffer.get_segments(), [&](const InputSegment& segment) {
    return segment.end_timestamp == commit.end_timestamp &&
           context.buffer.has_head(context.config.digest_key, commit, segment.get_end_offset() - commit.media_size);
  });
}

// A copy shares the cuts of the stream from its first keyframe on.
bool would_have_segment(const InputBuffer& buffer, const Commit& commit) {
  const auto is_earlier_keyframe = [&](const InputSegment& segment) {
    const std::optional<Duration> step = measure_step(commit, segment);
    return segment.flags.starts_with_keyframe && step && *step + commit.duration < kCutTolerance;
  };
  return covers_timestamps(buffer, commit) && std::ranges::any_of(buffer.get_segments(), is_earlier_keyframe);
}

}  // namespace

bool covers_timestamps(const InputBuffer& buffer, const Commit& commit) {
  if (commit.flags.is_discontinuity) return false;  // After a gap, its publisher may have added tables.
  bool covers_start = false;
  const std::deque<InputSegment>& segments = buffer.get_segments();
  for (auto segment = segments.begin(); segment != segments.end(); ++segment) {
    const std::optional<Duration> step = compute_timestamp_step(commit, segment->end_timestamp, segment->duration);
    if (segment->gap || segment->flags.is_discontinuity) covers_start = false;
    if (!step) continue;
    const bool may_lack_tables = may_differ_by_tables(segment->media.size(), commit.media_size);
    covers_start |= *step + commit.duration < (may_lack_tables ? -kCutTolerance : kCutTolerance);
    const bool is_whole = segment + 1 == segments.end() ? buffer.has_ended() : !segment[1].gap;
    if (covers_start && is_whole && *step + segment->duration > -kCutTolerance) return true;
  }
  return false;
}

std::optional<bool> detect_very_late_copy(const SuccessionContext& context, const Predecessor& predecessor) {
  const Commit& newest = predecessor.commit;
  const auto& records = context.tracker.get_records();
  if (!records.contains(newest.descriptor.segment) || newest.flags.is_end_of_stream ||
      !context.tracker.is_concurrent(newest) || context.tracker.find_anchor(newest.descriptor.timeline) != nullptr)
    return false;
  // A sender that begins only after the stream has stopped sends a clip again, all of which would be omitted.
  if (context.tracker.has_feed_started_after(predecessor.max_end_time)) return false;
  const StreamTracker::Record& record = records.at(newest.descriptor.segment);
  const std::deque<InputSegment>& segments = context.buffer.get_segments();
  const auto last =
      std::find_if(segments.rbegin(), segments.rend(), [](const auto& each) { return each.end_timestamp != 0; });
  const std::optional<Duration> step = last != segments.rend() ? measure_step(newest, *last) : std::nullopt;
  if (!step || context.config.file || record.lock || context.tracker.is_looping()) return false;
  // A known lag outweighs timestamps that may be those of a loop.
  if (record.known_lag && newest.flags.has_irregular_timestamps) return false;
  const Duration interval = last->get_ingest_time() - record.get_expected_time() - newest.duration;
  if (const Duration lag = interval - *step; lag <= kUnknownLag.max || lag > kMaxComparedLag) return false;

  Duration different_duration{};  // Of the commits whose timestamps the input has with other bytes.
  Duration known_duration{};      // From the start of the oldest usable commit to the end of `newest`.
  for (auto entry = std::make_reverse_iterator(records.upper_bound(newest.descriptor.segment)); entry != records.rend();
       ++entry) {
    const Commit& commit = entry->second.commit;
    if (commit.end_timestamp == 0 || commit.media_size < kHeadSize) continue;
    const Duration distance = newest.get_end_position() - commit.get_end_position();
    // Before a jump of the timestamps, equal bytes are another iteration of a loop.
    if (commit.descriptor.timeline != newest.descriptor.timeline || distance > kMaxComparedLag ||
        abs(compute_timestamp_step(commit, newest.end_timestamp, distance).value()) > kDatingTolerance)
      break;
    if (has_segment_at_its_timestamp(context, commit)) return true;
    if (would_have_segment(context.buffer, commit)) different_duration += commit.duration;
    // Two runs of an encoder may begin with the same pictures.
    if (different_duration >= kMinDivergedDuration) return false;
    known_duration = distance + commit.duration;
  }
  if (different_duration > 0s || context.buffer.has_ended() || *step >= 0s) return false;
  // The mirror may still be fetching the commits of the window.
  if (context.now < predecessor.max_end_time + kHistoryTimeout) return std::nullopt;
  // An encoder that has started since then does not wait for commits that are older than the window.
  const Duration wait_duration = -*step - last->duration - known_duration;
  const Duration clock_age = Duration{1ms} * last->end_timestamp / 90 - last->duration - kMaxInitialTimestamp;
  if (clock_age < interval && wait_duration > kMaxInitialTimestamp) return false;
  return context.now + std::max<Duration>(wait_duration, 0s) < predecessor.max_end_time + kMaxCopyLag
             ? std::nullopt
             : std::optional(false);
}

}  // namespace braidcast
