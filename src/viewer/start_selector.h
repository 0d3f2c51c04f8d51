#pragma once

#include "fetch/fetcher.h"

namespace braidcast {

// Chooses the segment with which a viewer starts.
class StartSelector {
 public:
  StartSelector(Duration live_delay, const Fetcher& fetcher) : live_delay_(live_delay), fetcher_(fetcher) {}

  // `newest_commit` is that of a Welcome.
  void add_welcome(TimePoint now, const std::optional<Commit>& newest_commit);
  void add_commit(const Commit& commit);
  // The ingest time of the stream's first byte, if the viewer was connected before any of it was published. `newest` is
  // the newest segment that is known to exist.
  [[nodiscard]] std::optional<TimePoint> find_awaited_origin(TimePoint now, const SegmentDescriptor& newest) const;
  // Returns std::nullopt if a later moment is better.
  std::optional<SegmentNumber> select_first_segment(TimePoint now, const SegmentDescriptor& newest);

 private:
  Duration live_delay_;
  const Fetcher& fetcher_;
  SegmentDescriptor published_;                  // Of the newest commit.
  TimePoint waiting_time_ = kNever;              // Of the first Welcome without a running stream.
  SegmentNumber ended_timeline_ = UINT64_MAX;    // Of a stream that had ended before a Welcome.
  SegmentNumber deferred_segment_ = UINT64_MAX;  // The newest when the start was put off until the next.
};

}  // namespace braidcast
