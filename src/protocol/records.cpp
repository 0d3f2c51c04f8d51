#include "protocol/records.h"

#include <algorithm>
#include <utility>

namespace braidcast {
namespace {

// A viewer that joins during a shorter gap still plays the media before it.
constexpr Duration kMinPauseDuration = 2s;

// Each sequence of streams starts at a hash of its first timeline, so offsets of two sequences are far apart.
Duration compute_initial_offset(SegmentNumber timeline) {
  return Duration{static_cast<std::int64_t>((timeline * 0x9E3779B97F4A7C15) >> 18)};
}

Duration get_stream_offset(const Commit& commit) {
  const StreamHistory& history = commit.history;
  if (history.ended_timeline == 0) return compute_initial_offset(commit.descriptor.timeline);
  return history.ended_position +
         (history.ended_offset == 0s ? compute_initial_offset(history.ended_timeline) : history.ended_offset);
}

}  // namespace

GroupPosition compute_group_position(const std::optional<Commit>& previous, const Commit& commit,
                                     std::uint32_t min_discontinuity_count) {
  const SegmentDescriptor& descriptor = commit.descriptor;
  const SegmentLength length{commit.duration, descriptor.target_duration};
  GroupPosition first_group = make_first_group(descriptor.segment, descriptor.ingest_time, length);
  first_group.discontinuity_count = std::max(first_group.discontinuity_count, min_discontinuity_count);
  if (!previous) return first_group;
  if (descriptor.timeline != previous->descriptor.timeline) {
    // The previous publisher's clock may have been ahead.
    first_group.discontinuity_count =
        std::max(first_group.discontinuity_count,
                 compute_max_discontinuity_count(previous->group, previous->get_end_position()) + 1);
    return first_group;
  }
  if (commit.media_size == 0) return previous->group;
  const bool follows_gap = !commit.continues_segment(*previous) || previous->group.is_in_break();
  if (follows_gap && !commit.flags.starts_with_keyframe) return make_break_position(previous->group);
  const bool is_break = follows_gap || commit.flags.is_discontinuity || previous->flags.is_end_of_stream;
  return advance_group(previous->group, commit.flags.starts_with_keyframe, is_break, length);
}

StreamHistory compute_stream_history(const std::optional<Commit>& previous, const Commit& commit) {
  const SegmentDescriptor& descriptor = commit.descriptor;
  if (previous && previous->descriptor.timeline == descriptor.timeline) {
    StreamHistory history = previous->history;
    if (descriptor.position - previous->get_end_position() >= kMinPauseDuration) {
      history.previous_resume_position = std::exchange(history.resume_position, descriptor.position);
      ++history.pause_count;
    }
    return history;
  }
  if (!previous || !previous->flags.is_end_of_stream) return {};
  return {.ended_timeline = previous->descriptor.timeline,
          .ended_position = previous->get_end_position(),
          .ended_offset = previous->history.ended_timeline == 0 ? 0s : get_stream_offset(*previous)};
}

std::optional<Duration> measure_ended_streams(const Commit& earlier, const Commit& later) {
  const StreamHistory& history = later.history;
  if (history.ended_timeline == 0) return std::nullopt;
  if (history.ended_timeline == earlier.descriptor.timeline) return history.ended_position;
  const Duration duration = history.ended_offset - get_stream_offset(earlier);
  // Timelines count the microseconds of the wall clock, which may have stepped back.
  const Duration max_duration =
      Duration{static_cast<std::int64_t>(history.ended_timeline - earlier.descriptor.timeline)} + 24h;
  if (history.ended_timeline < earlier.descriptor.timeline || duration < earlier.get_end_position() ||
      duration > max_duration)
    return std::nullopt;
  return duration + history.ended_position;
}

}  // namespace braidcast
