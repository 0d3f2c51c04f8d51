#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>

#include "media/player_segment.h"
#include "viewer/keyframe_gate.h"

namespace braidcast {

// The segments that one player has not yet read. One thread pushes and another reads.
class PlayerQueue {
 public:
  // A player that reads in real time takes one segment's duration for each; this allows a startup delay on top.
  static constexpr Duration kMaxLag = 2500ms;
  static constexpr std::size_t kMaxSize = 4 * kMaxSegmentSize;

  // `has_references` means that the player has the pictures before its first segment.
  explicit PlayerQueue(bool has_references = true)
      : keyframe_gate_(has_references ? KeyframeGate::make_open_gate() : KeyframeGate{}) {}

  // Returns false if the segment is dropped: from when the player lags by kMaxLag or kMaxSize until it has read
  // everything and a segment starts with a keyframe. Playback thus resumes at the live edge. A player that starts or
  // resumes while the video pauses gets that video from its next keyframe.
  bool push_segment(SteadyTime now, PlayerSegment segment);
  // Returns whether the player lags by over `max_lag`, and then drops all segments but the one that it is reading.
  bool drop_stalled_segments(SteadyTime now, Duration max_lag);
  void close_queue();

  // Returns the oldest segment, which counts as unread until pop_segment.
  std::optional<PlayerSegment> wait_for_segment(Duration timeout);
  void pop_segment();

  [[nodiscard]] std::optional<SteadyTime> get_oldest_push_time() const;
  [[nodiscard]] std::vector<UndeliveredMedia> list_unread_media() const;
  [[nodiscard]] bool is_closed() const;
  [[nodiscard]] bool is_finished() const;  // Closed and empty.

 private:
  struct Entry {
    SteadyTime push_time;
    PlayerSegment segment;
  };

  [[nodiscard]] bool has_lag(SteadyTime now, Duration max_lag) const {
    return !entries_.empty() && now - entries_.front().push_time > max_lag;
  }

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Entry> entries_;
  std::size_t size_ = 0;
  KeyframeGate keyframe_gate_;
  bool is_draining_ = false;  // The player has lagged, and has yet to read the rest.
  bool is_closed_ = false;
};

}  // namespace braidcast
