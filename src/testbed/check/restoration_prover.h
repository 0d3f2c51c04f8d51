// Proves that no protocol could have restored three holders in time.
#pragma once

#include "testbed/check/server_process.h"

namespace braidcast {

// Each byte must leave the processes that can have had it before some restart or reconnection. Those are all that were
// reachable since its ingest, publishers included, and not only those that held it in this run. The proof counts media
// bytes alone, one copy of each, and no round trip.
class RestorationProver {
 public:
  // `timeline` must outlive the prover.
  explicit RestorationProver(const RunTimeline& timeline)
      : timeline_(timeline), processes_(list_server_processes(timeline)) {}

  // Why some segment had to have under three holders throughout `deficit`, or an empty string.
  [[nodiscard]] std::string find_proof(TimeInterval deficit) const;

 private:
  // The segments whose window spans `deficit` and that have a live holder throughout it, newest first.
  [[nodiscard]] std::vector<const StreamSegment*> list_restorable_segments(TimeInterval deficit) const;
  // What the processes that can have `segment` at `start_time` can send until the end of `deficit`. It is unlimited if
  // they include a publisher or three holders.
  [[nodiscard]] std::optional<DataSize> compute_source_capacity(const StreamSegment& segment, RecordTime start_time,
                                                                TimeInterval deficit) const;

  const RunTimeline& timeline_;
  std::vector<ServerProcess> processes_;
};

}  // namespace braidcast
