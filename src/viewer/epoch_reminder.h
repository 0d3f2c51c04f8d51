#pragma once

#include "fetch/viewer_fetcher.h"

namespace braidcast {

// After a restart of all servers, only viewers know the former segment numbers. A publisher whose wall clock is behind
// then starts below them, and running viewers would ignore it. This passes their newest commit back to the pool, which
// makes that publisher begin a higher epoch.
class EpochReminder {
 public:
  EpochReminder(const ViewerFetcher& fetcher, NodeOutput& output) : fetcher_(fetcher), output_(output) {}

  // `edge` is a sender's newest segment.
  void add_edge(TimePoint now, const SegmentDescriptor& edge);
  // `other` is the newest commit of `seeder`. In a split network it shows that the viewer's side has failed, and that
  // the side with the lower epoch continues.
  void add_welcome(TimePoint now, const Endpoint& seeder, const Commit& other);

 private:
  [[nodiscard]] bool is_reminder_due(TimePoint now) const;

  const ViewerFetcher& fetcher_;
  NodeOutput& output_;
  TimePoint next_send_time_ = kDistantPast;
};

}  // namespace braidcast
