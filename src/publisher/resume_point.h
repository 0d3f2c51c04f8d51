// Decides where in its input a publisher continues the stream: by content if it can, otherwise by the stream's
// timestamps, and by arrival times only if the input is from another encoder.
#pragma once

#include "publisher/commit_locator.h"

namespace braidcast {

// The published segment that an epoch continues. The times are on this publisher's clock.
struct Predecessor {
  Commit commit;
  std::optional<TimePoint> ingest_time;  // The signed one, if the seeders know it.
  TimePoint wall_clock_ingest_time{};    // The signed one, if the wall clocks of both publishers agree.
  TimePoint max_end_time{};              // It had been published by then.
};

struct ResumePoint {
  InputOffset offset = 0;            // Of a cut.
  std::optional<Duration> position;  // On the predecessor's timeline. Absent if a new timeline begins.
  bool is_contiguous = false;        // The predecessor ends at this cut.
  Duration input_lag{};              // How much later this input has the same bytes, if that is known.
  bool is_input_short = false;       // The input has ended with nothing to add, and lacks the end of the stream.
};

struct ResumeContext {
  const InputBuffer& buffer;
  const CommitLocator& locator;
  bool is_file = false;  // A FileFollower has searched it, and it is a copy at any lag.
  TimePoint now{};
  Duration ended_position{};  // The input up to this position belongs to a stream that another has followed.
  InputOffset withdrawn_offset =
      UINT64_MAX;  // A restarted epoch had resumed there, so no later input is omitted as concurrent.
};

// Returns std::nullopt until the input has passed the end of `predecessor`. If the input has ended without that and the
// stream has not, the point is at the end of the input, unless that belongs to an earlier stream.
std::optional<ResumePoint> find_resume_point(const ResumeContext& context,
                                             const std::optional<Predecessor>& predecessor);

}  // namespace braidcast
