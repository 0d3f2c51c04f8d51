#pragma once

#include "fetch/fetch_state.h"

namespace braidcast {

// Warns while a viewer fails to complete its first segment. Until it has played one, it reports no skips.
class StartMonitor {
 public:
  explicit StartMonitor(NodeOutput& output) : output_(output) {}

  // Must be called when `download` is removed.
  void record_outcome(const FetchState& state, const Download& download);

 private:
  static constexpr Duration kFirstWarningDelay = 10s;
  static constexpr Duration kWarningInterval = 30s;

  NodeOutput& output_;
  Duration missed_duration_{};
  Duration warning_duration_ = kFirstWarningDelay;  // The `missed_duration_` of the next warning.
};

}  // namespace braidcast
