#include "publisher/input_sequencer.h"

#include <fmt/core.h>

#include <algorithm>

#include "publisher/late_copy.h"

namespace braidcast {
namespace {

// A successor whose feed is later keeps its predecessor's deadlines, so that no player stalls. Viewers pay for that
// with repair time, so the correction is bounded, and shrinks by 500 ppm, which players absorb like a clock's drift.
constexpr Duration kMaxInputLag = 500ms;
constexpr int kInverseLagDecay = 2000;
// A file follows the commits, so it needs less of its past than a live feed.
constexpr Duration kMaxFileLead = 4s;
// Input that has waited, or a copy that is earlier than the stream, is published at 1.5 times real time.
constexpr int kInverseBacklogDecay = 3;
// From the publication of a segment until a heartbeat has brought its commit to a distant publisher.
constexpr Duration kMaxNewCommitAge = 1s;

}  // namespace

InputSequencer::InputSequencer(const InputConfig& config, SegmentPipeline& pipeline, NodeOutput& output)
    : config_(config),
      pipeline_(pipeline),
      output_(output),
      buffer_(config.max_segment_age + (config.file ? kMaxFileLead : kMaxCopyLag)) {}

void InputSequencer::begin_epoch(TimePoint now, const EpochRecord& record,
                                 const std::function<bool(const Commit&)>& is_held,
                                 std::optional<Duration> clock_offset, TimePoint wait_start_time) {
  pipeline_.begin_epoch(now, record);
  epoch_ = record.epoch;
  epoch_start_time_ = now;
  epoch_start_offset_ = buffer_.get_end_offset();
  known_segment_ = tracker_.get_records().empty() ? 0 : tracker_.get_records().rbegin()->first;
  ingest_time_ = kDistantPast;
  has_awaited_comparison_ = false;
  primary_wait_start_time_ = wait_start_time;
  update_locks(now);
  if (const Commit* own = find_own_predecessor(now);
      own != nullptr && own->descriptor.segment == record.previous_epoch_last_segment) {
    predecessor_ = make_predecessor(now, *own, std::nullopt);
    return;
  }
  const Commit* commit = select_predecessor(now, is_held);
  if (commit == nullptr) return;
  Predecessor newest = make_predecessor(now, *commit, clock_offset);
  // The seeders have no clock for an epoch that was passed at once. Its commit is new, which confirms the wall clock.
  const Duration commit_age = now - newest.wall_clock_ingest_time - commit->ingest_duration - commit->commit_delay;
  if (!clock_offset && resume_offset_ != UINT64_MAX && abs(commit_age) < kMaxNewCommitAge)
    newest.ingest_time = newest.wall_clock_ingest_time;
  const auto is_related = [&](const Predecessor& each) {
    return tracker_.find_anchor(each.commit.descriptor.timeline) != nullptr || each.ingest_time;
  };
  // A commit that nobody can date is from before a restart of all servers. It only raises the numbers.
  if (!predecessor_ || is_related(newest) || !is_related(*predecessor_)) predecessor_ = newest;
}

const Commit* InputSequencer::select_predecessor(TimePoint now,
                                                 const std::function<bool(const Commit&)>& is_held) const {
  const Commit* commit = tracker_.get_newest_commit();
  while (commit != nullptr) {
    const SegmentNumber segment = commit->descriptor.segment;
    const StreamTracker::Location* location = tracker_.find_location(segment);
    if (location == nullptr || location->ingest_time < get_min_ingest_time(now) ||
        tracker_.find_location(segment - 1) == nullptr || is_held(*commit))
      break;
    commit = &tracker_.get_records().at(segment - 1).commit;
  }
  return commit;
}

const Commit* InputSequencer::find_own_predecessor(TimePoint now) const {
  const auto is_recent = [&](const Commit& commit) {
    // The time of the location is later if a file has been read again.
    const TimePoint ingest_time = make_predecessor(now, commit, std::nullopt).wall_clock_ingest_time;
    return tracker_.find_location(commit.descriptor.segment) != nullptr &&
           ingest_time + commit.duration >= get_min_ingest_time(now);
  };
  const auto commit = std::ranges::find_if(own_commits_, is_recent);
  return commit == own_commits_.end() ? nullptr : &*commit;
}

void InputSequencer::end_epoch() {
  if (!has_missed_timeline_start()) resume_offset_ = UINT64_MAX;
  withdraw_all_segments();
  epoch_ = early_predecessor_ = 0;
  is_retrying_ = is_next_commit_late_ = false;
  delivery_monitor_.end_epoch();
}

void InputSequencer::update_locks(TimePoint now) {
  if (has_resumed()) return;
  tracker_.update_locks(now);
  if (config_.file && !has_input_ended_) cursor_.update_target();
}

void InputSequencer::check_confirmations(TimePoint now, const SeederRegistry& registry) {
  delivery_monitor_.check_confirmations(now, registry);
  ranges_.confirm_own_commits(epoch_, delivery_monitor_.get_confirmed_segment());
}

PublishedRanges::Shortfall InputSequencer::compute_shortfall(bool includes_end) const {
  const bool is_abandoned = config_.file && has_input_ended_ && !buffer_.has_ended();
  const InputOffset end_offset = is_abandoned ? config_.file->size : buffer_.get_end_offset();
  // No digest matches an input that ends within a segment. The stream has that end if the locked run goes beyond it.
  const auto passes_end = [&](const StreamTracker::Record& record) {
    return record.is_locked() && record.get_end_offset() > end_offset;
  };
  return ranges_.compute_shortfall(includes_end && tracker_.find_record(passes_end) == nullptr ? end_offset : 0);
}

bool InputSequencer::awaits_history(TimePoint now) const {
  return tracker_.find_missed_timeline(now) && !tracker_.has_same_feed() &&
         (config_.file || tracker_.find_record(&StreamTracker::Record::is_locked) != nullptr);
}

bool InputSequencer::is_within_missed_stream() const {
  const StreamTracker::Record* record = tracker_.find_record(&StreamTracker::Record::is_locked);
  return record != nullptr && record->commit.descriptor.timeline != tracker_.get_newest_commit()->descriptor.timeline &&
         record->get_end_offset() >= buffer_.get_end_offset();
}

bool InputSequencer::is_file_abandoned(TimePoint now) const {
  if (!config_.file || has_resumed() || is_seeking() || tracker_.find_missed_timeline(now)) return false;
  const StreamTracker::Record* last = tracker_.find_record(&StreamTracker::Record::is_locked);
  if (last == nullptr || last->commit.flags.is_end_of_stream) return false;
  const SegmentDescriptor& descriptor = last->commit.descriptor;
  const Commit& newest = *tracker_.get_newest_commit();
  const auto is_other_input_after_last = [&](const StreamTracker::Record& record) {
    const Commit& commit = record.commit;
    const SegmentNumber predecessor = commit.descriptor.previous_epoch_last_segment;
    if (predecessor == descriptor.segment && commit.file_fingerprint != 0 && commit.flags.is_end_of_stream) return true;
    // On the other side of a split, it has not seen the last segments.
    const bool has_displaced_stream = predecessor < descriptor.segment &&
                                      commit.descriptor.segment > descriptor.segment &&
                                      commit.history.ended_timeline != descriptor.timeline;
    return is_other_broadcast(config_.broadcast_id, commit) &&
           (predecessor == descriptor.segment || has_displaced_stream);
  };
  return (newest.flags.is_end_of_stream || newest.history.ended_timeline >= descriptor.timeline) &&
         tracker_.find_record(is_other_input_after_last) == nullptr;
}

void InputSequencer::feed_pipeline(TimePoint now, bool may_open_segment, bool may_end_stream) {
  if (epoch_ == 0 || (!offset_ && !resume_stream(now))) return;
  while (const InputSegment* segment = buffer_.find_segment(offset_.value())) {
    if (!pipeline_.has_open_segment()) {
      if (!may_open_segment || (segment->media.empty() && !may_end_stream)) return;
      if (!config_.file && !segment->flags.is_end_of_stream &&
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
  tracker_.add_own_commit(commit, location, location.input_run);
  std::erase_if(own_commits_, [&](const Commit& each) {
    return each.descriptor.epoch != epoch_ ||
           commit.descriptor.ingest_time - each.descriptor.ingest_time > config_.max_segment_age;
  });
  own_commits_.push_back(commit);
  if (early_predecessor_ != 0) check_early_takeover(commit);
  const bool is_late =
      std::exchange(is_next_commit_late_, false) || now - location.ingest_time > config_.max_segment_age;
  delivery_monitor_.record_commit(now, commit, location.offer_time, is_late);
  predecessor_ = make_predecessor(now, commit, std::nullopt);
  is_retrying_ = false;
  resume_offset_ = UINT64_MAX;
}

// Whole iterations that a takeover has omitted leave the same bytes as if they were omitted at any later point of the
// loop, so their gap can wait for the loop to show.
void InputSequencer::check_early_takeover(const Commit& commit) {
  const auto is_recent = [&](const StreamTracker::Record& record) {
    const SegmentDescriptor& descriptor = record.commit.descriptor;
    return descriptor.segment <= early_predecessor_ && descriptor.timeline == commit.descriptor.timeline &&
           commit.descriptor.position - descriptor.position <= kUnknownLag.max;
  };
  const auto is_earlier_iteration = [&](const StreamTracker::Record& record) {
    return is_recent(record) && record.is_repeated && record.commit.digest == commit.digest;
  };
  if (tracker_.find_record(is_earlier_iteration) != nullptr) {
    placement_.position_error.add_gap({0s, 0s, kUnknownLag.max});
  } else if (tracker_.find_record(is_recent) != nullptr) {
    return;
  }
  early_predecessor_ = 0;
}

void InputSequencer::withdraw_stale_segments(TimePoint now) {
  const TimePoint min_ingest_time = now - config_.max_segment_age;
  if (pending_locations_.empty() || pending_locations_.begin()->second.ingest_time >= min_ingest_time) return;
  if (config_.file) {
    // A file has no live edge to keep, so its media is offered again under new numbers and deadlines.
    withdraw_all_segments();
    is_retrying_ = is_next_commit_late_ = true;
    return;
  }
  pipeline_.discard_segments_before(min_ingest_time);
  const auto end = pending_locations_.lower_bound(pipeline_.get_first_pending_segment());
  if (end != pending_locations_.begin()) ranges_.record_discard(std::prev(end)->second.end_offset);
  pending_locations_.erase(pending_locations_.begin(), end);
}

bool InputSequencer::has_unfed_input() const {
  if (offset_) return buffer_.find_segment(*offset_) != nullptr;
  // An input that ends within an ended stream has nothing to add.
  return !is_within_missed_stream() && (!predecessor_ || !predecessor_->commit.flags.is_end_of_stream);
}

bool InputSequencer::has_publishable_input(TimePoint now) const {
  return config_.file || std::ranges::any_of(buffer_.get_segments(), [&](const InputSegment& segment) {
           return segment.is_finished() && segment.get_ingest_time() >= get_min_ingest_time(now);
         });
}

bool InputSequencer::can_keep_deadlines(TimePoint now, std::optional<Duration> clock_offset) const {
  const Predecessor newest = make_predecessor(now, *tracker_.get_newest_commit(), clock_offset);
  return newest.ingest_time && *newest.ingest_time + newest.commit.duration >= get_min_ingest_time(now);
}

bool InputSequencer::is_input_short(TimePoint now, std::optional<Duration> clock_offset) const {
  const Commit* commit = tracker_.get_newest_commit();
  if (commit == nullptr || !buffer_.has_ended()) return false;
  const std::optional<Succession> point =
      plan_succession({config_, buffer_, tracker_, now}, make_predecessor(now, *commit, clock_offset));
  return point && point->is_input_short;
}

bool InputSequencer::is_far_behind_stream(TimePoint now) const {
  return !has_resumed() && predecessor_ &&
         detect_very_late_copy({config_, buffer_, tracker_, now}, *predecessor_).value_or(false);
}

bool InputSequencer::has_missed_timeline_start() const {
  const Commit* commit = tracker_.get_newest_commit();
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

void InputSequencer::cut_input_after(const Commit& commit) {
  const StreamTracker::Location* location = tracker_.find_location(commit.descriptor.segment);
  if (location != nullptr && location->end_offset > buffer_.get_begin_offset())
    buffer_.split_segment(location->end_offset, commit.get_end_position() - location->position_offset);
}

bool InputSequencer::resume_stream(TimePoint now) {
  update_locks(now);
  if (is_seeking() || awaits_history(now) || is_file_abandoned(now)) return false;
  // A stream that has ended within a segment of this input lacks the rest of that segment.
  if (const auto* last =
          tracker_.find_record([](const auto& each) { return each.location && each.commit.flags.is_end_of_stream; }))
    cut_input_after(last->commit);
  const std::optional<Succession> point =
      plan_succession({config_, buffer_, tracker_, now, resume_offset_}, predecessor_);
  // Any input waits for its first whole segment, which delays no backlog.
  has_awaited_comparison_ |= !point && buffer_.get_segments().size() > 2;
  if (!point) return false;
  const Commit* commit = predecessor_ ? &predecessor_->commit : nullptr;
  // A timeout of the predecessor's segmenter may have cut where this one's has not.
  if (commit != nullptr) cut_input_after(*commit);
  // The input has ended with nothing to add, and the viewers must still learn of the end.
  if (buffer_.find_segment(point->offset) == nullptr) buffer_.detach_end_marker();

  if (config_.is_input_finite && !config_.file) record_own_input(point->offset);
  const bool continues_timeline = commit != nullptr && point->gap;
  const bool has_previous = continues_timeline || (commit != nullptr && commit->flags.is_end_of_stream);
  const bool is_restart = std::exchange(resume_offset_, point->offset) == point->offset;
  offset_ = succession_offset_ = point->offset;
  if (point->may_be_early) early_predecessor_ = commit->descriptor.segment;
  // A feed that only returns, as a loop may at any iteration, was running before this process.
  is_new_feed_ =
      !continues_timeline || (point->junction == Junction::kBreak && point->is_irregular &&
                              (!commit->flags.has_irregular_timestamps || point->gap->duration > kMaxCopyLag));
  if (point->is_irregular) buffer_.record_timestamp_jump();
  const InputSegment& segment = *buffer_.find_segment(point->offset);
  buffer_.discard_timestamp_jump(segment.position - point->regular_duration, segment.position);
  // A new timeline includes a gap at the very start of the input.
  const Gap gap = point->gap.value_or(point->offset == 0 ? segment.gap.value_or(kNoGap) : kNoGap);
  position_offset_ = (continues_timeline ? commit->get_end_position() : 0s) + gap.duration - segment.position;
  placement_ = {.timeline = continues_timeline ? commit->descriptor.timeline : epoch_,
                .position_error = has_previous ? commit->position_error : PositionError{},
                .junction = point->junction,
                .broadcast_id = continues_timeline ? commit->broadcast_id : config_.broadcast_id,
                .file_fingerprint = config_.file.value_or(InputFile{}).fingerprint,
                .compared_run = point->compared_run};
  placement_.position_error.add_gap(gap);
  is_next_commit_late_ |=
      point->junction != Junction::kBreak && predecessor_ && is_continuation_overdue(now, *predecessor_);
  const bool has_stalled = config_.file && point->input_lag > kMaxInputLag;
  input_lag_ = has_stalled ? 0s : std::clamp<Duration>(point->input_lag, 0s, kMaxInputLag);
  set_backlog_delay(now, *point);
  // Viewers play in order, so they would skip a segment that is due before its predecessor. An empty end marker has
  // the time of its publication, and a file may have been read ahead.
  const bool follows_marker = continues_timeline && commit->media_size == 0;
  const bool is_early = point->input_lag < (config_.file ? 0s : -kMaxInputLag);
  if (predecessor_ && predecessor_->ingest_time && (is_early || follows_marker || is_restart))
    ingest_time_ = std::max(ingest_time_, std::min(*predecessor_->ingest_time, now));
  pipeline_.set_previous_commit(has_previous ? std::optional(*commit) : std::nullopt);
  if (continues_timeline && !is_retrying_) log_succession(*commit, *point);
  return true;
}

void InputSequencer::record_own_input(InputOffset resume_offset) {
  if (tracker_.find_record([](const auto& each) { return each.lock || each.search.has_match(); }) != nullptr) return;
  const auto first = std::ranges::find_if(buffer_.get_segments(), [&](const InputSegment& segment) {
    return segment.flags.starts_with_keyframe && segment.offset >= epoch_start_offset_;
  });
  if (first == buffer_.get_segments().end()) return;
  ranges_.record_stream_start(first->offset);
  if (first->offset < resume_offset) ranges_.record_discard(resume_offset);
}

void InputSequencer::log_succession(const Commit& predecessor, const Succession& point) {
  const Gap& gap = point.gap.value();
  std::string outcome = point.junction == Junction::kBreak
                            ? fmt::format("with {} ms of media missing", gap.duration / 1ms)
                            : "at the next byte";
  if (point.junction != Junction::kSameRun) {
    outcome += gap.max_duration ? fmt::format("; viewers report a gap of {} to {} ms", gap.min_duration / 1ms,
                                              *gap.max_duration / 1ms)
                                : "; viewers report a gap of unknown length";
  }
  output_.emit_event(LogEvent{LogEvent::Level::kInfo, fmt::format("the stream continues after segment {} {}",
                                                                  predecessor.descriptor.segment, outcome)});
  if (!config_.file || config_.is_standby || predecessor.file_fingerprint != 0 || point.junction == Junction::kBreak)
    return;
  output_.emit_event(LogEvent{
      LogEvent::Level::kWarning,
      fmt::format("omitting the first {} of the file's {} bytes, which the unfinished live stream already has; to "
                  "replay the whole file, give it a new --broadcast-id",
                  point.offset, config_.file->size)});
}

// A standby offers its predecessor's open segment again too. Viewers that have heard of it skip it at its deadline.
bool InputSequencer::is_continuation_overdue(TimePoint now, const Predecessor& predecessor) const {
  if (!predecessor.ingest_time) return false;
  const Commit& commit = predecessor.commit;
  if (config_.file) {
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

// Live input is never due later than at this publisher or at its predecessor, unless it has waited for its comparison
// with a commit that no seeder can date.
void InputSequencer::set_backlog_delay(TimePoint now, const Succession& point) {
  const InputSegment& segment = *buffer_.find_segment(point.offset);
  const TimePoint arrival_time = backlog_start_time_ = segment.get_ingest_time();
  const TimePoint wait_start_time = std::exchange(primary_wait_start_time_, kNever);
  const bool is_overdue = arrival_time < get_min_ingest_time(now);
  Duration delay{};
  if (config_.file) {
    // A file has no live edge, so the wait for a primary need not shorten the viewers' time to fetch a segment.
    if (wait_start_time != kNever && !point.gap && segment.is_finished() &&
        arrival_time >= get_min_ingest_time(wait_start_time))
      delay = now - std::max(wait_start_time, segment.finish_time);
  } else if (is_overdue && point.gap && predecessor_ && predecessor_->ingest_time) {
    // An earlier copy of the feed starts from the deadlines of the later one, which the viewers have followed.
    const Duration distance = predecessor_->commit.duration + point.gap->duration;
    const Duration lead = std::min(*predecessor_->ingest_time + distance, now) - arrival_time;
    if (lead > kMaxInputLag) delay = lead;
  } else if (is_overdue && !point.gap && has_awaited_comparison_ && predecessor_ && !predecessor_->ingest_time &&
             !(point.is_irregular && predecessor_->commit.flags.has_irregular_timestamps)) {
    // Restarted seeders have no earlier commits, so the comparison lasts until the input has reached the predecessor's
    // timestamp. A new feed must not lose that media. Without regular timestamps, the stream returns to the live edge.
    delay = now - arrival_time;
  }
  backlog_delay_ = std::clamp<Duration>(delay, 0s, kMaxCopyLag);
}

void InputSequencer::add_segment_gap(const InputSegment& segment) {
  if (segment.offset == succession_offset_) return;
  placement_.position_error.add_gap(segment.gap.value_or(kNoGap));
  placement_.junction = std::max(placement_.junction, segment.junction);
}

void InputSequencer::open_segment(TimePoint now, const InputSegment& segment) {
  add_segment_gap(segment);
  const TimePoint time = remove_input_lag(segment.get_ingest_time());
  // Viewers estimate a duration for an overdue end marker. They need its time only to measure the gap to a new
  // timeline.
  const bool is_late_marker =
      segment.media.empty() && (placement_.junction != Junction::kBreak || placement_.timeline != epoch_);
  const bool is_late_file = config_.file && (time < get_min_ingest_time(now) || tracker_.follows_other_broadcast());
  ingest_time_ = std::max(ingest_time_, is_late_marker || is_late_file ? now : time);
  offer_time_ = now;
  fed_size_ = 0;
  // Another broadcast has none of the input that has passed meanwhile.
  if (placement_.timeline == epoch_ && !config_.is_standby)
    ranges_.record_stream_start(tracker_.follows_other_broadcast() ? 0 : segment.offset);
  placement_.ingest_time = ingest_time_;
  placement_.position = segment.position + position_offset_;
  // The buffer has evicted segments, and with them their gaps.
  if (segment.offset != offset_) {
    placement_.junction = Junction::kBreak;
    placement_.position_error.add_gap({});
  }
  if (config_.file) {
    placement_.file_offset = segment.offset;
  } else {
    placement_.ingest_delay = ingest_time_ - segment.get_ingest_time() + tracker_.get_feed_delay();
  }
  pipeline_.open_segment(placement_);
}

void InputSequencer::finish_segment(TimePoint now, const InputSegment& segment) {
  const TimePoint finish_time = std::min(std::max(remove_input_lag(segment.finish_time), ingest_time_), now);
  // The timestamps of a loop would measure a gap without its whole iterations.
  const bool is_looping = tracker_.is_looping();
  SegmentFlags flags = segment.flags;
  flags.has_irregular_timestamps = !config_.file && (is_looping || buffer_.follows_timestamp_jump(segment));
  flags.is_delay_declared = config_.declared_feed_delay.has_value();
  flags.is_feed_start = segment.offset == 0 && tracker_.has_seen_feed_start() && is_new_feed_;
  pipeline_.finish_segment(finish_time, segment, flags, is_looping ? 0 : segment.end_timestamp,
                           {tracker_.get_flow(), buffer_.find_first_datagram(segment)});
  pending_locations_[pipeline_.get_next_segment() - 1] = {
      {segment.get_end_offset(), position_offset_, ingest_time_}, offer_time_, segment.input_run};
  // The last segment may be empty.
  offset_ = segment.get_end_offset() + (segment.flags.is_end_of_stream ? 1 : 0);
  placement_.junction = Junction::kSameRun;
}

void InputSequencer::skip_segment(const InputSegment& segment) {
  // The stream may have resumed on an open segment, whose keyframe flag was not set yet.
  if (config_.is_input_finite) record_own_input(segment.offset);
  ranges_.record_discard(segment.get_end_offset());
  offset_ = segment.get_end_offset();
  add_segment_gap(segment);
  placement_.junction = Junction::kBreak;
}

Duration InputSequencer::compute_backlog_delay(TimePoint time) const {
  return std::clamp<Duration>(backlog_delay_ - (time - backlog_start_time_) / kInverseBacklogDecay, 0s, backlog_delay_);
}

TimePoint InputSequencer::remove_input_lag(TimePoint time) const {
  return time + compute_backlog_delay(time) -
         std::clamp<Duration>(input_lag_ - (time - epoch_start_time_) / kInverseLagDecay, 0s, input_lag_);
}

}  // namespace braidcast
