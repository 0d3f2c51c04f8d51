#include "testbed/check/delivery_prover.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

namespace braidcast {
namespace {

std::string format_cut_proof(const char* cut_name, DataSize demand, DataSize capacity, TimeInterval interval) {
  return fmt::format("{} can carry {:.1f} of the {:.1f} Mbit required from {} ms to {} ms", cut_name,
                     to_megabits(capacity), to_megabits(demand), interval.start_time.count(),
                     interval.end_time.count());
}

}  // namespace

DeliveryProver::DeliveryProver(const RunTimeline& timeline)
    : timeline_(timeline), processes_(list_server_processes(timeline)), pool_demands_(timeline.get_segments().size()) {}

RecordTime DeliveryProver::compute_arrival_time(const ViewerProfile& viewer, std::size_t segment_index,
                                                RecordTime publish_time) {
  const StreamSegment& segment = timeline_.get_segments()[segment_index];
  const Link link = find_best_link(viewer, {segment.ingest_time, segment.deadline});
  const RecordTime transfer_duration = to_record_time(compute_sent_size(viewer, segment_index) / link.rate);
  return std::max(publish_time, get_release_time(segment_index) + transfer_duration) + link.delay;
}

DataSize DeliveryProver::compute_sent_size(const ViewerProfile& viewer, std::size_t segment_index) {
  const StreamSegment& segment = timeline_.get_segments()[segment_index];
  const Link link = find_best_link(viewer, {segment.ingest_time, segment.deadline});
  return {static_cast<std::int64_t>(static_cast<double>(segment.size_bytes) / link.delivery_ratio)};
}

RecordTime DeliveryProver::compute_send_deadline(const ViewerProfile& viewer, std::size_t segment_index) const {
  const StreamSegment& segment = timeline_.get_segments()[segment_index];
  return segment.deadline - find_best_link(viewer, {segment.ingest_time, segment.deadline}).delay;
}

void DeliveryProver::add_requirement(const ViewerProfile& viewer, std::size_t segment_index) {
  pool_demands_[segment_index][compute_send_deadline(viewer, segment_index)] +=
      compute_sent_size(viewer, segment_index);
}

std::string DeliveryProver::find_proof(const ViewerProfile& viewer, std::span<const std::size_t> required_indexes,
                                       std::size_t segment_index) {
  if (processes_.empty()) return {};
  for (std::size_t count = 1; count <= required_indexes.size(); ++count) {
    for (std::size_t offset = 0; offset + count <= required_indexes.size(); ++offset) {
      const std::span<const std::size_t> indexes = required_indexes.subspan(offset, count);
      if (segment_index < indexes.front() || indexes.back() < segment_index) continue;
      if (std::string proof = find_cut_proof(viewer, indexes); !proof.empty()) return proof;
      if (const PoolProof& proof = find_pool_proof(indexes);
          !proof.text.empty() && compute_send_deadline(viewer, indexes.front()) <= proof.end_time)
        return proof.text;
    }
  }
  return {};
}

bool DeliveryProver::must_skip_first(const ViewerProfile& viewer, std::span<const std::size_t> required_indexes) {
  for (std::size_t count = 1; count <= required_indexes.size() && !processes_.empty(); ++count) {
    if (!find_cut_proof(viewer, required_indexes.first(count)).empty())
      return count == 1 || find_cut_proof(viewer, required_indexes.subspan(1, count - 1)).empty();
  }
  return false;
}

std::string DeliveryProver::find_cut_proof(const ViewerProfile& viewer, std::span<const std::size_t> indexes) {
  const std::vector<StreamSegment>& segments = timeline_.get_segments();
  const StreamSegment& last = segments[indexes.back()];
  const TimeInterval interval{get_release_time(indexes.front()), last.deadline};
  const Link link = find_best_link(viewer, {segments[indexes.front()].ingest_time, last.deadline});
  const RecordTime arrival_time = compute_arrival_time(
      viewer, indexes.back(), last.ingest_time + timeline_.get_config().source.get_segment_duration());
  if (arrival_time > last.deadline) {
    return fmt::format("the segment that is due at {} ms cannot arrive before {} ms", last.deadline.count(),
                       arrival_time.count());
  }

  DataSize size;
  DataSize viewer_demand;
  for (const std::size_t index : indexes) {
    size.bytes += segments[index].size_bytes;
    viewer_demand += compute_sent_size(viewer, index);
  }
  const Capacities& capacities = get_capacities(interval);
  const struct {
    const char* name;
    DataSize demand;
    DataSize capacity;
  } cuts[] = {{"the viewer's link", viewer_demand, link.rate * (interval.end_time - interval.start_time - link.delay)},
              {"the seeders that reach the publisher", size, capacities.connected_seeders},
              {"the eight largest seeders", viewer_demand, capacities.largest_senders}};
  for (const auto& [name, demand, capacity] : cuts) {
    if (demand > capacity) return format_cut_proof(name, demand, capacity, interval);
  }
  return {};
}

const DeliveryProver::PoolProof& DeliveryProver::find_pool_proof(std::span<const std::size_t> indexes) {
  const auto [entry, is_new] = pool_proofs_.try_emplace(std::vector(indexes.begin(), indexes.end()));
  if (!is_new) return entry->second;
  PoolDemand demands;
  for (const std::size_t index : indexes) {
    for (const auto& [send_time, size] : pool_demands_[index]) demands[send_time] += size;
  }
  const RecordTime release_time = get_release_time(indexes.front());
  DataSize demand;
  for (const auto& [send_time, size] : demands) {
    demand += size;
    const TimeInterval interval{release_time, std::max(send_time, release_time)};
    if (const DataSize capacity = get_capacities(interval).pool; demand > capacity) {
      entry->second = {format_cut_proof("the pool", demand, capacity, interval), send_time};
      demand = capacity;  // The excess says nothing about viewers that have more time.
    }
  }
  return entry->second;
}

// The first time at which a byte of the segment can leave a publisher for a seeder, or else its deadline.
RecordTime DeliveryProver::get_release_time(std::size_t segment_index) {
  const StreamSegment& segment = timeline_.get_segments()[segment_index];
  RecordTime& time = release_times_.try_emplace(segment_index, segment.ingest_time).first->second;
  while (time < segment.deadline && !can_release(time)) time += 1ms;
  return time;
}

bool DeliveryProver::can_release(RecordTime time) const {
  const auto has_connected_process = [&](bool is_publisher) {
    return std::ranges::any_of(processes_, [&](const ServerProcess& process) {
      return process.is_publisher() == is_publisher && process.is_connected({time, time + 1ms});
    });
  };
  return processes_.empty() || (has_connected_process(true) && has_connected_process(false));
}

const DeliveryProver::Capacities& DeliveryProver::get_capacities(TimeInterval interval) {
  const auto [entry, is_new] = capacities_.try_emplace({interval.start_time.count(), interval.end_time.count()});
  Capacities& capacities = entry->second;
  if (!is_new) return capacities;
  std::vector<DataRate> rates;
  for (const ServerProcess& process : processes_) {
    const DataSize capacity = process.compute_capacity(interval);
    capacities.pool += capacity;
    if (process.is_connected(interval)) capacities.connected_seeders += capacity;
    rates.push_back(process.compute_peak_rate(interval));
  }
  // A viewer may change its senders at any moment, so their links bound it, and not their caps.
  std::ranges::sort(rates, std::greater{});
  rates.resize(kPromisedMaxSenderCount);
  capacities.largest_senders =
      std::accumulate(rates.begin(), rates.end(), DataRate{}) * (interval.end_time - interval.start_time);
  return capacities;
}

DeliveryProver::Link DeliveryProver::find_best_link(const ViewerProfile& viewer, TimeInterval interval) const {
  Link link;
  RecordTime rtt = kNoRecordTime;
  for (const NodePeriod& period : timeline_.list_periods(NodeRole::kViewer, viewer.index, interval)) {
    link.rate = std::max(link.rate, period.link_rate.value_or(viewer.downlink_rate));
    link.delivery_ratio = std::max(link.delivery_ratio, 1 - period.compute_link_loss(viewer));
    rtt = std::min(rtt, period.rtt.value_or(viewer.rtt));
  }
  RecordTime clock_rtt = rtt;
  for (const NodePeriod& period : timeline_.list_periods(NodeRole::kViewer, viewer.index, {0ms, interval.start_time}))
    clock_rtt = std::min(clock_rtt, period.rtt.value_or(viewer.rtt));
  link.delay = (rtt + clock_rtt) / 2 - viewer.path_rtt;
  return link;
}

}  // namespace braidcast
