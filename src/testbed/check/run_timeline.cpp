#include "testbed/check/run_timeline.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace braidcast {
namespace {

// IP bytes per media byte over IPv4 on a clean link: packet headers, and one manifest per part.
constexpr double kWireOverheadFactor = static_cast<double>((kPacketSize + 28) * kPacketsPerPart) / kPartMediaSize;

// The copies of each segment that its publication needs and that only seeders can send.
int count_relayed_copies(const PoolState& pool) {
  if (pool.live_count < kPromisedHolderCount || pool.connected_count == 0) return 0;
  return std::max(compute_required_acknowledgment_count(pool.live_count) - pool.connected_count, 0);
}

}  // namespace

void PoolState::add_state(const PoolState& other, int factor) {
  live_count += other.live_count * factor;
  connected_count += other.connected_count * factor;
  capacity += other.capacity * factor;
  demand += other.demand * factor;
}

RunTimeline::RunTimeline(const CheckConfig& config, const RunRecords& records)
    : SegmentTable(config, records), config_(config), records_(records) {
  for (const ViewerRecord& viewer : records.viewers) end_time_ = std::max(end_time_, viewer.end_time);
  for (const SeederRecord& seeder : records.seeders) end_time_ = std::max(end_time_, seeder.end_time);
  for (const FaultRecord& fault : records.faults) {
    faults_[{fault.role, fault.index}].push_back(fault);
    if (fault.effect == FaultRecord::Effect::kSplit) split_intervals_.push_back({fault.start_time, fault.end_time});
  }
  compute_pool_states();
}

void RunTimeline::compute_pool_states() {
  std::map<RecordTime, PoolState> changes{{RecordTime::min(), {}}};
  const auto add_period = [&](TimeInterval interval, const PoolState& state) {
    changes[interval.start_time].add_state(state, 1);
    changes[interval.end_time].add_state(state, -1);
  };
  for (const SeederRecord& seeder : records_.seeders) {
    const SeederProfile& profile = seeder.profile;
    std::vector<TimeInterval>& intervals = live_intervals_.emplace_back();
    for (const NodePeriod& period :
         list_periods(NodeRole::kSeeder, profile.index, {seeder.start_time, seeder.end_time})) {
      if (period.is_unreachable) continue;
      const DataRate capacity = std::min(profile.upload_cap, period.link_rate.value_or(profile.uplink_rate)) *
                                period.compute_delivery_ratio(profile);
      add_period(period.interval, {.capacity = std::llround(capacity.bytes_per_second)});
      if (period.is_down) continue;
      if (intervals.empty() || intervals.back().end_time < period.interval.start_time)
        intervals.push_back(period.interval);
      intervals.back().end_time = period.interval.end_time;
      add_period(period.interval, {.live_count = 1, .connected_count = period.is_isolated ? 0 : 1});
    }
  }
  for (const ViewerRecord& viewer : records_.viewers) {
    const ViewerProfile& profile = viewer.profile;
    for (const NodePeriod& period :
         list_periods(NodeRole::kViewer, profile.index, {viewer.join_time, viewer.end_time})) {
      const DataRate demand = std::min(compute_demand(period.loss.value_or(profile.loss)),
                                       period.link_rate.value_or(profile.downlink_rate));
      if (!period.is_down) add_period(period.interval, {.demand = std::llround(demand.bytes_per_second)});
    }
  }
  PoolState state;
  for (const auto& [time, change] : changes) {
    state.add_state(change, 1);
    state.start_time = time;
    pool_states_.push_back(state);
    pool_states_.back().demand += std::llround(compute_demand(0).bytes_per_second * count_relayed_copies(state));
  }
}

void RunTimeline::share_pool(std::span<RunTimeline> timelines) {
  std::map<RecordTime, std::int64_t> demand_changes;
  for (const RunTimeline& timeline : timelines) {
    std::int64_t demand = 0;
    for (const PoolState& state : timeline.pool_states_)
      demand_changes[state.start_time] += state.demand - std::exchange(demand, state.demand);
  }
  std::vector<PoolState> states;
  std::int64_t demand = 0;
  for (const auto& [time, change] : demand_changes) {
    PoolState& state = states.emplace_back(timelines.front().get_pool_states({time, time + RecordTime{1}}).front());
    state.start_time = time;
    state.demand = demand += change;
  }
  for (RunTimeline& timeline : timelines) timeline.pool_states_ = states;
}

