#include "media/outputs/player_queue.h"

#include <algorithm>

namespace braidcast {

bool PlayerQueue::push_segment(SteadyTime now, PlayerSegment segment) {
  const std::lock_guard lock(mutex_);
  if (segment.media->empty()) return true;
  is_draining_ =
      !entries_.empty() && (is_draining_ || has_lag(now, kMaxLag) || size_ + segment.media->size() > kMaxSize);
  if (is_closed_ || is_draining_ || !keyframe_gate_.can_play(segment.flags)) {
    keyframe_gate_.record_break();
    return false;
  }
  segment.follows_gap |= keyframe_gate_.has_break();
  keyframe_gate_.record_played(segment.flags);
  size_ += segment.media->size();
  entries_.push_back({std::max(now, segment.paced_time), std::move(segment)});
  changed_.notify_one();
  return true;
}

bool PlayerQueue::drop_stalled_segments(SteadyTime now, Duration max_lag) {
  const std::lock_guard lock(mutex_);
  if (!has_lag(now, max_lag)) return false;
  entries_.resize(1);
  size_ = entries_.front().segment.media->size();
  is_draining_ = true;
  keyframe_gate_.record_break();
  return true;
}

void PlayerQueue::close_queue() {
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
  changed_.notify_one();
}

std::optional<PlayerSegment> PlayerQueue::wait_for_segment(Duration timeout) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, timeout, [&] { return is_closed_ || !entries_.empty(); });
  return entries_.empty() ? std::nullopt : std::optional(entries_.front().segment);
}

void PlayerQueue::pop_segment() {
  const std::lock_guard lock(mutex_);
  size_ -= entries_.front().segment.media->size();
  entries_.pop_front();
}

std::optional<SteadyTime> PlayerQueue::get_oldest_push_time() const {
  const std::lock_guard lock(mutex_);
  return entries_.empty() ? std::nullopt : std::optional(entries_.front().push_time);
}

std::vector<UndeliveredMedia> PlayerQueue::list_unread_media() const {
  const std::lock_guard lock(mutex_);
  std::vector<UndeliveredMedia> media;
  media.reserve(entries_.size());
  for (const Entry& entry : entries_) media.push_back({entry.segment.number, entry.segment.media->size()});
  return media;
}

bool PlayerQueue::is_closed() const {
  const std::lock_guard lock(mutex_);
  return is_closed_;
}

bool PlayerQueue::is_finished() const {
  const std::lock_guard lock(mutex_);
  return is_closed_ && entries_.empty();
}

}  // namespace braidcast
