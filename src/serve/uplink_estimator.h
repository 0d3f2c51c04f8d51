// Estimates the rate of a seeder's link from the dispersion of packet trains. See journal/capacity-estimator.md.
#pragma once

#include <array>

#include "protocol/part.h"

namespace braidcast {

class UplinkEstimator {
 public:
  explicit UplinkEstimator(DataRate upload_cap) : upload_cap_(upload_cap), rate_(upload_cap), train_rate_(upload_cap) {}

  // The link carried `size` between the arrivals of a train's first and last packets, which were `gap` apart.
  void add_sample(DataSize size, Duration gap);
  // Whether the latest sample agrees with the estimate.
  [[nodiscard]] bool is_confirmed() const;

  // At most the upload cap.
  [[nodiscard]] DataRate get_rate() const { return rate_; }
  [[nodiscard]] double get_rate_fraction() const { return rate_ / upload_cap_; }
  // What the next train should carry: enough to notice a change, or to measure one that has been noticed.
  [[nodiscard]] DataSize get_train_size() const;

 private:
  // A lying peer or a delayed process falsifies one sample, but not this many alike.
  static constexpr int kSampleCount = 3;

  DataRate upload_cap_;
  DataRate rate_;
  DataRate train_rate_;                                              // Of the latest train, however short it was.
  std::array<DataRate, kSampleCount> samples_{rate_, rate_, rate_};  // Newest first.
};

}  // namespace braidcast
