#pragma once

#include "common/random.h"
#include "fetch/burst_sizer.h"
#include "fetch/congestion_detector.h"
#include "fetch/link_capacity_estimator.h"
#include "fetch/path.h"
#include "fetch/policy.h"
#include "fetch/relief_detector.h"

namespace braidcast {

inline constexpr Duration kSaturationQueueDelay = 35ms;  // More than the mean jitter of a wireless link.

inline constexpr DataRate kUnlimitedRate = DataRate::from_mbps(1e6);

// Sets each path's allowed rate, and the limits that apply to all paths together.
class RateController {
 public:
  RateController(FetchPolicy::RateControl algorithm, std::uint64_t random_seed)
      : algorithm_(algorithm), random_(random_seed) {}

  void add_burst(TimePoint now, Path& path, const BurstSample& sample);
  // Reports whether a fetched segment arrived in time. `lateness` is how long its senders usually delay a burst.
  void add_segment(TimePoint now, bool is_complete, Duration lateness);
  void update_rates(TimePoint now, const Paths& paths, DataRate stream_rate);
  void set_paced(TimePoint now, bool is_paced);

  // The loss ratio over all paths. It errs high while there are few samples.
  [[nodiscard]] double get_link_loss() const { return link_loss_.get_loss(0.05, 20); }
  // The loss ratio of packets that directly follow a lost one, if loss clearly comes in runs; otherwise that of all.
  [[nodiscard]] double get_run_loss() const {
    return run_loss_.get_loss(0, 10) > 0.3 ? run_loss_.get_loss() : get_link_loss();
  }
  // The fewest repair rounds with which a segment is likely to complete at that loss.
  [[nodiscard]] int compute_min_repair_round_count() const;
  [[nodiscard]] bool is_contended() const { return detector_.is_contended(); }
  // Whether other flows or the home link itself hold the viewer near or below the stream's rate.
  [[nodiscard]] bool is_limited() const;
  // What the home link carries when no other flow uses it, as far as that is known.
  [[nodiscard]] DataRate get_link_rate() const { return link_rate_; }
  // The same without an inexact capacity that carries the stream, because pacing measures such a link better.
  [[nodiscard]] DataRate get_pacing_limit() const { return pacing_limit_; }
  // Whether the last interval lost clearly more than random loss explains.
  [[nodiscard]] bool has_lossy_interval() const { return detector_.has_lossy_interval(); }
  // Whether enough has arrived for a narrow link to show in `get_link_rate`.
  [[nodiscard]] bool has_measured_link() const { return has_measured_link_; }
  [[nodiscard]] Duration get_queue_delay() const { return detector_.get_queue_delay(); }
  // Whether bursts have measured the link's rate, which a policer and jitter prevent.
  [[nodiscard]] bool has_exact_capacity() const { return has_exact_capacity_; }
  [[nodiscard]] bool has_capacity() const { return has_capacity_; }
  [[nodiscard]] bool is_burst_limit_confirmed() const { return burst_sizer_.is_confirmed(); }
  // Whether the loss is clearly beyond any home link's random loss.
  [[nodiscard]] bool has_heavy_loss() const;
  // Whether even paced bursts may overflow the link.
  [[nodiscard]] bool needs_trains(TimePoint now) const;
  [[nodiscard]] int get_max_burst_size() const;
  [[nodiscard]] bool has_shallow_queue() const { return burst_sizer_.is_limited(); }

 private:
  static constexpr double kLinkLossMemory = 1000;

  void finish_interval(TimePoint now);
  [[nodiscard]] double get_overflow_recovery(TimePoint now) const {
    return to_seconds(now - overflow_time_) / to_seconds(recovery_duration_);
  }
  void clear_limits(TimePoint now);
  void raise_breaker_rate();
  void update_link_rate(TimePoint now);
  void relax_idle_flows(TimePoint now, const Paths& paths);
  [[nodiscard]] DataRate compute_path_rate(const Path& path, const Paths& paths) const;

  FetchPolicy::RateControl algorithm_;
  Random random_;
  LossEstimator link_loss_{kLinkLossMemory};
  LossEstimator run_loss_{200};
  BurstSizer burst_sizer_;
  CongestionDetector detector_;
  ReliefDetector relief_detector_;
  DataRate stream_rate_;
  DataRate link_rate_ = kUnlimitedRate;
  DataRate pacing_limit_ = kUnlimitedRate;
  LinkCapacityEstimator capacity_;
  DataRate overflow_rate_ = kUnlimitedRate;  // What was delivered when the smallest bursts last overflowed.
  TimePoint overflow_time_ = kDistantPast;
  TimePoint pacing_time_ = kDistantPast;      // Earlier send times are those of an unpaced plan.
  TimePoint burst_risk_time_ = kDistantPast;  // When paced bursts were last suspected to overflow the link.
  TimePoint activity_time_ = kDistantPast;
  TimePoint relaxation_time_ = kDistantPast;
  Duration backlog_{};  // The delay at the home link or at the senders, when the last segment ended.
  DataRate breaker_rate_ = kUnlimitedRate;
  TimePoint relief_time_ = kDistantPast;
  TimePoint failure_time_ = kDistantPast;
  Duration recovery_duration_ = 1s;
  DataRate delivery_rate_;
  DataRate peak_delivery_rate_;  // Over two intervals, since the last overflow.
  bool has_measured_link_ = false;
  bool has_capacity_ = false;
  bool has_exact_capacity_ = false;
  bool is_paced_ = false;
  bool is_lossy_ = false;
  int severe_interval_count_ = 0;
  double flow_count_ = 8;
};

}  // namespace braidcast
