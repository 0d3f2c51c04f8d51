#pragma once

#include "fetch/path_estimates.h"

namespace braidcast {

// Without a baseline, only loss beyond that of the worst home links is evidence by itself.
inline constexpr double kMaxRandomLoss = 0.12;

// Tells the home link's random loss from its congestion, on the bursts of all paths together.
//
// The link is contended when other flows keep a queue standing on it. Loss beyond the baseline, which is the loss
// without such a queue, is then congestion. Delay alone may be jitter and loss alone may be random, so both are needed.
// Until the baseline is known, the loss of the requests stands in for it, because a full downlink drops none of those.
class CongestionDetector {
 public:
  // `is_overflowing` is the classification of the BurstSizer. Returns whether the burst ended a measurement interval.
  bool add_burst(TimePoint now, const BurstSample& sample, bool is_overflowing);

  // The queueing delay that most paths have. A longer one on a few paths is their seeders', not the home link's.
  void set_common_delay(Duration delay) { common_delay_ = delay; }
  void set_uplink_loss(const LossEstimator& loss) { uplink_loss_ = loss; }
  // `is_below_capacity` says that the pacing rate is below a measured capacity.
  void set_pacing(bool is_paced, bool is_below_capacity) {
    is_paced_ = is_paced;
    is_below_capacity_ = is_below_capacity;
  }
  // Whether the bursts are paced, and so small, on a link whose arrival rates disagree.
  void set_jitter(bool may_have_jitter) { may_have_jitter_ = may_have_jitter; }
  void mark_contended();
  // For a link on which no delay shows whether the baseline includes other flows' loss.
  void clear_baseline() { baseline_loss_.clear_packets(); }
  // Ends the classification, and discards the loss that led to it.
  void clear_contention();
  // Discards the delay since `change_time`, which was a longer route's, and a classification that began then.
  void discard_delay(TimePoint change_time);
  // Discards the loss and excuses the queue that the viewer's own bursts may have caused until `end_time`.
  void discard_evidence(TimePoint end_time);
  // Reports a period without traffic, so that a classification that stops all fetching expires too.
  void add_idle_period(Duration duration);

  [[nodiscard]] bool is_contended() const { return is_contended_; }
  [[nodiscard]] bool has_standing_queue() const;
  [[nodiscard]] Duration get_queue_delay() const {
    return std::min(from_milliseconds(mean_delay_ms_), 2 * common_delay_);
  }
  [[nodiscard]] double get_baseline_loss() const { return baseline_loss_.get_loss(1); }
  [[nodiscard]] double get_random_loss() const { return estimate_max_random_loss(1); }
  // Whether the recent loss is clearly above the baseline.
  [[nodiscard]] bool has_unexplained_loss() const;
  // By how much it is.
  [[nodiscard]] double get_excess_loss() const { return recent_loss_.get_loss() - estimate_max_random_loss(0); }
  // The probability that a loss is due to congestion.
  [[nodiscard]] double get_congestive_fraction() const;
  // The loss ratio in the last interval beyond the baseline.
  [[nodiscard]] double get_interval_excess_loss() const { return interval_loss_ - estimate_max_random_loss(0); }
  // Whether that is more than its noise.
  [[nodiscard]] bool has_lossy_interval() const { return has_lossy_interval_; }
  // The rate at which packets arrived in the last interval.
  [[nodiscard]] DataRate get_delivery_rate() const { return delivery_rate_; }

 private:
  struct Interval {
    int packet_count = 0;
    int lost_count = 0;
    bool had_empty_queue = false;
  };

  [[nodiscard]] bool has_baseline() const;
  [[nodiscard]] bool has_excess_loss() const;
  // The highest recent loss ratio that random loss explains, with a margin of `error_count` standard errors.
  [[nodiscard]] double estimate_max_random_loss(double error_count) const;
  void add_quiet_intervals(int interval_count);
  void finish_interval(TimePoint now, bool is_overflowing);
  void update_baseline(bool is_uncongested);

  double mean_delay_ms_ = 0;
  double delay_noise_ms_ = 0;  // The mean difference between successive delays, which is high for jitter only.
  double last_delay_ms_ = 0;
  TimePoint delay_sample_time_ = kDistantPast;
  Duration common_delay_{};
  LossEstimator recent_loss_{600};
  LossEstimator baseline_loss_{4000};
  LossEstimator uplink_loss_{1};
  Interval interval_;
  // Newest first. They count toward the baseline late, because congestion is noticed only after it has begun.
  std::array<Interval, 5> unconfirmed_intervals_;
  double interval_loss_ = 0;
  TimePoint interval_start_time_ = kDistantPast;
  TimePoint last_burst_time_ = kDistantPast;
  DataRate delivery_rate_;
  TimePoint own_queue_time_ = kDistantPast;  // Until then, the viewer's oversized bursts arrive.
  TimePoint contention_start_time_ = kDistantPast;
  int standing_interval_count_ = 0;
  int quiet_interval_count_ = 0;
  int hold_interval_count_ = 0;
  bool has_lossy_interval_ = false;
  bool may_have_jitter_ = false;
  bool is_paced_ = false;
  bool is_below_capacity_ = false;
  bool is_contended_ = false;
};

}  // namespace braidcast
