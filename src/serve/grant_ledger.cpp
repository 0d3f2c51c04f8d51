#include "serve/grant_ledger.h"

#include <algorithm>
#include <cmath>

#include "common/assert.h"
#include "protocol/messages.h"

namespace braidcast {
namespace {

// Above kMaxGrantedUtilization, as a reserve for replication. The rest is the margin of the upload cap.
constexpr double kSeederUtilization = 0.975;
// Above this, which only a lower capacity can cause, grants shrink until new viewers could be admitted.
constexpr double kSheddingUtilization = 0.98;
constexpr double kMinReductionFraction = 0.2;
constexpr double kMaxReductionFraction = 0.5;
constexpr Duration kReductionInterval = 500ms;  // Lets the client react to the last reduction.

// What remains after an overload of the CPU, so that the backlog drains.
constexpr double kCatchUpUtilization = 0.65;

// Replication has priority, so on a seeder with a small cap it would otherwise leave nothing for viewers.
constexpr double kMaxSeederShare = 0.5;

// A viewer must be able to move the share of a failed sender to the others at once, and a large segment to one or two.
constexpr double kBurstFactor = 4;
constexpr DataRate kMinBurstRate = DataRate::from_mbps(3);
constexpr DataRate kIdleBurstRate = DataRate::from_mbps(16);
// What the pacer really passes at the smallest caps.
constexpr double kMaxBurstUtilization = 0.95;

// Whole kbit/s survive the wire format, and their sums are exact.
DataRate round_rate(DataRate rate) { return DataRate::from_kbps(std::floor(rate.to_kbps())); }

}  // namespace

void GrantLedger::update_grant(TimePoint now, const GrantRequest& request, Grant& grant) {
  if (committed_rate_ > capacity_ * kSheddingUtilization) is_shedding_ = true;
  const DataRate excess_rate = committed_rate_ - capacity_ * kNewViewerUtilization;
  if (excess_rate <= DataRate{}) is_shedding_ = false;

  DataRate rate = grant.committed_rate;
  if (is_shedding_ && request.role == Claims::Role::kViewer && now - grant.reduction_time >= kReductionInterval) {
    const double fraction = std::clamp(excess_rate / committed_rate_, kMinReductionFraction, kMaxReductionFraction);
    rate = std::max(rate - std::min(excess_rate, rate * fraction), std::min(rate, kMinPartialRate));
    grant.reduction_time = now;
  }
  if (request.can_grow) rate += std::max(get_available_rate(request.role, request.is_playing), request.displaced_rate);
  rate = std::min(request.desired_rate, rate);
  set_committed_rate(request.role, round_rate(rate), grant);
  grant.burst_rate = round_rate(compute_burst_rate(request.role, grant.committed_rate));
}

DataRate GrantLedger::get_available_rate(Claims::Role role, bool is_playing) const {
  DataRate rate;
  if (role == Claims::Role::kSeeder) {
    rate = capacity_ * kSeederUtilization - committed_rate_;
    if (accepts_viewers_) rate = std::min(rate, total_capacity_ * kMaxSeederShare - seeder_committed_rate_);
  } else if ((is_playing && cpu_limit_.has_reserve) || cpu_limit_.admits_new_viewers) {
    const bool has_reserve = is_playing && !is_shedding_ && cpu_limit_.has_reserve;
    const DataRate capacity = cpu_limit_.is_settled ? get_viewer_capacity() : capacity_;
    rate = (has_reserve ? capacity * kMaxGrantedUtilization : get_admission_limit()) - committed_rate_;
  }
  return rate < kMinPartialRate ? DataRate{} : round_rate(rate);
}

bool GrantLedger::has_excess() const { return get_utilization() > kCatchUpUtilization; }

DataRate GrantLedger::get_admission_limit() const {
  const DataRate limit = capacity_ * kNewViewerUtilization;
  if (!cpu_limit_.capacity) return limit;
  return std::min(limit, std::clamp(cpu_limit_.readmission_rate, *cpu_limit_.capacity * kNewViewerCpuUtilization,
                                    *cpu_limit_.capacity * kMaxGrantedUtilization));
}

DataRate GrantLedger::get_viewer_capacity() const {
  return std::min(capacity_, std::max(cpu_limit_.capacity.value_or(capacity_), kMinPartialRate));
}

void GrantLedger::set_committed_rate(Claims::Role role, DataRate rate, Grant& grant) {
  committed_rate_ += rate - grant.committed_rate;
  if (role == Claims::Role::kSeeder) seeder_committed_rate_ += rate - grant.committed_rate;
  grant.committed_rate = rate;
  BRAIDCAST_ASSERT(DataRate{} <= seeder_committed_rate_ && seeder_committed_rate_ <= committed_rate_);
}

DataRate GrantLedger::compute_burst_rate(Claims::Role role, DataRate committed_rate) const {
  if (role == Claims::Role::kSeeder) return total_capacity_ * kMaxBurstUtilization;
  const DataRate max_rate = capacity_ * kMaxBurstUtilization;
  if (committed_rate == DataRate{}) return {};
  const DataRate idle_rate = std::min(kIdleBurstRate, committed_rate + get_viewer_capacity() - committed_rate_);
  return std::min(max_rate, std::max({committed_rate * kBurstFactor, kMinBurstRate, idle_rate}));
}

}  // namespace braidcast
