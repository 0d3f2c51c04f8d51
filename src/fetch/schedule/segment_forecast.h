// Which packets of a segment exist or are about to, so that their jobs are at the senders when the parts arrive.
#pragma once

#include "fetch/fetch_state.h"

namespace braidcast {

struct SegmentForecast {
  const Download* download = nullptr;
  int available_part_count = 0;  // The senders hold the parts below this index, as far as they exist.
  int likely_count = 0;          // The segment's most likely packet count.
  int requestable_count = 0;     // Positions below this are worth a job. A sender ignores those that do not exist.
  TimePoint end_time{};          // When a request finds the last part at the senders.
  bool is_stalled = false;       // Its end is overdue, so the times of its parts are unpredictable.

  [[nodiscard]] int get_part_count() const { return (requestable_count + kPacketsPerPart - 1) / kPacketsPerPart; }
  // Jobs wait for the end of a stall in one segment: the first that could then still arrive in time.
  [[nodiscard]] bool awaits_stalled_parts() const { return is_stalled && get_part_count() > available_part_count; }
  // The requestable packets that are neither stored nor in a job.
  [[nodiscard]] PacketMask get_missing_packets(int part_index) const;
  // Those of them that are likely to exist.
  [[nodiscard]] int count_missing_packets() const;
  // When a request finds the part at the senders; kDistantPast if it is available.
  [[nodiscard]] TimePoint predict_part_time(int part_index) const;
};

using SegmentForecasts = absl::InlinedVector<SegmentForecast, 8>;

// For the incomplete downloads whose deadlines are ahead, in deadline order.
[[nodiscard]] SegmentForecasts forecast_segments(TimePoint now, const FetchState& state);

}  // namespace braidcast
