#pragma once

#include <optional>

#include "common/units.h"

namespace braidcast {

// Of a sender's cap. For packets that arrive faster, the narrowest link may be the sender's own.
inline constexpr double kMeasurableCapFraction = 0.7;

// A period in which the home link's queue was never empty.
struct BusyPeriod {
  int packet_count = 0;  // That arrived in it.
  Duration duration{};
};

// The rate at which media arrives while the home link is busy.
struct LinkCapacity {
  DataRate rate;
  double relative_error = 0;  // Of one busy period. Jitter causes it.
};

// The only estimator of the home link's capacity: packets per busy time. See journal/fading-links.md.
class LinkCapacityEstimator {
 public:
  // If the capacity has changed in a step, returns the lower of the two rates.
  std::optional<DataRate> add_period(TimePoint now, const BusyPeriod& period, DataRate sender_cap);

  // Empty if packets pass as fast as they are sent, as they do through a token bucket, and after an idle period.
  [[nodiscard]] std::optional<LinkCapacity> get_capacity(TimePoint now) const;
  // Whether it is empty for the first of those reasons.
  [[nodiscard]] bool is_faster_than_senders() const { return is_faster_than_senders_; }
  // The last estimate, however old it is, or 0.
  [[nodiscard]] DataRate get_last_rate() const;

 private:
  // Exponentially weighted sums.
  double packet_count_ = 0;
  double busy_seconds_ = 0;
  double period_count_ = 0;

  double noise_seconds_ = 0;       // The usual error of a period's predicted duration.
  double last_residual_ = 0;       // The last such error, in units of the largest that noise explains.
  double unmeasured_ratio_ = 0.5;  // Of the latest periods, those that only measured their sender.
  int sample_count_ = 0;           // Up to the number over which the noise is averaged.
  bool is_faster_than_senders_ = false;
  TimePoint sample_time_ = kDistantPast;
};

}  // namespace braidcast
