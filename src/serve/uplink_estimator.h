// Estimates the rate of a seeder's link from the dispersion of packet trains.
//
// The timers and queues of real hosts widen or narrow each gap. The estimate therefore changes only when it is outside
// a confidence interval, and then to that interval's upper end. Successive trains must differ in size, or equal
// rounding by a peer without receive timestamps would pass for precision. See journal/capacity-estimator.md.
#pragma once

#include <vector>

#include "common/endpoint.h"
#include "protocol/part.h"

namespace braidcast {

class UplinkEstimator {
 public:
  explicit UplinkEstimator(DataRate upload_cap) : upload_cap_(upload_cap), rate_(upload_cap), train_rate_(upload_cap) {}

  // An estimate below both caps is the link's rate, and stays.
  void set_upload_cap(DataRate upload_cap) {
    rate_ = rate_ == upload_cap_ ? upload_cap : std::min(rate_, upload_cap);
    upload_cap_ = upload_cap;
  }
  // The link carried `size` between the arrivals of a train's first and last packets, which were `gap` apart at
  // `peer`.
  void add_sample(DataSize size, Duration gap, const Endpoint& peer = {});
  // Whether the latest sample agrees with the estimate.
  [[nodiscard]] bool is_confirmed() const;

  // At most the upload cap.
  [[nodiscard]] DataRate get_rate() const { return rate_; }
  [[nodiscard]] double get_rate_fraction() const { return rate_ / upload_cap_; }
  // What the next train should carry: enough to notice a change, or to measure one that has been noticed.
  [[nodiscard]] DataSize get_train_size() const;

 private:
  struct Sample {
    DataSize size;
    Duration gap{};
    Endpoint peer;
  };
  // Durations are in seconds.
  struct Fit {
    double byte_duration = 0;
    double deviation = 0;   // Of the gaps.
    double noise_gain = 0;  // The error of `byte_duration` per independent error of each gap.
    double bias_gain = 0;   // The same per common error of all gaps.
    DataRate median_rate;
  };

  // Of the latest `sample_count` samples.
  [[nodiscard]] Fit fit_samples(std::size_t sample_count) const;
  // Whether enough different peers have measured about `rate` or less, in the latest `sample_count` samples.
  [[nodiscard]] bool has_peer_quorum(DataRate rate, std::size_t sample_count) const;
  [[nodiscard]] DataRate limit_rate(DataRate rate) const;

  DataRate upload_cap_;
  DataRate rate_;
  DataRate train_rate_;          // Of the latest train, however short it was.
  std::vector<Sample> samples_;  // Newest first.
  std::vector<Endpoint> peers_;  // Of the latest samples, also those of a previous rate. Newest first.
  double exact_share_ = 1;       // Of the recent fits of three samples.
};

}  // namespace braidcast
