#include "testbed/check/promise_checker.h"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "testbed/check/continuity_check.h"
#include "testbed/check/diagnostics.h"
#include "testbed/check/publication_outages.h"
#include "testbed/check/reference_receivers.h"
#include "testbed/check/site_check.h"
#include "testbed/check/stream_checks.h"

namespace braidcast {
namespace {

constexpr std::size_t kMaxSkipExampleCount = 20;

struct LinkClass {
  double upper_bound;
  const char* name;
};
constexpr std::array<LinkClass, 4> kLossClasses{{{0.02, "0-2%"}, {0.05, "2-5%"}, {0.08, "5-8%"}, {1, "8%+"}}};
constexpr std::array<LinkClass, 3> kRttClasses{{{100, "0-100 ms"}, {200, "100-200 ms"}, {1e9, "200 ms+"}}};

std::size_t find_class_index(std::span<const LinkClass> classes, double value) {
  return std::ranges::upper_bound(classes.first(classes.size() - 1), value, {}, &LinkClass::upper_bound) -
         classes.begin();
}

double divide_or_zero(double numerator, double denominator) { return denominator > 0 ? numerator / denominator : 0; }

// The sums behind one ViewerMetrics.
struct MetricSums {
  ViewerMetrics metrics;
  std::map<double, std::int64_t> startup_ms;
  std::map<double, std::int64_t> active_senders;
  std::map<double, std::int64_t> live_delays_ms;
  std::int64_t withheld_count = 0;      // The skipped segments that the scenario kept from every publisher.
  std::int64_t startup_skip_count = 0;  // Those that were due before their viewer's first play.
  double pause_s = 0;
  double sent_bytes = 0;
  double played_bytes = 0;
  double sender_change_count = 0;
  double playing_seconds = 0;
  double tcp_share_sum = 0;
  double tcp_viewer_count = 0;

  void add_viewer(const RunTimeline& timeline, const ViewerRecord& viewer, const ViewerOutcome& outcome,
                  int recovery_checked_count) {
    ++metrics.viewer_count;
    metrics.viewers_with_skips += !outcome.missed_segments.empty();
    metrics.viewer_segments += outcome.segment_count;
    metrics.skipped_segments += std::ssize(outcome.missed_segments);
    metrics.unstarted_viewers += viewer.played_runs.empty() && outcome.segment_count > 0;
    for (const MissedSegment& missed : outcome.missed_segments) {
      ++metrics.skips_by_reason[missed.reason];
      withheld_count += is_withheld_from_publishers(timeline, timeline.get_segments()[missed.segment_index]);
      startup_skip_count += timeline.get_segments()[missed.segment_index].deadline <= viewer.first_play_time;
    }
    pause_s += std::chrono::duration<double>(outcome.pause).count();
    metrics.stall_ms += viewer.stall_duration.count();
    metrics.recovery_checked_count += recovery_checked_count;
    // A viewer that never starts has waited at least until its end.
    const RecordTime start_time = std::min(viewer.first_play_time, viewer.end_time);
    const RecordTime publish_time = timeline.get_first_publish_time();
    const RecordTime wait_start_time =
        publish_time == kNoRecordTime ? viewer.join_time : std::max(viewer.join_time, publish_time);
    if (outcome.segment_count > 0) ++startup_ms[std::max(start_time - wait_start_time, RecordTime{0}).count()];
    sender_change_count += viewer.sender_change_count;
    playing_seconds += to_seconds(viewer.end_time - start_time);
    tcp_share_sum += viewer.tcp_share_ratio;
    tcp_viewer_count += viewer.profile.tcp_flow_count > 0;
  }

  void add_totals(const GroupTotals& totals, double group_sent_bytes) {
    sent_bytes += group_sent_bytes;
    played_bytes += static_cast<double>(totals.played_bytes);
    for (const auto& [sender_count, count] : totals.active_sender_counts) active_senders[sender_count] += count;
    for (const auto& [delay_ms, count] : totals.live_delay_counts) live_delays_ms[delay_ms] += count;
  }

