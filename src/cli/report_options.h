#pragma once

#include "cli/command.h"
#include "runtime/logging/output_check.h"
#include "testbed/report/report.h"

namespace braidcast {

// The options of a command that writes a report.
class ReportOptions {
 public:
  // Binds the options to this object.
  void add_options(CLI::App& parser);

  [[nodiscard]] const std::string& get_report_path() const { return report_path_; }
  [[nodiscard]] const std::string& get_html_path() const { return html_path_; }
  [[nodiscard]] bool has_report_path() const { return !report_path_.empty() || !html_path_.empty(); }
  // Throws UserError if a report file holds other data, or if its directory does not exist, so that no run is lost.
  void check_report_paths(const OutputFormat& json_format = kJsonReportFormat) const;
  void check_events_path(const std::string& path) const;
  // Writes the report files, prints the summary, and returns the exit status.
  [[nodiscard]] int write_results(const Report& report) const;

 private:
  std::string report_path_;
  std::string html_path_;
};

}  // namespace braidcast
