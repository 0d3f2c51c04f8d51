#pragma once

#include "publisher/seeder_registry.h"

namespace braidcast {

// What a publisher that is leaving still has to do.
struct RemainingWork {
  bool awaits_publication = false;  // Its own, or that of another publisher.
  bool holds_segments = false;
  const Commit* last_commit = nullptr;  // Null unless it is active and has published.
  std::uint64_t burst_count = 0;
  bool has_unconfirmed_input = false;  // Without `last_commit`, it waits for the commits of the active publisher.
  bool awaits_input_end = false;  // A pipe's writer may have got the same signal, and all of its output then counts.
};

// Decides when a publisher whose input has ended, or that is shutting down, exits.
class ExitCondition {
 public:
  // `registry` must outlive the condition.
  explicit ExitCondition(const SeederRegistry& registry) : registry_(registry) {}

  void begin_shutdown(TimePoint now);
  void record_input_end(TimePoint now);
  // Returns true once. Call it periodically while the publisher is leaving.
  bool check_exit(TimePoint now, const RemainingWork& work);
  // Whether all is published, and enough seeders know that.
  [[nodiscard]] bool is_confirmed() const { return is_confirmed_; }

 private:
  const SeederRegistry& registry_;
  TimePoint deadline_ = kNever;
  TimePoint shutdown_time_ = kNever;
  TimePoint input_deadline_ = kNever;
  std::uint64_t burst_count_ = 0;  // At the last check.
  bool has_awaited_holders_ = false;
  bool is_confirmed_ = false;
  bool has_exited_ = false;
};

}  // namespace braidcast
