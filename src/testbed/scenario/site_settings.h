// The `[sites]` table of a scenario, and the `site` of a viewer group.
#pragma once

#include <optional>
#include <string>

#include "testbed/check/check_config.h"
#include "testbed/scenario/value_range.h"

namespace braidcast {

class TableReader;
struct Scenario;

struct SiteSettings {
  ValueRange rtt_ms;  // Drawn for each pair of sites.
  SiteLimits limits;
};

// Both throw UserError. `reader` is that of the whole file.
std::optional<SiteSettings> read_site_settings(TableReader& reader);
// `reader` is that of a viewer group, and `scenario` has the seeder groups.
std::string read_viewer_site(TableReader& reader, const Scenario& scenario);

}  // namespace braidcast
