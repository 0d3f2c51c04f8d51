#pragma once

#include "fetch/estimate/burst_sizer.h"
#include "fetch/estimate/congestion_detector.h"
#include "fetch/estimate/downlink_queue.h"
#include "fetch/estimate/pacing_controller.h"
#include "fetch/estimate/rate_controller.h"
#include "fetch/path.h"
#include "fetch/policy.h"

namespace braidcast {

// Models the home link as a token bucket with random loss: its rate, its depth, and the loss that congestion causes.
// From that loss, the TCP-friendly equation sets each path's allowed rate.
class LinkModel {
 public:
  LinkModel(FetchPolicy::RateControl algorithm, std::uint64_t random_seed)
      : controller_(create_rate_controller(algorithm, random_seed)) {}

  void add_burst(TimePoint now, Path& path, const BurstSample& sample);
  // `job` is null for a packet that has none.
  void add_packet(TimePoint now, const Path& path, const PendingJob* job);
  // For the newest Status of `path`.
  void add_status(TimePoint now, const Path& path);
  void update_rates(TimePoint now, Paths& paths, DataRate stream_rate);
  // While the client's host is saturated, arrival times measure that host instead of the link.
  void set_host_late(bool is_late) { is_host_late_ = is_late; }

  [[nodiscard]] const DownlinkQueue& get_queue() const { return queue_; }
  [[nodiscard]] bool is_buffering() const { return queue_.is_buffering(); }
  // Whether the capacity has recently changed, as that of a radio link does before an outage.
  [[nodiscard]] bool is_variable() const { return is_buffering() || has_recent_step(); }
  // The loss ratio over all paths. It errs high while there are few samples.
  [[nodiscard]] double get_loss() const { return link_loss_.get_loss(0.05, 20); }
  // The loss ratio of packets that directly follow a lost one, if loss clearly comes in runs; otherwise that of all.
  [[nodiscard]] double get_run_loss() const {
    return run_loss_.get_loss(0, 10) > 0.3 ? run_loss_.get_loss() : get_loss();
  }
  // Whether the home link seems too slow for the stream.
  [[nodiscard]] bool is_limited() const { return rates_.link_rate < get_demand(); }
  // Whether the link or the present paths seem too slow for the stream, and only another sender can show which.
  [[nodiscard]] bool is_slow() const { return !is_buffering() && (has_slow_paths_ || is_limited()); }
  void record_entry_time(TimePoint time) { queue_.record_entry_time(time); }
  // When the route of a path last became longer, or kDistantPast.
  [[nodiscard]] TimePoint get_route_change_time() const { return route_change_time_; }
  // What the home link carries when no other flow uses it, as far as that is known.
  [[nodiscard]] DataRate get_link_rate() const { return rates_.link_rate; }
  // The part of that rate which arrives.
  [[nodiscard]] DataRate get_delivery_rate() const { return rates_.link_rate * (1 - get_random_loss()); }
  // The rate at which bursts may follow each other. Above 0.
  [[nodiscard]] DataRate get_pacing_rate() const { return rates_.pacing_rate; }
  // The same, or what it will probably be once the first bursts have measured the link.
  [[nodiscard]] DataRate get_expected_rate() const;
  // The packets that the link takes back to back.
  [[nodiscard]] int get_burst_size() const;
  // Whether that is so few that the packets must leave one by one.
  [[nodiscard]] bool needs_trains() const;
  // Whether they pass at any rate, as they do through a token bucket.
  [[nodiscard]] bool is_policed() const { return has_shallow_queue() && capacity_.is_faster_than_senders(); }
  // Whether there is loss behind it that only bursts can attribute to other flows or to chance.
  [[nodiscard]] bool needs_loss_probes() const { return has_bucket_loss() && !is_bucket_empty(); }
  [[nodiscard]] bool has_shallow_queue() const { return burst_sizer_.is_limited(); }
  // Whether that is so, or the latest bursts suggest it.
  [[nodiscard]] bool may_have_shallow_queue() const { return has_shallow_queue() || burst_sizer_.has_lost_tails(); }

 private:
  static constexpr double kLinkLossWindow = 1000;

  [[nodiscard]] double get_random_loss() const {
    return std::min({get_loss(), detector_.get_random_loss(), kMaxRandomLoss});
  }
  [[nodiscard]] DataRate get_demand() const { return stream_rate_ / (1 - get_random_loss()); }
  [[nodiscard]] bool has_recent_step() const {
    return step_time_ != kDistantPast && queue_.get_arrival_time() < step_time_ + kVariableLinkWindow;
  }
  // The packets of trains have other flows' packets between them, and those of a busy sender other viewers'.
  // Entry times need a base delay, which the first bursts only measure.
  [[nodiscard]] bool has_exact_periods(const Path& path) const {
    return !needs_trains() && !path.is_near_capacity() && !is_starting_;
  }
  [[nodiscard]] LinkState get_state(TimePoint now) const;
  void add_busy_period(TimePoint now, const Path& path, const BusyPeriod& period);
  [[nodiscard]] bool is_bucket_empty() const;
  [[nodiscard]] bool has_bucket_loss() const { return has_shallow_queue() && detector_.has_unexplained_loss(); }
  void detect_bucket_contention(TimePoint now);
  void discard_congestion_evidence(TimePoint now);
  void clear_limits(TimePoint now);
  bool detect_gradual_rise(TimePoint now);
  void measure_link(TimePoint now, const Path& path, const BurstSample& sample);
  void detect_path_bottlenecks(TimePoint now, Paths& paths);
  void update_uplink_loss(TimePoint now, Paths& paths);
  void update_common_delay(const Paths& paths);
  void apply_route_changes(Paths& paths);
  void update_link_rates(TimePoint now, Paths& paths);
  void relax_idle_limits(TimePoint now, Paths& paths);
  [[nodiscard]] CongestionEvidence get_evidence() const;

  std::unique_ptr<RateController> controller_;
  RateController::Features features_ = controller_->get_features();
  LossEstimator link_loss_{kLinkLossWindow};
  LossEstimator run_loss_{200};
  BurstSizer burst_sizer_;
  CongestionDetector detector_;
  DownlinkQueue queue_;
  DataRate stream_rate_;
  LinkCapacityEstimator capacity_;
  PacingController pacing_;
  LinkRates rates_{kUnlimitedRate, DataRate::from_mbps(100), DataRate::from_mbps(100)};
  DataRate sender_cap_;                            // Of the last burst that measured the capacity.
  TimePoint own_loss_time_ = kDistantPast;         // Until then, oversized bursts arrive.
  TimePoint evidence_time_ = kDistantPast;         // Earlier bursts were planned under limits that have fallen since.
  TimePoint period_evidence_time_ = kDistantPast;  // The same for busy periods.
  TimePoint slow_time_ = kDistantPast;             // When the capacity was last far below the stream's rate.
  TimePoint step_time_ = kDistantPast;
  TimePoint activity_time_ = kDistantPast;
  TimePoint relaxation_time_ = kDistantPast;
  TimePoint route_change_time_ = kDistantPast;
  double max_common_loss_ = 1;  // That of the cleanest path. More loss on others is their senders'.
  bool is_starting_ = true;     // No part has measured the link yet.
  bool has_slow_paths_ = false;
  bool is_host_late_ = false;
  int shared_interval_count_ = 0;
};

}  // namespace braidcast
