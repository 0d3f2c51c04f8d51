#include "media/outputs/player_queue.h"

namespace braidcast {

bool PlayerQueue::push_segment(SteadyTime now, PlayerSegment segment) {
  const std::lock_guard lock(mutex_);
  if (segment.media->empty()) return true;
  segment.follows_gap |= has_gap_;
  if (is_dropping_) {
    is_dropping_ = !entries_.empty() || !segment.flags.starts_with_keyframe;
  } else if (!entries_.empty()) {
    is_dropping_ = has_lag(now, kMaxLag) || size_ + segment.media->size() > kMaxSize;
  }
  const bool is_video_keyframe = segment.flags.starts_with_keyframe && !segment.flags.is_video_paused;
  has_references_ = !is_dropping_ && (has_references_ || is_video_keyframe);
  has_gap_ = is_dropping_ || (!has_references_ && !segment.flags.is_video_paused);
  if (has_gap_ || is_closed_) return false;
  size_ += segment.media->size();
  entries_.push_back({now, std::move(segment)});
  changed_.notify_one();
  return true;
}

bool PlayerQueue::drop_stalled_segments(SteadyTime now, Duration max_lag) {
  const std::lock_guard lock(mutex_);
  if (!has_lag(now, max_lag)) return false;
  entries_.resize(1);
  size_ = entries_.front().segment.media->size();
  is_dropping_ = true;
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

bool PlayerQueue::is_closed() const {
  const std::lock_guard lock(mutex_);
  return is_closed_;
}

bool PlayerQueue::is_finished() const {
  const std::lock_guard lock(mutex_);
  return is_closed_ && entries_.empty();
}

}  // namespace braidcast
