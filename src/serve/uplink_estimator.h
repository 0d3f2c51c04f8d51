// Estimates the rate of a seeder's link from the dispersion of packet trains. See journal/capacity-estimator.md.
#pragma once

#include <array>

#include "protocol/part.h"

namespace braidcast {

inline constexpr DataSize kMinTrainSize = kMaxIpPacketSize;
inline constexpr DataSize kMaxTrainSize = kMaxIpPacketSize * 32;

class UplinkEstimator {
 public:
  explicit UplinkEstimator(DataRate upload_cap) : upload_cap_(upload_cap), rate_(upload_cap), train_rate_(upload_cap) {}

  // The link carried `size` between the arrivals of a train's first and last packets, which were `gap` apart.
  // Returns whether that confirms the estimate.
  bool add_sample(DataSize size, Duration gap);
  // A train may have overflowed the link's queue, so the next is as short as possible.
  void record_lost_train() { train_rate_ = {}; }

  // At most the upload cap.
  [[nodiscard]] DataRate get_rate() const { return rate_; }
  [[nodiscard]] double get_rate_fraction() const { return rate_ / upload_cap_; }
  // What the next train should carry.
  [[nodiscard]] DataSize get_train_size() const;

 private:
  // A lying peer or a delayed process falsifies one sample, but not this many alike.
  static constexpr int kSampleCount = 3;

  DataRate upload_cap_;
  DataRate rate_;
  DataRate train_rate_;  // Of the latest train, however short it was.
  std::array<DataRate, kSampleCount> samples_{rate_, rate_, rate_};
};

}  // namespace braidcast