std::span<const FaultRecord> RunTimeline::get_faults(NodeRole role, int index) const {
  const auto entry = faults_.find({role, index});
  return entry == faults_.end() ? std::span<const FaultRecord>{} : entry->second;
}

bool RunTimeline::has_fault(NodeRole role, int index, FaultRecord::Effect effect, TimeInterval interval) const {
  return std::ranges::any_of(get_faults(role, index), [&](const FaultRecord& fault) {
    return fault.effect == effect && interval.overlaps_interval({fault.start_time, fault.end_time});
  });
}

std::vector<NodePeriod> RunTimeline::list_periods(NodeRole role, int index, TimeInterval interval) const {
  std::vector<NodePeriod> periods;
  for (RecordTime time = interval.start_time; time < interval.end_time; time = periods.back().interval.end_time) {
    NodePeriod& period = periods.emplace_back(NodePeriod{{time, interval.end_time}});
    for (const FaultRecord& fault : get_faults(role, index)) {
      if (fault.end_time <= time) continue;
      const bool is_active = fault.start_time <= time;
      period.interval.end_time = std::min(period.interval.end_time, is_active ? fault.end_time : fault.start_time);
      if (!is_active) break;
      period.is_down |= fault.effect == FaultRecord::Effect::kDown;
      period.is_unreachable |=
          fault.effect == FaultRecord::Effect::kDown && fault.process_state != FaultRecord::ProcessState::kEnded;
      period.is_isolated |= fault.effect == FaultRecord::Effect::kIsolated;
      if (fault.link_rate) period.link_rate = fault.link_rate;
      period.corrupt_ratio = fault.corrupt_ratio.value_or(period.corrupt_ratio);
      if (fault.loss) period.loss = fault.loss;
      if (fault.rtt) period.rtt = fault.rtt;
    }
  }
  return periods;
}

int RunTimeline::find_split_site(NodeRole role, int index, TimeInterval interval) const {
  return has_fault(role, index, FaultRecord::Effect::kSplit, interval)
             ? std::ranges::max(get_faults(role, index), {}, &FaultRecord::site_index).site_index
             : 0;
}

bool RunTimeline::has_split(TimeInterval interval) const {
  return std::ranges::any_of(split_intervals_, [&](TimeInterval split) { return split.overlaps_interval(interval); });
}

int RunTimeline::count_connected_seeders(int publisher_index, TimeInterval interval,
                                         std::span<const int> excluded_indexes) const {
  const int publisher_site = find_split_site(NodeRole::kPublisher, publisher_index, interval);
  int count = 0;
  int live_count = 0;
  for (std::size_t index = 0; index < records_.seeders.size(); ++index) {
    if (find_split_site(NodeRole::kSeeder, records_.seeders[index].profile.index, interval) != publisher_site) continue;
    const bool is_live = std::ranges::any_of(live_intervals_[index], [&](TimeInterval live) {
      return live.start_time <= interval.start_time && interval.end_time <= live.end_time;
    });
    live_count += is_live && std::ranges::count(excluded_indexes, records_.seeders[index].profile.index) == 0;
    count += is_live && !has_fault(NodeRole::kSeeder, records_.seeders[index].profile.index,
                                   FaultRecord::Effect::kIsolated, interval);
  }
  return count > 0 ? live_count : 0;
}

std::span<const PoolState> RunTimeline::get_pool_states(TimeInterval interval) const {
  const auto first = std::prev(std::ranges::upper_bound(pool_states_, interval.start_time, {}, &PoolState::start_time));
  return {first, std::ranges::lower_bound(pool_states_, interval.end_time, {}, &PoolState::start_time)};
}

DataRate RunTimeline::compute_demand(double loss) const {
  constexpr double kMinDeliveryRatio = 0.01;  // Keeps the demand finite at 100% loss.
  return config_.media_rate * kWireOverheadFactor / std::max(1 - loss, kMinDeliveryRatio);
}

double RunTimeline::get_peak_utilization(TimeInterval interval) const {
  double peak = 0;
  for (const PoolState& state : get_pool_states(interval)) {
    // The floor of 1 byte/s makes any demand without a live seeder an overload.
    peak = std::max(peak, static_cast<double>(state.demand) / std::max(static_cast<double>(state.capacity), 1.0));
  }
  return peak;
}

}  // namespace braidcast
