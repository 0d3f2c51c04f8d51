// Decides which segments a viewer omits while its own host lacks CPU time. Viewers that share a host all fall behind
// together, and would each fetch a part of every segment. One that cannot complete its next segment therefore backs
// off, and leaves the CPU to the others. See journal/bugs/starved-viewer-collapse.md.
#pragma once

#include "common/random.h"
#include "fetch/download.h"

namespace braidcast {

struct FetchState;

class HostOverloadControl {
 public:
  explicit HostOverloadControl(std::uint64_t random_seed) : random_(random_seed), margin_(random_.draw_fraction()) {}

  // Must precede each selection of segments. Returns when to call again.
  TimePoint update_backoff(TimePoint now, const FetchState& state);
  // Must be called when `download` is removed.
  void record_outcome(TimePoint now, const FetchState& state, const Download& download);

  [[nodiscard]] bool is_omitted(TimePoint now, const FetchState& state, const Download& download) const;
  // Whether the viewer begins no segment.
  [[nodiscard]] bool is_backing_off() const { return backoff_ > 0ms; }

 private:
  // Whether `download` would keep its repair rounds if it began now, at the host's present delay.
  [[nodiscard]] bool can_begin_segment(TimePoint now, const FetchState& state, const Download& download) const;
  [[nodiscard]] bool has_host_recovered(TimePoint now, const FetchState& state) const;
  void start_backoff(TimePoint now);

  Random random_;
  double margin_;       // In [0, 1), so that the viewers of one host act one by one.
  Duration backoff_{};  // What is left of it. It elapses more slowly on a saturated host.
  TimePoint update_time_ = kDistantPast;
  TimePoint min_ingest_time_ = kDistantPast;  // The last backoff has omitted the earlier segments.
};

}  // namespace braidcast
