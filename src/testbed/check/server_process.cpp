#include "testbed/check/server_process.h"

#include <algorithm>
#include <set>

namespace braidcast {
namespace {

// One process for each start of the publisher of `index`. Each could have run until a fault ended it.
void add_publisher_processes(const RunTimeline& timeline, int index, std::vector<ServerProcess>& processes) {
  processes.emplace_back();
  for (NodePeriod period : timeline.list_periods(NodeRole::kPublisher, index, {-kNoRecordTime, kNoRecordTime})) {
    if (period.is_unreachable) continue;
    if (!period.is_down) {
      processes.back().periods.push_back({period.interval});
      continue;
    }
    for (const PublisherRecord& publisher : timeline.get_records().publishers) {
      if (publisher.index == index && period.interval.contains_time(publisher.finish_time)) {
        processes.back().periods.push_back({{period.interval.start_time, publisher.finish_time}});
      }
    }
    processes.emplace_back();
  }
}

}  // namespace

bool ServerProcess::is_reachable(TimeInterval interval) const {
  return std::ranges::any_of(periods,
                             [&](const Period& period) { return period.interval.overlaps_interval(interval); });
}

bool ServerProcess::is_connected(TimeInterval interval) const {
  return std::ranges::any_of(periods, [&](const Period& period) {
    return !period.is_isolated && period.interval.overlaps_interval(interval);
  });
}

DataRate ServerProcess::compute_peak_rate(TimeInterval interval) const {
  DataRate rate;
  for (const Period& period : periods) {
    if (period.interval.overlaps_interval(interval)) rate = std::max(rate, period.link_rate * period.delivery_ratio);
  }
  return rate;
}

DataSize ServerProcess::compute_capacity(TimeInterval interval) const {
  DataSize link_size;
  double delivery_ratio = 0;
  for (const Period& period : periods) {
    if (!period.interval.overlaps_interval(interval)) continue;
    const RecordTime duration = std::min(period.interval.end_time, interval.end_time) -
                                std::max(period.interval.start_time, interval.start_time);
    link_size += period.link_rate * period.delivery_ratio * duration;
    delivery_ratio = std::max(delivery_ratio, period.delivery_ratio);
  }
  return std::min(link_size, upload_cap.value_or(DataRate{}) * delivery_ratio *
                                 std::chrono::ceil<std::chrono::seconds>(interval.end_time - interval.start_time));
}

std::vector<ServerProcess> list_server_processes(const RunTimeline& timeline) {
  std::vector<ServerProcess> processes;
  if (timeline.get_config().unobserved_seeder_count > 0) return processes;
  std::set<int> publisher_indexes;
  for (const PublisherRecord& publisher : timeline.get_records().publishers) publisher_indexes.insert(publisher.index);
  for (const int index : publisher_indexes) add_publisher_processes(timeline, index, processes);
  for (const SeederRecord& seeder : timeline.get_records().seeders) {
    const SeederProfile& profile = seeder.profile;
    ServerProcess& process = processes.emplace_back(ServerProcess{.upload_cap = profile.upload_cap});
    for (const NodePeriod& period :
         timeline.list_periods(NodeRole::kSeeder, profile.index, {seeder.start_time, seeder.end_time})) {
      if (period.is_unreachable) continue;
      process.periods.push_back({period.interval, period.link_rate.value_or(profile.uplink_rate),
                                 period.compute_delivery_ratio(profile), period.rtt.value_or(profile.rtt),
                                 period.is_isolated});
    }
  }
  return processes;
}

}  // namespace braidcast
