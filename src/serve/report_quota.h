#pragma once

#include <absl/container/flat_hash_map.h>

#include "serve/connection.h"

namespace braidcast {

// Identifies the client behind a viewer's connection, which may have many. A token without a viewer limit may serve a
// whole audience, and an address many fans, so only the pair identifies it.
inline std::uint64_t compute_reporter_id(const Connection& connection) {
  const std::uint64_t address_tag = connection.viewer_limit > 0 ? 0 : compute_reporter_tag(connection.endpoint);
  return connection.session.token_id ^ address_tag << 32;
}

// Keeps one client's loss reports from outweighing those of the others.
class ReportQuota {
 public:
  // Call it once for each connection that reports in the CapacityEstimator's interval `interval_index`.
  bool admit_report(std::uint32_t interval_index, std::uint64_t reporter_id) {
    if (std::exchange(interval_index_, interval_index) != interval_index) {
      reporter_count_ = counts_.size();
      counts_.clear();
    }
    return ++counts_[reporter_id] <= kMaxOrdinaryShareCount || reporter_count_ < kMinReporterCount;
  }
  // In the previous interval with reports.
  [[nodiscard]] std::size_t get_reporter_count() const { return reporter_count_; }

 private:
  // With fewer, the one with many connections is the audience, as in a load test.
  static constexpr std::size_t kMinReporterCount = 4;

  absl::flat_hash_map<std::uint64_t, int> counts_;
  std::uint32_t interval_index_ = 0;
  std::size_t reporter_count_ = 0;
};

}  // namespace braidcast
