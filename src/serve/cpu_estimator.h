// Estimates the rate that a server's thread can send with the CPU time that it gets. See journal/overload.md.
#pragma once

#include <array>
#include <optional>

#include "common/units.h"

namespace braidcast {

// All are cumulative. While it was neither running nor idle, the thread was stalled, or waited for a core.
struct ThreadTimes {
  Duration running{};
  Duration idle{};            // It had nothing to do.
  Duration all_cores_busy{};  // Some thread, perhaps this one, ran on each core that it may use.
  std::optional<Duration> run_queue_delay = std::nullopt;  // It was runnable without a core. Unset if not measured.
  Duration handshakes{};  // The part of `running` that went to TLS handshakes, which do not recur.
};

class CpuEstimator {
 public:
  // Records how long work has waited for the thread: a datagram in its queue, or bursts that the rate limit allows.
  void add_delay(Duration delay) { max_delay_ = std::max(max_delay_, delay); }
  // Records work that does not recur, as the media that would take as long to send.
  void add_setup_work(DataSize size) { setup_size_ += size; }
  // Sets the work that does not grow with the audience, as the rate of media that would take as long to send.
  void set_fixed_work(DataRate rate) { fixed_rate_ = rate; }
  // `sent_size` is cumulative. Returns true if an interval ended, which may change the results.
  bool update_estimate(TimePoint now, const ThreadTimes& times, DataSize sent_size, DataRate committed_rate);

  // Of the thread or of its cores, whichever is higher, from 0 to 1.
  [[nodiscard]] double get_utilization() const { return std::max(utilization_, core_utilization_); }
  [[nodiscard]] double get_thread_utilization() const { return utilization_; }
  // Seeders that share a core have their backlogs together, so this decides how fast those drain. It is 0 unless
  // it clearly exceeds the thread's own utilization.
  [[nodiscard]] double get_core_utilization() const { return core_utilization_; }
  // Unknown while the thread is nearly idle.
  [[nodiscard]] std::optional<DataRate> get_capacity() const { return capacity_; }
  // Whether it has ever had a steady audience. Until then, the viewers of its predecessor may still be reconnecting.
  [[nodiscard]] bool is_settled() const { return is_settled_; }
  // Whether work has waited for kBacklogNoticeDelay in the last 2 s.
  [[nodiscard]] bool has_recent_delay() const;
  // Whether work has waited for kSaturationDuration in the last interval.
  [[nodiscard]] bool is_saturated() const { return saturated_count_ > 0; }
  // Whether it was saturated in the last 2 s.
  [[nodiscard]] bool has_recent_saturation() const { return unsaturated_count_ < kSampleCount; }
  // Whether it has been saturated for 1 s.
  [[nodiscard]] bool has_lasting_saturation() const;
  // Whether it has sent less than the committed rates in a saturation of 1 s or more.
  [[nodiscard]] bool has_deficit() const { return has_lasting_saturation() && deficit_ > 0ms; }
  // Whether the thread keeps falling behind the committed rates, so that all viewers would soon skip.
  [[nodiscard]] bool is_overloaded() const;
  // Must follow the removal of an overload's excess.
  void record_shedding();
  // About the committed rate before a recent shedding, if the CPU time has returned since. Otherwise 0.
  [[nodiscard]] DataRate get_readmission_rate() const;

 private:
  static constexpr int kSampleCount = 20;

  struct Sample {
    double running_fraction = 0;
    double busy_fraction = 0;
    double idle_fraction = 1;
    DataRate send_rate;
    DataRate committed_rate;
    DataRate setup_rate;
    double core_busy_fraction = 0;
    double run_queue_fraction = 0;  // 1 if ThreadTimes::run_queue_delay is unset.
    DataRate fixed_rate;
    double handshake_fraction = 0;  // At most half of `running_fraction`.
  };

  void update_capacity();
  void update_core_utilization();
  [[nodiscard]] bool has_steady_load() const;
  [[nodiscard]] Sample compute_mean(int sample_count) const;

  TimePoint interval_start_ = kDistantPast;
  TimePoint delay_time_ = kDistantPast;
  ThreadTimes start_times_;
  DataSize start_size_;
  DataSize setup_size_;
  DataRate fixed_rate_;
  Duration max_delay_{};
  std::array<Sample, kSampleCount> samples_{};  // Newest first.
  int saturated_count_ = 0;                     // Of the newest samples.
  int unsaturated_count_ = kSampleCount;
  DataRate demand_;  // The committed rate before the saturation, less what has left since.
  DataRate rate_per_core_;
  TimePoint readmission_end_time_ = kDistantPast;
  DataRate demand_before_shedding_;
  DataRate shedding_capacity_;
  bool has_used_grants_ = false;
  bool is_settled_ = false;
  bool has_shed_ = false;  // In the present saturation.
  Duration deficit_{};     // The committed media time that was not sent during the saturation.
  double utilization_ = 0;
  double core_utilization_ = 0;
  std::optional<DataRate> capacity_;
};

}  // namespace braidcast
