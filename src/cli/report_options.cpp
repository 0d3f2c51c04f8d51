#include "cli/report_options.h"

#include <CLI/CLI.hpp>

#include "cli/standard_output.h"
#include "common/error.h"
#include "runtime/logging/output_check.h"

namespace braidcast {
namespace {

void check_output_path(std::string_view option, const std::filesystem::path& path, const OutputFormat& format) {
  if (path.empty()) return;
  if (std::filesystem::is_directory(path) || !is_directory(absolute(path).parent_path())) {
    throw UserError("{} is {}; expected a file in a directory that exists", option, path.string());
  }
  check_output_format(option, path, format);
  if (access((exists(path) ? path : absolute(path).parent_path()).c_str(), W_OK) != 0)
    throw_file_error(errno, fmt::format("{} {}: cannot write the file", option, path.string()));
}

}  // namespace

void ReportOptions::add_options(CLI::App& parser) {
  parser.add_option("--report", report_path_, "Write the report as JSON")->type_name("FILE");
  parser.add_option("--html", html_path_, "Write the report as a page with plots")->type_name("FILE");
}

void ReportOptions::check_report_paths(const OutputFormat& json_format) const {
  check_output_path("--report", report_path_, json_format);
  check_output_path("--html", html_path_, kHtmlReportFormat);
  check_distinct_outputs("--report", report_path_, "--html", html_path_);
}

void ReportOptions::check_events_path(const std::string& path) const {
  check_output_format("--events", path, kSimulationLogFormat);
  check_distinct_outputs("--report", report_path_, "--events", path);
  check_distinct_outputs("--html", html_path_, "--events", path);
}

int ReportOptions::write_results(const Report& report) const {
  write_report(report, report_path_, html_path_);
  print_result(format_report_summary(report));
  return report.has_passed() ? kExitSuccess : kExitFailure;
}

}  // namespace braidcast
