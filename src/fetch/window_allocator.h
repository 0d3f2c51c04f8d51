#pragma once

#include "fetch/link_rate_limiter.h"
#include "fetch/load_shedder.h"
#include "fetch/sender_rates.h"

namespace braidcast {

// Replaces the range allocator when the senders' caps are near or below the stream's rate, or the pool is busy.
//
// A sender's spare capacity then changes within a segment, and a plan for a whole
// segment overloads one sender while another idles. Here each sender has a window of outstanding packets, and the next
// range goes to the sender whose window is least full. The backlog stays at the viewer, in deadline order. The cost is
// one request per burst.
class WindowAllocator {
 public:
  WindowAllocator(FetchState& state, const LoadShedder& load_shedder) : state_(state), load_shedder_(load_shedder) {}

  // Sets `state.is_windowed`. Without `needs_windows`, only the segments that have begun are finished.
  void update_mode(bool needs_windows);
  // Requires `state.is_windowed`. Returns when to call again if no job ends before.
  TimePoint allocate_downloads(TimePoint now);

 private:
  // Sizes are packet counts.
  struct Window {
    Path* path = nullptr;
    double size = 0;
    int burst_size = 0;
    int outstanding_count = 0;

    // With half of a further burst.
    [[nodiscard]] double get_fill_ratio() const { return (outstanding_count + burst_size / 2.0) / size; }
    [[nodiscard]] bool has_space() const { return outstanding_count == 0 || get_fill_ratio() <= 1; }
  };
  using Windows = absl::InlinedVector<Window, 12>;

  [[nodiscard]] int count_expected_parts(const Download& download) const;
  [[nodiscard]] Windows compute_windows() const;
  [[nodiscard]] bool is_feasible(TimePoint now, const Download& download) const;
  [[nodiscard]] bool is_lost(TimePoint now, const Download& download) const;
  [[nodiscard]] TimePoint compute_send_time(TimePoint now, const Download& download) const;
  // Requests one burst: of a large repair, or else from `download.planned_count` on. Returns false if no sender can
  // take it.
  bool request_range(Download& download, TimePoint send_time, Windows& windows);

  FetchState& state_;
  const LoadShedder& load_shedder_;
  LinkRateLimiter link_{state_};
  bool needs_windows_ = false;
};

}  // namespace braidcast
