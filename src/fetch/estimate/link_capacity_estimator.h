#pragma once

#include <array>
#include <optional>

#include "common/units.h"

namespace braidcast {

inline constexpr double kLinkUtilization = 0.96;  // The part of a measured capacity that media may take.

// Estimates the rate of the home link from the rates at which the packets of bursts arrive.
class LinkCapacityEstimator {
 public:
  void add_sample(TimePoint now, DataRate arrival_rate);
  // Replaces all samples.
  void restart_estimate(TimePoint now, DataRate capacity);
  // Reports traffic that yields no samples. An estimate expires only so that an idle viewer tries again.
  void renew_estimate(TimePoint now);
  [[nodiscard]] std::optional<DataRate> get_capacity(TimePoint now) const;
  // Jitter makes most bursts slower than the link, so this is a rate that it probably has.
  [[nodiscard]] DataRate get_median_rate() const { return median_rate_; }
  // Whether the bursts' rates agree, as they do behind a bottleneck without jitter.
  [[nodiscard]] bool is_consistent() const { return is_consistent_; }

 private:
  static constexpr int kSampleCount = 32;

  std::array<float, kSampleCount> samples_{};  // Bytes per second.
  std::int64_t sample_count_ = 0;
  TimePoint sample_time_ = kDistantPast;
  std::optional<DataRate> capacity_;
  DataRate median_rate_;
  bool is_consistent_ = false;
};

}  // namespace braidcast
