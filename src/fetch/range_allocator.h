#pragma once

#include "fetch/load_shedder.h"
#include "fetch/sender_rates.h"

namespace braidcast {

// Plans the first transmission of each segment: when it is sent, and which contiguous ranges each sender gets.
//
// A whole-segment fetch waits for the commit and gives each sender one range. An early fetch places the jobs before the
// segment exists and gives each sender one range per round, so that parts leave in the order in which they are
// ingested.
class RangeAllocator {
 public:
  static constexpr int kMaxRoundCount = 24;  // Keeps a sender's jobs for one segment within one request.

  RangeAllocator(FetchState& state, const LoadShedder& load_shedder);

  // Plans the downloads that are ready, and returns when the next one will be.
  TimePoint allocate_downloads(TimePoint now);

 private:
  struct Schedule {
    int packet_count = 0;
    TimePoint start_time{};  // Of the first request to the most distant sender, if it asked for no delay.
    Duration duration{};
    bool is_early = false;
    bool is_urgent = false;  // Nearer senders are not delayed to space the arrivals evenly.
  };

  // When the senders can start on another segment: `now` or later.
  [[nodiscard]] TimePoint estimate_idle_time(TimePoint now) const;
  [[nodiscard]] bool is_rate_limited() const { return max_rate_ < state_.profile.get_rate() * kRateLimitFactor; }
  [[nodiscard]] Duration compute_link_duration(DataSize size, bool is_urgent) const;
  [[nodiscard]] bool needs_early_fetch(const Download& download) const;
  [[nodiscard]] Schedule schedule_whole_fetch(TimePoint now, const Download& download) const;
  [[nodiscard]] Schedule schedule_early_fetch(TimePoint now, const Download& download) const;
  void allocate_ranges(TimePoint now, Download& download, const Schedule& schedule);
  void request_range(Path& path, Download& download, int first_position, int end_position, TimePoint send_time);
  void probe_unknown_parts(TimePoint now, Download& download);
  void request_standing_jobs(TimePoint now, Path& origin, Download& download);

  FetchState& state_;
  const LoadShedder& load_shedder_;
  DataRate max_rate_;  // Of first transmissions, in this pass.
  double phase_;       // In [0, 1). Spreads the viewers' schedules over the slack that they have.
  TimePoint planned_end_time_ = kDistantPast;
};

}  // namespace braidcast
