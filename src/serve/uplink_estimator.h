// Measures the rate of the server's link from the packet spacing that its clients report.
//
// Unlike CapacityEstimator, this needs neither loss nor many clients, but it needs clients whose links are faster than
// the server's. See journal/capacity-estimator.md.
#pragma once

#include <vector>

#include "protocol/messages.h"

namespace braidcast {

class UplinkEstimator {
 public:
  // Requires at most one report per client between updates.
  void add_report(const ClientReport& report);
  // `send_rate` is the whole server's since the last update.
  void update_estimate(DataRate send_rate, DataRate upload_cap);

  // A fraction of the upload cap.
  [[nodiscard]] double get_rate_fraction() const { return fraction_; }

 private:
  [[nodiscard]] std::optional<DataRate> find_uplink_rate(DataRate send_rate) const;
  [[nodiscard]] DataRate find_median_rate(bool requires_remote) const;

  std::vector<ClientReport> reports_;
  double fraction_ = 1;
};

}  // namespace braidcast
