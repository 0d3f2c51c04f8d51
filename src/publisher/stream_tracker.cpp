#include "publisher/stream_tracker.h"

#include <algorithm>
#include <utility>

#include "protocol/media_digest.h"

namespace braidcast {
namespace {

using Evidence = FeedLock::Evidence;

// Above the seeders' window at the shortest segment duration, so that a lock outlasts a return after an outage.
constexpr std::size_t kMaxRecordCount = 512;
// A supervisor has replaced a failed publisher within this time.
constexpr Duration kMinReplayDelay = 30s;

}  // namespace

void StreamTracker::add_commit(const Commit& commit) {
  const SegmentDescriptor& added = commit.descriptor;
  const auto [entry, is_new] = records_.try_emplace(added.segment, Record{commit, buffer_.get_end_offset()});
  if (!is_new) return;
  for (auto& [segment, record] : records_) {
    const SegmentDescriptor& other = record.commit.descriptor;
    if (segment == added.segment || record.commit.head_digest != commit.head_digest) continue;
    const bool is_repeated = record.commit.digest == commit.digest && other.timeline == added.timeline &&
                             commit.duration >= kCutTolerance &&
                             abs(other.position - added.position) >= commit.duration;
    for (Record* each : {&record, &entry->second}) {
      each->is_head_repeated = true;
      each->is_repeated |= is_repeated;
    }
  }
  if (records_.size() <= kMaxRecordCount) return;
  // However long another input runs, a file needs its own last commit, and the next one for why its stream stopped.
  const bool keeps_position = config_.is_input_finite && find_record(&Record::is_locked) == &records_.begin()->second;
  records_.erase(std::next(records_.begin(), keeps_position ? 2 : 0));
  clock_offsets_.erase(clock_offsets_.begin(),
                       clock_offsets_.lower_bound(records_.begin()->second.commit.descriptor.epoch));
}

void StreamTracker::add_own_commit(const Commit& commit, const Location& location, InputOffset input_run) {
  add_commit(commit);
  set_clock_offset(commit.descriptor.epoch, config_.clock_offset);
  Record& record = records_.at(commit.descriptor.segment);
  record.lock = FeedLock{Evidence::kProven, {{location.end_offset - commit.get_end_offset(), input_run}}};
  record.location = location;
  seen_commit_ = commit;
  if (config_.is_input_finite) ranges_.add_own_commit(commit, record.lock->get_latest());
}

void StreamTracker::join_stream(SegmentNumber highest_epoch, bool follows_process_start) {
  const Commit* commit = get_newest_commit();
  if (commit != nullptr && !follows_process_start) segment_before_start_ = commit->descriptor.segment;
  // The last stream is that of a named broadcast, even if it has ended.
  const bool is_own_broadcast = commit != nullptr && config_.broadcast_id != 0 && !follows_other_broadcast();
  if (commit != nullptr && (!commit->flags.is_end_of_stream || follows_process_start || is_own_broadcast)) {
    // A file that another input had replaced before the process started plays from its start.
    const SegmentDescriptor& newest = commit->descriptor;
    first_concurrent_segment_ = std::min(first_concurrent_segment_, config_.file ? newest.segment : newest.timeline);
  } else if (highest_epoch > (commit != nullptr ? commit->descriptor.epoch : 0)) {
    first_concurrent_segment_ = std::min(first_concurrent_segment_, highest_epoch);  // It has no commit yet.
  }
}

void StreamTracker::record_input_start(bool has_waited) {
  SegmentNumber segment = 0;
  if (const Commit* commit = get_newest_commit();
      commit != nullptr && (commit->flags.is_end_of_stream || commit->history.ended_timeline != 0))
    segment = commit->flags.is_end_of_stream ? commit->descriptor.segment + 1 : commit->descriptor.timeline;
  first_concurrent_segment_ = has_waited ? std::min(first_concurrent_segment_, segment) : segment;
}

void StreamTracker::clear_locations() {
  for (auto& [segment, record] : records_) record = {record.commit};
}

void StreamTracker::update_locks(TimePoint now) {
  detect_missed_end(now);
  struct RunState {
    const Record* record = nullptr;
    const Record* located_record = nullptr;
  };
  std::map<RunId, RunState> runs;
  std::map<SegmentNumber, PathState> paths;
  for (auto& [segment, record] : records_) {
    const Commit& commit = record.commit;
    const auto clock = clock_offsets_.find(commit.descriptor.epoch);
    record.declared_time =
        TimePoint{commit.descriptor.ingest_time.time_since_epoch() - commit.ingest_delay + get_feed_delay() -
                  (clock != clock_offsets_.end() ? clock->second : config_.clock_offset)};
    RunState& run = runs[commit.run];
    PathState& path = paths[commit.descriptor.epoch];
    const bool is_declared = is_delay_declared(commit);
    const auto get_known_lag = [&] { return is_declared ? path.measured_lag.value_or(0s) : path.measured_lag; };
    if (const std::optional<Duration> lag = measure_lag(record, is_declared ? nullptr : run.record))
      path.measured_lag = lag;
    const std::optional<Duration> step =
        run.record != nullptr ? compute_timestamp_step(run.record->commit, commit.end_timestamp, commit.duration)
                              : std::nullopt;
    record.regular_duration = step && abs(*step) < kCutTolerance ? run.record->regular_duration + commit.duration : 0s;
    // Only a proof is final. The input that follows may still change any other lock.
    if ((!record.location || record.lock.value().evidence != Evidence::kProven) && is_concurrent(commit)) {
      LockContext context{.known_lag = get_known_lag()};
      if (run.record != nullptr) context.previous_offset = run.record->commit.offset;
      record.lock = run.record != nullptr ? run.record->lock : std::nullopt;
      config_.file ? update_file_lock(now, record) : update_live_lock(now, record, context, path);
      if (!record.lock || !record.location || record.location->end_offset != record.get_end_offset())
        record.location = record.lock ? locate_record(record, run.located_record) : std::nullopt;
      if (record.location) {
        record.lock.value().alignments.back().lag = record.location->ingest_time - record.declared_time;
        if (config_.is_input_finite) ranges_.add_match(commit, record.lock.value().get_latest());
      }
    }
    if (record.is_proven() && commit.media_size > 0) path = {record.lock.value().get_latest().lag};
    record.known_lag = path.is_contradicted ? std::nullopt : get_known_lag();
    record.is_lag_measured = record.known_lag && path.measured_lag;
    record.lags = record.known_lag ? kKnownLag : LagRange{path.lags.min, std::max(path.lags.max, kDatingTolerance)};
    run.record = &record;
    if (record.location) run.located_record = &record;
    if (config_.is_input_finite) ranges_.add_commit(commit);
  }
}

std::optional<Duration> StreamTracker::measure_lag(const Record& record, const Record* previous) const {
  const Commit& commit = record.commit;
  if (const std::optional<TimePoint> time = buffer_.find_datagram_time(commit.feed.datagram))
    return *time - record.declared_time;
  // Two feeds that begin with the same segment at the same time are in the same iteration.
  if (commit.flags.is_feed_start && feed_start_time_ && record.search.has_match_at(0) &&
      abs(*feed_start_time_ - record.declared_time) <= kDatingTolerance)
    return *feed_start_time_ - record.declared_time;
  // A successor that continues the run has dated the byte that follows its predecessor's last.
  if (previous == nullptr || !previous->known_lag || previous->commit.descriptor.epoch == commit.descriptor.epoch ||
      previous->commit.get_end_offset() != commit.offset || previous->commit.position_error != commit.position_error ||
      !(clock_offsets_.contains(previous->commit.descriptor.epoch) || previous->commit.feed.has_flow(flow_)))
    return std::nullopt;
  return previous->get_expected_time() + previous->commit.duration - record.declared_time;
}

void StreamTracker::remove_refuted_alignments(Record& record) const {
  if (!record.lock) return;
  const Commit& commit = record.commit;
  std::erase_if(record.lock->alignments, [&](const Alignment& alignment) {
    const InputOffset offset = commit.offset + alignment.displacement;
    return buffer_.has_gap_within(alignment.input_run, offset + commit.media_size) ||
           !record.search.compare_range(buffer_, config_.digest_key, commit, offset).value_or(true);
  });
  if (record.lock->alignments.empty()) record.lock.reset();
}

void StreamTracker::update_live_lock(TimePoint now, Record& record, LockContext context, PathState& path) {
  const Commit& commit = record.commit;
  remove_refuted_alignments(record);
  if ((record.lock && record.lock->evidence == Evidence::kProven) || buffer_.get_segments().empty()) return;
  const Duration expected_lag = context.known_lag.value_or(0s);
  SearchResult result =
      record.search.search_input(buffer_, config_.digest_key, commit, record.declared_time, expected_lag);
  record.is_repeated |= result.matches.size() > 1 && commit.duration >= kCutTolerance && commit.media_size >= kHeadSize;
  const bool is_last_run =
      record.declared_time + result.covered_lags.max >= buffer_.get_segments().back().input_run_start_time;
  // The end of a run of the input cuts off the matches that begin just before it.
  LagRange refuted_lags = result.covered_lags;
  if (!is_last_run || buffer_.has_ended()) refuted_lags.max -= commit.duration;
  // After a gap, the commit's publisher may have added tables.
  if (commit.flags.is_discontinuity && commit.previous_digest == 0) refuted_lags = {};
  context.max_lag = path.lags.max = limit_lag(path.lags.max, {result.matches, refuted_lags});
  // A match after a timestamp jump that the stream has not had is in a later iteration than the stream.
  const auto follows_own_jump = [&](const Alignment& match) {
    const InputOffset offset = std::max(commit.offset + match.displacement, buffer_.get_begin_offset());
    const Duration min_position = buffer_.get_segment_at(offset).position - record.regular_duration + commit.duration;
    return std::ranges::any_of(buffer_.get_segments(), [&](const InputSegment& each) {
      return each.has_timestamp_jump && !each.is_jump_forward && each.offset <= offset && each.position > min_position;
    });
  };
  context.is_looping = is_looping(commit.descriptor.segment) || std::ranges::any_of(result.matches, follows_own_jump);
  // An input that has stopped has no further match. On a loop, it is more likely cut off than a copy that has ended.
  if (is_last_run && !context.is_looping && record.search.has_compared_all(buffer_))
    result.covered_lags.max = now - record.declared_time;
  if (!clock_offsets_.contains(commit.descriptor.epoch) && !buffer_.find_datagram_time(commit.feed.datagram))
    result.covered_lags = {};
  record.lock = update_lock(std::move(record.lock), commit, result, context);

  path.is_contradicted |= refuted_lags.covers_window(expected_lag, kDatingTolerance);
  if (record.lock) {
    const Duration lag = record.lock->get_latest().lag;
    if (record.lock->alignments.size() > 1) path.measured_lag.reset();
    path.is_contradicted &= abs(lag - expected_lag) > kDatingTolerance;
    path.lags = {kUnknownLag.min, std::max(path.lags.max, lag)};
  } else if (result.matches.empty() && refuted_lags.min < kUnknownLag.min && refuted_lags.max > kKnownLag.min) {
    path.lags.min = kKnownLag.min;
  }
}

// The recording of a stopped live stream has the same bytes as a file that continues it. It is no continuation if it
// adds nothing, or if the live feed would long have reached its end.
bool StreamTracker::is_replay(TimePoint now, const Record& record) const {
  const Commit& commit = record.commit;
  if (commit.file_fingerprint != 0 || commit.flags.is_end_of_stream || config_.broadcast_id != 0 ||
      commit.descriptor.segment != segment_before_start_)
    return false;
  const double size_ratio = static_cast<double>(config_.file.value().size) / commit.get_end_offset();
  const double remaining_duration_s = to_seconds(commit.get_end_position()) * (size_ratio - 1);
  return size_ratio <= 1 ||
         to_seconds(now - record.declared_time - commit.duration - kMinReplayDelay) > remaining_duration_s;
}

// The offsets of a file's run are those of the file, so one digest decides. So are those of a live stream's first run,
// if it began with the file's first byte.
void StreamTracker::update_file_lock(TimePoint now, Record& record) {
  const Commit& commit = record.commit;
  if (other_file_runs_.contains(commit.run) ||
      (commit.file_fingerprint == 0 && !record.lock && commit.run != commit.descriptor.timeline))
    return record.lock.reset();
  const std::optional<bool> is_equal = record.search.compare_range(buffer_, config_.digest_key, commit, commit.offset);
  const bool is_identified = commit.file_fingerprint == config_.file.value().fingerprint || ranges_.has_run(commit.run);
  const bool can_compare = commit.media_size > 0 && commit.get_end_offset() <= config_.file->size &&
                           (is_equal.has_value() || !buffer_.has_ended()) && !is_replay(now, record);
  if (is_equal.value_or(true) && (is_identified || can_compare)) {
    record.lock = FeedLock{Evidence::kProven, {Alignment{}}};
  } else {
    record.lock.reset();
    other_file_runs_.insert(commit.run);
    for (auto& [segment, other] : records_) {
      if (other.commit.run == commit.run && !other.location) other.lock.reset();
    }
  }
}

std::optional<StreamTracker::Location> StreamTracker::locate_record(const Record& record,
                                                                    const Record* previous) const {
  const Commit& commit = record.commit;
  const InputOffset end_offset = record.get_end_offset();
  const InputOffset offset = end_offset - commit.media_size;
  if (!record.search.has_match_at(offset) || offset < buffer_.get_begin_offset()) return std::nullopt;
  const InputSegment& first = buffer_.get_segment_at(offset);
  const TimePoint ingest_time = first.find_arrival_time(offset);
  Duration position = first.position;  // Of its first byte in the input.
  if (first.offset != offset) {
    if (previous != nullptr && previous->lock.value().get_latest().displacement == offset - commit.offset)
      return Location{end_offset, previous->location.value().position_offset, ingest_time};
    // The arrival times of an unpaced read place nothing, and the rest of the segment follows at once.
    if (config_.file && !first.is_finished()) return std::nullopt;
    const std::optional<Duration> step = compute_timestamp_step(commit, first.end_timestamp, first.duration);
    if (first.is_finished() && first.get_end_offset() == end_offset) {
      position = first.get_end_position() - commit.duration;
    } else {
      position += step ? -*step - commit.duration : ingest_time - first.get_ingest_time();
    }
  } else if (config_.file && offset != 0 && offset == buffer_.get_begin_offset()) {
    // After a seek to another publisher's cut, the segment's duration includes the media before that cut.
    if (!first.is_finished()) return std::nullopt;
    const std::optional<Duration> step = compute_timestamp_step(commit, first.end_timestamp, first.duration);
    const Duration omitted_duration = step ? -*step - commit.duration : 0s;
    if (omitted_duration >= kCutTolerance && omitted_duration < first.duration) position += omitted_duration;
  }
  return Location{end_offset, commit.descriptor.position - position, ingest_time};
}

void StreamTracker::detect_missed_end(TimePoint now) {
  const Commit* newest = get_newest_commit();
  if (newest == nullptr || *newest == seen_commit_) return;
  const std::optional<Commit> seen = std::exchange(seen_commit_, *newest);
  SegmentNumber timeline = first_concurrent_segment_;  // The first that it has not seen to end.
  if (seen) timeline = seen->descriptor.timeline + (seen->flags.is_end_of_stream ? 1 : 0);
  if (newest->history.ended_timeline >= std::max<SegmentNumber>(timeline, 1) ||
      (newest->flags.is_end_of_stream && seen && newest->run != seen->run && !seen->flags.is_end_of_stream)) {
    missed_timeline_ = find_missed_timeline(now).value_or(timeline);
    missed_end_time_ = now;
  }
}

std::optional<SegmentNumber> StreamTracker::find_missed_timeline(TimePoint now) const {
  return now < missed_end_time_ + kHistoryTimeout ? std::optional(missed_timeline_) : std::nullopt;
}

const StreamTracker::Record* StreamTracker::find_record(const std::function<bool(const Record&)>& predicate) const {
  const auto entry =
      std::find_if(records_.rbegin(), records_.rend(), [&](const auto& each) { return predicate(each.second); });
  return entry == records_.rend() ? nullptr : &entry->second;
}

const StreamTracker::Location* StreamTracker::find_location(SegmentNumber segment) const {
  const auto record = records_.find(segment);
  if (record == records_.end()) return nullptr;
  const std::optional<Location>& location = record->second.location;
  return location && location->end_offset >= buffer_.get_begin_offset() ? &*location : nullptr;
}

const StreamTracker::Record* StreamTracker::find_anchor(SegmentNumber timeline) const {
  const Record* anchor =
      find_record([&](const Record& each) { return each.location && each.commit.descriptor.timeline == timeline; });
  if (anchor == nullptr || find_location(anchor->commit.descriptor.segment) == nullptr) return nullptr;
  // The input has the positions of these commits, but not their bytes.
  Duration compared_duration{};
  for (auto entry = records_.upper_bound(anchor->commit.descriptor.segment);
       entry != records_.end() && compared_duration < kMinDivergedDuration; ++entry) {
    const Commit& commit = entry->second.commit;
    const Duration end_position = commit.get_end_position() - anchor->location.value().position_offset - kCutTolerance;
    const auto has_end = [&](const InputSegment& segment) {
      return !segment.gap && segment.position <= end_position && end_position < segment.get_end_position();
    };
    if (commit.descriptor.timeline == timeline && !entry->second.search.has_match() &&
        std::ranges::any_of(buffer_.get_segments(), has_end))
      compared_duration += commit.duration;
  }
  return compared_duration < kMinDivergedDuration ? anchor : nullptr;
}

std::optional<Duration> StreamTracker::compute_input_lead() const {
  const Commit* commit = get_newest_commit();
  const Record* anchor = commit != nullptr ? find_anchor(commit->descriptor.timeline) : nullptr;
  if (anchor == nullptr) return std::nullopt;
  // The anchor may end within the open segment.
  return std::max(buffer_.get_finished_position() + anchor->location.value().position_offset,
                  anchor->commit.get_end_position()) -
         commit->get_end_position();
}

bool StreamTracker::may_be_earlier_copy() const {
  const Commit* commit = get_newest_commit();
  const InputSegment* first = buffer_.find_timestamped_segment();
  if (commit == nullptr || first == nullptr || has_same_feed()) return false;
  // The first commit that the input can have whole ends up to two segments after its start.
  const std::optional<Duration> step = compute_timestamp_step(*commit, first->end_timestamp, first->duration);
  return step > -2 * commit->duration && step <= kMaxCopyLag;
}

bool StreamTracker::is_concurrent(const Commit& commit) const {
  if (is_other_broadcast(config_.broadcast_id, commit)) return false;
  return commit.descriptor.segment >= first_concurrent_segment_ || (config_.broadcast_id != 0 && !config_.file);
}

bool StreamTracker::follows_other_broadcast() const {
  const Commit* commit = get_newest_commit();
  return commit != nullptr && is_other_broadcast(config_.broadcast_id, *commit);
}

bool StreamTracker::is_looping(SegmentNumber segment) const {
  for (auto entry = std::make_reverse_iterator(records_.upper_bound(segment)); entry != records_.rend(); ++entry) {
    const Record& record = entry->second;
    if (record.is_repeated) return true;
    // A timeout or a takeover gives a loop other cuts, and so other digests.
    if (!record.is_head_repeated && record.commit.flags.starts_with_keyframe && record.commit.media_size >= kHeadSize)
      break;
  }
  return false;
}

}  // namespace braidcast
