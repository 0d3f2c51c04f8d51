#include "publisher/stream_tracker.h"

#include <algorithm>
#include <utility>

#include "protocol/media_digest.h"

namespace braidcast {
namespace {

using Evidence = FeedLock::Evidence;

// Above the seeders' window at the shortest segment duration, so that a lock outlasts a return after an outage.
constexpr std::size_t kMaxRecordCount = 512;
// Less different media may be an undetected loss on either path.
constexpr Duration kMinDivergedDuration = 1500ms;
// The mirror has fetched the commits of the window within this time, and the seeders have sent their final commits.
constexpr Duration kHistoryTimeout = 1s;
// A timeout or a takeover gives a loop other cuts for up to this long.
constexpr Duration kMaxRepeatAge = 3s;

}  // namespace

void StreamTracker::add_commit(const Commit& commit) {
  const SegmentDescriptor& added = commit.descriptor;
  const auto [entry, is_new] = records_.try_emplace(added.segment, Record{commit, buffer_.get_end_offset()});
  if (!is_new) return;
  for (auto& [segment, record] : records_) {
    const SegmentDescriptor& other = record.commit.descriptor;
    const Duration distance = abs(other.position - added.position);
    if (record.commit.digest != commit.digest || other.timeline != added.timeline || commit.duration < kCutTolerance ||
        distance < commit.duration)
      continue;
    for (Record* each : {&record, &entry->second})
      each->loop_period = std::min(each->loop_period.value_or(distance), distance);
  }
  if (records_.size() <= kMaxRecordCount) return;
  records_.erase(records_.begin());
  clock_offsets_.erase(clock_offsets_.begin(),
                       clock_offsets_.lower_bound(records_.begin()->second.commit.descriptor.epoch));
}

void StreamTracker::add_own_commit(const Commit& commit, const Location& location, InputOffset input_run) {
  add_commit(commit);
  set_clock_offset(commit.descriptor.epoch, config_.clock_offset);
  Record& record = records_.at(commit.descriptor.segment);
  record.lock = FeedLock{commit.run, Evidence::kProven, location.end_offset - commit.get_end_offset(), input_run};
  record.location = location;
  seen_commit_ = commit;
  if (config_.is_input_finite) ranges_.add_own_commit(commit, *record.lock);
}

void StreamTracker::join_stream(SegmentNumber highest_epoch, bool follows_process_start) {
  const Commit* commit = get_newest_commit();
  if (commit != nullptr && (!commit->flags.is_end_of_stream || follows_process_start)) {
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
    std::optional<FeedLock> lock;
    const Record* located_record = nullptr;
  };
  std::map<RunId, RunState> runs;
  const Record* previous = nullptr;
  const Record* last_repeat = nullptr;
  const std::optional<Duration> min_period = find_min_loop_period();
  TimePoint loop_input_time = kDistantPast;  // When this input last had a segment of a loop.
  SegmentNumber measured_epoch = 0;
  Duration measured_lag{};  // Of the last proven match, which replaces the declared delays within its epoch.
  for (auto& [segment, record] : records_) {
    const Commit& commit = record.commit;
    const auto clock = clock_offsets_.find(commit.descriptor.epoch);
    const TimePoint declared_time{commit.descriptor.ingest_time.time_since_epoch() - commit.ingest_delay + feed_delay_ -
                                  (clock != clock_offsets_.end() ? clock->second : config_.clock_offset)};
    record.expected_time = declared_time + (commit.descriptor.epoch == measured_epoch ? measured_lag : 0s);
    if (record.loop_period && min_period) last_repeat = &record;
    // The rest of an iteration has yet to recur.
    const bool follows_loop =
        last_repeat != nullptr && abs(commit.descriptor.position - last_repeat->commit.descriptor.position) <=
                                      std::clamp(min_period.value(), kMaxRepeatAge, kMaxCopyLag);
    if (follows_loop && ends_loop(record)) last_repeat = nullptr;
    const std::optional<Duration> loop_period = follows_loop && last_repeat != nullptr ? min_period : std::nullopt;
    RunState& run = runs[commit.run];
    // Only a proof is final. The input that follows may still change any other lock.
    if (!record.is_proven() && is_concurrent(commit)) {
      const std::optional<Location> old_location = std::exchange(record.location, std::nullopt);
      record.lock = run.lock;
      // A wrong delay outlasts the run.
      if (!run.lock && previous != nullptr && previous->lock && !previous->is_locked())
        record.lock = FeedLock{.run = commit.run, .evidence = Evidence::kAmbiguous, .lag = previous->lock->lag};
      config_.file ? update_file_lock(record) : update_live_lock(now, record, loop_period);
      // Only the stream has left the loop, so this input is whole iterations behind.
      if (!record.lock && follows_loop && !loop_period && loop_input_time > record.expected_time + kDatingTolerance)
        record.lock = FeedLock{.run = commit.run, .evidence = Evidence::kAmbiguous, .lag = min_period.value()};
      if (record.is_locked() && old_location && old_location->end_offset == record.get_end_offset()) {
        record.location = old_location;
      } else if (record.is_locked()) {
        record.location = locate_record(record, run.located_record);
      }
      if (record.is_proven()) record.lock.value().lag = record.location.value().ingest_time - declared_time;
      if (record.location && config_.is_input_finite) ranges_.add_match(commit, record.lock.value());
    }
    run.lock = record.lock;
    previous = &record;
    if (record.loop_period && record.search.has_match())
      loop_input_time = std::max(loop_input_time, record.search.get_last_match().second + commit.duration);
    if (record.location) run.located_record = &record;
    if (record.is_proven() && commit.media_size > 0) {
      measured_epoch = commit.descriptor.epoch;
      measured_lag = record.lock.value().lag;
    }
    if (config_.is_input_finite) ranges_.add_commit(commit);
  }
}

void StreamTracker::update_live_lock(TimePoint now, Record& record, std::optional<Duration> loop_period) {
  const Commit& commit = record.commit;
  const bool has_gap =
      record.is_locked() && buffer_.has_gap_within(record.lock.value().input_run, record.get_end_offset());
  const bool has_other_bytes =
      record.is_locked() && !has_gap &&
      !record.search.compare_range(buffer_, config_.digest_key, commit, record.get_end_offset() - commit.media_size)
           .value_or(true);
  SearchResult result;
  // On a loop, an input that has stopped is more likely cut off than an earlier copy that has ended.
  const TimePoint silence_end_time = loop_period ? kDistantPast : now;
  const bool is_contradicted = has_gap || has_other_bytes;
  if (is_contradicted || !record.lock || record.lock->evidence != Evidence::kProven)
    result = record.search.search_input(buffer_, config_.digest_key, commit, record.expected_time, silence_end_time);
  result.contradicts_lock = is_contradicted;
  if (!clock_offsets_.contains(commit.descriptor.epoch)) result.min_lag = result.max_lag = 0s;
  // The input shows a loop's period even if the commits of some iterations are missing.
  if (const auto& matches = result.matches; matches.size() > 1 && commit.duration >= kCutTolerance) {
    const Duration period = matches.back().lag - matches[matches.size() - 2].lag;
    if (period >= kDatingTolerance && period < record.loop_period.value_or(Duration::max()) - kDatingTolerance)
      loop_period = record.loop_period = period;
  }
  const std::optional<FeedLock> lock = update_lock(record.lock, commit, result);
  record.lock = loop_period ? restrict_lock_to_loop(lock, record.lock, commit, result, *loop_period) : lock;
  // Only one of the two feeds has left the loop, so they are whole iterations apart.
  if (!record.lock && loop_period && has_other_bytes)
    record.lock = FeedLock{.run = commit.run, .evidence = Evidence::kAmbiguous, .lag = *loop_period};
}

// The offsets of a file's run are those of the file, so one digest decides.
void StreamTracker::update_file_lock(Record& record) {
  const Commit& commit = record.commit;
  if (other_file_runs_.contains(commit.run) || (commit.file_fingerprint == 0 && !record.lock))
    return record.lock.reset();
  const std::optional<bool> is_equal = record.search.compare_range(buffer_, config_.digest_key, commit, commit.offset);
  const bool is_identified = commit.file_fingerprint == config_.file.value().fingerprint || ranges_.has_run(commit.run);
  const bool can_compare = commit.media_size > 0 && commit.get_end_offset() <= config_.file->size &&
                           (is_equal.has_value() || !buffer_.has_ended());
  if (is_equal.value_or(true) && (is_identified || can_compare)) {
    record.lock = FeedLock{commit.run};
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
    if (previous != nullptr && previous->lock->displacement == record.lock->displacement)
      return Location{end_offset, previous->location.value().position_offset, ingest_time};
    const std::optional<Duration> step = compute_timestamp_step(commit, first.end_timestamp, first.duration);
    if (first.is_finished() && first.get_end_offset() == end_offset) {
      position = first.get_end_position() - commit.duration;
    } else {
      position += step ? -*step - commit.duration : ingest_time - first.get_ingest_time();
    }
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
  if (config_.broadcast_id != 0 && commit.broadcast_id != config_.broadcast_id) return false;
  return commit.descriptor.segment >= first_concurrent_segment_ || config_.broadcast_id != 0;
}

std::optional<Duration> StreamTracker::find_loop_period() const {
  Duration duration{};
  for (auto entry = records_.rbegin(); entry != records_.rend() && duration <= kMaxRepeatAge; ++entry) {
    if (entry->second.loop_period) return find_min_loop_period();
    if (ends_loop(entry->second)) break;
    duration += entry->second.commit.duration;
  }
  return std::nullopt;
}

std::optional<Duration> StreamTracker::find_min_loop_period() const {
  std::optional<Duration> period;
  for (const auto& [segment, record] : records_) {
    if (record.loop_period) period = std::min(*record.loop_period, period.value_or(Duration::max()));
  }
  return period;
}

bool StreamTracker::ends_loop(const Record& record) const {
  const auto has_same_head = [&](const Record& each) {
    return &each != &record && each.commit.head_digest == record.commit.head_digest;
  };
  return !record.loop_period && record.commit.flags.starts_with_keyframe && record.commit.media_size >= kHeadSize &&
         find_record(has_same_head) == nullptr;
}

}  // namespace braidcast
