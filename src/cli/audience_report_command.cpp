#include <CLI/CLI.hpp>

#include "audience/audience_report.h"
#include "audience/session_parser.h"
#include "cli/report_options.h"
#include "cli/standard_output.h"
#include "common/error.h"
#include "runtime/loop/core_count.h"
#include "testbed/report/file_io.h"

namespace braidcast {
namespace {

struct AudienceOptions {
  ReportOptions report;
  std::vector<std::string> log_paths;
  std::optional<std::string> token_id;
};

int run_audience_report_command(const AudienceOptions& options) {
  const std::optional<std::uint64_t> token_id = options.token_id ? parse_hex_id(*options.token_id) : std::nullopt;
  // The value may be a whole token, so the message does not repeat it.
  if (options.token_id && !token_id)
    throw UserError("--token-id is no ID; expected 16 hex digits, as \"token --with-id\" prints them");
  const ReportOptions& output = options.report;
  output.check_report_paths(kAudienceReportFormat);
  for (const std::string& path : options.log_paths) {
    check_distinct_outputs("a session log", path, "--report", output.get_report_path());
    check_distinct_outputs("a session log", path, "--html", output.get_html_path());
  }
  const AudienceJson report =
      make_audience_report(read_session_logs(options.log_paths, count_usable_cores()), token_id);
  if (!output.get_report_path().empty()) write_file(output.get_report_path(), report.dump(1) + "\n");
  if (!output.get_html_path().empty()) write_file(output.get_html_path(), format_audience_page(report));
  print_result(format_audience_summary(report));
  return kExitSuccess;
}

}  // namespace

CommandRunner configure_audience_report_command(CLI::App& parser) {
  const auto options = std::make_shared<AudienceOptions>();
  parser
      .add_option("logs", options->log_paths, "The --session-log files of all seeders, plain or compressed with gzip")
      ->required()
      ->type_name("SESSION_LOG");
  options->report.add_options(parser);
  parser.add_option("--token-id", options->token_id, "Report on this token alone, and explain its skips and stalls")
      ->type_name("ID");
  parser.footer(
      "Example:\n  braidcast audience-report logs/*/sessions.jsonl* --report audience.json --html audience.html");
  return [options] { return run_audience_report_command(*options); };
}

}  // namespace braidcast
