#include "serve/uplink_estimator.h"

#include <algorithm>
#include <cmath>

namespace braidcast {
namespace {

constexpr double kRateTolerance = 0.06;
// One client's bottleneck may be anywhere on its path, and a few clients may lie.
constexpr int kMinAgreeingCount = 2;
constexpr double kMinAgreeingShare = 0.25;
// A small server sends single packets, whose spacing is its pacing rate: up to this far below its limit.
constexpr double kMaxPacingDeficit = 0.05;
constexpr double kMaxFraction = 0.92;  // A higher rate may be that pacing rate at the cap.
constexpr double kMinFraction = 0.1;
constexpr double kDeliveryTolerance = 1.2;  // Reports of loss lag the send rate.
constexpr double kProbingIncrease = 0.02;   // Per update.
constexpr double kMinProbingUtilization = 0.8;

}  // namespace

// A sample of the first reports would favor the clients that send the most requests.
void UplinkEstimator::add_report(const ClientReport& report) { reports_.push_back(report); }

void UplinkEstimator::update_estimate(DataRate send_rate, DataRate upload_cap) {
  const DataRate limit = upload_cap * fraction_;
  const std::optional<DataRate> uplink_rate = find_uplink_rate(send_rate);
  // No packet spacing is shorter than the link allows, wherever the bottleneck is.
  const DataRate proven_rate = std::max(uplink_rate.value_or(DataRate{}), find_median_rate(false));
  if (uplink_rate && *uplink_rate < std::min(limit * (1 - kMaxPacingDeficit), upload_cap * kMaxFraction)) {
    fraction_ = *uplink_rate / upload_cap;
  } else if (proven_rate > limit) {
    const bool is_obsolete = !uplink_rate && proven_rate > limit * (1 + 2 * kRateTolerance);
    fraction_ = is_obsolete ? 1 : proven_rate / upload_cap;
  } else if (send_rate > limit * kMinProbingUtilization && (!uplink_rate || *uplink_rate < limit * 0.99)) {
    fraction_ *= 1 + kProbingIncrease;
  }
  fraction_ = std::clamp(fraction_, kMinFraction, 1.0);
  reports_.clear();
}

std::optional<DataRate> UplinkEstimator::find_uplink_rate(DataRate send_rate) const {
  const DataRate rate = find_median_rate(true);
  if (rate == DataRate{}) return std::nullopt;
  int agreeing_count = 0;
  int faster_count = 0;
  double loss_sum = 0;
  for (const ClientReport& report : reports_) {
    const double deviation = report.bottleneck_rate / rate - 1;
    agreeing_count += report.is_bottleneck_remote && std::abs(deviation) < kRateTolerance ? 1 : 0;
    faster_count += deviation > 2 * kRateTolerance ? 1 : 0;
    loss_sum += report.path_loss;
  }
  const auto report_count = static_cast<double>(reports_.size());
  const bool is_refuted =
      2 * faster_count >= agreeing_count || send_rate * (1 - loss_sum / report_count) > rate * kDeliveryTolerance;
  if (is_refuted || agreeing_count < kMinAgreeingCount || agreeing_count < report_count * kMinAgreeingShare) {
    return std::nullopt;
  }
  return rate;
}

// Returns 0 if no report has a rate.
DataRate UplinkEstimator::find_median_rate(bool requires_remote) const {
  std::vector<DataRate> rates;
  for (const ClientReport& report : reports_) {
    if (report.bottleneck_rate > DataRate{} && (report.is_bottleneck_remote || !requires_remote)) {
      rates.push_back(report.bottleneck_rate);
    }
  }
  if (rates.empty()) return {};
  const auto median = rates.begin() + std::ssize(rates) / 2;
  std::ranges::nth_element(rates, median);
  return *median;
}

}  // namespace braidcast
