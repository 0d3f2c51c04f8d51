#include "publisher/commit_locator.h"

#include <algorithm>

#include "protocol/media_digest.h"
#include "protocol/media_timestamp.h"

namespace braidcast {
namespace {

// An input that is further behind the stream than this many segments counts as that of another encoder.
constexpr std::size_t kMaxRecordCount = 128;
// Each costs a hash of twice the buffer if the feeds differ.
constexpr std::size_t kRangeSearchCount = 3;
// A shorter segment has no frame, only tables and filler, which recur.
constexpr Duration kMinUniqueDuration = 5ms;
// Below half a frame, the clocks cannot tell which of two encoders' cuts came first.
constexpr Duration kCutTolerance = 10ms;
// Viewers report a change of encoder, and do not take its first segment for a copy of the predecessor's open one.
constexpr Duration kMinSwitchGap = 1ms;

}  // namespace

void CommitLocator::add_commit(const Commit& commit) {
  records_.try_emplace(commit.descriptor.segment, Record{commit});
  if (records_.size() > kMaxRecordCount) records_.erase(records_.begin());
}

void CommitLocator::locate_commits() {
  digests_.erase(digests_.begin(), digests_.lower_bound({buffer_.get_begin_offset(), 0}));
  std::size_t remaining_count = records_.size();
  const Commit* previous = nullptr;
  for (auto& [segment, record] : records_) {
    const Commit& commit = record.commit;
    const bool is_recent = remaining_count-- <= kRangeSearchCount;
    const bool is_contiguous = previous != nullptr && commit.continues_segment(*previous);
    const Location* previous_location = is_contiguous ? find_location(previous->descriptor.segment) : nullptr;
    previous = &commit;
    if (record.location || commit.media_size == 0) continue;
    if (previous_location != nullptr) {
      if (const InputSegment* next = buffer_.find_segment(previous_location->end_offset)) match_from_cut(record, *next);
    } else if (commit.duration >= kMinUniqueDuration) {
      search_whole_segments(record);
      if (!record.location && is_recent) search_ranges(record);
    }
  }
}

// The newest match counts, because a looped file repeats its bytes.
void CommitLocator::search_whole_segments(Record& record) {
  for (const InputSegment& segment : buffer_.get_segments()) {
    if (!segment.is_finished() || segment.media.size() != record.commit.media_size) continue;
    const auto [digest, is_new] = digests_.try_emplace({segment.offset, segment.media.size()});
    if (is_new) digest->second = compute_segment_digest(digest_key_, segment.media);
    if (digest->second != record.commit.digest) continue;
    record.location = {segment.get_end_offset(), record.commit.descriptor.position - segment.position,
                       segment.get_ingest_time()};
  }
}

// A timeout of either segmenter moves one end of a segment, and the other is still a common cut.
void CommitLocator::search_ranges(Record& record) {
  const Commit& commit = record.commit;
  for (const InputSegment& segment : buffer_.get_segments()) {
    if (match_from_cut(record, segment)) return;
    if (segment.offset >= buffer_.get_begin_offset() + commit.media_size &&
        compare_range(record, segment.offset - commit.media_size)) {
      record.location = {segment.offset, commit.get_end_position() - (segment.position - segment.gap),
                         segment.get_ingest_time() - segment.gap - commit.duration};
      return;
    }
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

bool CommitLocator::can_continue(const Predecessor& predecessor) const {
  return find_anchor(predecessor.commit.descriptor.timeline) != nullptr ||
         (predecessor.ingest_time && !predecessor.commit.flags.is_end_of_stream);
}

bool CommitLocator::awaits_timestamp(const Commit& commit) const {
  const std::deque<InputSegment>& segments = buffer_.get_segments();
  const auto ends_wait = [](const InputSegment& each) {
    return each.end_timestamp != 0 || each.flags.is_end_of_stream;
  };
  // The first segment may have no frame.
  return commit.end_timestamp != 0 && segments.size() <= 2 && std::ranges::none_of(segments, ends_wait);
}

std::optional<Duration> CommitLocator::compute_position_offset(const Predecessor& predecessor) const {
  const Commit& commit = predecessor.commit;
  const TimePoint ingest_time = predecessor.ingest_time.value();
  const std::deque<InputSegment>& segments = buffer_.get_segments();
  const auto segment = std::ranges::find_if(segments, [](const InputSegment& each) { return each.end_timestamp != 0; });
  // An input that overlaps the predecessor without a match is from an encoder with another clock.
  if (segment == segments.end() || segments.front().get_ingest_time() <= ingest_time) return std::nullopt;
  const Duration arrival_step = segment->get_ingest_time() + segment->duration - ingest_time - commit.duration;
  const auto step = measure_timestamp_step(commit.end_timestamp, segment->end_timestamp, arrival_step);
  if (!step) return std::nullopt;
  return commit.get_end_position() + *step - (segment->position + segment->duration);
}

std::optional<ResumePoint> CommitLocator::find_resume_point(const Predecessor& predecessor) const {
  const Commit& commit = predecessor.commit;
  if (const Location* location = find_location(commit.descriptor.segment)) {
    const InputSegment* next = buffer_.find_segment(location->end_offset);
    if (next == nullptr) return std::nullopt;
    return ResumePoint{next->offset, commit.get_end_position() + next->gap, next->gap == 0s,
                       location->ingest_time - predecessor.ingest_time.value_or(location->ingest_time)};
  }
  // With an anchor the feed is the same, and one path has lost data. Without one, only the times relate the feeds.
  const Location* anchor = find_anchor(commit.descriptor.timeline);
  if (anchor == nullptr && awaits_timestamp(commit)) return std::nullopt;
  const std::optional<Duration> position_offset =
      anchor != nullptr ? anchor->position_offset : compute_position_offset(predecessor);
  for (const InputSegment& segment : buffer_.get_segments()) {
    const Duration gap = position_offset
                             ? segment.position + *position_offset - commit.get_end_position()
                             : segment.get_ingest_time() - predecessor.ingest_time.value() - commit.duration;
    // A predecessor that lacks only some packets ends at the same cut.
    if (anchor != nullptr && segment.gap == 0s && abs(gap) < kMinSwitchGap) {
      return ResumePoint{segment.offset, commit.get_end_position(), true};
    }
    // Viewers skip an open segment that turns out to lack a keyframe.
    const bool is_useful =
        !segment.is_finished() || segment.flags.starts_with_keyframe || segment.flags.is_end_of_stream;
    if (gap < -kCutTolerance || !is_useful) continue;
    return ResumePoint{segment.offset,
                       commit.get_end_position() + std::max(gap, position_offset ? 0us : kMinSwitchGap)};
  }
  return std::nullopt;
}

const CommitLocator::Location* CommitLocator::find_anchor(SegmentNumber timeline) const {
  for (auto record = records_.rbegin(); record != records_.rend(); ++record) {
    const Location* location = find_location(record->first);
    if (location != nullptr && record->second.commit.descriptor.timeline == timeline) return location;
  }
  return nullptr;
}

const CommitLocator::Location* CommitLocator::find_location(SegmentNumber segment) const {
  const auto record = records_.find(segment);
  if (record == records_.end()) return nullptr;
  const std::optional<Location>& location = record->second.location;
  return location && location->end_offset >= buffer_.get_begin_offset() ? &*location : nullptr;
}

}  // namespace braidcast
