#pragma once

#include "cli/report_options.h"
#include "testbed/scenario/scenario.h"

namespace braidcast {

// The options of a command that runs a scenario.
class ScenarioOptions : public ReportOptions {
 public:
  // Binds the options to this object.
  void add_options(CLI::App& parser);

  // Throws UserError, also from check_report_paths.
  [[nodiscard]] Scenario load_scenario() const;

  [[nodiscard]] const std::string& get_scenario_path() const { return scenario_path_; }
  [[nodiscard]] const ScenarioOverrides& get_overrides() const { return overrides_; }

 private:
  std::string scenario_path_;
  ScenarioOverrides overrides_;
};

}  // namespace braidcast