  ViewerMetrics compute_metrics(bool observes_servers) {
    metrics.skip_ratio =
        divide_or_zero(static_cast<double>(metrics.skipped_segments), static_cast<double>(metrics.viewer_segments));
    metrics.startup_ms = compute_percentiles(startup_ms);
    metrics.active_senders = compute_percentiles(active_senders);
    metrics.live_delay_ms = compute_percentiles(live_delays_ms);
    if (observes_servers) metrics.overhead_ratio = divide_or_zero(sent_bytes - played_bytes, played_bytes);
    metrics.sender_changes_per_viewer_s = divide_or_zero(sender_change_count, playing_seconds);
    metrics.tcp_share_ratio = divide_or_zero(tcp_share_sum, tcp_viewer_count);
    return metrics;
  }
};

// Makes floating-point sums and the choice of examples independent of threads and machines.
void sort_records(RunRecords& records) {
  std::ranges::sort(records.viewers, {},
                    [](const ViewerRecord& viewer) { return std::pair(viewer.profile.index, viewer.join_time); });
  std::ranges::sort(records.seeders, {},
                    [](const SeederRecord& seeder) { return std::pair(seeder.profile.index, seeder.start_time); });
  std::ranges::sort(records.publishers, {}, &PublisherRecord::sent_bytes);
  std::ranges::sort(records.faults, {}, [](const FaultRecord& fault) {
    return std::tuple(fault.start_time, fault.role, fault.index, fault.effect, fault.end_time);
  });
  std::ranges::sort(records.contents, {},
                    [](const PlayedContentRecord& content) { return std::tie(content.segment, content.media_sha256); });
}

void add_traffic(const RunRecords& records, std::vector<MetricSums>& groups, MetricSums& total) {
  std::map<int, double> sent_bytes;
  for (const SeederRecord& seeder : records.seeders) {
    for (const auto& [group, bytes] : seeder.sent_bytes_by_peer_group) sent_bytes[group] += static_cast<double>(bytes);
  }
  double offered_bytes = 0;
  for (const auto& [index, totals] : records.group_totals) offered_bytes += static_cast<double>(totals.offered_bytes);
  // Missing seeders' records cannot make the traffic less than what reached the viewers' links.
  const double sent_per_offered_byte =
      std::max(divide_or_zero(sent_bytes[kUnknownViewerPeerGroup], offered_bytes), 1.0);
  for (const auto& [index, totals] : records.group_totals) {
    const double bytes = sent_bytes[index] + static_cast<double>(totals.offered_bytes) * sent_per_offered_byte;
    groups.at(index).add_totals(totals, bytes);
    total.add_totals(totals, bytes);
  }
}

void add_skip_details(const RunTimeline& timeline, const ViewerRecord& viewer, const ViewerOutcome& outcome,
                      Report& report) {
  const ViewerProfile& profile = viewer.profile;
  LinkClassMetrics& link_class = report.link_classes[find_class_index(kLossClasses, profile.loss) * kRttClasses.size() +
                                                     find_class_index(kRttClasses, profile.rtt.count())];
  link_class.viewer_segments += outcome.segment_count;
  link_class.skipped_segments += std::ssize(outcome.missed_segments);
  for (const MissedSegment& missed : outcome.missed_segments) {
    const StreamSegment& segment = timeline.get_segments()[missed.segment_index];
    const auto second = static_cast<std::size_t>(std::max(segment.deadline, RecordTime{0}) / 1s);
    report.skips_by_second.resize(std::max(report.skips_by_second.size(), second + 1));
    ++report.skips_by_second[second];
    // One example per viewer, so that a viewer with a dead link does not hide the others.
    if (&missed != &outcome.missed_segments.front()) continue;
    std::vector<SkipExample>& examples = report.first_skips;
    examples.insert(std::ranges::upper_bound(examples, segment.deadline, {}, &SkipExample::deadline),
                    {segment.deadline, profile.index, segment.segment,
                     timeline.get_config().viewer_groups.at(profile.group_index).name, missed.reason,
                     profile.loss * 100.0, static_cast<double>(profile.rtt.count()), profile.downlink_rate.to_mbps()});
    if (examples.size() > kMaxSkipExampleCount) examples.pop_back();
  }
}

// Separates what the faults cost the rest of the audience from what no system could have delivered.
void add_unaffected_viewer(const RunTimeline& timeline, const ViewerRecord& viewer, const ViewerOutcome& outcome,
                           MetricSums& sums) {
  const std::vector<StreamSegment>& segments = timeline.get_segments();
  ViewerOutcome published_outcome{outcome.segment_count};
  for (const MissedSegment& missed : outcome.missed_segments) {
    if (segments[missed.segment_index].deadline > viewer.end_time + 1s) return;
    if (segments[missed.segment_index].is_published()) {
      published_outcome.missed_segments.push_back(missed);
    } else {
      --published_outcome.segment_count;
    }
  }
  if (!timeline.has_fault(NodeRole::kViewer, viewer.profile.index, FaultRecord::Effect::kDown,
                          {-kNoRecordTime, kNoRecordTime})) {
    sums.add_viewer(timeline, viewer, published_outcome, 0);
  }
}

void check_limits(const CheckedGroup& group, const MetricSums& sums, Report& report) {
  const ViewerMetrics& metrics = sums.metrics;
  std::vector<std::string>& exceeded_limits = report.exceeded_limits;
  if (metrics.unstarted_viewers > 0 && !group.expects_refusals) {
    exceeded_limits.push_back(fmt::format("{}: {} of {} viewers never started, and refusals are not expected",
                                          group.name, metrics.unstarted_viewers, metrics.viewer_count));
  }
  const auto check_limit = [&](const char* name, std::optional<double> limit, double value) {
    if (limit && value > *limit) {
      exceeded_limits.push_back(fmt::format("{}: {} is {:.4g}; max_{} is {:g}", group.name, name, value, name, *limit));
    }
  };
  const GroupLimits& limits = group.limits;
  const std::int64_t exempt_count = group.exempts_startup ? sums.startup_skip_count : sums.withheld_count;
  const auto skipped_count = static_cast<double>(metrics.skipped_segments - exempt_count);
  const auto segment_count = static_cast<double>(metrics.viewer_segments - exempt_count);
  check_limit("skip_ratio", limits.max_skip_ratio, divide_or_zero(skipped_count, segment_count));
  // A segment lasts about 1 s.
  if (const double ratio = divide_or_zero(skipped_count + sums.pause_s, segment_count + sums.pause_s);
      sums.pause_s > 0 && limits.max_skip_ratio && ratio > *limits.max_skip_ratio) {
    exceeded_limits.push_back(
        fmt::format("{}: pauses of the stream and skips took {:.4g} of the viewers' time; max_skip_ratio is {:g}",
                    group.name, ratio, *limits.max_skip_ratio));
  }
  if (limits.max_skip_ratio && sums.withheld_count > 0) {
    report.notes.push_back(fmt::format(
        "{}: max_skip_ratio does not apply to {} skipped segments whose input the faults withheld from every publisher",
        group.name, sums.withheld_count));
  }
  check_limit("overhead_ratio", limits.max_overhead_ratio, metrics.overhead_ratio.value_or(0));
  check_limit("startup_p99_ms", limits.max_startup_p99_ms, metrics.startup_ms.p99);
  check_limit("sender_changes_per_viewer_s", limits.max_sender_changes_per_viewer_s,
              metrics.sender_changes_per_viewer_s);
  check_limit("tcp_share_ratio", limits.max_tcp_share_ratio, metrics.tcp_share_ratio);
}

// The links of scenarios/surge.toml.
constexpr DataRate kGoodLinkMinRate = DataRate::from_mbps(12);
constexpr float kGoodLinkMaxLoss = 0.02F;
constexpr Duration kGoodLinkMaxRtt = 115ms;

// What the streams of a run add up to.
struct RunSums {
  std::vector<MetricSums> groups;
  MetricSums total;
  MetricSums unaffected;
  std::map<double, std::int64_t> reassignment_ms;
  std::map<double, std::int64_t> switch_ms;
  std::map<std::string, std::map<double, std::int64_t>> start_ms;  // By the name of the diagnostic.
};

void add_start_times(const CheckConfig& config, const ViewerRecord& viewer, RunSums& sums) {
  const std::string suffix = fmt::format("{}/{}", config.viewer_groups.at(viewer.profile.group_index).name,
                                         viewer.profile.follows_switch ? "switch" : "join");
  const RecordTime play_time = std::min(viewer.first_play_time, viewer.end_time);
  ++sums.start_ms["first_played_segment_ms/" + suffix][(play_time - viewer.join_time).count()];
  ++sums.start_ms["first_keyframe_ms/" + suffix]
                 [(std::min(play_time, viewer.first_preroll_time) - viewer.join_time).count()];
  const ViewerProfile& profile = viewer.profile;
  if (!profile.follows_switch || config.get_traced_link(profile.index).trace) return;
  ++sums.start_ms["steady_link_switch_ms"][(play_time - viewer.join_time).count()];
  if (profile.downlink_rate >= kGoodLinkMinRate && profile.loss <= kGoodLinkMaxLoss && profile.rtt <= kGoodLinkMaxRtt)
    ++sums.start_ms["good_link_switch_ms"][(play_time - viewer.join_time).count()];
}

void check_viewers(const RunTimeline& timeline, RunSums& sums, Report& report) {
  ContinuityChecker continuity(timeline, report);
  continuity.check_takeovers();
  RecoveryChecker checker(timeline);
  double& unknown_segment_count = report.diagnostics["exempt_skips/deadline/never_learned"];
  MetricSums stream;
  for (const ViewerRecord& viewer : timeline.get_records().viewers) {
    const ViewerMedia media(timeline, viewer);
    continuity.check_order(viewer, media);
    continuity.check_skip_sums(viewer, media);
    continuity.check_gap_events(viewer, media);
    const ViewerOutcome outcome = compute_outcome(timeline, viewer, media);
    unknown_segment_count += check_deadlines(timeline, viewer, media, report.violations);
    const std::vector<SenderFailure> failures = checker.find_sender_failures(viewer);
    const int checked_count = checker.check_viewer(viewer, outcome, failures);
    for (const SenderFailure& failure : failures) {
      if (failure.span->reassign_time != kNoRecordTime && failure.span->reassign_time >= failure.time) {
        ++sums.reassignment_ms[(failure.span->reassign_time - failure.time - viewer.profile.rtt).count()];
      }
    }
    if (viewer.profile.follows_switch)
      ++sums.switch_ms[(std::min(viewer.first_play_time, viewer.end_time) - viewer.join_time).count()];
    if (outcome.segment_count > 0) add_start_times(timeline.get_config(), viewer, sums);
    for (MetricSums* each : {&sums.groups.at(viewer.profile.group_index), &sums.total, &stream})
      each->add_viewer(timeline, viewer, outcome, checked_count);
    add_unaffected_viewer(timeline, viewer, outcome, sums.unaffected);
    add_skip_details(timeline, viewer, outcome, report);
    add_reference_skips(timeline, viewer.profile, outcome, report);
  }
  checker.report_violations(report.violations);
  const CheckConfig& config = timeline.get_config();
  for (std::size_t index = 0; config.observes_servers && index < kRecoveryExemptionNames.size(); ++index) {
    report.diagnostics[fmt::format("exempt_skips/recovery/{}", kRecoveryExemptionNames[index])] +=
        static_cast<double>(checker.get_exempt_skip_counts()[index]);
  }
  if (!report.trace) add_viewer_trace(timeline, checker, report);
  // Seeders' traffic is not recorded by stream.
  if (!config.stream_name.empty()) report.streams[config.stream_name] = stream.compute_metrics(false);
}

void check_stream(const RunTimeline& timeline, RunSums& sums, Report& report) {
  const CheckConfig& config = timeline.get_config();
  const ViolationLog other_violations = std::exchange(report.violations, {});
  report.skips_by_second.resize(std::max<std::size_t>(report.skips_by_second.size(), timeline.get_end_time() / 1s + 1));
  check_played_contents(timeline, report.violations);
  if (const int unverified_count = config.observes_servers ? check_replication(timeline, report.violations) : 0)
    report.diagnostics["segments_with_unverified_replication"] += unverified_count;
  if (config.observes_servers && config.sites) check_sites(timeline, *config.sites, report);
  check_viewers(timeline, sums, report);
  for (Violation& violation : report.violations.examples) {
    if (!config.stream_name.empty()) violation.detail = fmt::format("{}: {}", config.stream_name, violation.detail);
  }
  report.violations.add_log(other_violations);
}

}  // namespace

Report check_promises(std::span<const CheckConfig> configs, RunRecords records) {
  sort_records(records);
  const CheckConfig& config = configs.front();
  Report report{
      .observes_servers = config.observes_servers, .violations = records.violations, .faults = records.faults};
  for (const LinkClass& loss : kLossClasses) {
    for (const LinkClass& rtt : kRttClasses) report.link_classes.push_back({loss.name, rtt.name});
  }
  const std::vector<RunRecords> streams = split_by_stream(std::move(records), configs.size());
  std::vector<RunTimeline> timelines;
  timelines.reserve(configs.size());
  for (std::size_t index = 0; index < configs.size(); ++index) timelines.emplace_back(configs[index], streams[index]);
  RunTimeline::share_pool(timelines);

  RunSums sums{std::vector<MetricSums>(config.viewer_groups.size())};
  for (const RunTimeline& timeline : timelines) check_stream(timeline, sums, report);
  if (config.observes_servers) add_server_diagnostics(timelines.front(), report);
  add_percentiles(report, "reassignment_beyond_rtt_ms", sums.reassignment_ms);
  add_percentiles(report, "switch_to_first_segment_ms", sums.switch_ms);
  for (const auto& [name, samples] : sums.start_ms) add_percentiles(report, name, samples);
  add_traffic(streams.front(), sums.groups, sums.total);

  report.total = sums.total.compute_metrics(config.observes_servers);
  if (const ViewerMetrics& metrics = sums.unaffected.metrics;
      config.observes_servers && metrics.viewer_segments != report.total.viewer_segments) {
    report.diagnostics["unaffected_viewers/viewer_count"] = static_cast<double>(metrics.viewer_count);
    report.diagnostics["unaffected_viewers/viewer_segments"] = static_cast<double>(metrics.viewer_segments);
    report.diagnostics["unaffected_viewers/skipped_segments"] = static_cast<double>(metrics.skipped_segments);
  }
  for (std::size_t index = 0; index < sums.groups.size(); ++index) {
    const CheckedGroup& group = config.viewer_groups[index];
    report.groups[group.name] = sums.groups[index].compute_metrics(config.observes_servers);
    check_limits(group, sums.groups[index], report);
  }
  if (report.total.viewer_count > 0 && report.total.viewer_segments == 0) {
    report.exceeded_limits.emplace_back("viewer_segments is 0, so no promise to a viewer was checked");
  }
  return report;
}

}  // namespace braidcast
