#include "serve/uplink_estimator.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <set>
#include <span>

#include "serve/paced_output.h"

namespace braidcast {
namespace {

// A shorter gap is mostly the hosts' processing time, so it lowers no estimate.
constexpr Duration kMinGap = 1ms;
constexpr Duration kMaxGap = 10s;  // Longer than any train takes at the lowest rate.
// The link's framing makes smaller packets understate its rate, so they lower no estimate either.
constexpr DataSize kMinSampleSize{450};
// The gap is at least half of this, and the train fits a queue of a few milliseconds.
constexpr Duration kTrainDuration = 4500us;
constexpr Duration kConfirmingTrainDuration = 1250us;
constexpr DataSize kMaxTrainSize{40 << 10};
constexpr DataSize kMaxConfirmingTrainSize = kMaxIpPacketSize * 4;  // Its error costs only a longer train.
// About the longest train in the shortest gap.
constexpr DataRate kMaxRate = DataRate::from_mbps(250);
// About the margin that the pacer leaves below its limit.
constexpr double kRateTolerance = 0.025;

// Gaps that fit one rate this closely are exact, if they usually do. Rounded gaps sometimes fit by chance.
constexpr Duration kExactDeviation = 5us;
constexpr double kExactShareGain = 0.125;
// Any other gap is taken to have at least this deviation. Delays only widen a gap, by up to one poll interval on a host
// without receive timestamps, and gaps that agree closely have had none.
constexpr Duration kMinDeviation = 30us;
constexpr double kBiasPerDeviation = 2;
constexpr Duration kMaxBias = 1100us;

// Student's t for an error probability of about 1e-4. Exact samples decide in the first window.
struct SampleWindow {
  std::size_t sample_count;
  double error_factor;
};
constexpr std::array<SampleWindow, 5> kWindows{{{3, 70}, {6, 9.7}, {12, 5.5}, {24, 4.4}, {48, 4}}};

// A lower estimate needs the samples of this many peers, or of all that have supplied the latest ones.
constexpr std::size_t kPeerQuorum = 3;
constexpr std::size_t kPeerHistorySize = 12;
constexpr double kMaxSupportingRateRatio = 2;  // Of a sample that supports an estimate, to that estimate.

}  // namespace

void UplinkEstimator::add_sample(DataSize size, Duration gap, const Endpoint& peer) {
  gap = std::clamp(gap, Duration{1}, kMaxGap);
  train_rate_ = limit_rate(size / gap);
  samples_.insert(samples_.begin(), {size, gap, peer});
  peers_.insert(peers_.begin(), peer);
  peers_.resize(std::min(peers_.size(), kPeerHistorySize));
  samples_.resize(std::min(samples_.size(), kWindows.back().sample_count));
  for (const auto& [sample_count, error_factor] : kWindows) {
    if (samples_.size() < sample_count) return;
    const Fit fit = fit_samples(sample_count);
    const bool is_exact = fit.deviation < to_seconds(kExactDeviation);
    if (sample_count == kWindows.front().sample_count)
      exact_share_ += kExactShareGain * ((is_exact ? 1 : 0) - exact_share_);
    const double deviation = std::max(fit.deviation, to_seconds(kMinDeviation));
    const double bias = std::min(deviation * kBiasPerDeviation, to_seconds(kMaxBias));
    const bool has_error = !is_exact || exact_share_ <= 0.5;
    const double error = has_error ? deviation * error_factor * fit.noise_gain + bias * fit.bias_gain : 0;
    // The time that a slow host takes to send the longest train is as regular as a link's.
    const double host_error = has_error ? to_seconds(kMaxBias) * fit.bias_gain : 0;
    const bool is_measurable = fit.byte_duration > std::max(error, host_error + 1 / kMaxRate.bytes_per_second);
    const DataRate low = limit_rate({1 / (fit.byte_duration + error)});
    // A lying peer supplies up to half of the samples, so it moves the fit but not this median.
    const DataRate high =
        is_measurable ? limit_rate(std::max(DataRate{1 / (fit.byte_duration - error)}, fit.median_rate)) : upload_cap_;
    const bool has_risen = low > rate_ * (1 + kRateTolerance) || (low == upload_cap_ && rate_ < upload_cap_);
    const bool has_fallen = high < rate_ * (1 - kRateTolerance) && gap >= kMinGap && size >= kMinSampleSize &&
                            has_peer_quorum(high, sample_count);
    if (has_risen || has_fallen) {
      rate_ = high;
      samples_.resize(sample_count);  // The older ones describe the previous rate.
      return;
    }
  }
}

bool UplinkEstimator::has_peer_quorum(DataRate rate, std::size_t sample_count) const {
  std::set<Endpoint> supporting_peers;
  for (const Sample& sample : std::span(samples_).first(sample_count)) {
    if (sample.size / sample.gap <= rate * kMaxSupportingRateRatio) supporting_peers.insert(sample.peer);
  }
  return supporting_peers.size() >= std::min(kPeerQuorum, std::set(peers_.begin(), peers_.end()).size());
}

// A least-squares fit of the gaps to the sizes.
UplinkEstimator::Fit UplinkEstimator::fit_samples(std::size_t sample_count) const {
  double size_sum = 0;
  double squared_size_sum = 0;
  double product_sum = 0;
  double squared_gap_sum = 0;
  std::vector<DataRate> rates;
  for (const Sample& sample : std::span(samples_).first(sample_count)) {
    const auto size = static_cast<double>(sample.size.bytes);
    const double gap = to_seconds(sample.gap);
    size_sum += size;
    squared_size_sum += size * size;
    product_sum += size * gap;
    squared_gap_sum += gap * gap;
    rates.push_back(sample.size / sample.gap);
  }
  const double byte_duration = product_sum / squared_size_sum;
  const double variance =
      std::max(squared_gap_sum - byte_duration * product_sum, 0.0) / static_cast<double>(sample_count - 1);
  const auto median = rates.begin() + std::ssize(rates) / 2;
  std::ranges::nth_element(rates, median);
  return {byte_duration, std::sqrt(variance), 1 / std::sqrt(squared_size_sum), size_sum / squared_size_sum, *median};
}

DataRate UplinkEstimator::limit_rate(DataRate rate) const {
  // The next trains are paced by the estimate, so it could never rise again from a rate near 0.
  return rate > kMaxRate ? upload_cap_ : std::min(std::max(rate, kMinUploadRate), upload_cap_);
}

bool UplinkEstimator::is_confirmed() const { return std::abs(train_rate_ / rate_ - 1) <= kRateTolerance; }

DataSize UplinkEstimator::get_train_size() const {
  return is_confirmed() ? std::min(train_rate_ * kConfirmingTrainDuration, kMaxConfirmingTrainSize)
                        : std::clamp(train_rate_ * kTrainDuration, kMaxIpPacketSize, kMaxTrainSize);
}

}  // namespace braidcast
