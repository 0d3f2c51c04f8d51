// An exhaustive model of a takeover on a live feed, which calls the real update_lock, measure_unproven_gap and
// classify_transition. The source emits one segment per second, whose index is the ground truth that none of them gets.
// classify_transition depends only on two commits, so a check of all pairs covers every history of a viewer: any skips,
// any changes of side in a split network, and any loss of the servers' state.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace braidcast {

// Each weakens one rule, by altering what the real functions get or return.
enum class ModelMutation : std::uint8_t {
  kNone,
  kClosestMatch,        // The match with the smallest lag counts as the only one, also on a loop.
  kPartialWindow,       // It claims to have covered input that it has not.
  kLockSurvivesLoss,    // A hole in the input does not end a lock.
  kNoGuardInterval,     // An unproven successor begins as soon as its clock has passed the stream.
  kSilentOmission,      // A tentative lock continues the run without a break.
  kNoLateCopySearch,    // Requirement 3: only matches within the dating tolerance count, and timestamps do not.
  kNoDelayMeasurement,  // Requirement 2: the search never covers the whole lag of a copy.
};

struct ModelResult {
  struct Defect {
    std::int64_t count = 0;
    std::string first_history;
  };

  std::int64_t history_count = 0;
  std::int64_t ambiguous_history_count = 0;  // Not checked, because another history gives the same observations.
  std::int64_t pair_count = 0;
  std::map<std::string, Defect> defects;  // "repetition", "false_report" or "needless_break".
};

// Checks one of every `stride` histories.
ModelResult check_continuity_model(ModelMutation mutation, int stride);

}  // namespace braidcast
