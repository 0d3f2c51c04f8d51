#include "publisher/input_sequencer.h"

#include <fmt/core.h>

#include <algorithm>

namespace braidcast {
namespace {

// A successor whose feed is later keeps its predecessor's deadlines, so that no player stalls. Viewers pay for that
// with repair time, so the correction is bounded, and shrinks by 500 ppm, which players absorb like a clock's drift.
constexpr Duration kMaxInputLag = 500ms;
constexpr int kInverseLagDecay = 2000;
// A file follows the commits, so it needs less of its past than a live feed.
constexpr Duration kMaxFileLead = 4s;
// Input that has waited for the resume point is published at 1.5 times real time.
constexpr int kInverseBacklogDecay = 3;
// From the publication of a segment until a heartbeat has brought its commit to a distant publisher.
constexpr Duration kMaxNewCommitAge = 1s;

}  // namespace

InputSequencer::InputSequencer(const SequencerConfig& config, SegmentPipeline& pipeline, NodeOutput& output)
    : config_(config),
      pipeline_(pipeline),
      output_(output),
      buffer_(config.max_segment_age + (config.can_pause_input ? kMaxFileLead : kMaxCopyLag)),
      locator_(buffer_, config.digest_key) {}

void InputSequencer::begin_epoch(TimePoint now, const EpochRecord& record,
                                 const std::function<bool(const Commit&)>& is_held,
                                 std::optional<Duration> clock_offset, TimePoint wait_start_time) {
  pipeline_.begin_epoch(now, record);
  epoch_ = record.epoch;
  epoch_start_time_ = now;
  known_segment_ = locator_.get_records().empty() ? 0 : locator_.get_records().rbegin()->first;
  ingest_time_ = kDistantPast;
  wait_start_time_ = kNever;
  primary_wait_start_time_ = wait_start_time;
  locate_commits(now);
  if (const Commit* own = find_own_predecessor(now);
      own != nullptr && own->descriptor.segment == record.previous_epoch_last_segment) {
    predecessor_ = make_predecessor(now, *own, std::nullopt);
    // The newer timeline was the other side's in a split, so no input is omitted as part of an ended stream.
    if (locator_.get_missed_timeline() == own->descriptor.timeline) locator_.set_missed_timeline(0);
    return;
  }
  const std::optional<Commit> commit = locator_.select_predecessor(get_min_ingest_time(now), is_held);
  if (!commit) return;
  Predecessor newest = make_predecessor(now, *commit, clock_offset);
  // The seeders have no clock for an epoch that was passed at once. Its commit is new, which confirms the wall clock.
  const Duration commit_age = now - newest.wall_clock_ingest_time - commit->ingest_duration - commit->commit_delay;
  if (!clock_offset && resume_offset_ != UINT64_MAX && abs(commit_age) < kMaxNewCommitAge)
    newest.ingest_time = newest.wall_clock_ingest_time;
  const auto is_related = [&](const Predecessor& each) {
    return locator_.find_anchor(each.commit.descriptor.timeline) != nullptr || each.ingest_time;
  };
  // A commit that nobody can date is from before a restart of all servers. It only raises the numbers.
  if (!predecessor_ || is_related(newest) || !is_related(*predecessor_)) predecessor_ = newest;
}

const Commit* InputSequencer::find_own_predecessor(TimePoint now) const {
  const auto is_recent = [&](const Commit& commit) {
    // The time of the location is later if a file has been read again.
    const TimePoint ingest_time = make_predecessor(now, commit, std::nullopt).wall_clock_ingest_time;
    return locator_.find_location(commit.descriptor.segment) != nullptr &&
           ingest_time + commit.duration >= get_min_ingest_time(now);
  };
  const auto commit = std::ranges::find_if(own_commits_, is_recent);
  return commit == own_commits_.end() ? nullptr : &*commit;
}

void InputSequencer::end_epoch() {
  if (!has_missed_timeline_start()) resume_offset_ = UINT64_MAX;
  withdraw_all_segments();
  epoch_ = 0;
  is_retrying_ = is_next_commit_late_ = false;
  delivery_monitor_.end_epoch();
}

void InputSequencer::locate_commits(TimePoint now) {
  missed_stream_.update_timeline(now);
  if (has_resumed()) return;
  if (config_.can_pause_input) follower_.update_search(now);
  locator_.locate_commits();
  coverage_.add_located_commits(locator_, buffer_.get_end_offset());
}

void InputSequencer::restart_input() {
  buffer_.clear_segments();
  locator_.clear_locations();
  follower_.record_restart();
}

void InputSequencer::record_input_end() {
  follower_.record_input_end();
  if (follower_.is_omission_unconfirmed()) {
    discard_input();
  } else if (follower_.omits_end()) {
    coverage_.record_omission(buffer_.get_end_offset());
  }
}

void InputSequencer::feed_pipeline(TimePoint now, bool may_open_segment, bool may_end_stream) {
  if (epoch_ == 0 || (!offset_ && !resume_stream(now))) return;
  while (const InputSegment* segment = buffer_.find_segment(offset_.value())) {
    if (!pipeline_.has_open_segment()) {
      if (!may_open_segment || (segment->media.empty() && !may_end_stream)) return;
      if (!config_.can_pause_input && !segment->flags.is_end_of_stream &&
          remove_input_lag(segment->get_ingest_time()) < get_min_ingest_time(now)) {
        if (!segment->is_finished()) return;
        skip_segment(*segment);
        continue;
      }
      if (backlog_delay_ > 0s && remove_input_lag(segment->get_ingest_time()) > now) return;
      open_segment(now, *segment);
    }
    pipeline_.append_media(ByteView(segment->media).subspan(std::exchange(fed_size_, segment->media.size())));
    if (!segment->is_finished() || (segment->flags.is_end_of_stream && !may_end_stream)) return;
    finish_segment(now, *segment);
  }
}

void InputSequencer::record_commit(TimePoint now, const Commit& commit) {
  const PendingLocation location = pending_locations_.extract(commit.descriptor.segment).mapped();
  locator_.add_commit(commit, location);
  std::erase_if(own_commits_, [&](const Commit& each) {
    return each.descriptor.epoch != epoch_ ||
           commit.descriptor.ingest_time - each.descriptor.ingest_time > config_.max_segment_age;
  });
  own_commits_.push_back(commit);
  follower_.record_own_timeline(timeline_, position_offset_);
  coverage_.record_commit(commit, location.end_offset, now - location.ingest_time > config_.max_segment_age);
  delivery_monitor_.record_commit(now, commit, location.offer_time, std::exchange(is_next_commit_late_, false));
  predecessor_ = make_predecessor(now, commit, std::nullopt);
  is_retrying_ = false;
  resume_offset_ = UINT64_MAX;
}

void InputSequencer::withdraw_stale_segments(TimePoint now) {
  const TimePoint min_ingest_time = now - config_.max_segment_age;
  if (pending_locations_.empty() || pending_locations_.begin()->second.ingest_time >= min_ingest_time) return;
  if (config_.can_pause_input) {
    // A file has no live edge to keep, so its media is offered again under new numbers and deadlines.
    withdraw_all_segments();
    is_retrying_ = is_next_commit_late_ = true;
    return;
  }
  pipeline_.discard_segments_before(min_ingest_time);
  const auto end = pending_locations_.lower_bound(pipeline_.get_first_pending_segment());
  if (end != pending_locations_.begin()) coverage_.record_discard(std::prev(end)->second.end_offset);
  pending_locations_.erase(pending_locations_.begin(), end);
}

bool InputSequencer::has_unfed_input() const {
  if (offset_) return buffer_.find_segment(*offset_) != nullptr;
  // An input that ends within an ended stream has nothing to add.
  return !is_within_missed_stream() && (!predecessor_ || !predecessor_->commit.flags.is_end_of_stream);
}

bool InputSequencer::has_publishable_input(TimePoint now) const {
  return config_.can_pause_input || std::ranges::any_of(buffer_.get_segments(), [&](const InputSegment& segment) {
           return segment.is_finished() && segment.get_ingest_time() >= get_min_ingest_time(now);
         });
}

bool InputSequencer::can_keep_deadlines(TimePoint now, std::optional<Duration> clock_offset) const {
  const Predecessor newest = make_predecessor(now, *locator_.get_newest_commit(), clock_offset);
  return newest.ingest_time && *newest.ingest_time + newest.commit.duration >= get_min_ingest_time(now);
}

bool InputSequencer::is_input_short(TimePoint now, std::optional<Duration> clock_offset) const {
  const Commit* commit = locator_.get_newest_commit();
  if (commit == nullptr || !buffer_.has_ended()) return false;
  const std::optional<ResumePoint> point = find_resume_point({buffer_, locator_, config_.can_pause_input, now},
                                                             make_predecessor(now, *commit, clock_offset));
  return point && point->is_input_short;
}

bool InputSequencer::has_missed_timeline_start() const {
  const Commit* commit = locator_.get_newest_commit();
  return commit != nullptr && commit->descriptor.segment < epoch_ && commit->descriptor.timeline > known_segment_;
}

void InputSequencer::withdraw_all_segments() {
  pipeline_.discard_unpublished_segments();
  pending_locations_.clear();
  offset_.reset();
}

Predecessor InputSequencer::make_predecessor(TimePoint now, const Commit& commit,
                                             std::optional<Duration> clock_offset) const {
  const Duration signed_time = commit.descriptor.ingest_time.time_since_epoch();
  return {commit, clock_offset ? std::optional(TimePoint{signed_time - *clock_offset}) : std::nullopt,
          TimePoint{signed_time - pipeline_.get_clock_offset()}, now};
}

bool InputSequencer::resume_stream(TimePoint now) {
  locate_commits(now);
  if (is_seeking() || missed_stream_.awaits_comparison(now)) return false;
  const Duration ended_position = std::max(follower_.get_ended_position(), missed_stream_.get_matched_position());
  const std::optional<ResumePoint> point = find_resume_point(
      {buffer_, locator_, config_.can_pause_input, now, ended_position, resume_offset_}, predecessor_);
  if (!buffer_.get_segments().empty()) wait_start_time_ = std::min(wait_start_time_, now);
  if (!point) return false;
  // The input has ended with nothing to add, and the viewers must still learn of the end.
  if (buffer_.find_segment(point->offset) == nullptr) buffer_.detach_end_marker();

  const Commit* commit = predecessor_ ? &predecessor_->commit : nullptr;
  const bool continues_timeline = commit != nullptr && point->position;
  const bool is_restart = std::exchange(resume_offset_, point->offset) == point->offset;
  offset_ = point->offset;
  timeline_ = continues_timeline ? commit->descriptor.timeline : epoch_;
  // A new timeline includes a gap at the very start of the input.
  const Duration input_position = buffer_.find_segment(point->offset)->position;
  position_offset_ = point->position.value_or(point->offset == 0 ? input_position : 0s) - input_position;
  if (ended_position > 0s) {
    coverage_.record_continuation(0s);  // The ended stream has the input from its first byte.
  } else if (continues_timeline && point->position == commit->get_end_position() && !point->is_input_short) {
    coverage_.record_continuation(position_offset_);
  }
  coverage_.record_resume_point(point->offset);
  is_contiguous_ = point->is_contiguous;
  // A live copy may have joined the predecessor's input at any point.
  const bool is_live_copy = !config_.can_pause_input && commit != nullptr && locator_.find_anchor(timeline_) != nullptr;
  pipeline_.set_input_origin(is_live_copy ? std::min(commit->history.input_origin, position_offset_)
                                          : position_offset_);
  is_next_commit_late_ |= is_contiguous_ && predecessor_ && is_continuation_overdue(now, *predecessor_);
  const bool has_stalled = config_.can_pause_input && point->input_lag > kMaxInputLag;
  input_lag_ = has_stalled ? 0s : std::clamp<Duration>(point->input_lag, 0s, kMaxInputLag);
  set_backlog_delay(now, *point);
  // Viewers play in order, so they would skip a segment that is due before its predecessor. An empty end marker has
  // the time of its publication.
  const bool follows_marker = continues_timeline && commit->media_size == 0;
  if (predecessor_ && predecessor_->ingest_time && (point->input_lag < -kMaxInputLag || follows_marker || is_restart))
    ingest_time_ = std::max(ingest_time_, std::min(*predecessor_->ingest_time, now));
  const bool has_previous = commit != nullptr && (point->position || commit->flags.is_end_of_stream);
  pipeline_.set_previous_commit(has_previous ? std::optional(*commit) : std::nullopt);
  if (continues_timeline && !is_retrying_) {
    const std::string outcome =
        is_contiguous_
            ? "at the next byte"
            : fmt::format("with {} ms of media missing", (point->position.value() - commit->get_end_position()) / 1ms);
    output_.emit_event(LogEvent{LogEvent::Level::kInfo, fmt::format("the stream continues after segment {} {}",
                                                                    commit->descriptor.segment, outcome)});
  }
  return true;
}

// A standby offers its predecessor's open segment again too. Viewers that have heard of it skip it at its deadline.
bool InputSequencer::is_continuation_overdue(TimePoint now, const Predecessor& predecessor) const {
  if (!predecessor.ingest_time) return false;
  const Commit& commit = predecessor.commit;
  if (config_.can_pause_input) {
    const TimePoint open_time = *predecessor.ingest_time + commit.ingest_duration;
    return open_time > start_time_ && open_time < get_min_ingest_time(now);
  }
  // A later copy of a live feed costs nothing if its predecessor has announced no further segment.
  if (announced_segment_.epoch != commit.descriptor.epoch || announced_segment_.segment <= commit.descriptor.segment)
    return false;
  const TimePoint announced_time =
      *predecessor.ingest_time + (announced_segment_.ingest_time - commit.descriptor.ingest_time);
  return announced_time - (announced_segment_.position - commit.get_end_position()) < get_min_ingest_time(now);
}

void InputSequencer::set_backlog_delay(TimePoint now, const ResumePoint& point) {
  const InputSegment& segment = *buffer_.find_segment(point.offset);
  // A feed that turns out to be no copy must not lose the media that has waited for that comparison.
  const TimePoint arrival_time = segment.get_ingest_time();
  wait_start_time_ = std::max(wait_start_time_, arrival_time);
  const bool is_overdue = !config_.can_pause_input && arrival_time < get_min_ingest_time(now);
  backlog_delay_ = is_overdue ? std::min(now - wait_start_time_, kMaxCopyLag) : 0s;
  const auto raise_delay = [&](Duration delay) {
    if (delay <= backlog_delay_) return;
    backlog_delay_ = std::min(delay, kMaxCopyLag);
    wait_start_time_ = arrival_time;
  };
  // The wait for a primary must not shorten the viewers' time to fetch a segment. Input whose start had expired before
  // that wait is joined at the live edge instead. A running stream keeps its deadlines unless that would lose media.
  if (const TimePoint start_time = std::exchange(primary_wait_start_time_, kNever);
      start_time != kNever && (!point.position || is_overdue) && segment.is_finished() &&
      arrival_time >= get_min_ingest_time(start_time)) {
    raise_delay(now - std::max(start_time, segment.finish_time));
  }
  // A successor must not lose the media that its predecessor had yet to catch up with.
  if (is_overdue && point.position && predecessor_ && predecessor_->ingest_time) {
    const Duration distance = *point.position - predecessor_->commit.descriptor.position;
    const Duration delay = std::min(*predecessor_->ingest_time + distance, now) - arrival_time;
    if (delay > kMaxInputLag) raise_delay(delay);
  }
}

void InputSequencer::open_segment(TimePoint now, const InputSegment& segment) {
  const TimePoint time = remove_input_lag(segment.get_ingest_time());
  // Viewers estimate a duration for an overdue end marker. They need its time only to measure the gap to a new
  // timeline.
  const bool is_late_marker = segment.media.empty() && (is_contiguous_ || timeline_ != epoch_);
  const bool is_late_file = config_.can_pause_input && time < get_min_ingest_time(now);
  ingest_time_ = std::max(ingest_time_, is_late_marker || is_late_file ? now : time);
  offer_time_ = now;
  fed_size_ = 0;
  if (timeline_ == epoch_ && !config_.is_standby) coverage_.record_own_timeline(segment, timeline_);
  pipeline_.open_segment(ingest_time_, timeline_, segment.position + position_offset_,
                         is_contiguous_ && segment.gap == 0s && segment.offset == offset_);
}

void InputSequencer::finish_segment(TimePoint now, const InputSegment& segment) {
  const TimePoint finish_time = std::min(std::max(remove_input_lag(segment.finish_time), ingest_time_), now);
  pipeline_.finish_segment(finish_time, segment);
  pending_locations_[pipeline_.get_next_segment() - 1] = {{segment.get_end_offset(), position_offset_, ingest_time_},
                                                          offer_time_};
  // The last segment may be empty.
  offset_ = segment.get_end_offset() + (segment.flags.is_end_of_stream ? 1 : 0);
  is_contiguous_ = true;
}

void InputSequencer::skip_segment(const InputSegment& segment) {
  coverage_.record_discard(segment.get_end_offset());
  offset_ = segment.get_end_offset();
  is_contiguous_ = false;
}

Duration InputSequencer::compute_backlog_delay(TimePoint time) const {
  return std::clamp<Duration>(backlog_delay_ - (time - wait_start_time_) / kInverseBacklogDecay, 0s, backlog_delay_);
}

TimePoint InputSequencer::remove_input_lag(TimePoint time) const {
  return time + compute_backlog_delay(time) -
         std::clamp<Duration>(input_lag_ - (time - epoch_start_time_) / kInverseLagDecay, 0s, input_lag_);
}

}  // namespace braidcast
