// Reads the keys of a scenario that describe streams, their publishers, and which of them viewers watch.
#pragma once

#include <map>

#include "testbed/check/records.h"
#include "testbed/scenario/table_reader.h"

namespace braidcast {

// The names that faults can target. A site has no role.
using TargetRoles = std::map<std::string, std::optional<NodeRole>, std::less<>>;

// All of these throw UserError.
void read_site(TableReader& reader, std::string_view key, TargetRoles& targets, std::string& site);
// Reads `[stream]`, `[[encoder]]`, `[publisher]` and `[[streams]]`.
void read_streams(TableReader& reader, TargetRoles& targets, Scenario& scenario);
void read_stream_choice(TableReader& reader, const Scenario& scenario, ViewerGroup& group);
void read_fault_stream(TableReader& reader, const Scenario& scenario, Fault& fault);

}  // namespace braidcast
