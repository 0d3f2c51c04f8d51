#pragma once

#include "fetch/viewer_fetcher.h"

namespace braidcast {

// Chooses the segment with which a viewer starts.
class StartSelector {
 public:
  StartSelector(Duration live_delay, const ViewerFetcher& fetcher) : live_delay_(live_delay), fetcher_(fetcher) {}

  // `newest_commit` is that of a Welcome.
  void add_welcome(TimePoint now, const std::optional<Commit>& newest_commit);
  void add_commit(const Commit& commit);
  // The ingest time of the stream's first byte, if the viewer was connected before any of it was published. `newest` is
  // the newest segment that is known to exist.
  [[nodiscard]] std::optional<TimePoint> find_awaited_origin(TimePoint now, const SegmentDescriptor& newest) const;
  // Returns std::nullopt if a later moment is better.
  std::optional<SegmentNumber> select_first_segment(TimePoint now, const SegmentDescriptor& newest);
  // Whether a viewer that has played nothing should omit the segment that is due, because it is behind with the next
  // ones.
  [[nodiscard]] bool is_premature(TimePoint now) const;

 private:
  Duration live_delay_;
  const ViewerFetcher& fetcher_;
  SegmentDescriptor published_;                  // Of the newest commit.
  TimePoint selection_time_ = kDistantPast;      // Of a first segment that was already published.
  TimePoint waiting_time_ = kNever;              // Of the first Welcome without a running stream.
  SegmentNumber ended_timeline_ = UINT64_MAX;    // Of a stream that had ended before a Welcome.
  SegmentNumber deferred_segment_ = UINT64_MAX;  // The newest when the start was put off until the next.
};

}  // namespace braidcast
