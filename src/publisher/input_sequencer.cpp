#include "publisher/input_sequencer.h"

#include <fmt/core.h>

#include <algorithm>

namespace braidcast {
namespace {

// A successor whose feed is later keeps its predecessor's deadlines, so that no player stalls. Viewers pay for that
// with repair time, so the correction is bounded, and shrinks by 500 ppm, which players absorb like a clock's drift.
constexpr Duration kMaxInputLag = 500ms;
constexpr int kInverseLagDecay = 2000;
// Beyond the age at which a segment is useless: its predecessor, and the lead of this feed.
constexpr Duration kBufferMargin = 4s;

}  // namespace

InputSequencer::InputSequencer(const SequencerConfig& config, SegmentPipeline& pipeline, NodeOutput& output)
    : config_(config),
      pipeline_(pipeline),
      output_(output),
      buffer_(config.max_segment_age + kBufferMargin),
      locator_(buffer_, config.digest_key) {}

void InputSequencer::begin_epoch(TimePoint now, const EpochRecord& record,
                                 const std::function<bool(const Commit&)>& is_held,
                                 std::optional<Duration> clock_offset) {
  pipeline_.begin_epoch(now, record);
  epoch_ = record.epoch;
  epoch_start_time_ = now;
  ingest_time_ = kDistantPast;
  locator_.locate_commits();
  const std::optional<Commit> commit = locator_.select_predecessor(get_min_ingest_time(now), is_held);
  if (!commit) return;
  Predecessor newest{*commit};
  if (clock_offset) newest.ingest_time = TimePoint{commit->descriptor.ingest_time.time_since_epoch() - *clock_offset};
  // A commit that nobody can date is from before a restart of all servers. It only raises the numbers.
  if (!predecessor_ || locator_.can_continue(newest) || !locator_.can_continue(*predecessor_)) predecessor_ = newest;
}

void InputSequencer::end_epoch() {
  pipeline_.discard_unpublished_segments();
  epoch_ = 0;
  offset_.reset();
  stale_size_ = 0;
  is_retrying_ = false;
}

void InputSequencer::feed_pipeline(TimePoint now, bool may_open_segment, bool may_end_stream) {
  if (epoch_ == 0 || (!offset_ && !resume_stream())) return;
  while (const InputSegment* segment = buffer_.find_segment(offset_.value())) {
    if (!pipeline_.has_open_segment()) {
      if (!may_open_segment) return;
      if (!config_.can_pause_input && !segment->flags.is_end_of_stream &&
          remove_input_lag(segment->get_ingest_time()) < get_min_ingest_time(now)) {
        if (!segment->is_finished()) return;
        skip_segment(*segment);
        continue;
      }
      open_segment(now, *segment);
    }
    pipeline_.append_media(ByteView(segment->media).subspan(std::exchange(fed_size_, segment->media.size())));
    if (!segment->is_finished() || (segment->flags.is_end_of_stream && !may_end_stream)) return;
    finish_segment(now, *segment);
  }
}

void InputSequencer::record_commit(const Commit& commit) {
  locator_.add_commit(commit);
  predecessor_ = {commit};
  discarded_size_ += std::exchange(stale_size_, 0);
  is_retrying_ = false;
}

void InputSequencer::withdraw_stale_segments(TimePoint now) {
  const std::size_t size = pipeline_.discard_segments_before(now - config_.max_segment_age);
  if (!config_.can_pause_input) {
    stale_size_ += size;
  } else if (size > 0) {
    // A file has no live edge to keep, so its media is offered again under new numbers and deadlines.
    pipeline_.discard_unpublished_segments();
    offset_.reset();
    is_retrying_ = true;
  }
}

bool InputSequencer::resume_stream() {
  locator_.locate_commits();
  const std::deque<InputSegment>& segments = buffer_.get_segments();
  if (predecessor_ && !predecessor_->commit.flags.is_end_of_stream && !locator_.can_continue(*predecessor_)) {
    // Restarted seeders cannot date a commit. The wall clock can, if the timestamps confirm it.
    if (locator_.awaits_timestamp(predecessor_->commit)) return false;
    const Duration unix_time = predecessor_->commit.descriptor.ingest_time.time_since_epoch();
    const Predecessor dated{predecessor_->commit, TimePoint{unix_time - pipeline_.get_clock_offset()}};
    if (locator_.compute_position_offset(dated)) predecessor_ = dated;
  }
  const Commit* commit = predecessor_ && locator_.can_continue(*predecessor_) ? &predecessor_->commit : nullptr;
  std::optional<ResumePoint> point;
  if (commit != nullptr) {
    point = locator_.find_resume_point(predecessor_.value());
  } else {
    const bool is_new_stream = !predecessor_ || predecessor_->commit.flags.is_end_of_stream;
    const TimePoint start_time = is_new_stream && config_.is_input_finite ? kDistantPast : epoch_start_time_;
    const auto first = std::ranges::lower_bound(segments, start_time, {}, &InputSegment::get_ingest_time);
    if (first != segments.end()) point = {first->offset};
  }
  if (!point) {
    if (segments.empty() || !segments.back().flags.is_end_of_stream) return false;
    // The input has ended with nothing to add, and the viewers must still learn of the end.
    // On a new timeline they measure the gap by its time.
    const TimePoint end_time = commit != nullptr ? epoch_start_time_ : segments.back().finish_time;
    if (!segments.back().media.empty()) buffer_.finish_segment(end_time, {.is_end_of_stream = true}, 0s, 0);
    point = {buffer_.get_end_offset(), commit != nullptr ? commit->get_end_position() : 0s};
  }

  offset_ = point->offset;
  timeline_ = commit != nullptr ? commit->descriptor.timeline : epoch_;
  position_ = point->position - buffer_.find_segment(point->offset)->gap;
  is_contiguous_ = point->is_contiguous;
  input_lag_ = std::clamp<Duration>(point->input_lag, 0s, kMaxInputLag);
  const bool has_previous = predecessor_ && (commit != nullptr || predecessor_->commit.flags.is_end_of_stream);
  pipeline_.set_previous_commit(has_previous ? std::optional(predecessor_->commit) : std::nullopt);
  if (commit != nullptr && !is_retrying_) {
    const std::string outcome = is_contiguous_ ? "at the next byte"
                                               : fmt::format("with {} ms of media missing",
                                                             (point->position - commit->get_end_position()) / 1ms);
    output_.emit_event(LogEvent{LogEvent::Level::kInfo, fmt::format("the stream continues after segment {} {}",
                                                                    commit->descriptor.segment, outcome)});
  }
  return true;
}

void InputSequencer::open_segment(TimePoint now, const InputSegment& segment) {
  const TimePoint time = remove_input_lag(segment.get_ingest_time());
  ingest_time_ = std::max(ingest_time_, config_.can_pause_input && time < get_min_ingest_time(now) ? now : time);
  position_ += segment.gap;
  fed_size_ = 0;
  pipeline_.open_segment(ingest_time_, timeline_, position_, is_contiguous_ && segment.gap == 0s);
}

void InputSequencer::finish_segment(TimePoint now, const InputSegment& segment) {
  const TimePoint finish_time = std::min(std::max(remove_input_lag(segment.finish_time), ingest_time_), now);
  pipeline_.finish_segment(finish_time, segment);
  // The last segment may be empty.
  offset_ = segment.get_end_offset() + (segment.flags.is_end_of_stream ? 1 : 0);
  position_ += segment.duration;
  is_contiguous_ = true;
}

void InputSequencer::skip_segment(const InputSegment& segment) {
  stale_size_ += segment.media.size();
  offset_ = segment.get_end_offset();
  position_ += segment.gap + segment.duration;
  is_contiguous_ = false;
}

TimePoint InputSequencer::remove_input_lag(TimePoint time) const {
  return time - std::clamp<Duration>(input_lag_ - (time - epoch_start_time_) / kInverseLagDecay, 0s, input_lag_);
}

}  // namespace braidcast
