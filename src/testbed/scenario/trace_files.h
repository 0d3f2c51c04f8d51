// The files that the `downlink_trace` keys of a scenario name.
#pragma once

#include "testbed/scenario/scenario.h"

namespace braidcast {

class TableReader;

// Reads `downlink_trace` and the keys that depend on it. Must follow the reading of the group's other link keys.
void read_trace_settings(TableReader& reader, ViewerGroup& group);

// Returns the contents by name. A relative name starts at `directory`. Both throw UserError.
std::map<std::string, std::string> read_trace_files(const Scenario& scenario, const std::filesystem::path& directory);
LinkTraces parse_trace_files(const std::map<std::string, std::string>& texts);

}  // namespace braidcast
