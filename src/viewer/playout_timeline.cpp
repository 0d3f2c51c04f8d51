#include "viewer/playout_timeline.h"

#include <algorithm>
#include <utility>

#include "protocol/media_digest.h"

namespace braidcast {
namespace {

// Four times the seeders' window. After a longer separation, the reports of its entries cover the earlier ones too.
constexpr Duration kMaxAddedDuration = 128s;
// A successor publishes up to two segments again. Earlier media under a higher number is from a split network.
constexpr Duration kMaxRepeatedDuration = 4s;

bool continues_after_end(const SegmentDescriptor& descriptor, const StreamEnd& end) {
  return descriptor.timeline == end.timeline && descriptor.segment > end.last_segment &&
         descriptor.position > end.position - kMaxRepeatedDuration;
}

}  // namespace

bool TimelineEntry::add_part(const PartPointer& part) {
  const std::size_t index = part->get_manifest().header.part_index;
  if (parts.size() <= index) parts.resize(index + 1);
  if (parts[index]) return false;
  parts[index] = part;
  return true;
}

bool TimelineEntry::is_complete() const {
  MediaDigest digest = 0;
  for (const PartPointer& part : parts) {
    if (!part) return false;
    digest = append_part_digest(digest, part->get_manifest().digest);
  }
  return commit && !parts.empty() && digest == commit->digest;
}

TimelineEntry* PlayoutTimeline::find_entry(SegmentNumber segment) {
  const auto entry = std::ranges::find(entries_, segment, &TimelineEntry::segment);
  return entry == entries_.end() ? nullptr : &*entry;
}

bool PlayoutTimeline::add_descriptor(TimePoint now, const SegmentDescriptor& descriptor) {
  std::erase_if(ends_, [&](const auto& item) { return continues_after_end(descriptor, item.second); });
  const bool is_newest = descriptor.segment > newest_.segment;
  if (is_newest) {
    const SegmentNumber predecessor = descriptor.previous_epoch_last_segment;
    if (predecessor - newest_.segment < kMaxEpochGap) add_entries(now, newest_.epoch, predecessor);
    if (descriptor.timeline != newest_.timeline) previous_timeline_ = newest_.timeline;
    newest_ = descriptor;
    newest_ingest_duration_.reset();
  }
  if (const TimelineEntry* entry = find_entry(descriptor.segment); entry != nullptr && entry->descriptor) return false;
  add_entries(now, descriptor.epoch, descriptor.segment);
  TimelineEntry* entry = find_entry(descriptor.segment);
  if (entry != nullptr) entry->descriptor = descriptor;
  return is_newest || entry != nullptr;
}

void PlayoutTimeline::add_commit(TimePoint now, const Commit& commit) {
  add_descriptor(now, commit.descriptor);
  if (commit.descriptor == newest_) newest_ingest_duration_ = commit.ingest_duration;
  if (commit.descriptor.segment > newest_commit_.descriptor.segment)
    add_missed_end(std::exchange(newest_commit_, commit), commit);
  if (const StreamHistory& history = commit.history; history.ended_timeline != 0)
    add_end({history.ended_timeline, history.ended_position, commit.descriptor.timeline - 1});
  if (commit.flags.is_end_of_stream)
    add_end({commit.descriptor.timeline, commit.get_end_position(), commit.descriptor.segment});
  if (TimelineEntry* entry = find_entry(commit.descriptor.segment)) entry->commit = commit;
}

void PlayoutTimeline::start_timeline(TimePoint now, SegmentNumber first_segment) {
  first_segment_ = min_segment_ = first_segment;
  add_descriptor(now, newest_);
  for (const Commit& commit : fetcher_.get_recent_commits()) add_commit(now, commit);
  while (!ends_.empty() && get_next_end()->last_segment < first_segment) remove_next_end();
}

void PlayoutTimeline::start_in_previous_epoch(TimePoint now, SegmentNumber epoch, Duration clock_offset,
                                              SegmentNumber segment_count) {
  const SegmentNumber last_segment = newest_.previous_epoch_last_segment;
  start_timeline(now, last_segment - std::min(segment_count - 1, last_segment - epoch));
  add_entries(now, epoch, last_segment);
  for (TimelineEntry& entry : entries_) {
    if (entry.epoch == epoch) entry.clock_offset = clock_offset;
  }
}

// The streams between `previous` and the one that `next` names as ended count as one.
void PlayoutTimeline::add_missed_end(const Commit& previous, const Commit& next) {
  const StreamHistory& history = next.history;
  const std::optional<Duration> duration = measure_ended_streams(previous, next);
  if (!duration || previous.descriptor.segment == 0 || history.ended_timeline == previous.descriptor.timeline) return;
  const Duration position = *duration - history.ended_position;
  const SegmentNumber last_segment = history.ended_timeline - 1;
  if (!previous.flags.is_end_of_stream) {
    add_end({previous.descriptor.timeline, position, last_segment});
  } else if (position > previous.get_end_position()) {
    // The start of an announced stream may have been reported.
    const bool is_announced = previous_timeline_ > previous.descriptor.timeline && previous_timeline_ <= last_segment;
    add_end({is_announced ? previous_timeline_ : last_segment, position - previous.get_end_position(), last_segment});
  }
}

void PlayoutTimeline::add_end(const StreamEnd& end) {
  const auto is_continuation = [&](const TimelineEntry& entry) {
    return entry.descriptor && continues_after_end(*entry.descriptor, end);
  };
  if (std::pair(end.timeline, end.position) <= std::pair(removed_end_.timeline, removed_end_.position) ||
      continues_after_end(newest_, end) || std::ranges::any_of(entries_, is_continuation))
    return;
  StreamEnd& known_end = ends_.try_emplace(end.timeline, end).first->second;
  if (end.position > known_end.position) known_end = end;
}

std::span<const TimelineEntry> PlayoutTimeline::get_stream_entries() const {
  if (ends_.empty()) return entries_;
  return {entries_.begin(),
          std::ranges::upper_bound(entries_, get_next_end()->last_segment, {}, &TimelineEntry::segment)};
}

void PlayoutTimeline::remove_next_end() {
  removed_end_ = ends_.extract(ends_.begin()).mapped();
  min_segment_ = std::max(min_segment_, removed_end_.last_segment + 1);
}

void PlayoutTimeline::add_entries(TimePoint now, SegmentNumber epoch, SegmentNumber last_segment) {
  if (!has_started()) return;
  const SegmentNumber max_count = kMaxAddedDuration / newest_.target_duration;
  const SegmentNumber oldest_segment = last_segment - std::min(last_segment, max_count - 1);
  for (SegmentNumber segment = std::max({epoch, min_segment_, oldest_segment}); segment <= last_segment; ++segment) {
    TimelineEntry& entry = insert_entry(segment, epoch);
    entry.learn_time = std::min(entry.learn_time, now);
  }
}

TimelineEntry& PlayoutTimeline::insert_entry(SegmentNumber segment, SegmentNumber epoch) {
  const auto entry = std::ranges::lower_bound(entries_, segment, {}, &TimelineEntry::segment);
  if (entry != entries_.end() && entry->segment == segment) return *entry;
  return *entries_.insert(entry, {.segment = segment, .epoch = epoch});
}

void PlayoutTimeline::update_entries(TimePoint now) {
  std::erase_if(entries_, [&](const TimelineEntry& entry) {
    const bool is_obsolete = entry.learn_time == kNever && entry.segment < newest_.segment;
    if (is_obsolete) fetcher_.discard_segment(now, entry.segment);
    return is_obsolete;
  });
  insert_entry(newest_.segment + 1, newest_.epoch);
  mark_replaced_entries();
  update_times(now);
}

void PlayoutTimeline::update_times(TimePoint now) {
  const Duration segment_duration = fetcher_.get_state().subscription.profile.get_segment_duration();
  std::optional<Duration> offset;
  SegmentNumber offset_epoch = 0;
  TimePoint next_ingest_time = now;
  for (auto entry = entries_.rbegin(); entry != entries_.rend(); ++entry) {
    if (entry->epoch != offset_epoch) offset = fetcher_.get_clock_offset(now, offset_epoch = entry->epoch);
    if (offset) entry->clock_offset = offset;
    entry->is_timed = entry->descriptor && entry->clock_offset;
    if (entry->is_timed) {
      entry->local_ingest_time =
          TimePoint{entry->descriptor.value().ingest_time.time_since_epoch() - entry->clock_offset.value()};
    } else if (entry->segment > newest_.segment) {
      // While the encoder stalls, the prediction follows the present.
      entry->local_ingest_time = std::max(predict_next_ingest_time(now).value_or(now),
                                          now - std::min(2 * segment_duration, schedule_.get_live_delay() * 3 / 4));
    } else if (entry->segment == newest_.segment) {
      entry->local_ingest_time = now - segment_duration;
    } else {
      entry->local_ingest_time = next_ingest_time - segment_duration;
    }
    next_ingest_time = entry->local_ingest_time;
  }
  // The rest of a segment that a lost feed has cut short begins much later than its successor suggests.
  for (auto entry = entries_.begin() + 1; entry < entries_.end(); ++entry) {
    const TimelineEntry& previous = entry[-1];
    if (entry->descriptor || entry->learn_time == kNever || !previous.commit || !previous.is_timed ||
        previous.is_replaced)
      continue;
    entry->local_ingest_time =
        std::max(entry->local_ingest_time, previous.local_ingest_time + previous.commit->duration);
  }
}

void PlayoutTimeline::mark_replaced_entries() {
  Duration min_later_position = Duration::max();
  for (auto entry = entries_.rbegin(); entry != entries_.rend(); ++entry) {
    const std::optional<SegmentDescriptor>& descriptor = entry->descriptor;
    const bool is_comparable = descriptor && descriptor->timeline == newest_.timeline;
    entry->is_replaced =
        !entry->commit && entry->epoch != newest_.epoch && entry->segment > newest_.previous_epoch_last_segment;
    if (!is_comparable) continue;
    entry->is_replaced |= entry->commit ? entry->commit->get_end_position() > min_later_position
                                        : descriptor->position >= min_later_position;
    min_later_position = std::min(min_later_position, descriptor->position);
  }
}

std::optional<TimePoint> PlayoutTimeline::predict_next_ingest_time(TimePoint now) const {
  const std::optional<Duration> offset = fetcher_.get_clock_offset(now, newest_.epoch);
  if (!offset) return std::nullopt;
  const Duration duration =
      newest_ingest_duration_.value_or(fetcher_.get_state().subscription.profile.get_segment_duration());
  return TimePoint{newest_.ingest_time.time_since_epoch() + duration - *offset};
}

void PlayoutTimeline::remove_first_entry(TimePoint now) {
  min_segment_ = entries_.front().segment + 1;
  fetcher_.remove_segment(now, entries_.front().segment);
  entries_.erase(entries_.begin());
}

}  // namespace braidcast
