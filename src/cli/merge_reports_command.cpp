#include <CLI/CLI.hpp>

#include "cli/report_options.h"
#include "common/error.h"
#include "runtime/logging/log.h"
#include "testbed/lab/host_merge.h"
#include "testbed/lab/records_file.h"

namespace braidcast {
namespace {

struct MergeOptions {
  ReportOptions report;
  std::vector<std::string> directories;
};

int run_merge_command(const MergeOptions& options) {
  options.report.check_report_paths();
  std::vector<HostRecords> hosts;
  for (const std::string& directory : options.directories) {
    for (const std::filesystem::path& path : find_records_files(directory)) {
      try {
        hosts.push_back(read_records_file(path));
      } catch (const UserError& error) {
        log_warning("{}; its host counts as missing", error.what());
      }
    }
  }
  if (hosts.empty()) {
    throw UserError("no readable records file is in or below {}; expected the --output-directory of \"braidcast lab\"",
                    options.directories.size() == 1 ? options.directories.front() : "these directories");
  }
  return options.report.write_results(merge_host_records(std::move(hosts)));
}

}  // namespace

CommandRunner configure_merge_reports_command(CLI::App& parser) {
  const auto options = std::make_shared<MergeOptions>();
  parser.add_option("directories", options->directories, "The machines' output directories, or one that contains them")
      ->required()
      ->type_name("DIR");
  options->report.add_options(parser);
  parser.footer(
      "The exit status is 0 if every promise and every limit held and every machine's records are complete, 1 "
      "otherwise,\n"
      "and 2 on a usage error.");
  return [options] { return run_merge_command(*options); };
}

}  // namespace braidcast
