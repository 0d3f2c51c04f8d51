// Detects from clients' reports that the server's link carries less than its upload cap.
//
// The signal is the excess loss: the mean, over clients, of the loss on this path minus the loss on the client's other
// paths. It is negative on a seeder that is cleaner than the rest. When it rises above its baseline, the estimator runs
// a trial at a lower capacity. If the loss falls, the link was congested and that capacity stays. If not, the loss is
// random and becomes the baseline. See journal/capacity-estimator.md.
#pragma once

#include "protocol/messages.h"

namespace braidcast {

class CapacityEstimator {
 public:
  // `last_interval` is the client's own state, 0 at first. It limits each client to one report per interval.
  // Returns whether the report counted.
  bool add_report(const ClientReport& report, std::uint32_t& last_interval);
  // `sent_size` is cumulative. Returns true if an interval ended, which may change the results.
  bool update_estimate(TimePoint now, DataSize sent_size, DataRate upload_cap);

  // Whether the server has lately lost packets of its own. If not, reports alone can at most halve the capacity.
  void set_loss_verified(bool is_verified);
  // For a change of `upload_cap` that makes the measurements so far obsolete.
  void restart_estimate(TimePoint now);

  [[nodiscard]] std::uint32_t get_interval_index() const { return interval_index_; }
  // In the last interval, as a fraction of the upload cap.
  [[nodiscard]] double get_send_fraction() const { return send_rate_; }
  // A fraction of the upload cap. It limits both the pacing rate and the grants.
  [[nodiscard]] double get_capacity_fraction() const { return capacity_; }
  [[nodiscard]] bool is_in_trial() const { return trial_.has_value(); }
  [[nodiscard]] double get_excess_loss() const { return std::max(0.0, smoothed_loss_); }
  // For monitoring. It follows even a few reports, and fades without any.
  [[nodiscard]] double get_reported_loss() const { return std::max(0.0, reported_loss_); }

 private:
  // Rates are fractions of the upload cap.
  struct Measurement {
    double send_rate = 0;
    double loss = 0;
    double loss_error = 0;  // The standard error of `loss`.
  };
  struct Trial {
    Measurement before;
    double previous_capacity = 0;
    TimePoint end_time;
  };

  [[nodiscard]] Measurement summarize_reports(double send_rate) const;
  void update_reported_loss();
  void process_measurement(TimePoint now, const Measurement& measurement);
  [[nodiscard]] double estimate_link_rate(const Measurement& measurement) const;
  void finish_trial(TimePoint now, const Measurement& measurement);
  void reduce_capacity(double link_rate, double previous_capacity);
  void increase_capacity(double send_rate);

  std::uint32_t interval_index_ = 1;
  TimePoint interval_start_ = kDistantPast;
  DataSize interval_start_size_;
  bool has_carried_reports_ = false;  // The sums include the previous interval.
  int report_count_ = 0;
  double loss_sum_ = 0;
  double squared_loss_sum_ = 0;

  int measurement_count_ = 0;  // Saturates.
  double send_rate_ = 0;
  double capacity_ = 1;
  double link_rate_ = 0;  // From the last trial that found significant congestion, or 0.
  bool is_link_rate_confirmed_ = false;
  bool is_loss_verified_ = true;
  bool has_own_loss_ended_ = false;  // Since the last measurement.
  double smoothed_loss_ = 0;
  double reported_loss_ = 0;
  double baseline_loss_ = 0;
  std::optional<Trial> trial_;
  TimePoint next_trial_time_ = kDistantPast;
};

}  // namespace braidcast
