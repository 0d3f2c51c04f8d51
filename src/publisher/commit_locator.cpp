#include "publisher/commit_locator.h"

#include <algorithm>

#include "protocol/media_digest.h"

namespace braidcast {
namespace {

constexpr std::size_t kMaxRecordCount = 128;
// Each costs a hash of twice the buffer if the feeds differ.
constexpr std::size_t kRangeSearchCount = 3;
// One different segment may be an undetected loss on either path.
constexpr int kDivergedSegmentCount = 2;
constexpr std::size_t kTransportPacketSize = 188;
constexpr std::uint8_t kUnitStartFlag = 0x40;  // In a transport packet's second byte.
// Half the duration of a segment without a frame.
constexpr Duration kMaxCutError = 500us;
// An input that begins at a segment's first frame may still lack the tables before it.
constexpr std::int64_t kMaxTableSize = 8 * kTransportPacketSize;

bool is_expected_offset(Duration position_offset, std::optional<Duration> expected_offset) {
  return abs(position_offset - expected_offset.value_or(position_offset)) < CommitLocator::kMaxOffsetError;
}

bool has_same_offset(const CommitLocator::Record& first, const CommitLocator::Record& second) {
  return first.location && second.location && first.commit.descriptor.timeline == second.commit.descriptor.timeline &&
         is_expected_offset(first.location->position_offset, second.location->position_offset);
}

// The arrival time of the first buffered byte at or after `offset`, or kNever.
TimePoint find_arrival_time(const InputBuffer& buffer, InputOffset offset) {
  for (const InputSegment& segment : buffer.get_segments()) {
    const auto arrival = std::ranges::upper_bound(segment.arrivals, offset, {}, &InputSegment::Arrival::end_offset);
    if (arrival != segment.arrivals.end()) return arrival->time;
  }
  return kNever;
}

}  // namespace

void CommitLocator::add_commit(const Commit& commit, std::optional<Location> location) {
  records_.try_emplace(commit.descriptor.segment, Record{commit, location, buffer_.get_end_offset()});
  if (location) first_matched_segment_.reset();
  if (records_.size() > kMaxRecordCount) records_.erase(records_.begin());
}

void CommitLocator::confirm_newest_commit(SegmentNumber highest_epoch, bool follows_process_start) {
  const Commit* commit = get_newest_commit();
  if (commit != nullptr && (!commit->flags.is_end_of_stream || follows_process_start)) {
    joined_timeline_ = std::min(joined_timeline_, commit->descriptor.timeline);
  } else if (highest_epoch > (commit != nullptr ? commit->descriptor.epoch : 0)) {
    joined_timeline_ = std::min(joined_timeline_, highest_epoch);  // Its first commit is yet to come.
  }
}

void CommitLocator::clear_locations() {
  digests_.clear();
  first_matched_segment_.reset();
  for (auto& [segment, record] : records_)
    record = {.commit = record.commit, .input_size = std::min<InputOffset>(record.input_size, 1)};
}

void CommitLocator::locate_commits() {
  search_commits();
  if (select_closest_iteration()) search_commits();
}

void CommitLocator::search_commits() {
  digests_.erase(digests_.begin(), digests_.lower_bound({buffer_.get_begin_offset(), 0}));
  std::size_t remaining_count = records_.size();
  const Commit* previous = nullptr;
  for (auto& [segment, record] : records_) {
    const Commit& commit = record.commit;
    const bool is_recent = remaining_count-- <= kRangeSearchCount;
    const bool is_contiguous = previous != nullptr && commit.continues_segment(*previous);
    const Location* previous_location = is_contiguous ? find_location(previous->descriptor.segment) : nullptr;
    previous = &commit;
    const bool is_ignored = segment < first_searched_segment_ && commit.descriptor.timeline != missed_timeline_;
    if (record.location || commit.media_size == 0 || is_ignored) continue;
    const InputSegment* next =
        previous_location != nullptr ? buffer_.find_segment(previous_location->end_offset) : nullptr;
    if (next != nullptr && match_from_cut(record, *next)) continue;
    if (commit.duration < kMinFrameDuration) {
      search_exact_position(record);
      continue;
    }
    search_buffer(record, is_recent);
    const auto shares_offset = [&match = record](const auto& each) { return has_same_offset(each.second, match); };
    if (record.location && !required_offset_ &&
        (std::ranges::count_if(records_, shares_offset) == 1 || follows_understated_gap(record))) {
      first_matched_segment_ = segment;
    }
  }
}

// The timestamps of a looped feed measure an outage without its whole iterations.
bool CommitLocator::follows_understated_gap(const Record& record) const {
  const Location& location = record.location.value();
  const auto previous =
      std::find_if(std::make_reverse_iterator(records_.find(record.commit.descriptor.segment)), records_.rend(),
                   [&](const auto& each) { return has_same_offset(each.second, record); });
  if (previous == records_.rend()) return false;
  const Location& previous_location = previous->second.location.value();
  const Duration media_duration = record.commit.descriptor.position - previous->second.commit.descriptor.position;
  return location.ingest_time - previous_location.ingest_time > media_duration + kMaxOffsetError &&
         std::ranges::any_of(buffer_.get_segments(), [&](const InputSegment& segment) {
           return segment.gap > 0s && segment.offset >= previous_location.end_offset &&
                  segment.offset < location.end_offset;
         });
}

// The first match in a looped feed is with the oldest known iteration. The commit with the same bytes whose publication
// was closest to their arrival replaces it. Later matches are no evidence, because the input may have stalled.
bool CommitLocator::select_closest_iteration() {
  if (required_offset_ || !first_matched_segment_ || find_location(*first_matched_segment_) == nullptr) return false;
  const Record first = records_.at(*first_matched_segment_);
  const SegmentDescriptor& descriptor = first.commit.descriptor;
  Location location = first.location.value();
  const bool follows_gap = follows_understated_gap(first);
  // Both inputs have begun at the same byte.
  if (!follows_gap && abs(location.position_offset - first.commit.history.input_origin) < kMinFrameDuration)
    return false;

  // A commit became known before the next byte of the input arrived.
  const auto newest = std::find_if(records_.rbegin(), records_.rend(), [&](const auto& each) {
    return each.second.commit.descriptor.timeline == descriptor.timeline &&
           each.second.input_size < buffer_.get_end_offset();
  });
  if (newest == records_.rend() || newest->second.input_size + first.commit.media_size < location.end_offset)
    return false;
  const Duration live_position = newest->second.commit.get_end_position() -
                                 (find_arrival_time(buffer_, newest->second.input_size) - location.ingest_time);
  Duration min_distance = abs(descriptor.position - live_position);
  // The stream may have stopped before the commit of the closest iteration.
  if (newest->second.input_size < location.end_offset) min_distance = std::min(min_distance, kMaxOffsetError);
  Record* closest = nullptr;
  for (auto& [segment, record] : records_) {
    const SegmentDescriptor& other = record.commit.descriptor;
    if (record.commit.digest == first.commit.digest && other.timeline == descriptor.timeline &&
        other.position >= first.commit.get_end_position() && abs(other.position - live_position) < min_distance) {
      min_distance = abs(other.position - live_position);
      closest = &record;
    }
  }
  if (closest == nullptr) {
    // No further commit can be closer, and a pause of the process would falsify live_position.
    if (newest->second.commit.descriptor.position >
        live_position + abs(descriptor.position - live_position) + kMaxOffsetError)
      first_matched_segment_.reset();
    return false;
  }

  for (auto& [segment, record] : records_) {
    if (follows_gap && segment < descriptor.segment) continue;
    if (has_same_offset(record, first)) record = {.commit = record.commit, .input_size = record.input_size};
  }
  location.position_offset += closest->commit.descriptor.position - descriptor.position;
  closest->location = location;
  first_matched_segment_ = closest->commit.descriptor.segment;
  return true;
}

// A segment without a frame may have only tables and filler, which recur at other positions.
void CommitLocator::search_exact_position(Record& record) {
  const Record* anchor = find_anchor(record.commit.descriptor.timeline);
  if (anchor == nullptr) return;
  const Duration position = record.commit.descriptor.position - anchor->location.value().position_offset;
  const auto segment = std::ranges::find_if(
      buffer_.get_segments(), [&](const InputSegment& each) { return abs(each.position - position) < kMaxCutError; });
  if (segment != buffer_.get_segments().end()) match_from_cut(record, *segment);
}

void CommitLocator::search_buffer(Record& record, bool is_recent) {
  const Commit& commit = record.commit;
  const Record* anchor = find_anchor(commit.descriptor.timeline);
  const std::optional<Duration> expected_offset =
      anchor != nullptr ? anchor->location.value().position_offset : required_offset_;
  const bool is_covered = find_timestamp_offset(commit, {}).has_value();
  const auto search_at_offset = [&](std::optional<Duration> position_offset) {
    search_whole_segments(record, position_offset);
    if (!record.location && (is_recent || is_covered)) search_ranges(record, position_offset);
    if (!record.location && is_covered && !record.is_different) search_unit_starts(record, position_offset);
  };
  search_at_offset(expected_offset);
  if (expected_offset && !record.location) {
    // A looped feed repeats its bytes, so another offset counts only after the expected one has failed.
    const Duration end_position = commit.get_end_position() - *expected_offset;
    if (end_position > buffer_.get_finished_position() + kMinFrameDuration) return;
    if (!required_offset_ && anchor != nullptr && commit.descriptor.segment > anchor->commit.descriptor.segment) {
      search_at_offset({});
      // The input has lost this segment, and has its bytes in an earlier iteration.
      if (precedes_continued_anchor(record, *anchor)) return record.location.reset();
    }
  }
  record.is_different |= is_covered;
}

bool CommitLocator::precedes_continued_anchor(const Record& record, const Record& anchor) const {
  return record.location && record.location->end_offset <= anchor.location.value().end_offset &&
         record.commit.descriptor.position >= anchor.commit.get_end_position() &&
         std::all_of(records_.upper_bound(anchor.commit.descriptor.segment),
                     records_.upper_bound(record.commit.descriptor.segment),
                     [](const auto& each) { return each.second.commit.previous_digest != 0; });
}

// The newest match counts, because a looped feed repeats its bytes.
void CommitLocator::search_whole_segments(Record& record, std::optional<Duration> expected_offset) {
  for (const InputSegment& segment : buffer_.get_segments()) {
    const Duration position_offset = record.commit.descriptor.position - segment.position;
    if (!segment.is_finished() || segment.media.size() != record.commit.media_size ||
        !is_expected_offset(position_offset, expected_offset)) {
      continue;
    }
    const auto [digest, is_new] = digests_.try_emplace({segment.offset, segment.media.size()});
    if (is_new) digest->second = compute_segment_digest(digest_key_, segment.media);
    if (digest->second == record.commit.digest)
      record.location = {segment.get_end_offset(), position_offset, segment.get_ingest_time()};
  }
}

// A timeout of either segmenter moves one end of a segment, and the other is still a common cut.
void CommitLocator::search_ranges(Record& record, std::optional<Duration> expected_offset) {
  const Commit& commit = record.commit;
  for (const InputSegment& segment : buffer_.get_segments()) {
    if (is_expected_offset(commit.descriptor.position - segment.position, expected_offset) &&
        match_from_cut(record, segment)) {
      return;
    }
    const Duration position_offset = commit.get_end_position() - segment.get_end_position();
    const InputOffset end_offset = segment.get_end_offset();
    if (segment.is_finished() && end_offset >= buffer_.get_begin_offset() + commit.media_size &&
        is_expected_offset(position_offset, expected_offset) && compare_range(record, end_offset - commit.media_size)) {
      record.location = {end_offset, position_offset, segment.get_ingest_time() + segment.duration - commit.duration};
      return;
    }
  }
}

// Until its first keyframes, a new input shares no cut with the stream. Any cut precedes a table or a PES packet, and
// few pairs of those lie exactly one segment apart.
void CommitLocator::search_unit_starts(Record& record, std::optional<Duration> expected_offset) {
  const Commit& commit = record.commit;
  const std::optional<Duration> position_offset = find_timestamp_offset(commit, expected_offset);
  if (!position_offset) return;
  const Duration position = commit.descriptor.position - *position_offset;
  std::vector<InputOffset> offsets;
  TimePoint ingest_time = kNever;
  for (const InputSegment& segment : buffer_.get_segments()) {
    if (segment.get_end_position() < position || segment.position > position + commit.duration) continue;
    ingest_time = std::min(ingest_time, segment.get_ingest_time() + position - segment.position);
    for (std::size_t index = 0; index + 1 < segment.media.size(); index += kTransportPacketSize) {
      if ((segment.media[index + 1] & kUnitStartFlag) != 0) offsets.push_back(segment.offset + index);
    }
  }
  for (const InputOffset offset : offsets) {
    const InputOffset end_offset = offset + commit.media_size;
    if (!std::ranges::binary_search(offsets, end_offset) || !compare_range(record, offset)) continue;
    record.location = {end_offset, *position_offset, ingest_time};
    return buffer_.split_segment(end_offset, position + commit.duration);
  }
}

bool CommitLocator::match_from_cut(Record& record, const InputSegment& segment) {
  const Commit& commit = record.commit;
  const InputOffset end_offset = segment.offset + commit.media_size;
  if (end_offset > buffer_.get_end_offset() || !compare_range(record, segment.offset)) return false;
  record.location = {end_offset, commit.descriptor.position - segment.position, segment.get_ingest_time()};
  buffer_.split_segment(end_offset, segment.position + commit.duration);
  return true;
}

bool CommitLocator::compare_range(Record& record, InputOffset offset) const {
  if (std::ranges::count(record.compared_offsets, offset) > 0) return false;
  record.compared_offsets.push_back(offset);
  return compute_segment_digest(digest_key_, buffer_.copy_media(offset, offset + record.commit.media_size)) ==
         record.commit.digest;
}

std::optional<Duration> CommitLocator::find_timestamp_offset(const Commit& commit,
                                                             std::optional<Duration> expected_offset) const {
  // After a gap, its publisher may have added tables.
  if (commit.flags.is_discontinuity) return std::nullopt;
  const std::deque<InputSegment>& segments = buffer_.get_segments();
  auto first = segments.begin();  // Of the current run without a gap.
  for (auto segment = first; segment != segments.end(); ++segment) {
    const bool is_whole = segment + 1 == segments.end() ? buffer_.has_ended() : segment[1].gap == 0s;
    if (segment->gap > 0s || segment->flags.is_discontinuity) first = segment;
    const std::optional<Duration> offset = segment->compute_timestamp_offset(commit);
    if (!offset || !is_whole || !is_expected_offset(*offset, expected_offset)) continue;
    const Duration end_position = commit.get_end_position() - *offset - kMinFrameDuration;
    if (end_position < segment->position || end_position > segment->get_end_position()) continue;
    const Duration margin = commit.descriptor.position - *offset - first->position;
    const std::int64_t size_difference = std::abs(std::ssize(first->media) - commit.media_size);
    const bool may_lack_tables = size_difference > 0 && size_difference <= kMaxTableSize;
    if (margin > (may_lack_tables ? kMinFrameDuration : -kMinFrameDuration)) return offset;
  }
  return std::nullopt;
}

std::optional<Commit> CommitLocator::select_predecessor(TimePoint min_ingest_time,
                                                        const std::function<bool(const Commit&)>& is_held) const {
  if (records_.empty()) return std::nullopt;
  for (SegmentNumber segment = records_.rbegin()->first;; --segment) {
    const Commit& commit = records_.at(segment).commit;
    const Location* location = find_location(segment);
    if (location == nullptr || location->ingest_time < min_ingest_time || find_location(segment - 1) == nullptr ||
        is_held(commit)) {
      return commit;
    }
  }
}

bool CommitLocator::follows_ended_stream() const {
  const Record& record = records_.rbegin()->second;
  return record.commit.flags.is_end_of_stream && record.input_size == 0 && !has_joined_stream();
}

std::optional<Duration> CommitLocator::compute_input_lead() const {
  const Commit* commit = get_newest_commit();
  const Record* anchor = commit != nullptr ? find_anchor(commit->descriptor.timeline) : nullptr;
  if (anchor == nullptr || follows_ended_stream()) return std::nullopt;
  return buffer_.get_finished_position() + anchor->location.value().position_offset - commit->get_end_position();
}

bool CommitLocator::may_be_earlier_copy() const {
  const Commit* commit = get_newest_commit();
  const InputSegment* segment = buffer_.find_timestamped_segment();
  if (commit == nullptr || segment == nullptr || find_compared_record(commit->descriptor.timeline) != nullptr)
    return false;
  const std::optional<Duration> offset = segment->compute_timestamp_offset(*commit);
  return offset && segment->position + *offset <= commit->get_end_position() + kMaxCopyLag &&
         buffer_.get_finished_position() + *offset >= commit->get_end_position() + kMinFrameDuration;
}

const CommitLocator::Record* CommitLocator::find_anchor(SegmentNumber timeline) const {
  int different_count = 0;
  for (auto entry = records_.rbegin(); entry != records_.rend() && different_count < kDivergedSegmentCount; ++entry) {
    const Record& record = entry->second;
    if (record.commit.descriptor.timeline != timeline) continue;
    if (record.location) return record.location->end_offset >= buffer_.get_begin_offset() ? &record : nullptr;
    different_count += record.is_different;
  }
  return nullptr;
}

const CommitLocator::Record* CommitLocator::find_compared_record(SegmentNumber timeline) const {
  const auto entry = std::find_if(records_.rbegin(), records_.rend(), [&](const auto& each) {
    const Record& record = each.second;
    return record.commit.descriptor.timeline == timeline && (record.location || record.is_different);
  });
  return entry == records_.rend() ? nullptr : &entry->second;
}

const Commit* CommitLocator::find_next_commit(const Commit& commit) const {
  const auto entry = std::find_if(records_.rbegin(), records_.rend(), [&](const auto& each) {
    const Commit& next = each.second.commit;
    return next.descriptor.timeline == commit.descriptor.timeline && next.continues_segment(commit);
  });
  return entry == records_.rend() ? nullptr : &entry->second.commit;
}

const CommitLocator::Location* CommitLocator::find_location(SegmentNumber segment) const {
  const auto record = records_.find(segment);
  if (record == records_.end()) return nullptr;
  const std::optional<Location>& location = record->second.location;
  return location && location->end_offset >= buffer_.get_begin_offset() ? &*location : nullptr;
}

}  // namespace braidcast
