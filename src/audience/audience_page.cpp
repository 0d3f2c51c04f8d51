// The text forms of an audience report.
#include <fmt/chrono.h>
#include <fmt/core.h>

#include <algorithm>

#include "audience/audience_report.h"
#include "testbed/report/svg_plot.h"

namespace braidcast {
namespace {

constexpr std::size_t kMaxPlottedStreamCount = 8;
constexpr std::size_t kMaxLegendSize = 24;
constexpr const char* kStyle =
    "body{font:14px sans-serif;margin:24px auto;max-width:980px;color:#222}svg{max-width:100%}"
    "polyline{stroke-width:2}table{border-collapse:collapse;width:100%}td,th{border-bottom:1px solid #ddd;"
    "padding:4px 8px;text-align:right}td:first-child,th:first-child{text-align:left;overflow-wrap:anywhere}"
    ".part{color:#666}.part td:first-child{padding-left:24px}dl{display:flex;flex-wrap:wrap;gap:12px 48px}"
    "dd{font-size:28px;margin:0}dt{color:#666}";

struct Column {
  const char* title;
  const char* pointer;  // RFC 6901.
  int decimal_count = 0;
  double factor = 1;
  const char* unit = "";
};

constexpr std::array kHeadlineColumns{
    Column{"Unique tokens", "/unique_tokens"}, Column{"Peak viewers", "/peak_viewers"},
    Column{"Viewer minutes", "/viewer_minutes", 1}, Column{"Skipped segments", "/skipped_segments"}};
constexpr std::array kGroupColumns{Column{"tokens", "/unique_tokens"},
                                   Column{"peak", "/peak_viewers"},
                                   Column{"minutes", "/viewer_minutes", 1},
                                   Column{"skips", "/skipped_segments"},
                                   Column{"skip ratio", "/skip_ratio", 4, 100, "%"},
                                   Column{"stalls", "/stalls"},
                                   Column{"startup p50", "/startup_ms/p50", 1, 1e-3, " s"},
                                   Column{"p99", "/startup_ms/p99", 1, 1e-3, " s"},
                                   Column{"loss", "/mean_loss_ratio", 1, 100, "%"},
                                   Column{"round trip", "/mean_rtt_ms", 0, 1, " ms"}};
constexpr std::array kSessionColumns{Column{"stream", "/stream"},
                                     Column{"transport", "/transport"},
                                     Column{"startup", "/startup_ms", 1, 1e-3, " s"},
                                     Column{"minutes", "/viewer_minutes", 1},
                                     Column{"skips", "/skipped_segments"},
                                     Column{"stalls", "/stalls"},
                                     Column{"loss", "/mean_loss_ratio", 1, 100, "%"},
                                     Column{"round trip", "/mean_rtt_ms", 0, 1, " ms"},
                                     Column{"end", "/end"}};

// No stream's name has a parenthesis.
std::string format_stream_name(const std::string& name) { return name.empty() ? "(default)" : name; }

std::string format_value(const AudienceJson& figures, const Column& column) {
  const AudienceJson& value = figures.at(AudienceJson::json_pointer(column.pointer));
  if (value.is_null()) return "-";
  if (value.is_string()) return format_stream_name(value.get<std::string>());
  std::string text = fmt::format("{:.{}f}", value.get<double>() * column.factor, column.decimal_count);
  for (auto index = static_cast<int>(std::min(text.find('.'), text.size())) - 3; index > 0; index -= 3)
    text.insert(index, ",");
  return text + column.unit;
}

std::string format_header(std::string_view title, std::span<const Column> columns) {
  std::string row = fmt::format("<table><tr><th>{}", title);
  for (const Column& column : columns) row += fmt::format("<th>{}", column.title);
  return row + "\n";
}

std::string format_row(std::string_view label, const AudienceJson& figures, std::span<const Column> columns,
                       bool is_part = false) {
  std::string row = fmt::format("<tr{}><td>{}", is_part ? " class=\"part\"" : "", escape_html(label));
  for (const Column& column : columns) row += "<td>" + escape_html(format_value(figures, column));
  return row + "\n";
}

std::string format_transport_rows(const AudienceJson& figures, bool is_part) {
  std::string rows;
  for (const auto& [name, part] : figures["transports"].items()) rows += format_row(name, part, kGroupColumns, is_part);
  return rows;
}

// The streams with the most minutes come first.
std::vector<std::string> rank_streams(const AudienceJson& report) {
  std::vector<std::pair<double, std::string>> streams;
  for (const auto& [name, figures] : report["streams"].items())
    streams.emplace_back(-figures["viewer_minutes"].get<double>(), name);
  std::ranges::sort(streams);
  std::vector<std::string> names(streams.size());
  std::ranges::transform(streams, names.begin(), [](const auto& stream) { return stream.second; });
  return names;
}

std::string format_tables(const AudienceJson& report) {
  std::string text = "<h2>By transport</h2>" + format_header("transport", kGroupColumns) +
                     format_transport_rows(report, false) + "</table><h2>By stream</h2>" +
                     format_header("stream", kGroupColumns);
  for (const std::string& name : rank_streams(report)) {
    const AudienceJson& figures = report["streams"][name];
    text += format_row(format_stream_name(name), figures, kGroupColumns) + format_transport_rows(figures, true);
  }
  return text + "</table>";
}

SvgPlot make_plot(const std::vector<double>& values, double step, std::string x_label, std::string y_label) {
  return SvgPlot({0, step * static_cast<double>(values.size()), std::ranges::max(values) * 1.05, std::move(x_label),
                  std::move(y_label)});
}

std::string format_bars(const std::vector<double>& values, double step, std::string x_label, std::string y_label) {
  SvgPlot plot = make_plot(values, step, std::move(x_label), std::move(y_label));
  for (std::size_t index = 0; index < values.size(); ++index) {
    const double x = step * static_cast<double>(index);
    if (values[index] > 0) plot.add_bar(x, x + step, 0, values[index], SvgPlot::get_color(0));
  }
  return plot.format_svg();
}

std::string format_plots(const AudienceJson& report) {
  const AudienceJson& timeline = report["timeline"];
  const double step_s = timeline["step_ms"].get<double>() / 1e3;
  const auto [unit, unit_s] = step_s > 100 ? std::pair("hours", 3600) : std::pair("minutes", 60);
  const double step = step_s / unit_s;
  const std::string time_label = fmt::format("{} since {}", unit, format_unix_time(timeline["start_time_ms"]));

  SvgPlot plot = make_plot(timeline["viewers"], step, time_label, "viewers");
  const auto add_series = [&](const std::string& label, const AudienceJson& counts, const char* color) {
    std::vector<std::pair<double, double>> points;
    for (const double count : counts) points.emplace_back(step * (static_cast<double>(points.size()) + 0.5), count);
    plot.add_line(points, color, 1);
    plot.add_legend_entry(label.size() > kMaxLegendSize ? "…" + label.substr(label.size() - kMaxLegendSize) : label,
                          color);
  };
  add_series("all streams", timeline["viewers"], "#222");
  const std::vector<std::string> names = rank_streams(report);
  for (std::size_t index = 0; names.size() > 1 && index < std::min(names.size(), kMaxPlottedStreamCount); ++index)
    add_series(format_stream_name(names[index]), timeline["stream_viewers"][names[index]], SvgPlot::get_color(index));

  std::string text = "<h2>Viewers</h2>" + plot.format_svg();
  if (report["skipped_segments"] > 0) {
    text += "<h2>Skips</h2>" + format_bars(timeline["skipped_segments"], step, time_label,
                                           fmt::format("skipped segments per {} s", step_s));
  }
  const AudienceJson& histogram = report["startup_histogram"];
  return text + "<h2>Startup</h2>" +
         format_bars(histogram["sessions"], histogram["bin_ms"].get<double>() / 1e3,
                     "seconds until the first segment; the last bar has all longer times", "sessions");
}

std::string format_fan(const AudienceJson& fan) {
  std::string text = "<h2>Findings</h2><ul>";
  for (const AudienceJson& finding : fan["findings"]) text += "<li>" + escape_html(finding.get<std::string>());
  text += "</ul><h2>Sessions</h2>" + format_header("start", kSessionColumns);
  for (const AudienceJson& session : fan["sessions"])
    text += format_row(format_unix_time(session["start_time_ms"]), session, kSessionColumns);
  return text + "</table>";
}

}  // namespace

std::string format_unix_time(std::int64_t unix_time_ms) {
  return fmt::format("{:%F %T} UTC", fmt::gmtime(static_cast<std::time_t>(unix_time_ms / 1000)));
}

std::string format_audience_summary(const AudienceJson& report) {
  std::string text;
  for (const Column& column : kHeadlineColumns)
    text += fmt::format("{}: {}\n", column.title, format_value(report, column));
  if (report.contains("fan")) {
    for (const AudienceJson& finding : report["fan"]["findings"]) text += finding.get<std::string>() + "\n";
  }
  return text;
}

std::string format_audience_page(const AudienceJson& report) {
  const bool has_fan = report.contains("fan");
  std::string headline;
  for (const Column& column : kHeadlineColumns)
    headline += fmt::format("<div><dt>{}<dd>{}</div>", column.title, format_value(report, column));
  return fmt::format(
      "<!doctype html>\n<html lang=\"en\"><meta charset=\"utf-8\"><title>{0}</title><style>{1}</style>\n"
      "<h1>{0}</h1><dl>{2}</dl>\n{3}{4}{5}<p>From {6} records; {7} damaged lines were ignored. Times and quality are "
      "the viewers' own reports.</p></html>\n",
      has_fan ? "Token " + escape_html(report["fan"]["token_id"].get<std::string>()) : "Audience", kStyle, headline,
      has_fan ? format_fan(report["fan"]) : "", format_plots(report), format_tables(report),
      format_value(report, {"", "/records"}), format_value(report, {"", "/damaged_lines"}));
}

}  // namespace braidcast
