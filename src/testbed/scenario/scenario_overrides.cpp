#include <algorithm>
#include <cmath>

#include "common/error.h"
#include "fetch/policy.h"
#include "testbed/scenario/scenario.h"

namespace braidcast {
namespace {

constexpr double kMinScale = 1e-6;

// Leaves at least one member.
int scale_count(int count, double scale) {
  const double scaled_count = std::round(count * scale);
  if (scaled_count > kMaxViewerCount) {
    throw UserError("--scale is {}, which gives a group {} viewers; expected at most {}", scale, scaled_count,
                    kMaxViewerCount);
  }
  return std::max(1, static_cast<int>(scaled_count));
}

void scale_scenario(Scenario& scenario, double scale) {
  if (!(scale >= kMinScale && scale <= kMaxViewerCount)) {
    throw UserError("--scale is {}; expected a number from {} to {}", scale, kMinScale, kMaxViewerCount);
  }
  for (SeederGroup& group : scenario.seeders) {
    group.upload_cap_mbps = scale_range(group.upload_cap_mbps, scale);
    if (group.uplink_mbps) group.uplink_mbps = scale_range(*group.uplink_mbps, scale);
    scale_cpu_settings(group.cpu, scale);
  }
  for (ViewerGroup& group : scenario.viewers) group.count = scale_count(group.count, scale);
  for (Fault& fault : scenario.faults) {
    const auto is_target = [&](const auto& group) { return group.name == fault.target; };
    if (fault.count && std::ranges::any_of(scenario.viewers, is_target)) fault.count = scale_count(*fault.count, scale);
    if (std::ranges::none_of(scenario.seeders, is_target)) continue;
    if (fault.uplink_mbps) fault.uplink_mbps = scale_range(*fault.uplink_mbps, scale);
    scale_cpu_settings(fault.cpu, scale);
  }
}

}  // namespace

Scenario apply_overrides(Scenario scenario, const ScenarioOverrides& overrides) {
  scenario.seed = overrides.seed.value_or(scenario.seed);
  scenario.duration_s = overrides.duration_s.value_or(scenario.duration_s);
  if (!(scenario.duration_s > 0 && scenario.duration_s <= kMaxScenarioDurationSeconds)) {
    throw UserError("--duration-s is {}; expected a number above 0 and up to {}", scenario.duration_s,
                    kMaxScenarioDurationSeconds);
  }
  if (overrides.policy) {
    parse_fetch_policy(*overrides.policy);
    for (ViewerGroup& group : scenario.viewers) group.policy = *overrides.policy;
  }
  scale_scenario(scenario, overrides.scale);
  return scenario;
}

}  // namespace braidcast
