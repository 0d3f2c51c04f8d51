#include "testbed/report/report.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "testbed/report/file_io.h"

namespace braidcast {
namespace {

using Json = nlohmann::ordered_json;

// `load` has no true clock in common with the publisher, and sees neither holders nor failures.
bool is_observable(const Report& report, std::size_t promise_index) {
  const auto promise = static_cast<Promise>(promise_index);
  return report.observes_servers || promise == Promise::kIntegrity || promise == Promise::kDeadline ||
         promise == Promise::kUploadCap;
}

Json convert_number(double value) {
  return value == std::floor(value) && std::abs(value) < 1e15 ? Json(static_cast<std::int64_t>(value)) : Json(value);
}

Json convert_percentiles(const Percentiles& percentiles) {
  return {{"p1", convert_number(percentiles.p1)},
          {"p50", convert_number(percentiles.p50)},
          {"p99", convert_number(percentiles.p99)},
          {"max", convert_number(percentiles.max)}};
}

Json convert_metrics(const ViewerMetrics& metrics, bool observes_servers) {
  Json json{{"viewer_count", metrics.viewer_count},
            {"unstarted_viewers", metrics.unstarted_viewers},
            {"viewers_with_skips", metrics.viewers_with_skips},
            {"viewer_segments", metrics.viewer_segments},
            {"skipped_segments", metrics.skipped_segments},
            {"skip_ratio", metrics.skip_ratio},
            {"skips_by_reason", metrics.skips_by_reason},
            {"startup_ms", convert_percentiles(metrics.startup_ms)},
            {"sender_changes_per_viewer_s", metrics.sender_changes_per_viewer_s},
            {"active_senders", convert_percentiles(metrics.active_senders)},
            {"live_delay_ms", convert_percentiles(metrics.live_delay_ms)},
            {"stall_ms", convert_number(metrics.stall_ms)}};
  if (observes_servers) {
    json["overhead_ratio"] = metrics.overhead_ratio.value_or(0);
    json["tcp_share_ratio"] = metrics.tcp_share_ratio;
    json["recovery_checked_count"] = metrics.recovery_checked_count;
  }
  return json;
}

void add_examples(const Report& report, Json& json) {
  Json& violations = json["first_violations"] = Json::array();
  for (const Violation& violation : report.violations.examples) {
    violations.push_back({{"promise", kPromiseNames.at(static_cast<std::size_t>(violation.promise))},
                          {"time_ms", violation.time.count()},
                          {"detail", violation.detail}});
    if (!violation.impossibility.empty()) violations.back()["impossible"] = violation.impossibility;
  }
  Json& skips = json["first_skips"] = Json::array();
  for (const SkipExample& skip : report.first_skips) {
    Json entry{{"deadline_ms", skip.deadline.count()},
               {"viewer", skip.viewer_index},
               {"group", skip.group},
               {"segment", skip.segment},
               {"reason", skip.reason}};
    if (report.observes_servers) {
      entry.update(
          {{"loss_percent", skip.loss_percent}, {"rtt_ms", skip.rtt_ms}, {"downlink_mbps", skip.downlink_mbps}});
    }
    skips.push_back(entry);
  }
  Json& skips_by_second = json["skips_by_second"] = Json::object();
  for (std::size_t second = 0; second < report.skips_by_second.size(); ++second) {
    if (report.skips_by_second[second] > 0) skips_by_second[std::to_string(second)] = report.skips_by_second[second];
  }
}

}  // namespace

bool Report::has_passed() const { return violations.examples.empty() && exceeded_limits.empty(); }

std::string format_report_json(const Report& report) {
  Json json{{"title", report.title}, {"passed", report.has_passed()}};
  json.update(convert_metrics(report.total, report.observes_servers));
  for (std::size_t index = 0; index < kPromiseNames.size(); ++index) {
    if (!is_observable(report, index)) continue;
    json["violations"][kPromiseNames[index]] = report.violations.counts[index];
    json["impossible_violations"][kPromiseNames[index]] = report.violations.impossible_counts[index];
  }
  json["exceeded_limits"] = report.exceeded_limits;
  json["notes"] = report.notes;
  json["groups"] = Json::object();
  for (const auto& [name, metrics] : report.groups)
    json["groups"][name] = convert_metrics(metrics, report.observes_servers);
  for (const auto& [name, metrics] : report.streams) json["streams"][name] = convert_metrics(metrics, false);
  json["diagnostics"] = Json::object();
  for (const auto& [key, value] : report.diagnostics) {
    Json* node = &json["diagnostics"];
    std::size_t begin = 0;
    for (std::size_t end = 0; (end = key.find('/', begin)) != std::string::npos; begin = end + 1) {
      node = &(*node)[key.substr(begin, end - begin)];
    }
    (*node)[key.substr(begin)] = convert_number(value);
  }
  add_examples(report, json);
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + '\n';
}

std::string format_report_summary(const Report& report) {
  std::string text = fmt::format("{}: {}\n", report.title, report.has_passed() ? "passed" : "FAILED");
  for (const auto& [name, metrics] : report.groups) {
    text += fmt::format("  {}: {} viewers skipped {} of {} segments ({:.2g}); startup p99 {:.0f} ms", name,
                        metrics.viewer_count, metrics.skipped_segments, metrics.viewer_segments, metrics.skip_ratio,
                        metrics.startup_ms.p99);
    if (metrics.unstarted_viewers > 0) text += fmt::format("; {} never started", metrics.unstarted_viewers);
    if (metrics.overhead_ratio) text += fmt::format("; overhead {:.1f}%", *metrics.overhead_ratio * 100);
    if (const std::string prefix = "traces/" + name; report.diagnostics.contains(prefix + "/ideal_skips")) {
      text += fmt::format("; the ideal receiver skips {} and the in-order receiver {}",
                          report.diagnostics.at(prefix + "/ideal_skips"),
                          report.diagnostics.at(prefix + "/in_order_skips"));
    }
    text += '\n';
  }
  text += "  violations:";
  for (std::size_t index = 0; index < kPromiseNames.size(); ++index) {
    if (is_observable(report, index))
      text += fmt::format(" {} {}", kPromiseNames[index], report.violations.counts[index]);
  }
  text += '\n';
  for (std::size_t index = 0; index < kPromiseNames.size(); ++index) {
    const auto first = std::ranges::find(report.violations.examples, static_cast<Promise>(index), &Violation::promise);
    if (first == report.violations.examples.end()) continue;
    text += fmt::format("  first {} violation, at {:.3f} s: {}\n", kPromiseNames[index], to_seconds(first->time),
                        first->detail);
    if (const std::int64_t count = report.violations.impossible_counts[index]) {
      text += fmt::format("  no protocol could have avoided {} of the {} violations{}{}\n", count, kPromiseNames[index],
                          first->impossibility.empty() ? "" : "; the first: ", first->impossibility);
    }
  }
  for (const std::string& limit : report.exceeded_limits) text += fmt::format("  {}\n", limit);
  for (const std::string& note : report.notes) text += fmt::format("  note: {}\n", note);
  return text;
}

void write_report(const Report& report, const std::filesystem::path& json_path,
                  const std::filesystem::path& html_path) {
  if (!json_path.empty()) write_file(json_path, format_report_json(report));
  if (!html_path.empty()) write_file(html_path, format_report_html(report));
}

}  // namespace braidcast
