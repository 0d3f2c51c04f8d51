#include "publisher/resume_point.h"

#include <algorithm>

#include "protocol/media_timestamp.h"

namespace braidcast {
namespace {

// Viewers report a change of encoder, and do not take its first segment for a copy of the predecessor's open one.
constexpr Duration kMinSwitchGap = 1ms;
// With the default live delay, viewers play the last segment after this time.
constexpr Duration kMaxEndWithdrawalDelay = 3s;
// An input that begins this shortly before an end is too late to continue that stream, so all of it is the next one.
constexpr Duration kMaxStartOverlap = 1s;

struct FeedRelation {
  enum class Kind : std::uint8_t {
    kDifferent,  // Another encoder, or a clip that is sent again.
    kUndecided,  // Further input will tell.
    kSameClock,  // Its timestamps continue the stream's, and no segment of it differs.
    kCopy,       // It has the bytes of a recent segment.
  };
  Kind kind = Kind::kDifferent;
  Duration position_offset{};  // For the last two: the signed position minus that of the input.
};
using Kind = FeedRelation::Kind;

// How much later than the stream the input is, if its `position` on the timeline arrived at `arrival_time`.
Duration compute_lag(const Commit& commit, TimePoint ingest_time, Duration position, TimePoint arrival_time) {
  return (arrival_time - ingest_time) - (position - commit.descriptor.position);
}

// The size of the input that arrived before the newest commit.
InputOffset get_concurrent_size(const ResumeContext& context) {
  return context.locator.get_records().rbegin()->second.input_size;
}

FeedRelation relate_by_timestamps(const ResumeContext& context, const Predecessor& predecessor) {
  const Commit& commit = predecessor.commit;
  const std::deque<InputSegment>& segments = context.buffer.get_segments();
  const InputSegment* segment = context.buffer.find_timestamped_segment();
  if (commit.end_timestamp == 0) return {};
  // The first segment may have no frame.
  if (segment == nullptr) return {segments.size() <= 2 && !context.buffer.has_ended() ? Kind::kUndecided : Kind{}};

  const Duration offset = segment->compute_timestamp_offset(commit).value();
  const CommitLocator::Record* compared = context.locator.find_compared_record(commit.descriptor.timeline);
  if (compared != nullptr && !compared->location) return {};
  const bool is_confirmed =
      compared != nullptr && abs(offset - compared->location.value().position_offset) < CommitLocator::kMaxOffsetError;
  const TimePoint ingest_time = predecessor.ingest_time.value_or(predecessor.wall_clock_ingest_time);
  const Duration lag = compute_lag(commit, ingest_time, segment->position + offset, segment->get_ingest_time());
  if (!is_confirmed && abs(lag) > kMaxCopyLag) return {};
  // The search of a file would have found the stream at these timestamps.
  if (!is_confirmed && context.is_file && segment->position + offset < commit.get_end_position() - kCutTolerance)
    return {};
  if (context.buffer.get_finished_position() + offset > commit.get_end_position() - kCutTolerance) {
    // A clock that is late, and that was at 0 after the predecessor's end, is that of a restarted encoder.
    const Duration interruption = segment->get_ingest_time() - ingest_time - commit.duration;
    const Duration clock_age = subtract_media_timestamps(segment->end_timestamp, 0) - segment->duration;
    const bool follows_commit = segment->position + offset > commit.get_end_position() + kCutTolerance;
    if (!is_confirmed && follows_commit && lag > CommitLocator::kMaxOffsetError && clock_age >= 0s &&
        clock_age < interruption)
      return {};
    return {Kind::kSameClock, offset};
  }
  // Encoders start at equal timestamps, so only the bytes of a whole segment tell a late copy from a restart.
  const bool can_wait = !context.buffer.has_ended() && context.now < predecessor.max_end_time + kMaxCopyLag;
  return {can_wait ? Kind::kUndecided : Kind::kDifferent};
}

FeedRelation relate_feeds(const ResumeContext& context, const Predecessor& predecessor) {
  const Commit& commit = predecessor.commit;
  const CommitLocator::Record* anchor = context.locator.find_anchor(commit.descriptor.timeline);
  // A pipe that was opened before the end, and first read after it, has had no time for a comparison.
  const bool needs_comparison =
      !context.is_file && context.locator.has_joined_stream() && get_concurrent_size(context) == 0;
  if (commit.flags.is_end_of_stream && !needs_comparison &&
      (anchor == nullptr || context.locator.follows_ended_stream()))
    return {};
  if (anchor == nullptr) return relate_by_timestamps(context, predecessor);
  const CommitLocator::Location& location = anchor->location.value();
  const TimePoint ingest_time = predecessor.ingest_time.value_or(predecessor.max_end_time - commit.duration);
  const Duration lag = compute_lag(commit, ingest_time, anchor->commit.descriptor.position, location.ingest_time);
  // A standby that has matched the stream up to its end needs no wait.
  const bool has_caught_up = context.locator.find_location(commit.descriptor.segment) != nullptr &&
                             context.locator.find_location(commit.descriptor.segment - 1) != nullptr;
  return lag <= kMaxCopyLag || context.is_file || has_caught_up ? FeedRelation{Kind::kCopy, location.position_offset}
                                                                : FeedRelation{};
}

// The first useful cut that is not before the end of the predecessor.
std::optional<ResumePoint> find_next_cut(const ResumeContext& context, const Predecessor& predecessor,
                                         FeedRelation relation) {
  const Commit& commit = predecessor.commit;
  const CommitLocator::Location* location = context.locator.find_location(commit.descriptor.segment);
  if (location != nullptr && relation.kind == Kind::kCopy) {
    const InputSegment* next = context.buffer.find_segment(location->end_offset);
    if (next == nullptr) return std::nullopt;
    return ResumePoint{next->offset, commit.get_end_position() + next->gap, next->gap == 0s,
                       location->ingest_time - predecessor.ingest_time.value_or(location->ingest_time)};
  }
  const bool is_different = relation.kind == Kind::kDifferent;
  for (const InputSegment& segment : context.buffer.get_segments()) {
    const Duration gap = is_different ? segment.get_ingest_time() - predecessor.ingest_time.value() - commit.duration
                                      : segment.position + relation.position_offset - commit.get_end_position();
    if (gap < -kCutTolerance && !(is_different && segment.offset >= context.withdrawn_offset)) continue;
    // Segments without a frame shift the positions by a millisecond each.
    const bool is_same_cut = !is_different && gap < kCutTolerance;
    // One path has lost data before this cut.
    if (is_same_cut && relation.kind == Kind::kCopy && segment.gap == 0s)
      return ResumePoint{segment.offset, commit.get_end_position(), true};
    // Viewers skip an open segment that turns out to lack a keyframe.
    if (segment.is_finished() && !segment.flags.starts_with_keyframe && !segment.flags.is_end_of_stream) continue;
    return ResumePoint{segment.offset, commit.get_end_position() + (is_same_cut ? 0us : std::max(gap, kMinSwitchGap))};
  }
  return std::nullopt;
}

// The next stream begins with the first input that is not part of the ended one.
std::optional<ResumePoint> find_cut_after_end(const ResumeContext& context, const Predecessor& predecessor,
                                              FeedRelation relation) {
  const Commit& commit = predecessor.commit;
  const TimePoint end_time = predecessor.ingest_time ? *predecessor.ingest_time + commit.duration : kDistantPast;
  // Timestamps alone must not cost the first keyframe, since the next program may continue the ended one's clock.
  if (relation.kind == Kind::kCopy ||
      (relation.kind == Kind::kSameClock && !context.buffer.find_timestamped_segment()->flags.starts_with_keyframe)) {
    std::optional<ResumePoint> point = find_next_cut(context, predecessor, relation);
    // The feed itself continues, so it withdraws an end that few viewers have reached.
    if (point && !(point->is_contiguous && context.now < end_time + kMaxEndWithdrawalDelay)) point = {point->offset};
    return point;
  }
  for (const InputSegment& segment : context.buffer.get_segments()) {
    const Duration max_overlap = segment.offset == 0 && !context.buffer.has_ended() ? kMaxStartOverlap : 0s;
    if (segment.offset >= get_concurrent_size(context) || segment.get_ingest_time() + max_overlap >= end_time)
      return ResumePoint{segment.offset};
  }
  return std::nullopt;
}

std::optional<ResumePoint> find_first_cut(const ResumeContext& context, const std::optional<Predecessor>& predecessor) {
  const InputBuffer& buffer = context.buffer;
  if (buffer.get_segments().empty()) return std::nullopt;
  if (!predecessor) return ResumePoint{buffer.get_begin_offset()};
  const FeedRelation relation = relate_feeds(context, *predecessor);
  if (relation.kind == Kind::kUndecided) return std::nullopt;
  if (predecessor->commit.flags.is_end_of_stream) return find_cut_after_end(context, *predecessor, relation);
  // Nothing relates the input to a commit from before a restart of the seeders, so the viewers measure the gap.
  if (relation.kind == Kind::kDifferent && !predecessor->ingest_time) {
    const InputOffset size = get_concurrent_size(context);
    const auto segment = std::ranges::upper_bound(buffer.get_segments(), size, {}, &InputSegment::get_end_offset);
    return ResumePoint{std::min(segment, buffer.get_segments().end() - 1)->offset};
  }
  const std::optional<ResumePoint> point = find_next_cut(context, *predecessor, relation);
  if (point || !buffer.has_ended()) return point;
  const Duration position = predecessor->commit.get_end_position();
  const bool is_short = relation.kind == Kind::kDifferent ||
                        buffer.get_finished_position() + relation.position_offset < position - kCutTolerance;
  return ResumePoint{.offset = buffer.get_end_offset(), .position = position, .is_input_short = is_short};
}

}  // namespace

std::optional<ResumePoint> find_resume_point(const ResumeContext& context,
                                             const std::optional<Predecessor>& predecessor) {
  const std::optional<ResumePoint> point = find_first_cut(context, predecessor);
  if (!point || context.ended_position == 0s) return point;
  for (const InputSegment& segment : context.buffer.get_segments()) {
    if (segment.offset >= point->offset && segment.position > context.ended_position - kCutTolerance)
      return ResumePoint{segment.offset, point->position};
  }
  return std::nullopt;
}

}  // namespace braidcast
