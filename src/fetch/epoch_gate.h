#pragma once

#include <bitset>

#include "fetch/fetch_state.h"

namespace braidcast {

// In a split network each side has a publisher, and neither has the seeders for the whole audience. A viewer therefore
// keeps its epoch while most of its senders do and their commits continue. It never returns to a lower one.
class EpochGate {
 public:
  explicit EpochGate(const FetchState& state) : state_(state) {}

  // Returns whether the viewer acts on a verified `descriptor`. If so, the caller adopts its epoch. It may poll senders
  // and mark them as lagging. `newest_commit` is null if the next one is overdue.
  bool admit_epoch(TimePoint now, const SegmentDescriptor& descriptor, const Commit* newest_commit, Paths& paths);
  // For each Status, after its records. Marks a sender on the other side as lagging.
  void classify_sender(TimePoint now, Path& path, Paths& paths);
  // Whether a seeder of `epoch` will not get the segments that the viewer fetches.
  [[nodiscard]] bool is_other_side(SegmentNumber epoch) const;
  void reset_state() {
    higher_epoch_time_ = kNever;
    remaining_senders_.reset();
  }

 private:
  [[nodiscard]] bool should_keep_epoch(TimePoint now, const SegmentDescriptor& higher_record, bool is_outdated) const;

  const FetchState& state_;
  TimePoint higher_epoch_time_ = kNever;  // When it first saw a higher epoch.
  std::bitset<256> remaining_senders_;    // By PathId: those that have kept the admitted epoch since.
};

}  // namespace braidcast
