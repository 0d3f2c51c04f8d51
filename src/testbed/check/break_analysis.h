// Where the inputs of a run justify a break in the stream, and how uncertain its length may be. This follows from what
// the testbed has fed to the publishers, not from what they state.
#pragma once

#include "testbed/check/run_timeline.h"

namespace braidcast {

// What a viewer may report between two segments that it plays in succession.
struct BreakAllowance {
  bool permits_break = false;          // Even if no media is missing.
  bool permits_estimate = false;       // No process and no timestamps can measure the missing media.
  bool permits_new_broadcast = false;  // A file may start over behind a gap of unknown length.
  MediaTime max_width{};               // Of the bounds.
  MediaTime stall_duration{};          // It may count as missing media.
  std::string ambiguity;               // Why another history gives the publishers the same inputs, or empty.
};

class BreakAnalysis {
 public:
  // `timeline` must outlive this object.
  explicit BreakAnalysis(const RunTimeline& timeline);

  [[nodiscard]] BreakAllowance compute_allowance(const StreamSegment& previous, const StreamSegment& next) const;
  // The first segments of the epochs that omit media, although their publisher could prove where the stream continues
  // and had the next byte in time.
  [[nodiscard]] std::vector<const StreamSegment*> list_inexact_takeovers() const;

 private:
  struct Epoch {
    const PublisherRecord* process = nullptr;
    const StreamSegment* first = nullptr;        // Its first published segment with media.
    const StreamSegment* predecessor = nullptr;  // The latest media that was published when `first` got its number.
    bool follows_pool_restart = false;           // No seeder process has seen `predecessor`.
    bool knows_lag = false;    // Its transport or a declaration relates its delay to that of `predecessor`.
    bool is_provable = false;  // That `process` has the bytes which follow `predecessor`.
  };

  [[nodiscard]] bool can_know_lag(const Epoch& epoch) const;
  [[nodiscard]] bool can_prove_continuity(const Epoch& epoch) const;
  // Whether it has begun in a loop with little input, and that loop first repeats about `range`.
  [[nodiscard]] bool may_report_early_takeover(const Epoch& epoch, const MediaRange& range) const;
  [[nodiscard]] std::string find_ambiguity(const MediaRange& previous, const MediaRange& next) const;
  // Whether its publisher has had that much media up to the end of its predecessor, without a hole.
  [[nodiscard]] static bool has_input_before(const Epoch& epoch, Duration duration);

  const RunTimeline& timeline_;
  const SourceStream& source_;
  Duration undeclared_lag_;  // Between the two copies of one encoder's feed.
  std::vector<Epoch> epochs_;
};

}  // namespace braidcast
