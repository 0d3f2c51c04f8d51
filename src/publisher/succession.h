// Decides where in its input a publisher continues the stream. With a lock, that is the next byte. Otherwise it is the
// first keyframe that cannot repeat media, behind a gap whose bounds cover every history that the input allows.
#pragma once

#include "publisher/stream_tracker.h"

namespace braidcast {

// The published segment that an epoch continues. The times are on this publisher's clock.
struct Predecessor {
  Commit commit;
  std::optional<TimePoint> ingest_time;  // The signed one, if the seeders know it.
  TimePoint wall_clock_ingest_time{};    // The signed one, if the wall clocks of both publishers agree.
  TimePoint max_end_time{};              // It had been published by then.
};

struct Succession {
  InputOffset offset = 0;
  Junction junction = Junction::kBreak;
  std::optional<Gap> gap;       // After the predecessor. Absent if a new timeline begins.
  Duration input_lag{};         // How much later this input has the same bytes, if that is known.
  bool is_input_short = false;  // The input has ended with nothing to add, and lacks the end of the stream.
  RunId compared_run = 0;       // Before a new timeline, and of another feed whatever the timestamps suggest.
  bool is_irregular = false;    // Its timestamps would not show a late copy of what precedes it.
  // Before `offset`, the stream has no timestamp jump for this long, so one of this input was a fault of its path.
  Duration regular_duration{};
  bool may_be_early = false;  // It continues the run, but is too short to rule out a later iteration of a loop.
};

struct SuccessionContext {
  const InputConfig& config;
  const InputBuffer& buffer;
  const StreamTracker& tracker;
  TimePoint now{};
  // A restarted epoch had resumed there, so no later input is omitted as concurrent.
  InputOffset withdrawn_offset = UINT64_MAX;
};

// Returns std::nullopt until the input has passed the end of `predecessor`. If the input has ended without that and the
// stream has not, the offset is the end of the input. Requires current locks.
std::optional<Succession> plan_succession(const SuccessionContext& context,
                                          const std::optional<Predecessor>& predecessor);

}  // namespace braidcast
