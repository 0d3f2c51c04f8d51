#include "testbed/check/site_check.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

namespace braidcast {
namespace {

// A seeder that had no fault for this long, and each segment within kMaxHoldingDelay of its third holder, is neither
// silent nor lagging for the publisher.
constexpr RecordTime kSteadyDuration = 6s;
constexpr RecordTime kMaxHoldingDelay = 300ms;

struct Holder {
  RecordTime start_time{};
  const SeederRecord* seeder = nullptr;
};
using HoldersBySegment = absl::flat_hash_map<SegmentNumber, std::vector<Holder>>;

// Of several streams, the report has the worst.
void add_limited_diagnostic(const char* name, double value, std::optional<double> limit, Report& report) {
  double& worst_value = report.diagnostics[fmt::format("sites/{}", name)];
  if (value <= worst_value) return;
  worst_value = value;
  if (limit && value > *limit)
    report.exceeded_limits.push_back(fmt::format("sites: {} is {:.4g}; max_{} is {:g}", name, value, name, *limit));
}

void check_copies(const RunTimeline& timeline, const CheckedSites& sites, Report& report) {
  double published_packet_count = 0;
  for (const StreamSegment& segment : timeline.get_numbered_segments())
    published_packet_count += segment.is_published() ? compute_packet_count(segment.size_bytes) : 0;
  if (published_packet_count == 0) return;
  std::map<std::string, double> copy_counts;
  double total_count = 0;
  double max_count = 0;
  for (const SeederRecord& seeder : timeline.get_records().seeders) {
    const auto entry = seeder.remote_packet_counts.find(timeline.get_config().stream_index);
    if (entry == seeder.remote_packet_counts.end()) continue;
    const double count = static_cast<double>(entry->second) / published_packet_count;
    total_count += count;
    max_count = std::max(max_count, copy_counts[sites.seeder_group_sites.at(seeder.profile.group_index)] += count);
  }
  add_limited_diagnostic("copies_between_sites", total_count, std::nullopt, report);
  add_limited_diagnostic("copies_per_site", max_count, sites.limits.max_copies_per_site, report);
}

void check_viewer_traffic(const RunRecords& records, const CheckedSites& sites, Report& report) {
  absl::flat_hash_map<Endpoint, std::string> seeder_sites;
  for (const SeederRecord& seeder : records.seeders)
    seeder_sites[seeder.profile.endpoint] = sites.seeder_group_sites.at(seeder.profile.group_index);
  double packet_count = 0;
  double remote_count = 0;
  for (const ViewerRecord& viewer : records.viewers) {
    const std::string& site = sites.viewer_group_sites.at(viewer.profile.group_index);
    if (site.empty()) continue;
    for (const SenderSpan& span : viewer.sender_spans) {
      packet_count += span.packet_count;
      remote_count += seeder_sites[span.sender] == site ? 0 : span.packet_count;
    }
  }
  if (packet_count == 0) return;
  add_limited_diagnostic("remote_traffic_ratio", remote_count / packet_count, sites.limits.max_remote_traffic_ratio,
                         report);
}

// Returns the holders of each segment in the order in which they got it.
HoldersBySegment collect_holders(const RunRecords& records) {
  HoldersBySegment holders;
  for (const SeederRecord& seeder : records.seeders) {
    for (const HoldingRecord& holding : seeder.holdings)
      holders[holding.segment].push_back({holding.start_time, &seeder});
  }
  for (auto& [segment, list] : holders) std::ranges::stable_sort(list, {}, &Holder::start_time);
  return holders;
}

bool has_any_fault(const RunTimeline& timeline, NodeRole role, int index, TimeInterval interval) {
  return std::ranges::any_of(timeline.get_faults(role, index), [&](const FaultRecord& fault) {
    return interval.overlaps_interval({fault.start_time, fault.end_time});
  });
}

void check_site_redundancy(const RunTimeline& timeline, const CheckedSites& sites, Report& report) {
  HoldersBySegment holders_by_segment = collect_holders(timeline.get_records());
  // Since when each seeder has had every segment in time.
  absl::flat_hash_map<const SeederRecord*, RecordTime> timely_start_times;
  std::optional<int> min_surviving_count;
  for (const StreamSegment& segment : timeline.get_numbered_segments()) {
    const std::vector<Holder>& holders = holders_by_segment[segment.segment];
    if (!segment.is_published() || std::ssize(holders) < kPromisedHolderCount) continue;
    const TimeInterval interval{segment.publish_time - kSteadyDuration, segment.publish_time + 1ms};
    const auto previous_start_times = std::exchange(timely_start_times, {});
    std::map<std::string, int> holder_counts;
    std::map<std::string, int> steady_counts;
    int holder_count = 0;
    int max_site_count = 0;
    for (const auto& [start_time, seeder] : holders) {
      const std::string& site = sites.seeder_group_sites.at(seeder->profile.group_index);
      if (start_time <= segment.publish_time + timeline.get_tolerance()) {
        ++holder_count;
        max_site_count = std::max(max_site_count, ++holder_counts[site]);
      }
      if (start_time > holders[kPromisedHolderCount - 1].start_time + kMaxHoldingDelay) continue;
      const auto previous = previous_start_times.find(seeder);
      timely_start_times[seeder] = previous == previous_start_times.end() ? start_time : previous->second;
      if (timely_start_times[seeder] <= interval.start_time &&
          !has_any_fault(timeline, NodeRole::kSeeder, seeder->profile.index, interval))
        ++steady_counts[site];
    }
    min_surviving_count = std::min(min_surviving_count.value_or(holder_count), holder_count - max_site_count);
    if (holder_counts.size() != 1 || has_any_fault(timeline, NodeRole::kPublisher, segment.publisher_index, interval))
      continue;
    steady_counts.erase(holder_counts.begin()->first);
    if (steady_counts.empty()) continue;
    report.violations.add_violation(
        Promise::kReplication, segment.publish_time,
        fmt::format("segment {} was published with all holders in site {:?}, although site {:?} kept up",
                    segment.segment, holder_counts.begin()->first, steady_counts.begin()->first));
  }
  if (!min_surviving_count) return;
  double& lowest_count =
      report.diagnostics.try_emplace("sites/min_holders_after_site_loss", *min_surviving_count).first->second;
  lowest_count = std::min<double>(lowest_count, *min_surviving_count);
}

}  // namespace

void check_sites(const RunTimeline& timeline, const CheckedSites& sites, Report& report) {
  check_copies(timeline, sites, report);
  check_viewer_traffic(timeline.get_records(), sites, report);
  if (timeline.get_config().unobserved_seeder_count == 0) check_site_redundancy(timeline, sites, report);
}

}  // namespace braidcast
