#include "publisher/file_cursor.h"

#include <algorithm>
#include <utility>

namespace braidcast {
namespace {

// Above the usual delay of a commit. It bounds how much earlier than its predecessor's a successor's deadlines are.
constexpr Duration kMaxUnpublishedAge = 500ms;
// From the end of the file's first segment. A primary that starts a little later has its first commit by then.
constexpr Duration kMaxFirstCommitDelay = 2s;
// Bounds the input that queues for the publisher's thread.
constexpr Duration kMaxUnpacedDuration = 4s;

}  // namespace

void FileCursor::update_target() {
  if (seek_offset_) return;
  const StreamTracker::Record* target = find_target();
  if (return_offset_ && (target == nullptr || target->commit.run != seek_commit_.value().run)) {
    seek_offset_ = std::exchange(return_offset_, std::nullopt);
    return seek_commit_.reset();
  }
  if (target == nullptr) return;
  const Commit& commit = target->commit;
  const auto confirms_run = [&](const auto& each) { return each.location && each.commit.run == commit.run; };
  const bool is_confirmed = tracker_.find_record(confirms_run) != nullptr;
  if (is_confirmed) return_offset_.reset();
  // A file that another input has replaced plays on like a live feed.
  const bool has_passed = commit.offset < buffer_.get_begin_offset() && &commit == tracker_.get_newest_commit() &&
                          tracker_.find_location(commit.descriptor.segment) == nullptr;
  const bool is_distant = commit.offset > buffer_.get_end_offset() &&
                          measure_distance(commit).value_or(Duration::max()) > kMaxUnpacedDuration;
  if (!has_passed && !is_distant) return;
  if (!is_confirmed) return_offset_ = return_offset_.value_or(buffer_.get_begin_offset());
  seek_offset_ = commit.offset;
  seek_commit_ = commit;
}

void FileCursor::record_seek() {
  buffer_.restart_at(std::exchange(seek_offset_, std::nullopt).value());
  tracker_.clear_locations();
}

bool FileCursor::is_seeking() const {
  const StreamTracker::Record* target = find_target();
  return seek_offset_ || (target != nullptr && !buffer_.has_ended() &&
                          (buffer_.get_segments().empty() || buffer_.get_finished_offset() < target->get_end_offset()));
}

std::optional<Duration> FileCursor::measure_distance(const Commit& target) const {
  const Duration distance = target.get_end_position() - buffer_.get_finished_position();
  const auto* located =
      tracker_.find_record([&](const auto& each) { return each.location && each.commit.run == target.run; });
  if (located != nullptr) return distance - located->location.value().position_offset;
  if (seek_commit_ && seek_commit_->run == target.run) return distance - seek_commit_->descriptor.position;
  return std::nullopt;
}

ReadRequest FileCursor::get_read_request(TimePoint now) const {
  if (seek_offset_) return {.seek_offset = seek_offset_, .seek_commit = seek_commit_};
  const StreamTracker::Record* target = find_target();
  if (is_seeking())
    return {.unpaced_duration = std::max(measure_distance(target->commit).value_or(0s) - kCutTolerance, kCutTolerance)};
  // No publisher of that broadcast has this file, so all of its rest waits.
  if (tracker_.follows_other_broadcast()) return {.is_paused = true};
  const std::deque<InputSegment>& segments = buffer_.get_segments();
  const auto has_waited = [&](Duration duration) {
    return std::ranges::any_of(segments, [&](const InputSegment& segment) {
      return segment.finish_time < now - duration &&
             (target == nullptr || segment.get_end_offset() > target->get_end_offset());
    });
  };
  const Commit* newest = tracker_.get_newest_commit();
  if (target != nullptr && &target->commit == newest) return {.is_paused = has_waited(kMaxUnpublishedAge)};
  // Between streams there is no live edge to keep, and the buffer would evict the file's start during an outage.
  const bool is_between_streams = newest == nullptr || newest->flags.is_end_of_stream;
  return {.is_paused = is_between_streams && !buffer_.has_ended() && has_waited(kMaxFirstCommitDelay)};
}

}  // namespace braidcast
