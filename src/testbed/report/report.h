// The result of `sim`, `lab`, `merge-reports` and `load`. docs/reports.md defines the fields.
#pragma once

#include <filesystem>

#include "testbed/check/records.h"

namespace braidcast {

struct Percentiles {
  double p1 = 0;
  double p50 = 0;
  double p99 = 0;
  double max = 0;
  std::int64_t sample_count = 0;
};

struct ViewerMetrics {
  std::int64_t viewer_count = 0;
  std::int64_t unstarted_viewers = 0;  // Those that played none of their `viewer_segments`.
  std::int64_t viewers_with_skips = 0;
  std::int64_t viewer_segments = 0;
  std::int64_t skipped_segments = 0;
  double skip_ratio = 0;
  std::map<std::string, std::int64_t> skips_by_reason;
  Percentiles startup_ms;
  std::optional<double> overhead_ratio;
  double sender_changes_per_viewer_s = 0;
  Percentiles active_senders;
  Percentiles live_delay_ms;  // Of the played segments.
  double stall_ms = 0;
  double tcp_share_ratio = 0;
  std::int64_t recovery_checked_count = 0;
};

struct SkipExample {
  RecordTime deadline{};
  int viewer_index = 0;
  SegmentNumber segment = 0;
  std::string group;
  std::string reason;
  double loss_percent = 0;
  double rtt_ms = 0;
  double downlink_mbps = 0;
};

// Viewers with similar loss and round trip.
struct LinkClassMetrics {
  std::string loss_class;
  std::string rtt_class;
  std::int64_t viewer_segments = 0;
  std::int64_t skipped_segments = 0;
};

struct SeederLoadSeries {
  int index = 0;
  std::string group;
  std::vector<float> utilization;  // The sent rate over the upload cap, in each second.
};

// One viewer's senders around the failure of one of them, or around the middle of a run without a failure.
struct ViewerTrace {
  int viewer_index = 0;
  std::optional<RecordTime> failure_time;
  Endpoint failed_sender;
  std::vector<TraceSample> samples;
};

struct Report {
  std::string title;  // The driver names the scenario, the seed and the kind of run.
  bool observes_servers = true;
  ViewerMetrics total;
  std::map<std::string, ViewerMetrics> groups;
  std::map<std::string, ViewerMetrics> streams;  // The named ones.
  ViolationLog violations;
  std::vector<std::string> exceeded_limits;  // The driver may add other reasons for which the run fails.
  std::vector<std::string> notes;            // What a reader must know to judge the run.
  std::vector<SkipExample> first_skips;
  std::vector<LinkClassMetrics> link_classes;
  std::vector<std::int64_t> skips_by_second;  // By deadline.
  std::vector<SeederLoadSeries> seeder_loads;
  std::vector<FaultRecord> faults;
  std::optional<ViewerTrace> trace;
  // Written under "diagnostics"; a '/' in a key nests objects. The driver may add to those of check_promises.
  std::map<std::string, double> diagnostics;

  // Whether every promise and every limit held.
  [[nodiscard]] bool has_passed() const;
};

std::string format_report_json(const Report& report);
// A few lines for a terminal.
std::string format_report_summary(const Report& report);
// A self-contained page with plots.
std::string format_report_html(const Report& report);

// Writes each file whose path is not empty. Throws UserError.
void write_report(const Report& report, const std::filesystem::path& json_path,
                  const std::filesystem::path& html_path = {});

}  // namespace braidcast
