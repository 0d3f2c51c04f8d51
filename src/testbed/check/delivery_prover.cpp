#include "testbed/check/delivery_prover.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

namespace braidcast {

DeliveryProver::DeliveryProver(const RunTimeline& timeline)
    : timeline_(timeline), processes_(list_server_processes(timeline)), pool_demands_(timeline.get_segments().size()) {}

RecordTime DeliveryProver::compute_arrival_time(const ViewerProfile& viewer, std::size_t segment_index,
                                                RecordTime publish_time) {
  const StreamSegment& segment = timeline_.get_segments()[segment_index];
  const Link link = find_best_link(viewer, {segment.ingest_time, segment.deadline});
  const RecordTime transfer_duration = to_record_time(DataSize{segment.size_bytes} / (link.rate * link.delivery_ratio));
  return std::max(publish_time, get_release_time(segment_index) + transfer_duration) + link.one_way_delay;
}

void DeliveryProver::add_requirement(const ViewerProfile& viewer, std::size_t segment_index) {
  const StreamSegment& segment = timeline_.get_segments()[segment_index];
  const Link link = find_best_link(viewer, {segment.ingest_time, segment.deadline});
  pool_demands_[segment_index].bytes +=
      static_cast<std::int64_t>(static_cast<double>(segment.size_bytes) / link.delivery_ratio);
}

std::string DeliveryProver::find_proof(const ViewerProfile& viewer, std::span<const std::size_t> required_indexes,
                                       std::size_t segment_index) {
  if (processes_.empty()) return {};
  for (std::size_t count = 1; count <= required_indexes.size(); ++count) {
    for (std::size_t offset = 0; offset + count <= required_indexes.size(); ++offset) {
      const std::span<const std::size_t> indexes = required_indexes.subspan(offset, count);
      if (segment_index < indexes.front() || indexes.back() < segment_index) continue;
      if (std::string proof = find_cut_proof(viewer, indexes); !proof.empty()) return proof;
    }
  }
  return {};
}

std::string DeliveryProver::find_cut_proof(const ViewerProfile& viewer, std::span<const std::size_t> indexes) {
  const std::vector<StreamSegment>& segments = timeline_.get_segments();
  const StreamSegment& last = segments[indexes.back()];
  const TimeInterval interval{get_release_time(indexes.front()), last.deadline};
  const Link link = find_best_link(viewer, {segments[indexes.front()].ingest_time, last.deadline});
  const RecordTime arrival_time =
      compute_arrival_time(viewer, indexes.back(), last.ingest_time + kSourceSegmentDuration);
  if (arrival_time > last.deadline) {
    return fmt::format("the segment that is due at {} ms cannot arrive before {} ms", last.deadline.count(),
                       arrival_time.count());
  }

  DataSize size;
  DataSize pool_demand;
  for (const std::size_t index : indexes) {
    size.bytes += segments[index].size_bytes;
    pool_demand += pool_demands_[index];
  }
  const DataSize viewer_demand{static_cast<std::int64_t>(static_cast<double>(size.bytes) / link.delivery_ratio)};
  const Capacities& capacities = get_capacities(interval);
  const struct {
    const char* name;
    DataSize demand;
    DataSize capacity;
  } cuts[] = {
      {"the viewer's link", viewer_demand, link.rate * (interval.end_time - interval.start_time - link.one_way_delay)},
      {"the seeders that reach the publisher", size, capacities.connected_seeders},
      {"the eight largest seeders", viewer_demand, capacities.largest_senders},
      {"the pool", pool_demand, capacities.pool}};
  for (const auto& [name, demand, capacity] : cuts) {
    if (demand <= capacity) continue;
    return fmt::format("{} can carry {:.1f} of the {:.1f} Mbit required from {} ms to {} ms", name,
                       to_megabits(capacity), to_megabits(demand), interval.start_time.count(),
                       interval.end_time.count());
  }
  return {};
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
  for (const NodePeriod& period : timeline_.list_periods(NodeRole::kViewer, viewer.index, interval)) {
    link.rate = std::max(link.rate, period.link_rate.value_or(viewer.downlink_rate));
    link.delivery_ratio = std::max(link.delivery_ratio, 1 - period.compute_link_loss(viewer));
    link.one_way_delay = std::min(link.one_way_delay, (period.rtt.value_or(viewer.rtt) - viewer.path_rtt) / 2);
  }
  return link;
}

}  // namespace braidcast
