// One outage in 16 leaves the video's 4-bit continuity counter plausible, and then looks like frames that the encoder
// dropped. The counters of the other PIDs tell the two apart, above all that of the PAT, but they arrive later.
#pragma once

#include <array>
#include <deque>
#include <vector>

#include "media/ts/length_checker.h"
#include "media/ts/packet_run.h"

namespace braidcast {

// Holds the runs after a silence until the next PAT, and marks the first with kAfterLoss if any counter has jumped.
// Without a silence, it marks the run in which a LengthChecker finds a loss.
class InputLossDetector {
 public:
  static constexpr Duration kMaxHoldDuration = 250ms;

  void add_run(PacketRun run);
  // Returns the runs that need not be held at `now`.
  std::vector<PacketRun> take_runs(TimePoint now);
  // The ingest time of the first run that take_runs has left, or kNever.
  [[nodiscard]] TimePoint get_hold_time() const { return entries_.empty() ? kNever : entries_.front().run.ingest_time; }

 private:
  struct Entry {
    PacketRun run;
    bool is_suspected = false;  // It follows a silence that may have been an outage.
  };

  void resolve_suspicions(Continuity continuity);
  // Returns whether the counter of the packet's PID has jumped.
  bool advance_counter(TsPacket packet);

  std::array<std::optional<std::uint8_t>, kPidCount> counters_;
  LengthChecker length_checker_;
  std::deque<Entry> entries_;
  TimePoint last_ingest_time_ = kNever;
};

}  // namespace braidcast
