// Decides which segments a viewer gives up when a fault leaves its senders short of CPU time. At utilization u, a pool
// needs u / (1 - u) seconds to drain each second of backlog, and lossy viewers lack repair rounds until then. Dropping
// the segments that the fault held up protects all later ones. See journal/bugs/busy-pool-backlog.md.
#pragma once

#include "fetch/download.h"

namespace braidcast {

struct FetchState;

class BacklogCutoff {
 public:
  // `last_packet_time` is when media last arrived.
  void update_cutoff(TimePoint now, const FetchState& state, TimePoint last_packet_time);
  // Must be called when `download` is removed.
  void record_outcome(TimePoint now, const FetchState& state, const Download& download);

  [[nodiscard]] bool is_dropped(const FetchState& state, const Download& download) const;
  // Whether `download` is one of the segments after the cutoff, of which the recovery promise permits no skip.
  [[nodiscard]] bool is_required(const Download& download) const {
    return download.ingest_time >= cutoff_time_ && download.ingest_time < recovery_end_time_;
  }

 private:
  TimePoint on_time_receipt_time_ = kNever;    // When media last arrived with no backlog at the viewer or its senders.
  double utilization_ = 0;                     // The senders' mean at that time.
  TimePoint startup_end_time_ = kDistantPast;  // Until then, that mean is not updated.
  bool has_backlog_ = false;                   // Whether one has begun since that receipt.
  TimePoint reset_time_ = kNever;              // When a sender first reset its connection since then.
  TimePoint catch_up_deadline_ = kNever;       // When a pool that was not busy must have ended an excessive lag.
  // These are ingest times.
  TimePoint cutoff_time_ = kDistantPast;
  TimePoint drop_end_time_ = kDistantPast;
  TimePoint recovery_end_time_ = kDistantPast;
};

}  // namespace braidcast
