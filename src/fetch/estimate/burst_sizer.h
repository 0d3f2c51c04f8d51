#pragma once

#include <numbers>

#include "fetch/path_estimates.h"
#include "protocol/node.h"

namespace braidcast {

// Finds the largest burst that the home link carries. Random loss, also in runs, hits a burst's first packet as often
// as its last; a queue or a policer that overflows hits the last. Every burst is therefore a probe.
class BurstSizer {
 public:
  static constexpr int kMinBurstSize = 4;
  static constexpr int kInitialBurstSize = 16;

  void add_burst(TimePoint now, const BurstSample& sample);

  [[nodiscard]] int get_max_burst_size() const { return max_burst_size_; }
  // Whether the limit is where bursts have overflowed, and not merely still growing.
  [[nodiscard]] bool is_limited() const { return overflow_size_ < kMaxBurstPacketCount / 2; }
  // Whether the latest bursts lost their ends more often than random loss usually causes.
  [[nodiscard]] bool has_lost_tails() const { return shrink_evidence_ > 1 || overflow_size_ < kPacketsPerPart; }
  // Whether even the smallest bursts have recently overflowed, beyond reasonable doubt.
  [[nodiscard]] bool is_overflowing() const { return overflow_evidence_ > kOverflowThreshold; }
  // By how much the loss ratio of the bursts' second halves exceeds that of their first halves.
  [[nodiscard]] double get_tail_excess_loss() const { return tail_loss_.get_loss() - head_loss_.get_loss(); }
  // Its standard error under random loss at the ratio `loss`.
  [[nodiscard]] double get_tail_excess_error(double loss) const {
    return std::numbers::sqrt2 * tail_loss_.get_standard_error(loss);
  }
  // For an overflow that the ends of bursts cannot show, because the senders split them.
  void shrink_to_minimum(TimePoint now) {
    is_presumed_ = !is_confirmed();
    max_burst_size_ = kMinBurstSize;
    overflow_size_ = kMinBurstSize + 1;
    has_shrunk_ = true;
    change_time_ = now;
  }
  // Discards the evidence of an overflow, once the rate that caused it has been lowered.
  void clear_overflow() { overflow_evidence_ = 0; }
  // Whether the ends of bursts have shown the limit. Heavy loss alone may be the senders'.
  [[nodiscard]] bool is_confirmed() const { return is_limited() && !is_presumed_; }

 private:
  // Evidence is a log-likelihood ratio, so random loss reaches the threshold t in about one of e^t trials.
  static constexpr double kOverflowThreshold = 12;

  // Returns whether the first bursts of split jobs have overflowed a queue, and the limit has fallen for that.
  bool detect_split_overflow(TimePoint now, const BurstSample& sample);
  void lower_limit(TimePoint now, int max_burst_size);

  int max_burst_size_ = kInitialBurstSize;
  int overflow_size_ = kPacketsPerPart;  // The size that last overflowed.
  int probe_count_ = 0;                  // Bursts near the limit since it changed.
  int tail_loss_count_ = 0;              // Bursts in succession.
  int split_tail_loss_count_ = 0;        // The same for the first bursts of split jobs.
  bool has_shrunk_ = false;
  bool has_grown_ = false;    // Since the limit last fell.
  bool is_settled_ = false;   // A shallow queue has overflowed again after the limit grew.
  bool is_presumed_ = false;  // Only shrink_to_minimum has set the limit.
  LossEstimator head_loss_{300};
  LossEstimator tail_loss_{300};
  double shrink_evidence_ = 0;
  double overflow_evidence_ = 0;
  TimePoint change_time_ = kDistantPast;
};

}  // namespace braidcast
