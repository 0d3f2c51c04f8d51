#include "testbed/check/diagnostics.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace braidcast {
namespace {

constexpr std::size_t kSettlingSecondCount = 5;
// A second in which this share of the audience joins or leaves is part of a wave.
constexpr double kWaveRatio = 0.01;
// A coefficient of variation from fewer samples is mostly noise.
constexpr std::size_t kMinSteadySecondCount = 8;
constexpr double kSpreadQuantile = 0.99;
constexpr RecordTime kTraceLead = 5s;
constexpr RecordTime kTraceDuration = 15s;

using KilobytesBySeeder = std::map<int, std::vector<double>>;

// Marks the seconds that are at least 5 s after any join wave and any start or end of a server's fault.
std::vector<bool> find_steady_seconds(const RunTimeline& timeline, std::size_t second_count) {
  const auto to_second = [](RecordTime time) { return static_cast<std::size_t>(std::max(time, RecordTime{0}) / 1s); };
  std::map<std::size_t, double> disturbances{{0, 1}};
  const RunRecords& records = timeline.get_records();
  for (const ViewerRecord& viewer : records.viewers) {
    for (const RecordTime time : {viewer.join_time, viewer.end_time}) {
      disturbances[to_second(time)] += 1 / static_cast<double>(records.viewers.size());
    }
  }
  for (const FaultRecord& fault : records.faults) {
    if (fault.role == NodeRole::kViewer) continue;
    disturbances[to_second(fault.start_time)] = disturbances[to_second(fault.end_time)] = 1;
    if (fault.role != NodeRole::kPublisher) continue;
    for (std::size_t second = to_second(fault.start_time);
         second < std::min(to_second(fault.end_time), second_count);) {
      disturbances[second++] = 1;
    }
  }
  std::vector<bool> is_steady(second_count, true);
  for (const auto& [second, weight] : disturbances) {
    for (std::size_t offset = 0; weight >= kWaveRatio && offset <= kSettlingSecondCount; ++offset) {
      if (second + offset < second_count) is_steady[second + offset] = false;
    }
  }
  return is_steady;
}

// One sample per seeder and steady period: the coefficient of variation of its per-second share of the traffic.
void add_share_variation(const RunTimeline& timeline, const KilobytesBySeeder& kilobytes, Report& report) {
  const std::size_t second_count = timeline.get_segments().back().ingest_time / 1s;
  const std::vector<bool> is_steady = find_steady_seconds(timeline, second_count);
  std::vector<double> totals(second_count, 1);
  for (const auto& [index, series] : kilobytes) {
    for (std::size_t second = 0; second < std::min(second_count, series.size()); ++second)
      totals[second] += series[second];
  }
  std::map<double, std::int64_t> samples;
  for (std::size_t begin = 0, end = 0; begin < second_count; begin = ++end) {
    while (end < second_count && is_steady[end]) ++end;
    if (end - begin < kMinSteadySecondCount) continue;
    for (const auto& [index, series] : kilobytes) {
      double sum = 0;
      double square_sum = 0;
      for (std::size_t second = begin; second < std::min(end, series.size()); ++second) {
        sum += series[second] / totals[second];
        square_sum += std::pow(series[second] / totals[second], 2);
      }
      if (sum > 0) ++samples[std::sqrt(std::max(square_sum * static_cast<double>(end - begin) / (sum * sum) - 1, 0.0))];
    }
  }
  add_percentiles(report, "seeder_share_variation", samples);
}

// One sample per segment: from the end of its ingest until 99% of the seeders that stayed live hold it.
void add_spread_time(const RunTimeline& timeline, Report& report) {
  const std::vector<StreamSegment>& segments = timeline.get_segments();
  std::vector<std::vector<RecordTime>> store_times(segments.size());
  const std::vector<SeederRecord>& seeders = timeline.get_records().seeders;
  for (std::size_t record_index = 0; record_index < seeders.size(); ++record_index) {
    absl::flat_hash_map<SegmentNumber, RecordTime> start_times;
    for (const HoldingRecord& holding : seeders[record_index].holdings)
      start_times.emplace(holding.segment, holding.start_time);
    for (const TimeInterval live : timeline.get_live_intervals(record_index)) {
      for (std::size_t index = 0; index < segments.size(); ++index) {
        if (segments[index].ingest_time < live.start_time || segments[index].deadline > live.end_time) continue;
        const auto entry = start_times.find(segments[index].segment);
        store_times[index].push_back(entry == start_times.end() ? live.end_time : entry->second);
      }
    }
  }
  std::map<double, std::int64_t> samples;
  for (std::size_t index = 0; index < segments.size(); ++index) {
    std::vector<RecordTime>& times = store_times[index];
    if (!segments[index].is_published() || times.empty()) continue;
    const auto rank = static_cast<std::size_t>(std::ceil(kSpreadQuantile * static_cast<double>(times.size()))) - 1;
    std::ranges::nth_element(times, times.begin() + rank);
    ++samples[(times[rank] - segments[index].ingest_time - timeline.get_config().source.get_segment_duration())
                  .count()];
  }
  add_percentiles(report, "spread_to_99_percent_of_seeders_ms", samples);
}

}  // namespace

