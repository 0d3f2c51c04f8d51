#include "publisher/file_follower.h"

#include <algorithm>
#include <utility>

namespace braidcast {
namespace {

// Above the usual delay of a commit. It bounds how much earlier than its predecessor's a successor's deadlines are.
constexpr Duration kMaxUnpublishedAge = 500ms;
// Bounds the input that queues for the publisher's thread.
constexpr Duration kMaxUnpacedDuration = 8s;

}  // namespace

void FileFollower::update_search() {
  const Commit* commit = locator_.get_newest_commit();
  if (commit == nullptr || needs_restart_ || has_input_ended_ || buffer_.get_segments().empty()) return;
  const SegmentNumber timeline = commit->descriptor.timeline;
  if (std::exchange(timeline_, timeline) != timeline && locator_.find_anchor(timeline) == nullptr) {
    state_ = State::kUnrelated;
    position_offset_.reset();
    // After the end of a stream, the same file is the next stream.
    if (!commit->flags.is_end_of_stream) begin_search();
  }
  locator_.set_required_offset(position_offset_);
  if (needs_restart_ || !position_offset_) return;
  locator_.locate_commits();
  if (const CommitLocator::Record* anchor = locator_.find_anchor(timeline)) {
    state_ = State::kFollowing;
    position_offset_ = anchor->location.value().position_offset;
  } else if (buffer_.has_ended() ||
             buffer_.get_finished_position() >= get_target_position() + CommitLocator::kMaxOffsetError) {
    end_failed_search(*commit);
    locator_.set_required_offset(position_offset_);
  }
}

void FileFollower::begin_search() {
  state_ = State::kSearchingByPosition;
  position_offset_ = 0s;
  search_start_position_ = buffer_.get_finished_position();
  needs_restart_ = buffer_.get_begin_offset() > 0;
}

void FileFollower::end_failed_search(const Commit& commit) {
  if (state_ == State::kFollowing) return begin_search();
  needs_restart_ = true;
  const InputSegment* segment = buffer_.find_timestamped_segment();
  position_offset_ = segment != nullptr ? segment->compute_timestamp_offset(commit) : std::nullopt;
  if (state_ == State::kSearchingByPosition && position_offset_ &&
      abs(*position_offset_) >= CommitLocator::kMaxOffsetError && get_target_position() > 0s) {
    state_ = State::kSearchingByTimestamp;
  } else {
    state_ = State::kUnrelated;
    position_offset_.reset();
  }
}

void FileFollower::record_own_timeline(SegmentNumber timeline, Duration position_offset) {
  state_ = State::kFollowing;
  timeline_ = timeline;
  position_offset_ = position_offset;
}

Duration FileFollower::get_target_position() const {
  return position_offset_ ? locator_.get_newest_commit()->get_end_position() - *position_offset_
                          : search_start_position_;
}

bool FileFollower::is_seeking() const {
  const bool is_searching = state_ == State::kSearchingByPosition || state_ == State::kSearchingByTimestamp;
  return needs_restart_ || is_searching ||
         (!buffer_.has_ended() && buffer_.get_finished_position() < get_target_position() - kMinFrameDuration);
}

ReadRequest FileFollower::get_read_request(TimePoint now) const {
  if (needs_restart_) return {.needs_restart = true};
  if (is_seeking()) {
    const Duration distance = get_target_position() - buffer_.get_finished_position() - kMinFrameDuration;
    return {.unpaced_duration = std::clamp(distance, kMinFrameDuration, kMaxUnpacedDuration)};
  }
  const auto awaits_commit = [&](const InputSegment& segment) {
    return segment.finish_time < now - kMaxUnpublishedAge &&
           segment.get_end_position() > get_target_position() + kMinFrameDuration;
  };
  return {.is_paused = state_ == State::kFollowing && std::ranges::any_of(buffer_.get_segments(), awaits_commit)};
}

}  // namespace braidcast
