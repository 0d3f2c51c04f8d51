#include "publisher/file_follower.h"

#include <algorithm>
#include <utility>

namespace braidcast {
namespace {

// Above the usual delay of a commit. It bounds how much earlier than its predecessor's a successor's deadlines are.
constexpr Duration kMaxUnpublishedAge = 500ms;
// From the end of the file's first segment. A primary that starts a little later has its first commit by then.
constexpr Duration kMaxFirstCommitDelay = 2s;
// Bounds the input that queues for the publisher's thread.
constexpr Duration kMaxUnpacedDuration = 8s;
// Beyond this size, the search ends once it has passed the stream's position and timestamp. Reading all of a large
// unrelated file would delay its start.
constexpr InputOffset kMinSearchSize = 128 << 20;
// Between two readers of one file, only segments without a frame shift the positions, by a millisecond each.
constexpr Duration kMaxPositionError = 20ms;

bool is_same_offset(std::optional<Duration> first, std::optional<Duration> second) {
  return first && second && abs(*first - *second) < CommitLocator::kMaxOffsetError;
}

}  // namespace

void FileFollower::update_search(TimePoint now) {
  const Commit* commit = locator_.get_newest_commit();
  if (commit == nullptr || needs_restart_ || has_input_ended_ || buffer_.get_segments().empty()) return;
  const SegmentNumber timeline = commit->descriptor.timeline;
  if (timeline_ != timeline && locator_.find_anchor(timeline) == nullptr) {
    // A search that is under way has read beyond the point to which the file returns.
    if (state_ == State::kFollowing || !is_seeking()) search_start_position_ = buffer_.get_finished_position();
    record_missed_end(now, commit->history);
    state_ = State::kUnrelated;
    position_offset_.reset();
    // After the end of a stream, the same file is the next stream.
    if (!commit->flags.is_end_of_stream || locator_.has_joined_stream()) begin_search();
  }
  timeline_ = timeline;
  check_ended_position();
  if (state_ == State::kSearchingByTimestamp) update_timestamp_offset();
  locator_.set_required_offset(position_offset_);
  if (needs_restart_ || !position_offset_) return;
  locator_.locate_commits();
  const CommitLocator::Record* anchor = locator_.find_anchor(timeline);
  if (anchor != nullptr) position_offset_ = anchor->location.value().position_offset;
  if (anchor != nullptr && (state_ == State::kFollowing || accept_match(*anchor))) {
    follow_match();
  } else if (has_search_failed()) {
    end_failed_search(*commit);
    locator_.set_required_offset(position_offset_);
  } else {
    read_ahead_position_ = std::max(read_ahead_position_, buffer_.get_finished_position() + compute_unpaced_duration());
  }
}

void FileFollower::record_missed_end(TimePoint now, const StreamHistory& history) {
  if (state_ != State::kFollowing || history.ended_timeline < timeline_) return;
  const CommitLocator::Record* anchor = locator_.find_compared_record(timeline_.value());
  if (anchor == nullptr || !anchor->location) return;
  matched_position_ = anchor->commit.get_end_position() - position_offset_.value();
  // The history has only the latest end. An earlier stream cannot have advanced faster than real time.
  ended_position_ = history.ended_timeline == timeline_
                        ? history.ended_position - position_offset_.value()
                        : matched_position_.value() + (now - anchor->location.value().ingest_time);
}

// A successor on the same file would not have ended the stream before the end of the file.
void FileFollower::check_ended_position() {
  if (!matched_position_ || buffer_.get_finished_position() < ended_position_ + kMaxPositionError) return;
  ended_position_ = std::exchange(matched_position_, std::nullopt).value();
  needs_restart_ |= state_ == State::kUnrelated;
}

bool FileFollower::is_omission_unconfirmed() const {
  return matched_position_ && buffer_.get_finished_position() < ended_position_ - kMaxPositionError;
}

void FileFollower::follow_match() {
  ended_position_ = 0s;
  matched_position_.reset();
  // Input that was requested beyond the match would evict it from the buffer, or be published in a burst.
  needs_restart_ = state_ == State::kSearchingByTimestamp &&
                   read_ahead_position_ > get_target_position() + CommitLocator::kMaxOffsetError;
  state_ = needs_restart_ ? State::kSeekingEarlyMatch : State::kFollowing;
}

void FileFollower::begin_search() {
  state_ = State::kSearchingByPosition;
  position_offset_ = locator_.get_newest_commit()->history.input_origin;
  early_match_offset_.reset();
  needs_restart_ = buffer_.get_begin_offset() > 0;
}

// Each timestamp discontinuity in the file gives another offset to try.
void FileFollower::update_timestamp_offset() {
  for (auto entry = locator_.get_records().rbegin(); entry != locator_.get_records().rend(); ++entry) {
    const std::optional<Duration> offset = buffer_.get_segments().back().compute_timestamp_offset(entry->second.commit);
    if (!offset) continue;
    if (!is_same_offset(offset, position_offset_)) locator_.clear_locations();
    position_offset_ = offset;
    return;
  }
}

bool FileFollower::accept_match(const CommitLocator::Record& anchor) {
  if (is_before_target()) return false;
  const Commit& commit = *locator_.get_newest_commit();
  const auto has_same_clock = [&](const InputSegment& segment) {
    return is_same_offset(segment.compute_timestamp_offset(commit), position_offset_);
  };
  // Another input has replaced this file since the anchor.
  if (anchor.commit != commit && commit.end_timestamp != 0 &&
      std::ranges::none_of(buffer_.get_segments(), has_same_clock)) {
    return false;
  }
  // A match near the signed origin may be another iteration of a looped file.
  const Duration origin_error = anchor.location.value().position_offset - commit.history.input_origin;
  if (state_ == State::kSearchingByPosition) return abs(origin_error) < kMaxPositionError;
  if (state_ != State::kSearchingByTimestamp) return true;
  // The published input is longer than the file up to here, so a later repetition of these bytes fits better.
  if (origin_error >= kMaxPositionError) early_match_offset_ = position_offset_;
  return !is_same_offset(early_match_offset_, position_offset_);
}

bool FileFollower::has_search_failed() const {
  if (buffer_.has_ended()) return true;
  const Duration position = buffer_.get_finished_position() - CommitLocator::kMaxOffsetError;
  return position >= get_target_position() &&
         (state_ != State::kSearchingByTimestamp ||
          (position >= locator_.get_newest_commit()->get_end_position() && buffer_.get_end_offset() >= kMinSearchSize));
}

void FileFollower::end_failed_search(const Commit& commit) {
  if (state_ == State::kFollowing) {
    search_start_position_ = buffer_.get_finished_position();
    return begin_search();
  }
  needs_restart_ = true;
  if (state_ == State::kSearchingByPosition) {
    state_ = State::kSearchingByTimestamp;
    read_ahead_position_ = kMaxUnpacedDuration;
    return;
  }
  position_offset_ = std::exchange(early_match_offset_, std::nullopt);
  state_ = position_offset_ ? State::kSeekingEarlyMatch : State::kUnrelated;
  // The commits of an ended stream may yet confirm that it has the omitted part.
  if (state_ == State::kUnrelated && !matched_position_) locator_.ignore_commits_before(commit.descriptor.segment);
}

void FileFollower::record_own_timeline(SegmentNumber timeline, Duration position_offset) {
  state_ = State::kFollowing;
  ended_position_ = 0s;
  matched_position_.reset();
  timeline_ = timeline;
  position_offset_ = position_offset;
}

Duration FileFollower::get_target_position() const {
  if (position_offset_) return locator_.get_newest_commit()->get_end_position() - *position_offset_;
  // Only input beyond the ended stream shows that the file is longer.
  return std::max(search_start_position_, ended_position_ + (matched_position_ ? 2 * kMaxPositionError : 0s));
}

bool FileFollower::is_before_target() const {
  return !buffer_.has_ended() && buffer_.get_finished_position() < get_target_position() - kMinFrameDuration;
}

bool FileFollower::is_seeking() const {
  return needs_restart_ || (state_ != State::kUnrelated && state_ != State::kFollowing) || is_before_target();
}

Duration FileFollower::compute_unpaced_duration() const {
  const Duration distance = get_target_position() - buffer_.get_finished_position() - kMinFrameDuration;
  // The next target follows a timestamp discontinuity, at an unknown distance.
  if (state_ == State::kSearchingByTimestamp && distance < -CommitLocator::kMaxOffsetError) return kMaxUnpacedDuration;
  return std::clamp(distance, kMinFrameDuration, kMaxUnpacedDuration);
}

ReadRequest FileFollower::get_read_request(TimePoint now) const {
  if (needs_restart_) return {.needs_restart = true};
  if (is_seeking()) return {.unpaced_duration = compute_unpaced_duration()};
  // Between streams there is no live edge to keep, and the buffer would evict the file's start during an outage.
  // A stream that it has missed must still be compared with the file.
  if (const Commit* commit = locator_.get_newest_commit(); state_ == State::kUnrelated &&
                                                           locator_.get_missed_timeline() == 0 &&
                                                           (commit == nullptr || commit->flags.is_end_of_stream)) {
    const std::deque<InputSegment>& segments = buffer_.get_segments();
    return {.is_paused =
                !segments.empty() && !buffer_.has_ended() && segments.front().finish_time < now - kMaxFirstCommitDelay};
  }
  const auto awaits_commit = [&](const InputSegment& segment) {
    return segment.finish_time < now - kMaxUnpublishedAge &&
           segment.get_end_position() > get_target_position() + kMinFrameDuration;
  };
  return {.is_paused = state_ == State::kFollowing && std::ranges::any_of(buffer_.get_segments(), awaits_commit)};
}

}  // namespace braidcast
