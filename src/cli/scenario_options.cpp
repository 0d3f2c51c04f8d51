#include "cli/scenario_options.h"

#include <CLI/CLI.hpp>

#include "cli/decimal_option.h"

namespace braidcast {

void ScenarioOptions::add_options(CLI::App& parser) {
  parser.add_option("scenario", scenario_path_, "Scenario file")->required()->type_name("SCENARIO.toml");
  ReportOptions::add_options(parser);
  parser.add_option("--seed", overrides_.seed, "Replace the scenario's seed")
      ->transform(remove_leading_zeros)
      ->type_name("N")
      ->check(CLI::Range(std::int64_t{0}, INT64_MAX).description(""));
  parser.add_option("--scale", overrides_.scale, "Multiply viewer counts, seeder caps and seeder uplinks")
      ->type_name("F");
  parser.add_option("--duration-s", overrides_.duration_s, "Replace the length of the stream")->type_name("N");
  parser.add_option("--policy", overrides_.policy, "Fetch policy of every viewer, such as \"tfrc\"")
      ->type_name("POLICY");
}

Scenario ScenarioOptions::load_scenario() const {
  check_report_paths();
  return apply_overrides(braidcast::load_scenario(scenario_path_), overrides_);
}

}  // namespace braidcast
