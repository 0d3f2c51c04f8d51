// A publisher that was cut off or paused may return after the next stream has begun. The tracker finds the input that
// the stream before it has had, so that it is not taken for another encoder's and published again.
#pragma once

#include "publisher/commit_locator.h"

namespace braidcast {

class MissedStreamTracker {
 public:
  // The references must outlive the tracker.
  MissedStreamTracker(const InputBuffer& buffer, CommitLocator& locator, bool is_file)
      : buffer_(buffer), locator_(locator), is_file_(is_file) {}

  // Call it after the locator has got a commit, and before it searches for that.
  void update_timeline(TimePoint now);

  // The missed stream has the input up to this position.
  [[nodiscard]] Duration get_matched_position() const;
  // Whether all of the input so far may belong to the missed stream, which has a segment of it.
  [[nodiscard]] bool contains_input() const;
  // Whether the mirror must fetch the commits of a missed stream, whatever the size of the pool.
  [[nodiscard]] bool needs_mirror(TimePoint now) const;
  // Whether further commits or input may yet raise the matched position.
  [[nodiscard]] bool awaits_comparison(TimePoint now) const;

 private:
  // Null if the input has a segment of the newest stream, which it follows instead.
  [[nodiscard]] const CommitLocator::Record* find_anchor() const;

  const InputBuffer& buffer_;
  CommitLocator& locator_;
  bool is_file_;
  SegmentNumber timeline_ = 0;            // Of the newest commit.
  bool is_pending_ = false;               // That stream has not ended, or this input is a copy that lags its end.
  TimePoint return_time_ = kDistantPast;  // When it learned of the stream after the missed one.
};

}  // namespace braidcast
