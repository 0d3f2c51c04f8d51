#include "publisher/input_buffer.h"

#include <algorithm>
#include <utility>

#include "common/assert.h"
#include "protocol/media_digest.h"

namespace braidcast {
namespace {

// Different media never shares a position.
constexpr Duration kMinSegmentDuration = 1ms;
// A file that is paused keeps its few segments for any time.
constexpr std::size_t kMinTimedSegmentCount = 128;
// A later end of a segment, counted from its last chunk, is that of a timeout or of a pause of the process.
constexpr Duration kMaxFinishDelay = 250ms;
constexpr Duration kMaxTimestampError = 100ms;

}  // namespace

TimePoint InputSegment::find_arrival_time(InputOffset byte_offset) const {
  const auto arrival = std::ranges::upper_bound(arrivals, byte_offset, {}, &Arrival::end_offset);
  return std::min(arrival, arrivals.end() - 1)->time;
}

void InputBuffer::append_media(TimePoint ingest_time, ByteView media) {
  if (segments_.empty() || segments_.back().is_finished()) {
    const bool begins_run = segments_.empty() || gap_;
    segments_.push_back({.offset = get_end_offset(),
                         .gap = gap_,
                         .junction = std::exchange(junction_, Junction::kSameRun),
                         .input_run = begins_run ? get_end_offset() : segments_.back().input_run,
                         .input_run_start_time = begins_run ? ingest_time : segments_.back().input_run_start_time,
                         .position = get_finished_position() + gap_.value_or(kNoGap).duration});
    gap_.reset();
  }
  InputSegment& segment = segments_.back();
  segment.media.insert(segment.media.end(), media.begin(), media.end());
  segment.arrivals.push_back({segment.get_end_offset(), ingest_time});
}

void InputBuffer::finish_segment(TimePoint now, SegmentFlags flags, Duration duration, MediaTimestamp end_timestamp) {
  const Duration split_duration = std::exchange(split_duration_, {});
  if (segments_.empty() || segments_.back().is_finished()) {
    if (!flags.is_end_of_stream) return;
    append_media(now, {});
  }
  InputSegment& segment = segments_.back();
  if (segment.media.empty() && !flags.is_end_of_stream) {
    gap_ = segment.gap;
    junction_ = segment.junction;
    return segments_.pop_back();
  }
  segment.finish_time = std::min(now, segment.arrivals.back().time + kMaxFinishDelay);
  const std::optional<Duration> step =
      compute_timestamp_step({.end_timestamp = last_timestamp_}, end_timestamp, duration);
  const Duration gap_duration = segment.gap.value_or(kNoGap).duration;
  if (step ? split_duration == 0s && abs(*step - gap_duration) > kMaxTimestampError
           : end_timestamp == 0 && duration >= kCutTolerance) {
    record_timestamp_jump();
    segment.has_timestamp_jump = !segment.gap;
    segment.is_jump_forward = step > gap_duration;
  }
  // Timestamps that stand still measure no gap.
  if (std::exchange(last_timestamp_, end_timestamp) != end_timestamp || duration < kCutTolerance)
    segment.end_timestamp = end_timestamp;
  segment.flags = split_duration > 0s
                      ? SegmentFlags{.is_end_of_stream = flags.is_end_of_stream, .is_unverified = flags.is_unverified}
                      : flags;
  if (!segment.media.empty())
    segment.duration = std::clamp(duration - split_duration, kMinSegmentDuration, kMaxCommitDuration);
}

void InputBuffer::discard_timestamp_jump(Duration min_position, Duration end_position) {
  const Duration position = regular_position_ - kUnknownLag.max;
  if (position >= min_position && position < end_position) regular_position_ = {};
}

void InputBuffer::add_gap(const Gap& gap, Junction junction) {
  const Gap earlier = gap_.value_or(kNoGap);
  gap_ = Gap{earlier.duration + gap.duration, earlier.min_duration + gap.min_duration};
  if (earlier.max_duration && gap.max_duration) gap_->max_duration = *earlier.max_duration + *gap.max_duration;
  junction_ = std::max(junction_, gap.duration > 0s ? Junction::kBreak : junction);
}

void InputBuffer::restart_at(InputOffset offset) {
  *this = InputBuffer(retention_duration_);
  start_offset_ = offset;
}

void InputBuffer::split_segment(InputOffset offset, Duration position) {
  const auto head = std::ranges::lower_bound(segments_, offset, {}, &InputSegment::get_end_offset);
  if (head == segments_.end() || (head->is_finished() && head->get_end_offset() == offset)) return;
  const Duration head_duration = std::max(position - head->position, kMinSegmentDuration);
  const auto tail_arrival = std::ranges::upper_bound(head->arrivals, offset, {}, &InputSegment::Arrival::end_offset);
  InputSegment tail{
      .offset = offset,
      .media = copy_media(offset, head->get_end_offset()),
      .arrivals = {tail_arrival, head->arrivals.end()},
      .input_run = head->input_run,
      .input_run_start_time = head->input_run_start_time,
      .position = head->position + head_duration,
      .finish_time = head->finish_time,
      .duration = std::max(head->duration - head_duration, kMinSegmentDuration),
      .flags = {.is_end_of_stream = head->flags.is_end_of_stream, .is_unverified = head->flags.is_unverified},
      .end_timestamp = std::exchange(head->end_timestamp, 0)};
  if (!head->is_finished()) split_duration_ += head_duration;
  // After a cut in the last frame, the tail ends later than the whole segment did.
  const Duration excess_duration = tail.get_end_position() - head->get_end_position();
  for (auto later = head + 1; later != segments_.end(); ++later) later->position += excess_duration;
  head->media.resize(offset - head->offset);
  head->finish_time = tail.media.empty() ? head->arrivals.back().time : tail.get_ingest_time();
  head->duration = head_duration;
  head->flags.is_end_of_stream = false;
  if (!tail.media.empty()) segments_.insert(head + 1, std::move(tail));
}

void InputBuffer::detach_end_marker() {
  InputSegment& last = segments_.back();
  if (last.media.empty()) return;
  last.flags.is_end_of_stream = false;
  finish_segment(last.finish_time, {.is_end_of_stream = true}, 0s, last.end_timestamp);
}

Duration InputBuffer::get_finished_position() const {
  if (segments_.empty()) return 0s;
  const InputSegment& last = segments_.back();
  return last.is_finished() ? last.get_end_position() : last.position - last.gap.value_or(kNoGap).duration;
}

InputOffset InputBuffer::get_finished_offset() const {
  return segments_.empty() || segments_.back().is_finished() ? get_end_offset() : segments_.back().offset;
}

const InputSegment* InputBuffer::find_timestamped_segment() const {
  const auto segment =
      std::ranges::find_if(segments_, [](const InputSegment& each) { return each.end_timestamp != 0; });
  return segment == segments_.end() ? nullptr : &*segment;
}

void InputBuffer::remove_old_segments() {
  // Arrival times bound the memory for a stream whose timestamps do not advance.
  while (segments_.size() > 1 &&
         (segments_.back().position - segments_[1].position > retention_duration_ ||
          (segments_.size() > kMinTimedSegmentCount &&
           segments_.back().get_ingest_time() - segments_[1].get_ingest_time() > retention_duration_))) {
    segments_.pop_front();
    std::erase_if(datagram_times_, [&](const auto& each) { return each.second < segments_[0].get_ingest_time(); });
  }
}

std::uint32_t InputBuffer::find_first_datagram(const InputSegment& segment) const {
  const auto get_distance = [&](const auto& each) { return abs(each.second - segment.get_ingest_time()); };
  const auto datagram = std::ranges::min_element(datagram_times_, {}, get_distance);
  const bool is_near = datagram != datagram_times_.end() && get_distance(*datagram) <= kMaxTimestampError;
  return is_near && find_datagram_time(datagram->first) ? datagram->first : 0;
}

const InputSegment& InputBuffer::get_segment_at(InputOffset offset) const {
  BRAIDCAST_ASSERT(!segments_.empty() && offset >= get_begin_offset());
  return std::ranges::upper_bound(segments_, offset, {}, &InputSegment::offset)[-1];
}

bool InputBuffer::contains_range(InputOffset offset, std::size_t size) const {
  return !segments_.empty() && offset >= get_begin_offset() && offset <= get_end_offset() &&
         size <= get_end_offset() - offset;
}

bool InputBuffer::has_head(const MacKey& key, const Commit& commit, InputOffset offset) const {
  const std::size_t size = std::min<std::size_t>(commit.media_size, kHeadSize);
  return contains_range(offset, size) &&
         compute_head_digest(key, copy_media(offset, offset + size)) == commit.head_digest;
}

bool InputBuffer::has_gap_within(InputOffset input_run, InputOffset end_offset) const {
  const auto next = std::ranges::upper_bound(segments_, input_run, {}, &InputSegment::input_run);
  return next != segments_.end() && next->input_run < end_offset;
}

const InputSegment* InputBuffer::find_segment(InputOffset offset) const {
  const auto segment = std::ranges::lower_bound(segments_, offset, {}, &InputSegment::offset);
  return segment == segments_.end() ? nullptr : &*segment;
}

Bytes InputBuffer::copy_media(InputOffset begin_offset, InputOffset end_offset) const {
  Bytes media;
  for (const InputSegment& segment : segments_) {
    const InputOffset begin = std::max(begin_offset, segment.offset);
    const InputOffset end = std::min(end_offset, segment.get_end_offset());
    if (begin >= end) continue;
    const ByteView range = ByteView(segment.media).subspan(begin - segment.offset, end - begin);
    media.insert(media.end(), range.begin(), range.end());
  }
  return media;
}

}  // namespace braidcast