Percentiles compute_percentiles(const std::map<double, std::int64_t>& sample_counts) {
  Percentiles result;
  for (const auto& [value, count] : sample_counts) result.sample_count += count;
  std::int64_t lower_count = 0;
  for (const auto& [value, count] : sample_counts) {
    if (lower_count * 100 < result.sample_count) result.p1 = value;
    if (lower_count * 100 < result.sample_count * 50) result.p50 = value;
    if (lower_count * 100 < result.sample_count * 99) result.p99 = value;
    result.max = value;
    lower_count += count;
  }
  return result;
}

void add_percentiles(Report& report, const std::string& name, const std::map<double, std::int64_t>& sample_counts) {
  const Percentiles percentiles = compute_percentiles(sample_counts);
  if (percentiles.sample_count == 0) return;
  report.diagnostics[name + "/p50"] = percentiles.p50;
  report.diagnostics[name + "/p99"] = percentiles.p99;
  report.diagnostics[name + "/max"] = percentiles.max;
  report.diagnostics[name + "/sample_count"] = static_cast<double>(percentiles.sample_count);
}

void add_server_diagnostics(const RunTimeline& timeline, Report& report) {
  const RunRecords& records = timeline.get_records();
  if (timeline.get_segments().empty()) return;
  const auto second_count = static_cast<std::size_t>(timeline.get_end_time() / 1s) + 1;
  KilobytesBySeeder kilobytes;
  std::map<int, SeederProfile> profiles;
  for (const SeederRecord& seeder : records.seeders) {
    profiles[seeder.profile.index] = seeder.profile;
    std::vector<double>& series = kilobytes.try_emplace(seeder.profile.index, second_count).first->second;
    for (std::size_t second = 0; second < std::min(second_count, seeder.sent_kilobytes.size()); ++second) {
      series[second] += seeder.sent_kilobytes[second];
    }
    report.diagnostics["audits/count"] += static_cast<double>(seeder.audit_count);
    report.diagnostics["audits/refuted_claim_count"] += static_cast<double>(seeder.refuted_claim_count);
  }
  const std::vector<std::string>& group_names = timeline.get_config().seeder_group_names;
  for (const auto& [index, profile] : profiles) {
    SeederLoadSeries& load = report.seeder_loads.emplace_back(SeederLoadSeries{index});
    if (std::cmp_less(profile.group_index, group_names.size())) load.group = group_names[profile.group_index];
    for (const double sent : kilobytes[index]) {
      load.utilization.push_back(static_cast<float>(DataRate{sent * 1000} / profile.upload_cap));
    }
  }
  add_share_variation(timeline, kilobytes, report);
  add_spread_time(timeline, report);

  std::map<double, std::int64_t> publish_delays;
  for (const StreamSegment& segment : timeline.get_segments()) {
    if (segment.is_published())
      ++publish_delays
          [(segment.publish_time - segment.ingest_time - timeline.get_config().source.get_segment_duration()).count()];
  }
  add_percentiles(report, "publication_delay_ms", publish_delays);
  const Duration stream_duration = timeline.get_segments().back().ingest_time + 1s;
  for (const PublisherRecord& publisher : records.publishers) {
    report.diagnostics["publisher_sent_mbps"] += (DataSize{publisher.sent_bytes} / stream_duration).to_mbps();
  }
  report.diagnostics["peak_utilization"] = timeline.get_peak_utilization({0s, to_record_time(stream_duration)});
}

void add_viewer_trace(const RunTimeline& timeline, const RecoveryChecker& checker, Report& report) {
  for (const ViewerRecord& viewer : timeline.get_records().viewers) {
    if (viewer.trace.empty()) continue;
    const std::vector<SenderFailure> failures = checker.find_sender_failures(viewer);
    if (report.trace && failures.empty()) continue;
    ViewerTrace& trace = report.trace.emplace(ViewerTrace{viewer.profile.index});
    RecordTime center_time = (viewer.join_time + viewer.end_time) / 2;
    if (!failures.empty()) {
      trace.failure_time = center_time = failures.front().time;
      trace.failed_sender = failures.front().span->sender;
    }
    const TimeInterval window{center_time - kTraceLead, center_time - kTraceLead + kTraceDuration};
    std::ranges::copy_if(viewer.trace, std::back_inserter(trace.samples),
                         [&](const TraceSample& sample) { return window.contains_time(sample.start_time); });
    if (!failures.empty()) return;
  }
}

}  // namespace braidcast
