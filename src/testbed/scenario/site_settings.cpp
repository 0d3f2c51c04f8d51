#include "testbed/scenario/site_settings.h"

#include <algorithm>

#include "testbed/scenario/table_reader.h"

namespace braidcast {

std::optional<SiteSettings> read_site_settings(TableReader& reader) {
  std::optional<TableReader> table = reader.read_table("sites");
  if (!table) return std::nullopt;
  SiteSettings settings;
  table->read_value("rtt_ms", {0, 10'000}, settings.rtt_ms);
  table->read_value("max_copies_per_site", {0, 1e9}, settings.limits.max_copies_per_site);
  table->read_value("max_remote_traffic_ratio", {0, 1}, settings.limits.max_remote_traffic_ratio);
  table->reject_unknown_keys();
  return settings;
}

std::string read_viewer_site(TableReader& reader, const Scenario& scenario) {
  std::string site;
  reader.read_value("site", site);
  if (site.empty()) return site;
  if (!scenario.sites) reader.reject_value("site", "a [sites] table in the scenario");
  if (std::ranges::count(scenario.seeders, site, &SeederGroup::site) == 0)
    reader.reject_value("site", "the site of a seeder group");
  return site;
}

}  // namespace braidcast
